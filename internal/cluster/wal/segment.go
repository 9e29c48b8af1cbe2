package wal

import (
	"bufio"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"math/rand/v2"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"korvel.example/korvel/internal/cluster/shard/durable"
)

const (
	formatVersion      = 1
	segmentSuffix      = ".wal"
	spareSuffix        = ".spare"
	segmentHeaderBytes = 32
	// recordHeaderBytes covers a CRC-32C and a length, both little-endian.
	recordHeaderBytes = 8
	readBufferBytes   = 64 << 10
)

// errUnwrittenHeader means that a file is empty, zeroed or still has the header of a recycled
// segment. A header lies within one sector, so a crash leaves no other invalid contents.
var errUnwrittenHeader = fmt.Errorf("%w: no header", ErrCorrupt)

var castagnoliTable = crc32.MakeTable(crc32.Castagnoli)

// segmentHeader starts each segment file, in little-endian order.
type segmentHeader struct {
	Checksum uint32
	Version  uint32
	Sequence uint64
	Start    uint64
	// Salt seeds the record checksums, which invalidates the previous contents
	// of a recycled file. It is random so that no payload can imitate a record.
	Salt uint64
}

// computeChecksum returns the checksum of framed, excluding its first four bytes.
func (h segmentHeader) computeChecksum(framed []byte) uint32 {
	return crc32.Update(uint32(h.Salt), castagnoliTable, framed[4:])
}

func (h segmentHeader) verifyChecksum(framed []byte) bool {
	return binary.LittleEndian.Uint32(framed) == h.computeChecksum(framed)
}

func (h segmentHeader) encode() []byte {
	encoded, _ := binary.Append(nil, binary.LittleEndian, h) // a fixed-size struct cannot fail
	binary.LittleEndian.PutUint32(encoded, h.computeChecksum(encoded))
	return encoded
}

func (l *Log) getSegmentPath(sequence uint64) string {
	return l.fs.PathJoin(l.directory, fmt.Sprintf("%016x%s", sequence, segmentSuffix))
}

func (l *Log) loadSegmentHeaders() error {
	names, err := l.fs.List(l.directory)
	if err != nil {
		return err
	}
	slices.Sort(names)
	var paths []string
	for _, name := range names {
		if path := l.fs.PathJoin(l.directory, name); strings.HasSuffix(name, spareSuffix) {
			l.spares = append(l.spares, path)
		} else if strings.HasSuffix(name, segmentSuffix) {
			paths = append(paths, path)
		}
	}
	for index, path := range paths {
		header, err := l.readSegmentHeader(path)
		if errors.Is(err, errUnwrittenHeader) && index == len(paths)-1 {
			return l.fs.Remove(path) // a crash interrupted startSegment
		}
		if err != nil {
			return err
		}
		if index > 0 && header.Sequence != l.segments[index-1].Sequence+1 {
			return fmt.Errorf("%w: the segment before %s is missing", ErrCorrupt, path)
		}
		l.segments = append(l.segments, header)
	}
	return nil
}

func (l *Log) readSegmentHeader(path string) (segmentHeader, error) {
	var header segmentHeader
	file, err := l.fs.Open(path)
	if err != nil {
		return header, err
	}
	encoded, err := io.ReadAll(io.LimitReader(file, segmentHeaderBytes))
	if err = errors.Join(err, file.Close()); err != nil {
		return header, err
	}
	_, err = binary.Decode(encoded, binary.LittleEndian, &header)
	if err == nil && header != (segmentHeader{}) && !header.verifyChecksum(encoded) {
		return header, fmt.Errorf("%w: invalid header in %s", ErrCorrupt, path)
	}
	if err != nil || l.getSegmentPath(header.Sequence) != path {
		return header, fmt.Errorf("%w in %s", errUnwrittenHeader, path)
	}
	if header.Version != formatVersion {
		return header, fmt.Errorf("%s has format version %d, expected %d", path, header.Version, formatVersion)
	}
	return header, nil
}

// replaySegment visits the valid records of a segment and leaves l.end after them.
func (l *Log) replaySegment(index int, visit func(uint64, []byte) error) (err error) {
	header, isLast := l.segments[index], index == len(l.segments)-1
	path := l.getSegmentPath(header.Sequence)
	file, err := l.fs.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, file.Close()) }()
	info, err := file.Stat()
	if err != nil {
		return err
	}
	limit := header.Start + uint64(info.Size()) - segmentHeaderBytes
	if !isLast {
		limit = min(limit, l.segments[index+1].Start)
	}
	reader := bufio.NewReaderSize(io.NewSectionReader(file, segmentHeaderBytes, info.Size()-segmentHeaderBytes), readBufferBytes)
	if l.end, err = header.visitRecords(reader, limit, visit); err != nil {
		return err
	}
	if isLast {
		// After a process crash, the records just read may be only in the page cache.
		return file.SyncData()
	}
	return checkSegmentEnd(path, l.end, l.segments[index+1].Start)
}

// visitRecords reads up to position limit or the first invalid record, and
// returns the position after the last valid one.
func (h segmentHeader) visitRecords(reader *bufio.Reader, limit uint64, visit func(uint64, []byte) error) (uint64, error) {
	var framed []byte
	position := h.Start
	for position+recordHeaderBytes <= limit {
		recordHeader, err := reader.Peek(recordHeaderBytes)
		if err != nil {
			return 0, err
		}
		size := recordHeaderBytes + uint64(binary.LittleEndian.Uint32(recordHeader[4:]))
		if position+size > limit {
			break
		}
		framed = slices.Grow(framed[:0], int(size))[:size]
		if _, err := io.ReadFull(reader, framed); err != nil {
			return 0, err
		}
		if !h.verifyChecksum(framed) {
			break
		}
		if err := visit(position, framed[recordHeaderBytes:]); err != nil {
			return 0, err
		}
		position += size
	}
	return position, nil
}

func (l *Log) startSegment() error {
	header := segmentHeader{Version: formatVersion, Sequence: l.getLastSegment().Sequence + 1, Start: l.end, Salt: rand.Uint64()}
	file, err := l.createSegmentFile(l.getSegmentPath(header.Sequence))
	if err != nil {
		return err
	}
	_, err = file.Write(header.encode())
	if err = errors.Join(err, file.Sync(), durable.SyncDirectory(l.fs, l.directory)); err != nil {
		return errors.Join(err, file.Close())
	}
	if l.file != nil {
		err = l.file.Close()
	}
	l.file = file
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.segments = append(l.segments, header)
	return err
}

// createSegmentFile prefers a spare, because syncing an overwrite needs no
// update of file system metadata.
func (l *Log) createSegmentFile(path string) (vfs.File, error) {
	var spare string
	l.mutex.Lock()
	if len(l.spares) > 0 {
		spare, l.spares = l.spares[0], l.spares[1:]
	}
	l.mutex.Unlock()
	if spare == "" {
		return l.fs.Create(path, vfs.WriteCategoryUnspecified)
	}
	return l.fs.ReuseForWrite(spare, path, vfs.WriteCategoryUnspecified)
}
