package cluster

import (
	"fmt"
	"maps"
	"slices"
	"testing"

	"korvel.example/korvel/internal/cluster/rafthost"
	"korvel.example/korvel/internal/cluster/shard"
)

func buildMember(id int) Member { return Member{ID: shard.NodeID(id), Zone: fmt.Sprint(id % 3)} }

func buildTestTopology(nodeCount int, layout shard.Layout) *Topology {
	config := &Config{Layout: layout, ReplicationFactor: 3}
	for index := range nodeCount {
		config.InitialMembers = append(config.InitialMembers, buildMember(index+1))
	}
	return createTopology(config, nil)
}

// observeSettled returns the observations of a cluster that has reached its targets.
func observeSettled(topology *Topology, liveness map[shard.NodeID]Liveness) observations {
	observed := observations{liveness: map[shard.NodeID]Liveness{}, memberships: map[shard.ID]rafthost.Membership{}}
	for id := range topology.Nodes {
		observed.liveness[id] = LivenessLive
	}
	maps.Copy(observed.liveness, liveness)
	for id, targets := range topology.Targets {
		var voters []rafthost.ReplicaID
		for _, node := range targets {
			voters = append(voters, rafthost.ReplicaID(node))
		}
		observed.memberships[id] = rafthost.Membership{Voters: voters}
	}
	return observed
}

func planUntilStable(t *testing.T, topology *Topology, liveness map[shard.NodeID]Liveness) *Topology {
	for range 1000 {
		next := topology.buildNextVersion()
		planMoves(next, observeSettled(topology, liveness))
		if maps.EqualFunc(next.Targets, topology.Targets, slices.Equal) {
			return next
		}
		for id, targets := range next.Targets {
			if len(targets) != 3 || len(rafthost.SubtractNodes(targets, topology.Targets[id])) > 1 {
				t.Fatalf("shard %s moved from %v to %v in one step", id, topology.Targets[id], targets)
			}
		}
		topology = next
	}
	t.Fatal("the plan does not converge")
	return nil
}

func requireBalanced(t *testing.T, topology *Topology, liveness map[shard.NodeID]Liveness) {
	t.Helper()
	observed := observeSettled(topology, liveness)
	p := newPlanner(topology, func(id shard.NodeID) Liveness { return observed.liveness[id] })
	for id, targets := range topology.Targets {
		if zones := slices.Compact(slices.Sorted(slices.Values(p.listZones(targets)))); len(zones) != 3 {
			t.Errorf("shard %s is in zones %v, expected 3 zones", id, zones)
		}
	}
	for _, kind := range []shard.Kind{shard.KindAccount, shard.KindGroup} {
		mean := topology.Layout.CountShards(kind) / len(p.eligible)
		for _, node := range p.nodes {
			expected := mean
			if !node.isEligible() {
				expected = 0
			}
			if node.replicas[kind] != 3*expected || max(node.leaders[kind]-expected, expected-node.leaders[kind]) > 1 {
				t.Errorf("node %d has %d %s replicas and %d leaders, expected %d and %d±1", node.ID,
					node.replicas[kind], kind, node.leaders[kind], 3*expected, expected)
			}
		}
	}
}

func TestPlannerBalancesReplicasLeadersAndZones(t *testing.T) {
	layout := shard.Layout{AccountShardCount: 36, GroupShardCount: 72}
	requireBalanced(t, buildTestTopology(9, layout), nil)
	topology := buildTestTopology(3, layout)
	for id := 4; id <= 12; id++ {
		topology.Nodes[shard.NodeID(id)] = NodeRecord{Member: buildMember(id)}
	}
	topology = planUntilStable(t, topology, nil)
	requireBalanced(t, topology, nil)

	if next := planUntilStable(t, topology, map[shard.NodeID]Liveness{1: LivenessSuspect}); !maps.EqualFunc(next.Targets, topology.Targets, slices.Equal) {
		t.Error("a suspect node changed the targets")
	}
	dead := map[shard.NodeID]Liveness{1: LivenessDead, 2: LivenessDead, 3: LivenessDead}
	requireBalanced(t, planUntilStable(t, topology, dead), dead)
}

func TestInitialReplicasFormFixedTriples(t *testing.T) {
	for _, nodeCount := range []int{6, 9, 24} {
		topology := buildTestTopology(nodeCount, shard.Layout{AccountShardCount: 2 * nodeCount, GroupShardCount: 4 * nodeCount})
		requireBalanced(t, topology, nil)
		triples := map[string]bool{}
		for _, targets := range planUntilStable(t, topology, nil).Targets {
			triples[fmt.Sprint(slices.Sorted(slices.Values(targets)))] = true
		}
		if len(triples) != nodeCount/3 {
			t.Errorf("%d nodes form %d triples, expected %d", nodeCount, len(triples), nodeCount/3)
		}
	}
}

func BenchmarkPlanMoves(b *testing.B) {
	for _, nodeCount := range []int{100, 1000} {
		b.Run(fmt.Sprint("nodes=", nodeCount), func(b *testing.B) {
			topology := buildTestTopology(nodeCount, shard.Layout{AccountShardCount: 2 * nodeCount, GroupShardCount: 4 * nodeCount})
			observed := observeSettled(topology, nil)
			for b.Loop() {
				planMoves(topology.buildNextVersion(), observed)
			}
		})
	}
}
