package continuous

import (
	"context"
	"errors"
	"fmt"
	"sync"

	"korvel.example/korvel/internal/cluster/archive/continuous/continuouspb"
	"korvel.example/korvel/internal/cluster/archive/objectstore"
	"korvel.example/korvel/internal/cluster/shard"
)

// prefetchedObjectCount applies to each shard.
const prefetchedObjectCount = 8

// ErrRetryWithOlderSnapshot means that the newest snapshot of a shard is damaged. The caller discards the rows that it
// has received, and reads the shard again.
var ErrRetryWithOlderSnapshot = errors.New("the previous snapshot leads to the same rows")

// ShardReader reads one shard of a RecoveryPoint. It is not safe for concurrent use.
type ShardReader struct {
	objects   shardObjects
	head      *continuouspb.LogObject
	snapshots []*continuouspb.Snapshot
	byteCount int64
}

// OpenShard does no I/O.
func (p *RecoveryPoint) OpenShard(store *objectstore.Store, id shard.ID) *ShardReader {
	point := p.Shards[id]
	return &ShardReader{objects: shardObjects{store, point.ClusterID, id}, head: point.Head, snapshots: point.Head.Snapshots}
}

// GetReadBytes returns the size of the rows and entries since the start of ReadRows.
func (r *ShardReader) GetReadBytes() int64 { return r.byteCount }

// ReadRows passes visit the rows of the snapshot.
func (r *ShardReader) ReadRows(ctx context.Context, visit shard.RowFunc) error {
	snapshot := r.snapshots[0]
	r.byteCount = int64(snapshot.ByteCount)
	readPart := func(ctx context.Context, index uint64) ([]byte, error) {
		return r.objects.store.Get(ctx, r.objects.buildPartKey(snapshot.Name, index))
	}
	err := readInOrder(ctx, 0, snapshot.PartCount, readPart, func(part []byte) error { return visitRows(part, visit) })
	if objectstore.IsLost(err) && len(r.snapshots) > 1 {
		r.snapshots = r.snapshots[1:]
		return fmt.Errorf("%w; %w", err, ErrRetryWithOlderSnapshot)
	}
	return explainLoss(err)
}

// ReadEntries follows ReadRows, and passes visit each later entry that changes rows. visit may retain data.
func (r *ShardReader) ReadEntries(ctx context.Context, visit func(index uint64, data []byte) error) error {
	snapshot := r.snapshots[0]
	appliedIndex := snapshot.AppliedIndex
	err := readInOrder(ctx, snapshot.FirstNumber, r.head.Number+1, r.objects.readLogObject, func(object *continuouspb.LogObject) error {
		index := object.LastIndex - uint64(len(object.Entries))
		if index > appliedIndex {
			return fmt.Errorf("%s follows entry %d, expected %d", r.objects.buildLogKey(object.Number), index, appliedIndex)
		}
		for _, data := range object.Entries {
			if index++; index > appliedIndex && len(data) > 0 {
				r.byteCount += int64(len(data))
				if err := visit(index, data); err != nil {
					return err
				}
			}
		}
		appliedIndex = max(appliedIndex, index)
		return nil
	})
	return explainLoss(err)
}

// explainLoss asks for a deletion because the nodes read different shards. Only a listing lets all agree on an earlier end.
func explainLoss(err error) error {
	if objectstore.IsLost(err) {
		return fmt.Errorf("%w; restore that object, or delete it to recover an earlier state of the shard, and then repeat the recovery", err)
	}
	return err
}

// readInOrder passes visit the results of read for the indexes in [first, end), and reads ahead.
func readInOrder[T any](
	ctx context.Context, first, end uint64, read func(context.Context, uint64) (T, error), visit func(T) error,
) error {
	type result struct {
		value T
		err   error
	}
	ctx, cancel := context.WithCancel(ctx)
	var reads sync.WaitGroup
	defer reads.Wait()
	defer cancel()
	var pending []chan result
	for next := first; next < end || len(pending) > 0; pending = pending[1:] {
		for ; next < end && len(pending) < prefetchedObjectCount; next++ {
			index, results := next, make(chan result, 1)
			pending = append(pending, results)
			reads.Go(func() {
				value, err := read(ctx, index)
				results <- result{value, err}
			})
		}
		oldest := <-pending[0]
		if oldest.err != nil {
			return oldest.err
		} else if err := visit(oldest.value); err != nil {
			return err
		}
	}
	return nil
}
