package rafthost

import (
	"cmp"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"slices"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"korvel.example/korvel/internal/cluster/shard"
)

// ReplicaID is a Raft ID: a random incarnation above the node ID. It is drawn
// by the node that stores the replica and is lost with that node's disk, so an
// empty disk can never act as an earlier replica (I8).
type ReplicaID uint64

const nodeIDBits = 20

// MaxNodeID is the highest valid node ID.
const MaxNodeID shard.NodeID = 1<<nodeIDBits - 1

// NewReplicaID draws an ID for a replica on node.
func NewReplicaID(node shard.NodeID) ReplicaID {
	// The top bit stays clear because Raft reserves the highest IDs.
	return ReplicaID(rand.Int64())&^ReplicaID(MaxNodeID) | ReplicaID(node)
}

// NodeID returns the node that stores the replica.
func (id ReplicaID) NodeID() shard.NodeID { return shard.NodeID(id) & MaxNodeID }

// ListNodes returns the nodes that store the replicas, in the same order.
func ListNodes(replicas []ReplicaID) []shard.NodeID {
	nodes := make([]shard.NodeID, len(replicas))
	for index, id := range replicas {
		nodes[index] = id.NodeID()
	}
	return nodes
}

// Membership is an immutable Raft configuration.
type Membership struct {
	// Version increases with each change. It is 0 before the first snapshot.
	Version  uint64      `json:"version"`
	Voters   []ReplicaID `json:"voters"`
	Learners []ReplicaID `json:"learners,omitempty"`
	// ChangeID is the committed entry that produced an applied membership.
	ChangeID EntryID `json:"change_id,omitzero"`
}

func (m Membership) listMembers() []ReplicaID { return slices.Concat(m.Voters, m.Learners) }

// HasMember reports whether id is a voter or a learner.
func (m Membership) HasMember(id ReplicaID) bool {
	return slices.Contains(m.Voters, id) || slices.Contains(m.Learners, id)
}

func (m Membership) toConfState() *raftpb.ConfState {
	state := raftpb.EnsureConfState(nil)
	for _, id := range m.Voters {
		state.Voters = append(state.Voters, uint64(id))
	}
	for _, id := range m.Learners {
		state.Learners = append(state.Learners, uint64(id))
	}
	return state
}

// buildChange returns a change whose context is the resulting membership. It
// takes effect only if m is still current when it is applied.
func (m Membership) buildChange(changeType raftpb.ConfChangeType, id ReplicaID) *raftpb.ConfChange {
	next := Membership{Version: m.Version + 1, Voters: excludeReplica(m.Voters, id), Learners: excludeReplica(m.Learners, id)}
	switch changeType {
	case raftpb.ConfChangeAddNode:
		next.Voters = append(next.Voters, id)
	case raftpb.ConfChangeAddLearnerNode:
		next.Learners = append(next.Learners, id)
	}
	return &raftpb.ConfChange{Type: &changeType, NodeId: new(uint64(id)), Context: mustMarshalJSON(next)}
}

func excludeReplica(replicas []ReplicaID, excluded ReplicaID) []ReplicaID {
	return slices.DeleteFunc(slices.Clone(replicas), func(id ReplicaID) bool { return id == excluded })
}

func decodeChange(data []byte) (*raftpb.ConfChange, Membership, error) {
	change, next := &raftpb.ConfChange{}, Membership{}
	err := proto.Unmarshal(data, change)
	if err == nil {
		err = json.Unmarshal(change.Context, &next)
	}
	if err != nil {
		return nil, next, fmt.Errorf("decode membership change: %w", err)
	}
	return change, next, nil
}

// mustMarshalJSON encodes a value whose type cannot fail to encode.
func mustMarshalJSON(value any) []byte {
	encoded, err := json.Marshal(value)
	if err != nil {
		panic(err)
	}
	return encoded
}

// EntryID identifies a Raft log entry.
type EntryID struct {
	Term  uint64 `json:"term"`
	Index uint64 `json:"index"`
}

// Compare orders log tails as a Raft election does.
func (e EntryID) Compare(other EntryID) int {
	return cmp.Or(cmp.Compare(e.Term, other.Term), cmp.Compare(e.Index, other.Index))
}
