package cluster

import (
	"context"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"korvel.example/korvel/internal/shard"
)

// rollbackKey is the entry of machine.replicas that RecordRollback sets.
type rollbackKey struct{ id shard.ID }

func (s *ledgerService) RecordRollback(context.Context, []shard.NodeID) error {
	s.replicas.Store(rollbackKey{s.replica.ShardID()}, true)
	return nil
}

func startClusterWithLedgerDirectories(t *testing.T) *testCluster {
	t.Parallel()
	c := newTestCluster(t, 3)
	for _, id := range firstNodes {
		c.machines[id].ledgerDirectory = t.TempDir()
	}
	c.startInitialMembers()
	return c
}

func TestRollbackIsRecordedOnlyIfNoReplicaHasACommittedEntry(t *testing.T) {
	for name, rolledBackNodes := range map[string][]shard.NodeID{"no disk": nil, "one disk": {1}, "all disks": firstNodes} {
		t.Run(name, func(t *testing.T) {
			c := startClusterWithLedgerDirectories(t)
			c.killAllNodes()
			oldDisks := map[shard.NodeID]*vfs.MemFS{}
			for _, id := range rolledBackNodes {
				oldDisks[id] = c.copyDisk(id)
			}
			c.startInitialMembers()
			waitUntil(t, "an acknowledged command", func() (bool, any) {
				_, err := c.gateway.Router().Call(t.Context(), accountShard, ledgerAppend, make([]byte, 8))
				return err == nil, err
			})
			c.cutPower(firstNodes...)
			c.killAllNodes()
			for id, disk := range oldDisks {
				c.machines[id].disk = disk
			}
			c.startInitialMembers()
			isRecorded := slices.ContainsFunc(firstNodes, func(id shard.NodeID) bool {
				_, found := c.machines[id].replicas.Load(rollbackKey{accountShard})
				return found
			})
			if expected := len(rolledBackNodes) == len(firstNodes); isRecorded != expected {
				t.Errorf("a rollback is recorded: %t, expected %t", isRecorded, expected)
			}
		})
	}
}
