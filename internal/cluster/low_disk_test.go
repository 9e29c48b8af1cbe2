package cluster

import (
	"errors"
	"slices"
	"testing"

	"korvel.example/korvel/internal/cluster/shard"
)

// Nodes 1 and 2 are low. A shard that is on only one of them must not fill the reserve that their common shards need.
func TestNoShardConsumesAReserveThatAnotherNeeds(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, 4, func(config *Config) { config.Layout.GroupShardCount = 7 })
	c.waitForStableTopology()
	shards := c.gateway.GetStatus(t.Context()).Shards
	index := slices.IndexFunc(shards, func(s ShardStatus) bool {
		return s.ID != placementShard && slices.Contains(s.Targets, 2) && !slices.Contains(s.Targets, 1)
	})
	waitForCheck := func(description string, expected error) {
		waitUntil(t, description, func() (bool, any) {
			_, err := c.gateway.Router().Call(t.Context(), shards[index].ID, ledgerCheckDiskSpace, nil)
			return errors.Is(err, expected), err
		})
	}
	c.setAvailableBytes(reserveOnlyBytes, 1, 2)
	waitForCheck("a refusal by a shard with one low disk", shard.ErrOverloaded)
	c.setAvailableBytes(1<<39, 1)
	waitForCheck("ordinary commands beside the only low disk", nil)
}

func TestPlannerMovesReplicasFromALowDiskToAddedNodes(t *testing.T) {
	topology := buildTestTopology(3, shard.Layout{AccountShardCount: 8, GroupShardCount: 16})
	for id := 4; id <= 6; id++ {
		topology.Nodes[shard.NodeID(id)] = NodeRecord{Member: buildMember(id)}
	}
	liveness := map[shard.NodeID]Liveness{3: LivenessDiskFull}
	topology = planUntilStable(t, topology, liveness)
	for id, node := range newPlanner(topology, observeSettled(topology, liveness).getLiveness).nodes {
		if count := node.replicas[shard.KindGroup]; count != 8 {
			t.Errorf("node %d has %d group replicas, expected 8", id, count)
		}
	}
}
