// Package wal is a write-ahead log of opaque records in recycled segment files.
//
// Records have positions in one logical byte stream that spans the segments.
// Each segment header holds the segment's start position, so the length of
// every segment but the last is known, and damage there is reported as
// ErrCorrupt. Damage in the last segment looks like a torn write and ends the
// log; a caller detects that loss with a Mark.
package wal

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"sort"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"

	"korvel.example/korvel/internal/cluster/shard/durable"
)

// ErrCorrupt means that synced data is missing or fails its checksum.
var ErrCorrupt = errors.New("write-ahead log is corrupt")

var errTruncated = errors.New("position is truncated")

const maxSpareCount = 8

// Batch holds the records of one group commit.
type Batch struct {
	start  uint64
	buffer []byte
}

// Reset empties the batch and sets the position of its first record.
func (b *Batch) Reset(start uint64) { b.start, b.buffer = start, b.buffer[:0] }

// Len returns the encoded size in bytes.
func (b *Batch) Len() int { return len(b.buffer) }

// EndPosition returns the position after the last record.
func (b *Batch) EndPosition() uint64 { return b.start + uint64(len(b.buffer)) }

// AppendRecord adds the record prefix+body and returns its position.
func (b *Batch) AppendRecord(prefix, body []byte) uint64 {
	position := b.EndPosition()
	if len(b.buffer)+len(body) > cap(b.buffer) { // append would copy a burst five times, and delay every shard.
		b.buffer = slices.Grow(b.buffer, 2*len(b.buffer)+len(body))
	}
	b.buffer = binary.LittleEndian.AppendUint32(b.buffer, 0) // the checksum, set by Log.WriteBatch
	b.buffer = binary.LittleEndian.AppendUint32(b.buffer, uint32(len(prefix)+len(body)))
	b.buffer = append(append(b.buffer, prefix...), body...)
	return position
}

// Mark identifies a synced position of one history of a log. A copy of the log
// that was continued separately has different salts.
type Mark struct {
	Salt     uint64
	Position uint64
}

// Log is an open write-ahead log. One goroutine calls WriteBatch and Close;
// the other methods are safe for concurrent use.
type Log struct {
	fs           vfs.FS
	directory    string
	segmentBytes uint64
	file         vfs.File // the last segment

	mutex    sync.Mutex
	segments []segmentHeader
	spares   []string // paths of truncated segments that await reuse
	end      uint64
}

// Open calls visit with each record of the log in directory, which it creates
// if necessary. record is valid only during the call.
func Open(fs vfs.FS, directory string, segmentBytes int, visit func(position uint64, record []byte) error) (*Log, error) {
	l := &Log{fs: fs, directory: directory, segmentBytes: uint64(segmentBytes)}
	if err := durable.CreateDirectory(fs, directory); err != nil {
		return nil, err
	}
	if err := l.loadSegmentHeaders(); err != nil {
		return nil, err
	}
	for index := range l.segments {
		if err := l.replaySegment(index, visit); err != nil {
			return nil, err
		}
	}
	// Valid records may follow a torn one, so the last segment is never continued.
	return l, l.startSegment()
}

// WriteBatch appends and syncs batch, which must start at the end of the log.
// After an error the log must not be written again.
func (l *Log) WriteBatch(batch *Batch) error {
	if batch.start != l.end {
		return fmt.Errorf("batch starts at position %d, expected %d", batch.start, l.end)
	}
	if l.end-l.getLastSegment().Start >= l.segmentBytes {
		if err := l.startSegment(); err != nil {
			return err
		}
	}
	segment := l.getLastSegment()
	for rest := batch.buffer; len(rest) > 0; {
		size := recordHeaderBytes + binary.LittleEndian.Uint32(rest[4:])
		binary.LittleEndian.PutUint32(rest, segment.computeChecksum(rest[:size]))
		rest = rest[size:]
	}
	if _, err := l.file.Write(batch.buffer); err != nil {
		return err
	}
	if err := l.file.SyncData(); err != nil {
		return err
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.end = batch.EndPosition()
	return nil
}

func (l *Log) getLastSegment() segmentHeader {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if len(l.segments) == 0 {
		return segmentHeader{}
	}
	return l.segments[len(l.segments)-1]
}

// GetEndMark returns the mark of the synced end of the log.
func (l *Log) GetEndMark() Mark {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return Mark{l.segments[len(l.segments)-1].Salt, l.end}
}

// ContainsMark reports whether this log has every record that preceded mark.
func (l *Log) ContainsMark(mark Mark) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	end := l.end
	for _, segment := range slices.Backward(l.segments) {
		if segment.Salt == mark.Salt {
			return mark.Position <= end
		}
		end = segment.Start
	}
	return false
}

// FindSegmentStart returns the start of the segment that holds position, or 0
// if position is truncated.
func (l *Log) FindSegmentStart(position uint64) uint64 {
	segment, _ := l.findSegment(position)
	return segment.Start
}

func (l *Log) findSegment(position uint64) (segmentHeader, bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	next := sort.Search(len(l.segments), func(index int) bool { return l.segments[index].Start > position })
	if next == 0 {
		return segmentHeader{}, false
	}
	return l.segments[next-1], true
}

// TruncateBefore drops the segments that end at or before position. Calls must
// not overlap.
func (l *Log) TruncateBefore(position uint64) error {
	for {
		l.mutex.Lock()
		if len(l.segments) < 2 || l.segments[1].Start > position {
			l.mutex.Unlock()
			return nil
		}
		path := l.getSegmentPath(l.segments[0].Sequence)
		// A crash during an earlier rename may have left both names.
		isRecycled := len(l.spares) < maxSpareCount && !slices.Contains(l.spares, path+spareSuffix)
		l.segments = l.segments[1:]
		l.mutex.Unlock()
		// Syncing each removal keeps the remaining sequence contiguous after a crash.
		if err := errors.Join(l.retireSegment(path, isRecycled), durable.SyncDirectory(l.fs, l.directory)); err != nil {
			return err
		}
	}
}

func (l *Log) retireSegment(path string, isRecycled bool) error {
	if !isRecycled {
		return l.fs.Remove(path)
	}
	if err := l.fs.Rename(path, path+spareSuffix); err != nil {
		return err
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.spares = append(l.spares, path+spareSuffix)
	return nil
}

// Close closes the last segment.
func (l *Log) Close() error { return l.file.Close() }
