package rafthost

import "korvel.example/korvel/internal/cluster/shard"

// ListVoterNodes uses the applied membership. It must not be called within View.
func (r *replica) ListVoterNodes() []shard.NodeID {
	return ListNodes(r.getAppliedState().Membership.Voters)
}
