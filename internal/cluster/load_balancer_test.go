package cluster

import (
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"korvel.example/korvel/internal/shard"
	"korvel.example/korvel/internal/shard/rafthost"
)

// simulateLoad models a closed loop that raises the traffic until the busiest node reaches
// peakUtilization. Every fourth node is half as fast, shard rates vary by a factor of 2, and
// measurements by 4%. It also returns the throughput as a fraction of the perfectly balanced one.
func simulateLoad(topology *Topology, peakUtilization float64, noise *rand.Rand) (measuredLoad, float64) {
	const gatewayWork = 30_000
	load := measuredLoad{map[shard.NodeID]float64{}, map[shard.ID]float64{}, map[shard.NodeID]bool{}}
	work := map[shard.NodeID]float64{}
	for _, id := range topology.Layout.ListShards(shard.KindGroup) {
		load.commandRates[id] = float64(5000 + hashPlacement(id, 0)%5000)
		for _, node := range append([]shard.NodeID{topology.Targets[id][0]}, topology.Targets[id]...) {
			work[node] += load.commandRates[id]
		}
	}
	var totalWork, totalSpeed float64
	for id := range topology.Nodes {
		speed := float64(min(1+id%4, 2))
		load.utilizations[id] = (work[id] + gatewayWork) / speed
		totalWork, totalSpeed = totalWork+work[id]+gatewayWork, totalSpeed+speed
	}
	peak := slices.Max(slices.Collect(maps.Values(load.utilizations)))
	for _, id := range topology.listNodeIDs() {
		load.utilizations[id] *= peakUtilization / peak * (0.98 + 0.04*noise.Float64())
	}
	return load, totalWork / totalSpeed / peak
}

func TestLoadBalancerConvergesWithoutFlapping(t *testing.T) {
	topology, noise := buildTestTopology(24, shard.Layout{AccountShardCount: 24, GroupShardCount: 96}), rand.New(rand.NewPCG(1, 1))
	topology = planUntilStable(t, topology, nil)
	for round := range 40 {
		load, efficiency := simulateLoad(topology, 1, noise)
		next := topology.buildNextVersion()
		balanceLoad(next, observeSettled(topology, nil), load)
		moved := computeDelta(topology, next).Targets
		t.Logf("round %d: efficiency %.2f, %d moves", round, efficiency, len(moved))
		if round >= 4 && efficiency < 0.85 || round >= 20 && len(moved) > 0 {
			t.Fatalf("round %d has efficiency %.2f and moves %d shards", round, efficiency, len(moved))
		}
		for id, targets := range moved {
			zones := newPlanner(next, observations{}.getLiveness).listZones(targets)
			if id.Kind() != shard.KindGroup || len(rafthost.SubtractNodes(targets, topology.Targets[id])) > 1 || len(slices.Compact(slices.Sorted(slices.Values(zones)))) != 3 {
				t.Fatalf("shard %s moved from %v to %v in zones %v", id, topology.Targets[id], targets, zones)
			}
		}
		topology = planUntilStable(t, next, nil)
	}
}

func TestLoadBalancerIgnoresModerateLoadAndMovingShards(t *testing.T) {
	topology, noise := buildTestTopology(6, shard.Layout{AccountShardCount: 6, GroupShardCount: 24}), rand.New(rand.NewPCG(1, 1))
	moving := observeSettled(topology, nil)
	clear(moving.memberships)
	for peakUtilization, observed := range map[float64]observations{0.5: observeSettled(topology, nil), 1: moving} {
		next := topology.buildNextVersion()
		load, _ := simulateLoad(topology, peakUtilization, noise)
		balanceLoad(next, observed, load)
		if !computeDelta(topology, next).isEmpty() {
			t.Errorf("the topology changed at utilization %v", peakUtilization)
		}
	}
}

func TestFullLinksRestoreEvenLeaderships(t *testing.T) {
	topology, noise := buildTestTopology(6, shard.Layout{AccountShardCount: 8, GroupShardCount: 16}), rand.New(rand.NewPCG(1, 1))
	for _, isFull := range []bool{false, true} {
		for range 6 {
			load, _ := simulateLoad(topology, 1, noise)
			for id := range topology.Nodes {
				load.hadFullLink[id] = isFull
			}
			next := topology.buildNextVersion()
			balanceLoad(next, observeSettled(topology, nil), load)
			topology = planUntilStable(t, next, nil)
		}
		counts := make([]int, len(topology.Nodes))
		for _, id := range topology.Layout.ListShards(shard.KindGroup) {
			counts[topology.Targets[id][0]-1]++
		}
		if isEven := slices.Max(counts)-slices.Min(counts) <= 1; isEven != isFull {
			t.Errorf("with full links %t the nodes lead %v group shards, expected an even count only with full links", isFull, counts)
		}
	}
}
