package rafthost

import (
	"fmt"
	"maps"
	"math"
	"slices"
	"sync/atomic"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"korvel.example/korvel/internal/cluster/shard"
)

const (
	diskCheckInterval = 250 * time.Millisecond
	// maxFlushHeadroomBytes is the part of the reserve that no log entry may use.
	// It is left for Pebble's flushes and compactions, and for votes.
	maxFlushHeadroomBytes = 256 << 20
	// entryCopyCount is how often an entry's data is stored: in the log and in the state.
	entryCopyCount = 2
	// reclaimTicks is the interval at which deleted rows are considered for compaction.
	reclaimTicks = 100
	// reclaimIdleFactor is the ratio of idle to busy time of those compactions, unless the disk is low.
	reclaimIdleFactor = 50
	// minReclaimedBytes is the least deleted data that justifies one.
	minReclaimedBytes = 256 << 10
)

var (
	errDiskFull    = fmt.Errorf("%w: the leader's disk is full", shard.ErrOverloaded)
	errDiskReserve = fmt.Errorf("%w: the free disk space of the shard's nodes is reserved for revocations", shard.ErrOverloaded)
)

// diskSpace is the latest measurement of the free space in the data directory.
type diskSpace struct {
	// isLow means that only the reserve, Tuning.MinFreeDiskBytes, is left.
	isLow atomic.Bool
	// isFull means that the reserve is used up too. The node accepts no log entries.
	isFull atomic.Bool
	// writableBytes is the free space above the threshold of isFull, less that of the entries accepted since the measurement.
	writableBytes atomic.Int64
}

// admitEntries reports whether a follower has disk space for entries, and subtracts it from writableBytes.
// A backlog could otherwise fill the disk within one diskCheckInterval.
func (d *diskSpace) admitEntries(entries []*raftpb.Entry) bool {
	if d.writableBytes.Load() < 0 {
		return false
	}
	for _, entry := range entries {
		d.writableBytes.Add(-entryCopyCount * int64(len(entry.Data)))
	}
	return true
}

func (h *Host) monitorDiskSpace() {
	reserve := uint64(h.config.MinFreeDiskBytes)
	for isActive := true; isActive; isActive = shard.SleepContext(h.ctx, diskCheckInterval) {
		usage, err := h.config.DataFS.GetDiskUsage(h.config.DataDirectory)
		isLow := err == nil && usage.AvailBytes < reserve
		writableBytes := int64(math.MaxInt64)
		if err == nil {
			writableBytes = int64(min(usage.AvailBytes, math.MaxInt64)) - int64(min(reserve/2, maxFlushHeadroomBytes))
		}
		h.disk.writableBytes.Store(writableBytes)
		isFull := writableBytes < 0
		wasLow, wasFull := h.disk.isLow.Swap(isLow), h.disk.isFull.Swap(isFull)
		if isLow != wasLow || isFull != wasFull {
			h.config.Logger.Warn("free disk space crossed the minimum", "disk_full", isLow, "reserve_exhausted", isFull,
				"available_bytes", usage.AvailBytes, "minimum_bytes", reserve)
		}
	}
}

func (r *replica) CheckDiskSpace() error {
	if leadership := r.leadership.Load(); leadership != nil && leadership.isUsingReserve.Load() {
		r.host.counters.refusedProposals.Add(1)
		return errDiskReserve
	}
	return nil
}

// updateReserveUse decides whether a commit would need the reserve of some voter.
// A minority of low disks does not stop a shard, unless another shard needs the reserve of one.
func (r *replica) updateReserveUse(l *leadership) {
	lowCount, spareCount, sharesNeededReserve := 0, 0, false
	for _, voter := range r.membership.Voters {
		f := r.describeVoter(l, voter)
		sharesNeededReserve = sharesNeededReserve || f.impairments&impairmentNeededReserve != 0 && f.isActive()
		if f.impairments&impairmentLowDisk != 0 {
			lowCount++
		} else if f.isActive() {
			spareCount++
		}
	}
	r.needsReserve = lowCount > 0 && 2*spareCount <= len(r.membership.Voters)
	l.isUsingReserve.Store(r.needsReserve || sharesNeededReserve)
}

// reclaimDiskSpace frees the space of deleted rows. Pebble compacts
// only in response to writes, of which an idle or full node has few.
func (h *Host) reclaimDiskSpace() {
	var nextCompactionTime time.Time
	for wasLow := false; shard.SleepContext(h.ctx, reclaimTicks*h.config.TickInterval); {
		var err error
		isLow, start := h.disk.isLow.Load(), time.Now()
		if isLow || start.After(nextCompactionTime) {
			// The counts omit what was deleted before a restart, so a low disk compacts every shard once.
			err = h.compactDeletedRows(isLow, isLow && !wasLow)
			nextCompactionTime = time.Now().Add(reclaimIdleFactor * time.Since(start))
		}
		wasLow = isLow
		if err != nil && h.ctx.Err() == nil {
			h.config.Logger.Warn("freeing disk space failed", "error", err.Error())
		}
	}
}

// compactDeletedRows uses one compaction for all shards, because they share their newest tables.
func (h *Host) compactDeletedRows(isDiskLow, includeAll bool) error {
	deletedBytes, totalBytes := map[shard.ID]int64{}, int64(0)
	replicas := h.getReplicas()
	for id, r := range replicas {
		if byteCount := r.applier.store.deletedBytes.Load(); byteCount > 0 || includeAll {
			deletedBytes[id], totalBytes = byteCount, totalBytes+byteCount
		}
	}
	if len(deletedBytes) == 0 || totalBytes < minReclaimedBytes && !includeAll {
		return nil
	}
	ids := slices.Sorted(maps.Keys(deletedBytes))
	start, end := getKeyRange(ids[0]).Start, getKeyRange(ids[len(ids)-1]).End
	if !isDiskLow && 2*uint64(totalBytes) < h.GetStoreStatistics().LiveBytes {
		return nil
	}
	for id, byteCount := range deletedBytes {
		replicas[id].applier.store.deletedBytes.Add(-byteCount)
	}
	return h.storage.db.Compact(h.ctx, start, end, true)
}
