package cluster

import (
	"fmt"
	"path/filepath"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"korvel.example/korvel/internal/cluster/rafthost"
	"korvel.example/korvel/internal/cluster/shard"
	"korvel.example/korvel/internal/cluster/shard/durable"
)

// All nodes have lost power after the first stored the topology, and before any created its replicas.
func TestNewClusterFormsAfterAnInterruptedFirstStart(t *testing.T) {
	t.Parallel()
	for _, nodeCount := range []int{3, 5} {
		t.Run(fmt.Sprint(nodeCount, " nodes"), func(t *testing.T) {
			t.Parallel()
			c, replicaIDs := newTestCluster(t, nodeCount, useOneGroupShard), map[shard.NodeID]rafthost.ReplicaID{}
			for _, member := range c.template.InitialMembers {
				c.machines[member.ID].ledgerDirectory = t.TempDir()
				replicaIDs[member.ID] = c.startNode(member.ID).initialReplicaID
				c.cutPower(member.ID)
				c.startNode(member.ID) // It offers a second ID.
				c.cutPower(member.ID)
			}
			config := c.buildConfig(1)
			config.applyDefaults()
			topologyPath := filepath.Join(config.DataDirectory, topologyFileName)
			requireNoError(t, durable.WriteJSON(config.DataFS, topologyPath, createTopology(&config, replicaIDs)))
			c.startInitialMembers()
			w := c.startWorkload()

			// An empty disk must not take the founder's ID again.
			lossy := c.findLeader(accountShard)
			c.cutPower(lossy)
			c.machines[lossy].disk = vfs.NewCrashableMem()
			c.startNode(lossy)
			w.stopAndVerify()
			nodes := c.getShardStatus(accountShard).Replicas
			replicas := rafthost.InspectReplicas(t.Context(), c.gateway.transport, accountShard, nodes, conditionTimeout)
			if slices.Contains(rafthost.FindNewestMembership(replicas).Voters, replicaIDs[lossy]) {
				t.Errorf("node %d kept replica ID %d on an empty disk", lossy, replicaIDs[lossy])
			}
		})
	}
}
