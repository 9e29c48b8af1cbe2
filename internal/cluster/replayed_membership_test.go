package cluster

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"korvel.example/korvel/internal/cluster/rafthost"
	"korvel.example/korvel/internal/cluster/shard"
)

// keepStateInMemory keeps Pebble from flushing, so that only the log has the membership changes after a restart.
func keepStateInMemory(config *Config) {
	config.Tuning.LogRetentionBytes, config.Tuning.MemTableBytes, config.Tuning.BlockCacheBytes = 64<<20, 16<<20, 64<<20
}

// waitForSyncedVoters waits until each shard's replicas on nodes have durably recorded that exactly those nodes vote.
func (c *testCluster) waitForSyncedVoters(nodes ...shard.NodeID) {
	c.t.Helper()
	for _, id := range listAllShards(c.template.Layout) {
		waitUntil(c.t, "the voters of shard "+id.String(), func() (bool, any) {
			replicas := rafthost.InspectReplicas(c.t.Context(), c.gateway.transport, id, nodes, conditionTimeout)
			for _, replica := range replicas {
				voters := rafthost.ListNodes(replica.Membership.Voters)
				if len(voters) != len(nodes) || len(rafthost.SubtractNodes(voters, nodes)) > 0 {
					return false, replicas
				}
			}
			return len(replicas) == len(nodes), replicas
		})
	}
}

func TestPowerLossDuringARebuildNeedsOnlyTheRemainingVoters(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, 3, keepStateInMemory, useOneGroupShard)
	w := c.startWorkload()
	c.cutPower(3)
	c.machines[3].disk = vfs.NewCrashableMem()
	c.setAvailableBytes(0, 3) // It refuses snapshots.
	c.startNode(3)
	c.waitForSyncedVoters(1, 2)
	c.cutPower(firstNodes...)
	c.setAvailableBytes(1<<39, 3)
	for _, id := range firstNodes {
		c.startNode(id)
	}
	w.stopAndVerify()
}

func TestPowerLossAfterAReplacementDoesNotNeedTheFormerVoter(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, 3, keepStateInMemory, useOneGroupShard)
	w := c.startWorkload()
	c.killNode(3)
	c.machines[4].zone = c.machines[3].zone
	c.startNode(4)
	c.setDraining(3, true)
	c.waitForSyncedVoters(1, 2, 4)
	c.cutPower(1, 2, 4)
	for _, id := range []shard.NodeID{1, 2, 4} {
		c.startNode(id)
	}
	w.stopAndVerify()
}
