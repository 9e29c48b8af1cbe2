package wal

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"
)

// Extent is the synced part of one segment.
type Extent struct {
	Path   string
	header segmentHeader
	end    uint64
}

// ListExtents returns the extent of each segment, oldest first.
func (l *Log) ListExtents() []Extent {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	extents, end := make([]Extent, len(l.segments)), l.end
	for index, header := range slices.Backward(l.segments) {
		extents[index], end = Extent{l.getSegmentPath(header.Sequence), header, end}, header.Start
	}
	return extents
}

// VerifyExtent reads extent back, and returns an ErrCorrupt if it is damaged and not yet truncated.
func (l *Log) VerifyExtent(extent Extent) error {
	err := l.readExtent(extent)
	if l.ListExtents()[0].header.Sequence > extent.header.Sequence {
		return nil
	}
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
		return fmt.Errorf("%w: %s: %w", ErrCorrupt, extent.Path, err)
	}
	return err
}

func (l *Log) readExtent(extent Extent) error {
	if _, err := l.readSegmentHeader(extent.Path); err != nil {
		return err
	}
	file, err := l.fs.Open(extent.Path)
	if err != nil {
		return err
	}
	defer file.Close()
	records := io.NewSectionReader(file, segmentHeaderBytes, int64(extent.end-extent.header.Start))
	skipRecord := func(uint64, []byte) error { return nil }
	end, err := extent.header.visitRecords(bufio.NewReaderSize(records, readBufferBytes), extent.end, skipRecord)
	if err != nil {
		return err
	}
	return checkSegmentEnd(extent.Path, end, extent.end)
}

func checkSegmentEnd(path string, actual, expected uint64) error {
	if actual != expected {
		return fmt.Errorf("%w: %s is valid up to position %d, expected %d", ErrCorrupt, path, actual, expected)
	}
	return nil
}
