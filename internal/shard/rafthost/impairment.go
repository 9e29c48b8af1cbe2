package rafthost

import "go.etcd.io/raft/v3/raftpb"

// impairments is a set of conditions under which a replica works but should not lead.
// A follower sends it to the leader with each heartbeat response.
type impairments uint64

const (
	impairmentDamage impairments = 1 << iota
	impairmentLowDisk
)

func (r *replica) getImpairments() (set impairments) {
	if r.host.scrub.isDamaged.Load() {
		set |= impairmentDamage
	}
	if r.host.disk.isLow.Load() {
		set |= impairmentLowDisk
	}
	return set
}

// annotateHeartbeatResponse uses fields that Raft leaves unused in a MsgHeartbeatResp.
func (r *replica) annotateHeartbeatResponse(response *raftpb.Message) {
	response.LogTerm = new(uint64(r.getImpairments()))
}

func (f *follower) observeResponse(response *raftpb.Message) {
	f.silentTickCount, f.isMissing = 0, false
	if response.GetType() == raftpb.MsgHeartbeatResp {
		f.impairments = impairments(response.GetLogTerm())
	}
}

// isWithin reports whether other has every impairment of set.
func (set impairments) isWithin(other impairments) bool { return set&^other == 0 }

// transferIfImpaired reports whether it started a transfer to a voter with fewer impairments.
func (r *replica) transferIfImpaired(l *leadership) bool {
	own := r.getImpairments()
	return own != 0 && r.transferToAnyVoter(l, func(f *follower) bool {
		return f.impairments != own && f.impairments.isWithin(own)
	})
}
