package cluster

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"korvel.example/korvel/internal/cluster/env"
	"korvel.example/korvel/internal/cluster/shard"
	"korvel.example/korvel/internal/cluster/shard/durable"
)

// rollbackKey is the entry of machine.replicas that RecordRollback sets.
type rollbackKey struct{ id shard.ID }

func (s *ledgerService) RecordRollback(context.Context, []shard.NodeID) error {
	s.replicas.Store(rollbackKey{s.replica.ShardID()}, true)
	return nil
}

func (c *testCluster) isRollbackRecorded() bool {
	return slices.ContainsFunc(firstNodes, func(id shard.NodeID) bool {
		_, found := c.machines[id].replicas.Load(rollbackKey{accountShard})
		return found
	})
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
			c.startNodes(firstNodes...)
			c.gateway = c.startNode(gatewayID)
			waitUntil(t, "a healthy cluster", func() (bool, any) {
				if len(rolledBackNodes) == len(firstNodes) { // Otherwise the cluster must heal unaided (O4).
					c.gateway.AcceptRollbacks(t.Context()) // The placement shard may be older than the archive.
				}
				status := c.gateway.GetStatus(t.Context())
				return status.Healthy, status.Shards
			})
			isRecorded := c.isRollbackRecorded()
			if expected := len(rolledBackNodes) == len(firstNodes); isRecorded != expected {
				t.Errorf("a rollback is recorded: %t, expected %t", isRecorded, expected)
			}
		})
	}
}

func TestCommitMarkSurvivesAPowerLoss(t *testing.T) {
	t.Parallel()
	for name, injectFault := range map[string]func(*testing.T, *atomic.Bool) error{
		"working volume":  func(*testing.T, *atomic.Bool) error { return nil },
		"failed volume":   func(*testing.T, *atomic.Bool) error { return syscall.EIO },
		"blocking volume": func(t *testing.T, isFaulty *atomic.Bool) error { blockWhileSet(t, isFaulty); return nil },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var isFaulty atomic.Bool
			var leader shard.NodeID
			ledgerDisk, environment := vfs.NewCrashableMem(), *env.System
			environment.FS = errorfs.Wrap(ledgerDisk, errorfs.InjectorFunc(func(operation errorfs.Op) error {
				isSync := operation.Kind == errorfs.OpFileSyncData
				if isSync && isFaulty.Load() && operation.Path == fmt.Sprintf("/ledger-%d/commit-marks", leader) {
					return injectFault(t, &isFaulty)
				}
				return nil
			}))
			c := newTestCluster(t, 3, func(config *Config) { config.Environment = &environment })
			for _, id := range firstNodes {
				c.machines[id].ledgerDirectory = fmt.Sprint("/ledger-", id)
				requireNoError(t, durable.CreateDirectory(ledgerDisk, c.machines[id].ledgerDirectory))
			}
			c.startInitialMembers()
			leader = c.getShardStatus(accountShard).Targets[0]
			waitUntil(t, "the preferred leader", func() (bool, any) { return c.findLeader(accountShard) == leader, lazyStatus{c} })
			oldDisks := map[shard.NodeID]*vfs.MemFS{}
			for _, id := range firstNodes {
				oldDisks[id] = c.copyDisk(id)
			}
			isFaulty.Store(true)
			waitUntil(t, "an acknowledged command", func() (bool, any) {
				_, err := c.gateway.Router().Call(t.Context(), accountShard, ledgerAppend, make([]byte, 8))
				return err == nil, err
			})
			rebooted := environment
			rebooted.FS = ledgerDisk.CrashClone(vfs.CrashCloneCfg{})
			isFaulty.Store(false)
			c.cutPower(firstNodes...)
			c.killAllNodes()
			c.template.Environment = &rebooted
			for id, disk := range oldDisks {
				c.machines[id].disk = disk
			}
			c.startInitialMembers()
			if !c.isRollbackRecorded() {
				t.Error("no rollback is recorded, although every data directory lacks an acknowledged command")
			}
		})
	}
}

func TestShardServesWhileAllCommitMarksFail(t *testing.T) {
	t.Parallel()
	environment := *env.System
	environment.FS = errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpFileSyncData && strings.HasSuffix(operation.Path, "/commit-marks") {
			return syscall.EIO
		}
		return nil
	}))
	c := newTestCluster(t, 3, func(config *Config) { config.Environment = &environment })
	for _, id := range firstNodes {
		c.machines[id].ledgerDirectory = t.TempDir()
	}
	c.startInitialMembers()
	w := c.startWorkload()
	w.waitForProgress()
	w.stopAndVerify()
}
