package cluster

import (
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"korvel.example/korvel/internal/cluster/rafthost"
	"korvel.example/korvel/internal/cluster/shard"
)

// Without that epoch, the promoted learner would form a quorum with a former copy of node 3.
func TestLearnerStoresMissedEpochsBeforeItsPromotion(t *testing.T) {
	t.Parallel()
	// A learner that cannot store its snapshot is not promoted.
	var acceptsSnapshots atomic.Bool
	c := startTestCluster(t, 3, func(config *Config) { config.Layout.GroupShardCount = 1 })
	c.machines[4].wrapDisk = func(disk vfs.FS) vfs.FS {
		return errorfs.Wrap(disk, errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if operation.Kind == errorfs.OpCreate && strings.Contains(operation.Path, "/staging/") && !acceptsSnapshots.Load() {
				return syscall.EACCES
			}
			return nil
		}))
	}
	waitForReplica := func(node shard.NodeID, isExpected func(rafthost.ReplicaStatus) bool) (status rafthost.ReplicaStatus) {
		waitUntil(t, "the expected replica status", func() (bool, any) {
			statuses := rafthost.InspectReplicas(t.Context(), c.gateway.transport, accountShard, []shard.NodeID{node}, time.Second)
			if len(statuses) > 0 {
				status = statuses[0]
			}
			return len(statuses) > 0 && isExpected(status), statuses
		})
		return status
	}
	requireNoError(t, c.startNode(4).WaitReady(t.Context()))
	drained := make(chan error, 1)
	go func() { drained <- c.gateway.DrainNode(t.Context(), 1) }()
	waitForReplica(3, func(status rafthost.ReplicaStatus) bool { return len(status.Membership.Learners) > 0 })
	c.killNode(4)
	c.cutPower(3)
	c.startNode(3)
	verified := waitForReplica(3, func(status rafthost.ReplicaStatus) bool { return status.Trust == rafthost.TrustVerified })
	acceptsSnapshots.Store(true)
	c.startNode(4)
	promoted := waitForReplica(4, func(status rafthost.ReplicaStatus) bool { return slices.Contains(status.Membership.Voters, status.ID) })
	if actual, expected := promoted.Epochs[verified.ID], verified.Epochs[verified.ID]; actual != expected {
		t.Errorf("node 4 has epoch %d for node 3, expected %d", actual, expected)
	}
	requireNoError(t, <-drained)
}
