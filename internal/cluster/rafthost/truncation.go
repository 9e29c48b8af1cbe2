package rafthost

import (
	"math"
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/tracker"

	"korvel.example/korvel/internal/cluster/shard"
)

const (
	// retainedSegmentCount is the number of segments in Tuning.LogRetentionBytes.
	retainedSegmentCount = 16
	// maxRetainedEntries bounds the memory of one replica's log index.
	maxRetainedEntries = 1 << 17
	// catchUpRetentionFactor extends the retention for a follower that is absent
	// or catching up, which would otherwise need another snapshot.
	catchUpRetentionFactor = 8
)

func (h *Host) runTruncation() {
	retention, previousEnd := uint64(h.config.LogRetentionBytes), uint64(0)
	for shard.SleepContext(h.ctx, h.config.TickInterval) {
		end := h.storage.log.GetEndMark().Position
		if end-previousEnd < retention/4 {
			continue
		}
		previousEnd = end
		if err := h.truncateLog(end); err != nil && h.ctx.Err() == nil {
			h.fail(err)
		}
	}
}

// truncateLog drops the segments whose entries are durable in Pebble and on every replica. The log then overwrites
// them, and syncing an overwrite takes half as long as syncing an append. See journal/server-cpu.md.
func (h *Host) truncateLog(end uint64) error {
	flushed, err := h.flushState()
	if err != nil {
		return err
	}
	log, retention := h.storage.log, uint64(h.config.LogRetentionBytes)
	position, retained := end, end-min(end, retention)
	earliest := end - min(end, catchUpRetentionFactor*retention)
	if usage, err := h.config.DataFS.GetDiskUsage(h.config.DataDirectory); err == nil && usage.AvailBytes < 2*retention+uint64(h.config.MinFreeDiskBytes) {
		earliest = retained // the extension must not fill the disk
	}
	err = h.awaitLoop(func(done func(error)) {
		for _, r := range h.getReplicas() {
			r.relocateEntries(flushed[r], retained)
			if len(r.membership.Learners) > 0 { // Installing a snapshot can make it look inactive.
				position = min(position, retained)
			}
			position = min(position, r.findFirstNeededPosition(flushed[r], earliest))
		}
		position = log.FindSegmentStart(position)
		for _, r := range h.getReplicas() {
			r.compactLog(flushed[r], position)
			r.saveRecord() // the previous copy may be in a dropped segment
		}
		h.loop.runAfterSync(func() { done(nil) })
	})
	if err != nil {
		return err
	}
	return log.TruncateBefore(position)
}

// flushState returns, for each replica, an applied index that is durable in Pebble.
func (h *Host) flushState() (map[*replica]uint64, error) {
	flushed := map[*replica]uint64{}
	if err := h.runOnLoop(func() error {
		for _, r := range h.getReplicas() {
			flushed[r] = r.applied.Index
		}
		return nil
	}); err != nil {
		return nil, err
	}
	done, err := h.storage.db.AsyncFlush()
	if err != nil {
		return nil, err
	}
	select {
	case <-done:
		return flushed, nil
	case <-h.ctx.Done():
		return nil, errHostStopped
	}
}

// relocateEntries copies unapplied entries that precede position to the end of
// the write-ahead log, so that a shard without quorum cannot block truncation.
func (r *replica) relocateEntries(flushedIndex, position uint64) {
	entries := r.log.listCachedAfter(r.applied.Index)
	if r.applied.Index != flushedIndex || len(entries) == 0 || r.log.findLastIndexBefore(position) <= flushedIndex {
		return
	}
	for _, entry := range entries {
		r.log.getEntry(entry.GetIndex()).position = appendEntryRecord(&r.host.loop.nextWrite.batch, r.id, entry, r.commitIndex)
	}
}

// findFirstNeededPosition returns the lowest position that a restart needs, or
// that another replica needs and that does not precede earliest.
func (r *replica) findFirstNeededPosition(flushedIndex, earliest uint64) uint64 {
	position := uint64(math.MaxUint64)
	for index := max(flushedIndex, r.log.base.Index) + 1; index <= r.log.getLastIndex(); index++ {
		position = min(position, r.log.getEntry(index).position)
	}
	for _, next := range []uint64{r.findSlowestFollowerIndex() + 1, r.replicatedIndex + 1} {
		if next > r.log.base.Index && next <= r.log.getLastIndex() && r.log.getEntry(next).position >= earliest {
			position = min(position, r.log.getEntry(next).position)
		}
	}
	return position
}

// findSlowestFollowerIndex returns the lowest index from which an active
// follower can continue with this log, or the last index if there is none.
func (r *replica) findSlowestFollowerIndex() uint64 {
	indexes := []uint64{r.log.getLastIndex()}
	if leadership := r.leadership.Load(); leadership != nil {
		r.raft.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
			index := max(progress.Next-1, progress.PendingSnapshot)
			if index >= r.log.base.Index && leadership.getFollower(ReplicaID(id)).isActive() {
				indexes = append(indexes, index)
			}
		})
	}
	return slices.Min(indexes)
}

// compactLog drops the entries before position and those beyond the entry limit.
func (r *replica) compactLog(flushedIndex, position uint64) {
	beyondLimit := min(flushedIndex-min(flushedIndex, maxRetainedEntries), r.findSlowestFollowerIndex())
	if r.replicatedIndex >= r.log.base.Index {
		beyondLimit = min(beyondLimit, r.replicatedIndex)
	}
	r.log.compactTo(max(beyondLimit, r.log.findLastIndexBefore(position)))
}
