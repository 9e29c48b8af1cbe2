package rafthost

import (
	"go.etcd.io/raft/v3/raftpb"
)

// impairments is a set of conditions under which a replica works but should not lead.
// A follower sends it to the leader with each heartbeat response.
type impairments uint64

const (
	impairmentDamage impairments = 1 << iota
	impairmentLowDisk
	impairmentUninitialized
	impairmentSlowNode
	impairmentStalledState
	// impairmentNeededReserve means that the revocations of some shard need the reserve of the node's low disk.
	impairmentNeededReserve
	// impairmentArchive means that the node cannot read the archive, or has recently failed to write it.
	impairmentArchive
)

func (r *replica) getImpairments() (set impairments) {
	if r.host.scrub.isDamaged.Load() {
		set |= impairmentDamage
	}
	if r.host.disk.isLow.Load() {
		set |= impairmentLowDisk
	}
	if r.host.loop.isReserveNeeded {
		set |= impairmentNeededReserve
	}
	if r.membership.Version == 0 {
		set |= impairmentUninitialized
	}
	if r.host.isSlow.Load() {
		set |= impairmentSlowNode
	}
	if r.host.loop.hasArchiveFailure {
		set |= impairmentArchive
	}
	if r.isStateStalled() {
		set |= impairmentStalledState
	}
	return set
}

// SetSlow makes the host give its leaderships to healthy voters while isSlow is true.
func (h *Host) SetSlow(isSlow bool) { h.isSlow.Store(isSlow) }

// annotateHeartbeat uses fields that Raft leaves unused in a MsgHeartbeat.
func (r *replica) annotateHeartbeat(heartbeat *raftpb.Message) {
	heartbeat.Index, heartbeat.Reject = new(r.replicatedIndex), new(r.needsReserve)
}

func (r *replica) observeHeartbeat(heartbeat *raftpb.Message) {
	r.replicatedIndex, r.needsReserve = max(r.replicatedIndex, heartbeat.GetIndex()), heartbeat.GetReject()
}

// annotateHeartbeatResponse uses fields that Raft leaves unused in a MsgHeartbeatResp.
func (r *replica) annotateHeartbeatResponse(response *raftpb.Message) {
	response.LogTerm = new(uint64(r.getImpairments()))
	response.RejectHint = new(uint64(r.host.loop.ledGroupShardCount))
}

func (f *follower) observeResponse(response *raftpb.Message) {
	f.silentTickCount, f.isMissing = 0, false
	if response.GetType() == raftpb.MsgHeartbeatResp {
		f.impairments = impairments(response.GetLogTerm())
		f.ledGroupShardCount = int(response.GetRejectHint())
	}
}

// isWithin reports whether other has every impairment of set.
func (set impairments) isWithin(other impairments) bool { return set&^other == 0 }

// transferIfImpaired reports whether it started a transfer to a voter with fewer impairments.
func (r *replica) transferIfImpaired(l *leadership) bool {
	own := r.getImpairments()
	if !r.isArchiveWriterStuck(l, 2*archiveLagTicks) {
		own &^= impairmentArchive
	}
	return own != 0 && r.transferToAnyVoter(l, func(f *follower) bool {
		return !own.isWithin(f.impairments) && f.impairments.isWithin(r.getImpairments())
	})
}

// describeVoter is leadership.getFollower that also describes the leader.
func (r *replica) describeVoter(l *leadership, voter ReplicaID) *follower {
	if voter == r.record.ID {
		return &follower{impairments: r.getImpairments()}
	}
	return l.getFollower(voter)
}
