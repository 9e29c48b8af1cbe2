package rafthost

import (
	"fmt"
	"sync/atomic"
	"time"

	"korvel.example/korvel/internal/shard"
)

const (
	diskCheckInterval = 250 * time.Millisecond
	// maxFlushHeadroomBytes is the part of the reserve that no log entry may use.
	// It is left for Pebble's flushes and compactions, and for votes.
	maxFlushHeadroomBytes = 256 << 20
	// reclaimTicks is the interval at which deleted rows are considered for compaction.
	reclaimTicks = 100
	// minReclaimedBytes is the least deleted data that justifies compacting a shard.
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
}

func (h *Host) monitorDiskSpace() {
	reserve := uint64(h.config.MinFreeDiskBytes)
	for isActive := true; isActive; isActive = shard.SleepContext(h.ctx, diskCheckInterval) {
		usage, err := h.config.DataFS.GetDiskUsage(h.config.DataDirectory)
		isLow := err == nil && usage.AvailBytes < reserve
		isFull := err == nil && usage.AvailBytes < min(reserve/2, maxFlushHeadroomBytes)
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
// A minority of low disks does not stop a shard.
func (r *replica) updateReserveUse(l *leadership) {
	lowCount, spareCount := 0, 0
	for _, voter := range r.membership.Voters {
		f := r.describeVoter(l, voter)
		if f.impairments&impairmentLowDisk != 0 {
			lowCount++
		} else if f.isActive() {
			spareCount++
		}
	}
	l.isUsingReserve.Store(lowCount > 0 && 2*spareCount <= len(r.membership.Voters))
}

// reclaimDiskSpace compacts shards that have deleted much of their data. Pebble
// compacts only in response to writes, of which an idle or full node has few.
func (h *Host) reclaimDiskSpace() {
	for wasLow := false; shard.SleepContext(h.ctx, reclaimTicks*h.config.TickInterval); {
		isLow := h.disk.isLow.Load()
		for id, r := range h.getReplicas() {
			keys, deletedBytes := getKeyRange(id), r.applier.store.deletedBytes.Load()
			// deletedBytes omits what was deleted before a restart, so a low disk compacts every shard once.
			if deletedBytes < minReclaimedBytes && (!isLow || wasLow) {
				continue
			}
			storedBytes, err := h.storage.db.EstimateDiskUsage(keys.Start, keys.End)
			if err == nil && (isLow || 2*uint64(deletedBytes) >= storedBytes) {
				r.applier.store.deletedBytes.Add(-deletedBytes)
				err = h.storage.db.Compact(h.ctx, keys.Start, keys.End, true)
			}
			if err != nil && h.ctx.Err() == nil {
				r.logger.Warn("compacting deleted rows failed", "error", err.Error())
			}
		}
		wasLow = isLow
		if err := h.deleteMovedSegments(); err != nil && h.ctx.Err() == nil {
			h.config.Logger.Warn("deleting the segments of a moved shard failed", "error", err.Error())
		}
	}
}
