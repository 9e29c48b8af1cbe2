package cluster

import (
	"slices"
	"strings"
	"testing"
	"time"

	"korvel.example/korvel/internal/cluster/rafthost"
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

func TestDeadNodesCauseNoCopyBetweenThreeZones(t *testing.T) {
	for _, test := range []struct {
		replicationFactor, nodeCount int
		dead                         []shard.NodeID
		isRebuilt                    bool
	}{
		{3, 6, []shard.NodeID{1, 4}, false}, {5, 9, []shard.NodeID{1, 4, 7}, false},
		{3, 6, []shard.NodeID{1}, true}, {5, 9, []shard.NodeID{1}, true}, // Over maxMovesPerNode replicas move at once.
	} {
		config := &Config{Layout: shard.Layout{AccountShardCount: 16, GroupShardCount: 48}, ReplicationFactor: test.replicationFactor}
		for index := range test.nodeCount {
			config.InitialMembers = append(config.InitialMembers, buildMember(index+1))
		}
		topology, liveness := createTopology(config, nil), map[shard.NodeID]Liveness{}
		for _, id := range test.dead {
			liveness[id] = LivenessDead
		}
		for range 20 {
			next := topology.buildNextVersion()
			planMoves(next, observeSettled(topology, liveness))
			for id, targets := range next.Targets {
				removed, added := rafthost.SubtractNodes(topology.Targets[id], targets), rafthost.SubtractNodes(targets, topology.Targets[id])
				if len(removed) > 0 && liveness[removed[0]] == LivenessDead && next.Nodes[removed[0]].Zone != next.Nodes[added[0]].Zone {
					t.Fatalf("%+v: shard %s moved from %v to %v", test, id, topology.Targets[id], targets)
				}
			}
			if topology = next; len(topology.findMajorityZones()) > 0 {
				t.Fatalf("%+v: zones hold majorities: %v", test, topology.findMajorityZones())
			}
		}
		replicaCount := newPlanner(topology, observeSettled(topology, liveness).getLiveness).nodes[1].replicas[0]
		if (replicaCount == 0) != test.isRebuilt {
			t.Errorf("%+v: node 1 has %d replicas", test, replicaCount)
		}
	}
}

func TestMaintenanceDefersTheRebuild(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, 5, func(config *Config) { config.DeadNodeTimeout = 2 * time.Second })
	if _, err := c.gateway.SetMaintenance(t.Context(), nil, []string{"zone-9"}, time.Hour); err == nil {
		t.Fatal("SetMaintenance accepted an unknown zone")
	}
	_, err := c.gateway.SetMaintenance(t.Context(), []shard.NodeID{1}, nil, time.Hour)
	requireNoError(t, err)
	c.killNode(1)
	c.killNode(gatewayID) // It falls silent after node 1, so its death shows that the timeout has passed.
	var status Status
	waitUntil(t, "a dead gateway", func() (bool, any) {
		status = c.machines[2].node.GetStatus(t.Context())
		return slices.ContainsFunc(status.Nodes, func(n NodeStatus) bool { return n.ID == gatewayID && n.Liveness == LivenessDead }), status
	})
	if first := status.Nodes[0]; first.Liveness != LivenessSuspect || first.ReplicaCount == 0 {
		t.Fatalf("the node in maintenance is %+v, expected it to be suspect and to keep its replicas", first)
	}
	c.gateway = c.startNode(gatewayID)
	waitUntil(t, "a shorter maintenance", func() (bool, any) {
		_, err := c.gateway.SetMaintenance(t.Context(), []shard.NodeID{1}, nil, time.Millisecond)
		return err == nil, err
	})
	c.waitUntilStatus("the rebuild after the expiry", func(s Status) bool { return s.Healthy && s.Nodes[0].ReplicaCount == 0 })
}

func TestDrainedZoneIsDegraded(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, 4) // Nodes 1 and 4 share a zone.
	if err := c.gateway.DrainNode(t.Context(), 2); err == nil || !strings.Contains(err.Error(), `add a node to zone "zone-2"`) {
		t.Fatalf("draining the only node of a zone returned %v, expected a refusal", err)
	}
	requireNoError(t, c.gateway.StartDrainAcrossZones(t.Context(), 2), c.gateway.DrainNode(t.Context(), 2))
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
