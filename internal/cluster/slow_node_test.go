package cluster

import (
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"korvel.example/korvel/internal/cluster/shard"
)

// The syncs are shorter than the stall after which a leader transfers without any comparison. The test is
// not parallel, because a process with saturated processors does not measure its disks.
func TestLeadershipsLeaveASlowDisk(t *testing.T) {
	const syncDuration = 200 * time.Millisecond
	c := startTestCluster(t, 3)
	var isSlow atomic.Bool
	node := c.restartWithLogFault(2, func() error {
		if isSlow.Load() {
			time.Sleep(syncDuration)
		}
		return nil
	})
	isSlow.Store(true)
	waitUntil(t, "the slow node leads no shard", func() (bool, any) {
		for _, id := range c.template.Layout.ListShards(shard.KindGroup) {
			c.gateway.Router().CallAsync(t.Context(), id, ledgerAppend, make([]byte, 8), func([]byte, error) {})
		}
		verdict := node.speed.verdict.Load()
		return verdict.HasSlowResource() && node.host.GetStatistics().LeaderCount == 0, verdict
	})
}

func TestGroupShardsOfAnUnavailableLeaderSpreadEvenly(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, 3, func(config *Config) { config.Layout.GroupShardCount = 12 })
	waitForLeaderCount := func(expectedCount int) {
		waitUntil(t, fmt.Sprintf("node 1 leads %d group shards", expectedCount), func() (bool, any) {
			ledShards := slices.DeleteFunc(c.template.Layout.ListShards(shard.KindGroup), func(id shard.ID) bool {
				_, term := c.machines[1].node.host.GetLeader(id)
				return term == 0
			})
			return len(ledShards) == expectedCount, ledShards
		})
	}
	c.killNode(3)
	c.machines[2].node.host.HandOverLeadership(t.Context())
	waitForLeaderCount(12)
	c.killNode(2)
	c.startNode(2)
	waitForLeaderCount(6)
}

func TestNodeIsComparedWithTheNextPeersOfItsRole(t *testing.T) {
	topology := &Topology{Nodes: map[shard.NodeID]NodeRecord{}}
	for id := range shard.NodeID(9) {
		topology.Nodes[id+1] = NodeRecord{GatewayOnly: id >= 3}
	}
	for local, expected := range map[shard.NodeID][]shard.NodeID{2: {3, 1}, 8: {9, 4, 5, 6}} {
		if actual := topology.listComparedPeers(local); !slices.Equal(actual, expected) {
			t.Errorf("node %d is compared with %v, expected %v", local, actual, expected)
		}
	}
}

func TestOnlyTheFirstTargetIsThePreferredLeader(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, 3)
	for _, id := range c.template.Layout.ListShards(shard.KindGroup) {
		for _, member := range c.template.InitialMembers {
			m := c.machines[member.ID]
			waitUntil(t, fmt.Sprintf("node %d knows the preferred leader of %s", member.ID, id), func() (bool, any) {
				replica, found := m.replicas.Load(id)
				targets := m.node.topology.Load().Targets[id]
				return found && replica.(shard.Replica).IsPreferredLeader() == (targets[0] == member.ID), targets
			})
		}
	}
}
