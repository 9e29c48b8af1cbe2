package rafthost

import (
	"math/rand/v2"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/tracker"
)

// Raft's heartbeats continue while a leader's disk or applier is stalled, so such a leader must hand over by itself.

// stalledApplierTicks exceeds the write stalls with which Pebble lets flushes and compactions catch up.
const stalledApplierTicks = 30

// applierProgress belongs to the event loop.
type applierProgress struct {
	appliedIndex uint64
	// stalledTickCount counts the consecutive ticks in which the applier had entries and finished none.
	stalledTickCount int
}

// isStateStalled reports whether the replica applies no entries, or will stop once the memtables are full.
func (r *replica) isStateStalled() bool {
	return r.progress.stalledTickCount >= stalledApplierTicks || r.host.storage.stateFS.isFailing()
}

// handOverIfStalled runs at each tick.
func (r *replica) handOverIfStalled() {
	p := &r.progress
	if p.stalledTickCount++; r.applied.Index != p.appliedIndex || r.applied.Index >= r.dispatchedIndex {
		*p = applierProgress{appliedIndex: r.applied.Index}
	}
	if r.role != raft.StateLeader || r.raft.BasicStatus().LeadTransferee != raft.None {
		return
	}
	switch l := r.leadership.Load(); {
	case l != nil && r.isStateStalled():
		r.transferToAnyVoter(l, func(f *follower) bool { return f.impairments&impairmentStalledState == 0 })
	case l == nil && (r.isStateStalled() || !r.host.canLead()):
		r.abandonElection()
	}
}

// abandonElection transfers a leadership that is not established, because its first entry is not synced or applied.
func (r *replica) abandonElection() {
	var voters []uint64
	r.raft.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
		if id != uint64(r.record.ID) && !progress.IsLearner && progress.Match == r.log.getLastIndex() {
			voters = append(voters, id)
		}
	})
	if len(voters) > 0 {
		r.raft.TransferLeader(voters[rand.IntN(len(voters))])
	}
}
