package cluster

import (
	"slices"
	"strings"
	"testing"

	"korvel.example/korvel/internal/cluster/shard"
)

func TestOnlyAnAvoidableMajorityInOneZoneIsReported(t *testing.T) {
	for _, test := range []struct {
		// zones has one letter for each node. The shard is on the first replicaCount.
		zones        string
		replicaCount int
		expected     string
	}{
		{"abc", 3, ""}, {"abbc", 3, "b"}, {"aab", 3, ""}, {"aabb", 3, ""}, {"aaa", 3, ""}, {"abc", 1, ""},
		{"aabbc", 5, ""}, {"aaabc", 5, ""}, {"aaabcc", 5, "a"},
	} {
		id := shard.ID(1)
		topology := &Topology{
			ReplicationFactor: test.replicaCount, Targets: map[shard.ID][]shard.NodeID{},
			Nodes: map[shard.NodeID]NodeRecord{99: {Member: Member{Zone: "z"}, GatewayOnly: true}},
		}
		for index, zone := range test.zones {
			topology.Nodes[shard.NodeID(index)] = NodeRecord{Member: Member{Zone: string(zone)}}
			if index < test.replicaCount {
				topology.Targets[id] = append(topology.Targets[id], shard.NodeID(index))
			}
		}
		if zone := topology.findMajorityZones()[id]; zone != test.expected {
			t.Errorf("%+v: the zone is %q", test, zone)
		}
	}
}

func TestDrainedZoneIsDegraded(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, 4) // Nodes 1 and 4 share a zone.
	if err := c.gateway.DrainNode(t.Context(), 2); err != nil {
		t.Fatal(err)
	}
	c.waitUntilStatus("degraded shards", func(s Status) bool {
		return !s.Healthy && len(s.Shards) > 0 && !slices.ContainsFunc(s.Shards, func(status ShardStatus) bool {
			return !strings.HasPrefix(status.WaitReason, `degraded: zone "zone-1"`)
		})
	})
	if err := c.gateway.ResumeNode(t.Context(), 2); err != nil {
		t.Fatal(err)
	}
	c.waitUntilHealthy()
}
