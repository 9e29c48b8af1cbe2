package cluster

import (
	"maps"
	"math/rand/v2"
	"slices"

	"korvel.example/korvel/internal/cluster/rafthost"
	"korvel.example/korvel/internal/cluster/shard"
)

var placementShard = shard.NewID(shard.KindPlacement, 0)

// NodeRecord is a node's entry in the topology.
type NodeRecord struct {
	Member
	GatewayOnly bool `json:"gateway_only,omitempty"`
	// Draining means that the operator has asked for the replicas to be moved off.
	Draining bool `json:"draining,omitempty"`
	// AllowsZoneMajority lets a drain give one zone a majority of a shard.
	AllowsZoneMajority bool `json:"allows_zone_majority,omitempty"`
	// MaintenanceEndUnixMs is set during a planned outage. The placement leader clears it.
	MaintenanceEndUnixMs int64 `json:"maintenance_end_unix_ms,omitempty"`
}

// Topology is the state of the placement shard. It is immutable once published.
type Topology struct {
	ClusterID uint64 `json:"cluster_id"`
	Version   uint64 `json:"version"`
	// Revision is random. It tells apart equal versions from before and after an unsafe recovery.
	Revision          uint64                      `json:"revision"`
	Layout            shard.Layout                `json:"layout"`
	ReplicationFactor int                         `json:"replication_factor"`
	Nodes             map[shard.NodeID]NodeRecord `json:"nodes"`
	// Targets holds the nodes that should store each shard, the preferred leader first.
	Targets map[shard.ID][]shard.NodeID `json:"targets"`
	// Founders are the initial members, from which the first Targets follow.
	Founders []founder `json:"founders"`
	// PrefersFixedSets is false in a cluster of format version 1, whose founders must derive the same first Targets as then.
	PrefersFixedSets bool `json:"prefers_fixed_sets,omitempty"`
	// ClusterVersion only rises. Use GetClusterVersion.
	ClusterVersion shard.Version `json:"cluster_version,omitempty"`
	// Origin identifies the backup from which the founders were restored, if any.
	Origin string `json:"origin,omitempty"`
	// RestoreUnixMs is the time at which a cluster with an Origin was created, or of its latest recovery. It is 0 for a clone,
	// which replaces nothing.
	RestoreUnixMs int64 `json:"restore_unix_ms,omitempty"`
}

type founder struct {
	Member
	ReplicaID rafthost.ReplicaID `json:"replica_id"`
}

func createTopology(config *Config, replicaIDs map[shard.NodeID]rafthost.ReplicaID) *Topology {
	t := &Topology{
		ClusterID: rand.Uint64() | 1, Layout: config.Layout, ReplicationFactor: config.ReplicationFactor,
		PrefersFixedSets: true, ClusterVersion: config.Versions.Max,
	}
	for _, member := range config.InitialMembers {
		t.Founders = append(t.Founders, founder{member, replicaIDs[member.ID]})
	}
	return t.buildFirstVersion()
}

func (t *Topology) buildFirstVersion() *Topology {
	first := *t
	first.Version, first.Nodes, first.Targets = 1, map[shard.NodeID]NodeRecord{}, map[shard.ID][]shard.NodeID{}
	for _, founder := range t.Founders {
		first.Nodes[founder.ID] = NodeRecord{Member: founder.Member}
	}
	placeInitialReplicas(&first)
	return &first
}

// listInitialVoters returns the first voters of each shard if the cluster was
// created with the replica ID local, and otherwise nil.
func (t *Topology) listInitialVoters(local rafthost.ReplicaID) map[shard.ID][]rafthost.ReplicaID {
	replicaIDs := map[shard.NodeID]rafthost.ReplicaID{}
	for _, founder := range t.Founders {
		replicaIDs[founder.ID] = founder.ReplicaID
	}
	if replicaIDs[local.NodeID()] != local {
		return nil
	}
	voters := map[shard.ID][]rafthost.ReplicaID{}
	for id, nodes := range t.buildFirstVersion().Targets {
		for _, node := range nodes {
			voters[id] = append(voters[id], replicaIDs[node])
		}
	}
	return voters
}

// buildNextVersion returns a copy whose maps, but not their slices, may be modified.
func (t *Topology) buildNextVersion() *Topology {
	next := *t
	next.Revision = rand.Uint64()
	next.Version, next.Nodes, next.Targets = t.Version+1, maps.Clone(t.Nodes), maps.Clone(t.Targets)
	return &next
}

func (t *Topology) listNodeIDs() []shard.NodeID { return slices.Sorted(maps.Keys(t.Nodes)) }

func listAllShards(layout shard.Layout) []shard.ID {
	return layout.ListShards(shard.KindPlacement, shard.KindAccount, shard.KindGroup)
}
