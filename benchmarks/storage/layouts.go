package main

import (
	"bufio"
	"encoding/binary"
	"os"
	"path/filepath"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
)

// checkpointBytes is the size of a memtable and of a segment.
const checkpointBytes = 32 << 20

// layout stores records of recordBytes each. Durability is the write-ahead log's job, so a layout
// syncs only at a checkpoint.
type layout interface {
	appendRecord(batch *pebble.Batch, group uint32, sequence uint64, record []byte)
	writeCheckpoint(batch *pebble.Batch)
	// visitRecords visits, newest first, the records that one Pebble value holds or refers to.
	visitRecords(value []byte, visit func(record []byte) bool) bool
}

func openDatabase(directory string, separatesValues bool, blockBytes, referenceDepth int) *pebble.DB {
	options := &pebble.Options{
		DisableWAL: true, FormatMajorVersion: pebble.FormatValueSeparation, CacheSize: 256 << 20, MaxOpenFiles: 4096,
		MemTableSize: checkpointBytes, MemTableStopWritesThreshold: 4,
		L0CompactionThreshold: 12, L0StopWritesThreshold: 64, LBaseMaxBytes: 512 << 20,
		CompactionConcurrencyRange: func() (lower, upper int) { return 1, 3 },
	}
	options.Levels[0].BlockSize, options.Levels[0].FilterPolicy, options.TargetFileSizes[0] = blockBytes, bloom.FilterPolicy(10), 16<<20
	options.Experimental.ValueSeparationPolicy = func() pebble.ValueSeparationPolicy {
		return pebble.ValueSeparationPolicy{Enabled: separatesValues, MinimumSize: 256, MaxBlobReferenceDepth: referenceDepth, RewriteMinimumAge: 10 * time.Minute, TargetGarbageRatio: 0.25}
	}
	options.ApplyCompressionSettings(func() pebble.DBCompressionSettings { return pebble.DBCompressionNone })
	return must(pebble.Open(filepath.Join(directory, "state"), options))
}

// buildKey spreads groups over the key space as random 16-byte IDs do.
func buildKey(group uint32, sequence uint64) []byte {
	id := uint64(group) * 0x9e3779b97f4a7c15
	key := binary.BigEndian.AppendUint64(make([]byte, 0, 24), id)
	return binary.BigEndian.AppendUint64(binary.LittleEndian.AppendUint64(key, id), sequence)
}

// pebbleLayout makes each record a Pebble value.
type pebbleLayout struct{}

func (pebbleLayout) appendRecord(batch *pebble.Batch, group uint32, sequence uint64, record []byte) {
	checkError(batch.Set(buildKey(group, sequence), record, nil))
}

func (pebbleLayout) writeCheckpoint(*pebble.Batch) {}

func (pebbleLayout) visitRecords(value []byte, visit func([]byte) bool) bool { return visit(value) }

// segmentLayout appends records to a file and keeps their offsets in Pebble: one key for each
// record or, with pendingIndexes, one for each group and checkpoint.
type segmentLayout struct {
	file           *os.File
	writer         *bufio.Writer
	size           uint64
	pendingIndexes map[uint32]*pendingIndex
}

type pendingIndex struct{ key, offsets []byte }

func newSegmentLayout(directory string, pendingIndexes map[uint32]*pendingIndex) *segmentLayout {
	file := must(os.Create(filepath.Join(directory, "segments")))
	return &segmentLayout{file: file, writer: bufio.NewWriterSize(file, 1<<20), pendingIndexes: pendingIndexes}
}

func (l *segmentLayout) appendRecord(batch *pebble.Batch, group uint32, sequence uint64, record []byte) {
	offset := binary.BigEndian.AppendUint64(nil, l.size)
	l.size += uint64(must(l.writer.Write(record)))
	if l.pendingIndexes == nil {
		checkError(batch.Set(buildKey(group, sequence), offset, nil))
	} else if index := l.pendingIndexes[group]; index != nil {
		index.offsets = append(index.offsets, offset...)
	} else {
		l.pendingIndexes[group] = &pendingIndex{buildKey(group, sequence), offset}
	}
}

func (l *segmentLayout) writeCheckpoint(batch *pebble.Batch) {
	checkError(l.writer.Flush())
	checkError(l.file.Sync())
	for _, index := range l.pendingIndexes {
		checkError(batch.Set(index.key, index.offsets, nil))
	}
	clear(l.pendingIndexes)
}

func (l *segmentLayout) visitRecords(offsets []byte, visit func([]byte) bool) bool {
	record := make([]byte, recordBytes)
	for end := len(offsets); end > 0; end -= 8 {
		must(l.file.ReadAt(record, int64(binary.BigEndian.Uint64(offsets[end-8:]))))
		if !visit(record) {
			return false
		}
	}
	return true
}
