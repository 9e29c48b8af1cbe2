package wal

import (
	"fmt"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// Reader reads records by position on one goroutine. It keeps the latest segment open.
type Reader struct {
	log      *Log
	file     vfs.File
	sequence uint64 // of file
}

// NewReader returns a Reader, which the caller must close.
func (l *Log) NewReader() *Reader { return &Reader{log: l} }

// ReadRecord returns the record of size bytes at position. A read that races
// with the truncation of that position fails.
func (r *Reader) ReadRecord(position uint64, size int) ([]byte, error) {
	segment, found := r.log.findSegment(position)
	if !found {
		return nil, errTruncated
	}
	if r.file == nil || r.sequence != segment.Sequence {
		r.Close()
		file, err := r.log.fs.Open(r.log.getSegmentPath(segment.Sequence))
		if err != nil {
			return nil, err
		}
		r.file, r.sequence = file, segment.Sequence
	}
	framed := make([]byte, recordHeaderBytes+size)
	_, err := r.file.ReadAt(framed, int64(segmentHeaderBytes+position-segment.Start))
	if _, found = r.log.findSegment(position); !found { // the file may have been recycled during the read
		err = errTruncated
	} else if err == nil && !segment.verifyChecksum(framed) {
		err = fmt.Errorf("%w: checksum mismatch at position %d", ErrCorrupt, position)
	}
	return framed[recordHeaderBytes:], err
}

// Close closes the open segment, if any.
func (r *Reader) Close() {
	if r.file != nil {
		_ = r.file.Close() // nothing was written
		r.file = nil
	}
}
