package rafthost

import "korvel.example/korvel/internal/cluster/shard"

// GetMembers returns the applied membership. It must not be called within View.
func (r *replica) GetMembers() shard.Members {
	r.applier.mutex.RLock()
	defer r.applier.mutex.RUnlock()
	membership := r.applier.state.Membership
	return shard.Members{
		Version: membership.Version, Voters: convertMembers(membership.Voters), Learners: convertMembers(membership.Learners),
	}
}

func convertMembers(replicas []ReplicaID) (members []shard.Member) {
	for _, id := range replicas {
		members = append(members, shard.Member{NodeID: id.NodeID(), ReplicaID: uint64(id)})
	}
	return members
}

// canChangeVoters is false until the service has recorded the present voters, if it keeps such a record.
func (r *replica) canChangeVoters() bool {
	service, keepsRecord := r.service.(interface{ HasRecordedVoters([]shard.Member) bool })
	return !keepsRecord || service.HasRecordedVoters(convertMembers(r.membership.Voters))
}
