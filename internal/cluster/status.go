package cluster

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"korvel.example/korvel/internal/cluster/rafthost"
	"korvel.example/korvel/internal/cluster/shard"
)

const (
	placementStatusTimeout  = time.Second
	maxConcurrentShards     = 256
	statusInspectionTimeout = time.Second
)

// Status is the health of a cluster.
type Status struct {
	// Healthy means that every shard is healthy.
	Healthy bool          `json:"healthy"`
	Nodes   []NodeStatus  `json:"nodes"`
	Shards  []ShardStatus `json:"shards"`
	// ClusterVersion selects the formats and rules that all nodes use.
	ClusterVersion shard.Version `json:"cluster_version"`
}

// NodeStatus describes one node.
type NodeStatus struct {
	NodeRecord
	Liveness Liveness `json:"liveness"`
	// Version is the release that the node runs, or empty if that is unknown.
	Version string `json:"version"`
	// Versions are the cluster versions that its program supports, or zero if that is unknown.
	Versions VersionRange `json:"cluster_versions"`
	// ReplicaCount includes replicas that are being moved to or from the node.
	ReplicaCount int `json:"replica_count"`
	LeaderCount  int `json:"leader_count"`
}

// ShardStatus describes one shard.
type ShardStatus struct {
	ID   shard.ID `json:"id"`
	Name string   `json:"name"`
	// Leader is 0 if the shard is unavailable.
	Leader shard.NodeID `json:"leader"`
	// IsFenced means that the shard serves no request until korvel recover has run. It may then have no leader.
	IsFenced bool `json:"is_fenced,omitempty"`
	// Replicas are the nodes of the voters.
	Replicas []shard.NodeID `json:"replicas"`
	Targets  []shard.NodeID `json:"targets"`
	// WaitReason is empty if the shard has a leader and a live voter on exactly
	// its target nodes, and no zone holds an avoidable majority of them.
	WaitReason string `json:"wait_reason,omitempty"`
}

// GetStatus returns the health of the cluster. It asks the replicas directly,
// so it is current and also works while shards, or placement, lack a quorum.
func (n *Node) GetStatus(ctx context.Context) Status {
	placementContext, cancel := context.WithTimeout(ctx, placementStatusTimeout)
	defer cancel()
	var placement placementStatus
	if n.callPlacement(placementContext, placementGetStatus, nil, &placement) != nil {
		placement.Topology = n.topology.Load()
	}
	topology := placement.Topology
	if topology == nil {
		return Status{}
	}
	ids := listAllShards(topology.Layout)
	status := Status{Shards: make([]ShardStatus, len(ids)), ClusterVersion: topology.GetClusterVersion()}
	var inspections errgroup.Group
	inspections.SetLimit(maxConcurrentShards)
	for index, id := range ids {
		inspections.Go(func() error {
			status.Shards[index] = n.inspectShard(ctx, topology, id)
			return nil
		})
	}
	_ = inspections.Wait() // no inspection fails
	markMajorityZones(topology, status.Shards)
	status.Healthy = !slices.ContainsFunc(status.Shards, func(s ShardStatus) bool { return s.WaitReason != "" })
	status.Nodes = describeNodes(placement, status.Shards)
	return status
}

func (n *Node) inspectShard(ctx context.Context, topology *Topology, id shard.ID) ShardStatus {
	targets := topology.Targets[id]
	return describeShard(id, targets, rafthost.InspectReplicas(ctx, n.transport, id, targets, statusInspectionTimeout))
}

// placementStatus is the reply to placementGetStatus.
type placementStatus struct {
	Topology *Topology                     `json:"topology"`
	Liveness map[shard.NodeID]Liveness     `json:"liveness"`
	Versions map[shard.NodeID]string       `json:"versions"`
	Ranges   map[shard.NodeID]VersionRange `json:"ranges"`
}

func (l *placementLeader) buildStatus() placementStatus {
	topology, reports, versions := l.getTopology(), l.copyReports(), map[shard.NodeID]string{}
	ranges := map[shard.NodeID]VersionRange{}
	for id, report := range reports {
		versions[id], ranges[id] = report.Version, report.Versions
	}
	observed := l.summarizeReports(topology, reports)
	return placementStatus{topology, observed.liveness, versions, ranges}
}

func describeNodes(placement placementStatus, shards []ShardStatus) []NodeStatus {
	replicaCounts, leaderCounts := map[shard.NodeID]int{}, map[shard.NodeID]int{}
	for _, s := range shards {
		leaderCounts[s.Leader]++
		for _, node := range append(rafthost.SubtractNodes(s.Replicas, s.Targets), s.Targets...) {
			replicaCounts[node]++
		}
	}
	var nodes []NodeStatus
	for _, id := range placement.Topology.listNodeIDs() {
		nodes = append(nodes, NodeStatus{
			placement.Topology.Nodes[id], cmp.Or(placement.Liveness[id], LivenessUnknown), placement.Versions[id],
			placement.Ranges[id], replicaCounts[id], leaderCounts[id],
		})
	}
	return nodes
}

func describeShard(id shard.ID, targets []shard.NodeID, replicas []rafthost.ReplicaStatus) ShardStatus {
	status := ShardStatus{ID: id, Name: id.String(), Targets: targets}
	var reasons []string
	var responders []shard.NodeID
	var leaderTerm uint64
	membership := rafthost.FindNewestMembership(replicas)
	for _, replica := range replicas {
		if membership.HasMember(replica.ID) {
			responders = append(responders, replica.ID.NodeID())
		}
		if replica.IsLeader && replica.Term > leaderTerm {
			status.Leader, status.IsFenced, leaderTerm = replica.ID.NodeID(), replica.IsFenced, replica.Term
		}
		if replica.WaitReason != "" {
			reasons = append(reasons, fmt.Sprintf("node %d: %s", replica.ID.NodeID(), replica.WaitReason))
		}
	}
	if status.Leader == 0 {
		status.IsFenced = slices.ContainsFunc(replicas, func(replica rafthost.ReplicaStatus) bool { return replica.IsFenced })
	}
	status.Replicas = rafthost.ListNodes(membership.Voters)
	isBehind := func(replica rafthost.ReplicaStatus) bool { return replica.Membership.Version < membership.Version }
	if absent := rafthost.SubtractNodes(targets, responders); len(absent) > 0 {
		reasons = append(reasons, fmt.Sprintf("nodes %v: unreachable or without a replica", absent))
	} else if len(status.Replicas) != len(targets) || len(membership.Learners) > 0 {
		reasons = append(reasons, fmt.Sprintf("moving replicas to nodes %v", targets))
	} else if slices.ContainsFunc(replicas, isBehind) {
		// Until every voter has applied a change, the loss of the leader can leave a
		// shard waiting for a quorum of its previous voters.
		reasons = append(reasons, "a replica has not yet applied the latest membership change")
	}
	if status.Leader == 0 && len(reasons) == 0 {
		reasons = append(reasons, "electing a leader")
	}
	status.WaitReason = strings.Join(reasons, ". ")
	return status
}
