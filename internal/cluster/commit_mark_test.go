package cluster

import (
	"fmt"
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

// restartShards performs the first step of korvel recover.
func (c *testCluster) restartShards() (restartCount int) {
	restarts, err := c.gateway.PlanRestarts(c.t.Context())
	requireNoError(c.t, err)
	for _, restart := range restarts {
		requireNoError(c.t, c.gateway.RestartShard(c.t.Context(), restart))
	}
	return len(restarts)
}

func (c *testCluster) isRollbackRecorded() (isRecorded bool) {
	replica, _ := c.machines[c.findLeader(accountShard)].replicas.Load(accountShard)
	requireNoError(c.t, replica.(shard.Replica).View(func(reader shard.Reader) error {
		isRecorded = shard.GetRollbackCause(reader) != ""
		return nil
	}))
	return isRecorded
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
			if len(rolledBackNodes) == len(firstNodes) { // Otherwise the cluster must heal unaided (O4).
				c.waitForReason("fenced (its data is older than")
				c.restartShards()
			}
			c.waitUntilHealthy()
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
			c.startNodes(firstNodes...)
			c.gateway = c.startNode(gatewayID)
			c.waitForReason("fenced (its data is older than a commit mark")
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
	c.archive.IsUnavailable.Store(true)
	w.waitForProgress()
	c.archive.IsUnavailable.Store(false)
	w.stopAndVerify()
	if !c.machines[c.findLeader(accountShard)].node.host.GetStatistics().HasCommitMarkFailure {
		t.Error("the leader reports no failure of its commit marks")
	}
}
