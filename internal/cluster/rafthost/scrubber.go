package rafthost

import (
	"slices"
	"sync/atomic"
	"time"

	"korvel.example/korvel/internal/cluster/shard"
	"korvel.example/korvel/internal/cluster/wal"
)

const (
	// initialScrubTicks bounds how long the first pass runs at full speed and keeps the replicas unhealthy.
	initialScrubTicks = 600
	// scrubIdleFactor is the ratio of idle to busy time after that.
	scrubIdleFactor = 50
	// scrubPauseTicks separates two passes.
	scrubPauseTicks = 25
	// quorumCheckTicks separates the checks of whether a damaged node may stop.
	quorumCheckTicks = 3
)

// scrubState is what the scrubber knows about the data directory.
type scrubState struct {
	isInitialPassDone atomic.Bool
	isDamaged         atomic.Bool
}

// runScrubber reads every file of the data directory in a loop, so that it finds
// damage in data that no request reads.
func (h *Host) runScrubber() {
	timeout := time.AfterFunc(initialScrubTicks*h.config.TickInterval, func() { h.scrub.isInitialPassDone.Store(true) })
	defer timeout.Stop()
	for isActive := true; isActive; isActive = shard.SleepContext(h.ctx, scrubPauseTicks*h.config.TickInterval) {
		if damage := h.scrubFiles(); damage != nil {
			h.stopWhenDispensable(damage)
			return
		}
		h.scrub.isInitialPassDone.Store(true)
		h.counters.scrubPasses.Add(1)
	}
}

// scrubFiles makes one pass, and returns the first damage that needs a restart to repair.
func (h *Host) scrubFiles() error {
	for _, verifyFile := range h.listFileChecks() {
		start := time.Now()
		if err := verifyFile(); isDamage(err) {
			return err
		} else if err != nil {
			h.config.Logger.Warn("a file could not be verified", "error", err)
		}
		if h.scrub.isInitialPassDone.Load() {
			// The bound keeps a pause of the process from being multiplied.
			shard.SleepContext(h.ctx, scrubIdleFactor*min(time.Since(start), 2*h.config.TickInterval))
		}
		if h.ctx.Err() != nil {
			break
		}
	}
	return nil
}

func (h *Host) listFileChecks() []func() error {
	s := h.storage
	checks := []func() error{s.repairFormatFile}
	if h.config.RepairMetadata != nil {
		checks = append(checks, func() error { return h.config.RepairMetadata(h) })
	}
	for _, path := range s.stateFS.listPaths() {
		checks = append(checks, func() error { return s.verifyStateFile(path) })
	}
	for _, extent := range s.log.ListExtents() {
		checks = append(checks, func() error { return classifyDamage(s.log.VerifyExtent(extent), wal.ErrCorrupt) })
	}
	return checks
}

// stopWhenDispensable stops the host once no shard needs it for a quorum. Until then it
// serves, since every read verifies its own checksums, and its status reports the damage.
func (h *Host) stopWhenDispensable(damage error) {
	h.scrub.isDamaged.Store(true)
	h.config.Logger.Error("a file is damaged; stopping when the other replicas have a quorum", "error", damage.Error())
	// The second check sees a node that found damage at the same time as this one.
	for passedCount := 0; passedCount < 2; passedCount++ {
		if !shard.SleepContext(h.ctx, quorumCheckTicks*h.config.TickInterval) {
			return
		}
		for id := range h.getReplicas() {
			if !h.isDispensable(id) {
				passedCount = -1
				break
			}
		}
	}
	h.fail(damage)
}

// isDispensable reports whether the other voters of a shard can replace this node's
// replica. Of two damaged nodes, the one with the lower ID goes first.
func (h *Host) isDispensable(id shard.ID) bool {
	local := InspectReplicas(h.ctx, h.config.Transport, id, []shard.NodeID{h.nodeID}, pollTimeout)
	if len(local) == 0 {
		return false
	}
	voters := local[0].Membership.Voters
	if local[0].Trust == TrustStale || !slices.Contains(voters, local[0].ID) {
		return true
	}
	usableCount := 0
	for _, status := range InspectReplicas(h.ctx, h.config.Transport, id, ListNodes(voters), pollTimeout) {
		isStaying := !status.IsDamaged || status.ID.NodeID() > h.nodeID
		if isStaying && status.Trust == TrustVerified && slices.Contains(voters, status.ID) {
			usableCount++
		}
	}
	return 2*usableCount > len(voters)
}
