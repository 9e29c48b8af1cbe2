package rafthost

import "korvel.example/korvel/internal/shard"

// ListMemberNodes returns the nodes of the applied membership. It must not be called within View.
func (r *replica) ListMemberNodes() (voters, learners []shard.NodeID) {
	r.applier.mutex.RLock()
	defer r.applier.mutex.RUnlock()
	membership := r.applier.state.Membership
	return ListNodes(membership.Voters), ListNodes(membership.Learners)
}
