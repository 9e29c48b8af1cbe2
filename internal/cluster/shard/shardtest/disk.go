package shardtest

import (
	"bytes"
	"context"
	"fmt"
	"sync"
	"sync/atomic"

	"korvel.example/korvel/internal/cluster/shard"
)

// Disk is the part of a replica's storage that is outside its state. It implements shard.SegmentStore.
type Disk struct {
	// IsLow makes CheckDiskSpace fail, and LacksSegments makes ScanSegment fail.
	IsLow, LacksSegments atomic.Bool
	ScanCount            atomic.Int64

	segments sync.Map // number to *shard.MemoryStore
}

// CheckDiskSpace implements that method of shard.Replica.
func (d *Disk) CheckDiskSpace() error {
	if d.IsLow.Load() {
		return fmt.Errorf("%w: the disk is low", shard.ErrOverloaded)
	}
	return nil
}

// WriteSegment implements shard.SegmentStore.
func (d *Disk) WriteSegment(_ context.Context, number uint64, produceRows func(shard.RowFunc) error) (shard.Segment, error) {
	rows, segment := shard.NewMemoryStore(), shard.Segment{Number: number}
	err := produceRows(func(key, value []byte) error {
		if last := rows.FindLastKey(nil, nil); bytes.Compare(key, last) <= 0 {
			return fmt.Errorf("key %x follows key %x", key, last)
		}
		rows.Set(key, value)
		segment.Size += int64(len(key) + len(value))
		return nil
	})
	d.segments.Store(number, rows)
	return segment, err
}

// ScanSegment implements shard.SegmentReader.
func (d *Disk) ScanSegment(segment shard.Segment, start, end []byte, visit func(key, value []byte) bool) error {
	rows, found := d.segments.Load(segment.Number)
	if !found || d.LacksSegments.Load() {
		return shard.ErrSegmentUnavailable
	}
	d.ScanCount.Add(1)
	rows.(*shard.MemoryStore).Scan(start, end, visit)
	return nil
}

// FindLostSegments implements shard.SegmentStore.
func (d *Disk) FindLostSegments(_ context.Context, segments []shard.Segment) (numbers []uint64, _ error) {
	for _, segment := range segments {
		if _, found := d.segments.Load(segment.Number); !found {
			numbers = append(numbers, segment.Number)
		}
	}
	return numbers, nil
}

// DeleteSegment loses one segment.
func (d *Disk) DeleteSegment(number uint64) { d.segments.Delete(number) }
