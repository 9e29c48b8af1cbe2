package cluster

import (
	"context"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"korvel.example/korvel/internal/cluster/shard"
)

// restartWithDiskFault restarts a node so that each operation of its disk first calls inject.
func (c *testCluster) restartWithDiskFault(id shard.NodeID, inject func(errorfs.Op) error) *Node {
	c.killNode(id)
	c.machines[id].wrapDisk = func(disk vfs.FS) vfs.FS { return faultyFS{errorfs.Wrap(disk, errorfs.InjectorFunc(inject))} }
	return c.startNode(id)
}

func blockWhileSet(t *testing.T, isSet *atomic.Bool) {
	for isSet.Load() && t.Context().Err() == nil {
		time.Sleep(5 * time.Millisecond)
	}
}

func TestNodeThatCannotWriteItsStateHandsOverAndIsUnhealthy(t *testing.T) {
	t.Parallel()
	for name, returnsError := range map[string]bool{"error": true, "stall": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startTestCluster(t, 3, func(config *Config) { config.Tuning.MemTableBytes = 256 << 10 })
			var isFaulty atomic.Bool
			c.restartWithDiskFault(2, func(operation errorfs.Op) error {
				if operation.Kind != errorfs.OpCreate || !strings.HasSuffix(operation.Path, ".sst") {
					return nil
				} else if returnsError && isFaulty.Load() && t.Context().Err() == nil {
					return syscall.ENOSPC
				}
				blockWhileSet(t, &isFaulty)
				return nil
			})
			c.waitUntilStatus("leaders on node 2", func(s Status) bool { return s.Healthy && s.Nodes[1].LeaderCount > 0 })
			w := c.startWorkload()
			isFaulty.Store(true)
			// The rows of the workload are small, and would take minutes to fill the memtables of a slow machine.
			value := append([]byte{ledgerValuePrefix}, make([]byte, 64<<10)...)
			c.waitUntilStatus("the handover", func(s Status) bool {
				if s.Healthy {
					_, _ = c.gateway.Router().Call(t.Context(), accountShard, ledgerAppend, value) // It may meet the stall.
				}
				return s.Nodes[1].LeaderCount == 0 && hasWaitReason("node 2: the state cannot be written")(s)
			})
			w.waitForProgress()
			isFaulty.Store(false)
			w.stopAndVerify()
		})
	}
}

func TestLeaderWhoseFirstSyncStallsHandsOver(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, 3)
	preferred := c.getShardStatus(accountShard).Targets[0]
	c.killNode(preferred)
	c.findLeader(accountShard)
	var node atomic.Pointer[Node]
	var isStalled, hasStalled atomic.Bool
	node.Store(c.restartWithDiskFault(preferred, func(operation errorfs.Op) error {
		if n := node.Load(); n != nil && operation.Kind == errorfs.OpFileSyncData && strings.HasSuffix(operation.Path, ".wal") {
			if leader, term := n.host.GetLeader(accountShard); leader == preferred && term == 0 && !hasStalled.Swap(true) {
				isStalled.Store(true)
			}
			blockWhileSet(t, &isStalled)
		}
		return nil
	}))
	waitUntil(t, "the stall", func() (bool, any) { return isStalled.Load(), lazyStatus{c} })
	w := c.startWorkload()
	w.waitForProgress()
	isStalled.Store(false)
	w.stopAndVerify()
}

func TestStalledRecipientOfSnapshotsDoesNotDelayItsReplacement(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, 3, func(config *Config) { config.Layout.GroupShardCount = 12 })
	c.killNode(3)
	c.machines[3].disk = vfs.NewCrashableMem()
	var stalledCount atomic.Int32
	c.restartWithDiskFault(3, func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpCreate && strings.Contains(operation.Path, "/staging/") {
			stalledCount.Add(1)
			<-t.Context().Done()
		}
		return nil
	})
	waitUntil(t, "stalled snapshots", func() (bool, any) { return stalledCount.Load() >= 4, stalledCount.Load() })
	c.startNode(4)
	c.waitUntilStatus("the new node", func(s Status) bool { return s.Nodes[3].ID == 4 && s.Nodes[3].Liveness == LivenessLive })
	ctx, cancel := context.WithTimeout(t.Context(), conditionTimeout)
	defer cancel()
	requireNoError(t, c.gateway.StartDrainAcrossZones(ctx, 3), c.gateway.DrainNode(ctx, 3))
}
