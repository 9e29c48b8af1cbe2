package cluster

import (
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"korvel.example/korvel/internal/cluster/rafthost"
	"korvel.example/korvel/internal/cluster/shard"
)

// Without that epoch, the promoted learner would form a quorum with a former copy of node 3.
func TestLearnerStoresMissedEpochsBeforeItsPromotion(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, 3, func(config *Config) { config.Layout.GroupShardCount = 1 })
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
	for _, id := range firstNodes {
		c.machines[id].replicas.Store(refusalCountKey{}, &atomic.Int64{})
	}
	requireNoError(t, c.startNode(4).WaitReady(t.Context()))
	drained := make(chan error, 1)
	go func() { drained <- c.gateway.DrainNode(t.Context(), 1) }()
	waitForReplica(4, func(status rafthost.ReplicaStatus) bool {
		return slices.Contains(status.Membership.Learners, status.ID)
	})
	c.killNode(4)
	c.cutPower(3)
	c.startNode(3)
	verified := waitForReplica(3, func(status rafthost.ReplicaStatus) bool { return status.Trust == rafthost.TrustVerified })
	for _, id := range firstNodes {
		c.machines[id].replicas.Delete(refusalCountKey{})
	}
	c.startNode(4)
	promoted := waitForReplica(4, func(status rafthost.ReplicaStatus) bool { return slices.Contains(status.Membership.Voters, status.ID) })
	if actual, expected := promoted.Epochs[verified.ID], verified.Epochs[verified.ID]; actual != expected {
		t.Errorf("node 4 has epoch %d for node 3, expected %d", actual, expected)
	}
	requireNoError(t, <-drained)
}
