package rafthost

import (
	"slices"

	"go.etcd.io/raft/v3/raftpb"
)

// impairments is a set of conditions under which a replica works but should not lead.
// A follower sends it to the leader with each heartbeat response.
type impairments uint64

// segmentSourceTicks is the silence after which a voter no longer counts as a source of segments.
const segmentSourceTicks = 100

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

// hasSegmentsFlag accompanies the impairments of a replica that has every segment. One that lacks some reads them
// from the others, so it is not impaired.
const hasSegmentsFlag = 1 << 63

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

func (r *replica) hasAllSegments() bool {
	_, isComplete := r.segments.countMissing()
	return isComplete && r.membership.Version != 0
}

// SetSlow makes the host give its leaderships to healthy voters while isSlow is true.
func (h *Host) SetSlow(isSlow bool) { h.isSlow.Store(isSlow) }

// annotateHeartbeat uses fields that Raft leaves unused in a MsgHeartbeat.
func (r *replica) annotateHeartbeat(heartbeat *raftpb.Message) {
	heartbeat.Index, heartbeat.Reject = new(r.replicatedIndex), new(r.needsReserve)
	heartbeat.LogTerm = new(r.segments.firstNumber.Load())
}

func (r *replica) observeHeartbeat(heartbeat *raftpb.Message) {
	r.replicatedIndex, r.needsReserve = max(r.replicatedIndex, heartbeat.GetIndex()), heartbeat.GetReject()
	if r.host.disk.isFull.Load() { // It cannot store the entries that remove segments.
		r.segments.expireBefore(heartbeat.GetLogTerm())
	}
}

// annotateHeartbeatResponse uses fields that Raft leaves unused in a MsgHeartbeatResp.
func (r *replica) annotateHeartbeatResponse(response *raftpb.Message) {
	response.LogTerm = new(uint64(r.getImpairments()))
	if r.hasAllSegments() {
		*response.LogTerm |= hasSegmentsFlag
	}
	response.RejectHint = new(uint64(r.host.loop.ledGroupShardCount))
}

func (f *follower) observeResponse(response *raftpb.Message) {
	f.silentTickCount, f.isMissing = 0, false
	if response.GetType() == raftpb.MsgHeartbeatResp {
		f.impairments, f.hasSegments = impairments(response.GetLogTerm()&^hasSegmentsFlag), response.GetLogTerm()&hasSegmentsFlag != 0
		f.ledGroupShardCount = int(response.GetRejectHint())
	}
}

// isWithin reports whether other has every impairment of set.
func (set impairments) isWithin(other impairments) bool { return set&^other == 0 }

// transferIfImpaired reports whether it started a transfer to a voter with fewer impairments.
func (r *replica) transferIfImpaired(l *leadership) bool {
	own := r.getImpairments()
	if !r.isArchiveBehind(l, 2*archiveLagTicks) {
		own &^= impairmentArchive
	}
	return own != 0 && r.transferToAnyVoter(l, func(f *follower) bool {
		return !own.isWithin(f.impairments) && f.impairments.isWithin(r.getImpairments())
	})
}

// isNeededForSegments reports whether another voter may still have to copy segments from leaving.
func (r *replica) isNeededForSegments(l *leadership, leaving ReplicaID) bool {
	return r.describeVoter(l, leaving).silentTickCount < segmentSourceTicks &&
		r.hasIncompleteVoter(l, excludeReplica(r.membership.Voters, leaving))
}

// hasIncompleteVoter reports whether one of voters may lack a segment.
func (r *replica) hasIncompleteVoter(l *leadership, voters []ReplicaID) bool {
	return slices.ContainsFunc(voters, func(voter ReplicaID) bool { return !r.describeVoter(l, voter).hasSegments })
}

// describeVoter is leadership.getFollower that also describes the leader.
func (r *replica) describeVoter(l *leadership, voter ReplicaID) *follower {
	if voter == r.record.ID {
		return &follower{impairments: r.getImpairments(), hasSegments: r.hasAllSegments()}
	}
	return l.getFollower(voter)
}
