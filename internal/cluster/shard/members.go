package shard

// Member is one replica of a shard.
type Member struct {
	NodeID NodeID
	// ReplicaID differs from that of every earlier replica on the node.
	ReplicaID uint64
}

// Members lists the replicas of a shard.
type Members struct {
	// Version rises with each change.
	Version          uint64
	Voters, Learners []Member
}
