package cluster

import (
	"maps"
	"testing"
	"time"

	"korvel.example/korvel/internal/cluster/archive/continuous"
	"korvel.example/korvel/internal/cluster/shard"
)

// waitForBackup returns once the archive has all that was applied before the call.
func (c *testCluster) waitForBackup() *continuous.RecoveryPoint {
	start := time.Now()
	c.waitUntilHealthy()
	waitUntil(c.t, "a current backup", func() (bool, any) {
		elapsed, leaderCount := time.Since(start), 0
		for _, m := range c.machines {
			if m.node != nil && m.node.host != nil {
				statistics := m.node.host.GetStatistics()
				if leaderCount += statistics.LeaderCount; statistics.BackupLag >= elapsed {
					return false, statistics
				}
			}
		}
		return leaderCount == len(c.template.Layout.ListShards(shard.KindPlacement, shard.KindAccount, shard.KindGroup)), leaderCount
	})
	point, err := continuous.FindRecoveryPoint(c.t.Context(), c.archive.Open().GetBulkStore(), c.gateway.topology.Load().ClusterID)
	requireNoError(c.t, err)
	return point
}

// recoverOnNewMachines stops c, and starts nodeCount new machines from its archive.
func (c *testCluster) recoverOnNewMachines(point *continuous.RecoveryPoint, nodeCount int) *testCluster {
	for id := range c.machines {
		c.killNode(id)
	}
	recovered := newTestCluster(c.t, nodeCount)
	recovered.archive = c.archive
	for _, member := range recovered.template.InitialMembers {
		options := RestoreOptions{NewMachine: func(shard.ID) shard.StateMachine { return &ledgerService{} }}
		_, err := RestoreNodeFromArchive(c.t.Context(), recovered.buildConfig(member.ID), point, options)
		requireNoError(c.t, err)
	}
	c.deleteChains()
	recovered.startInitialMembers()
	return recovered
}

// The test's service neither reports nor clears a fence, so its backup stays paused.
func TestPausedBackupIsNotReportedAsAnUpload(t *testing.T) {
	t.Parallel()
	source, _ := startTestCluster(t, 1, useOneGroupShard).createBackup()
	c := newTestCluster(t, 1, useOneGroupShard)
	_, err := RestoreNode(t.Context(), c.buildConfig(1), source, RestoreOptions{
		PrepareShard: func(_ shard.ID, store shard.Store) { shard.MarkRolledBack(store, shard.CauseRestore) },
	})
	requireNoError(t, err)
	c.startInitialMembers()
	waitUntil(t, "a healthy cluster with a long lag", func() (bool, any) {
		lag := c.machines[1].node.host.GetStatistics().BackupLag
		return lag > 120*c.template.Tuning.TickInterval && c.gateway.GetStatus(t.Context()).Healthy, lazyStatus{c}
	})
}

// The first outage fits in the retained log, also of a leader that takes over. The second does not.
func TestArchiveHasEveryEntryAfterOutagesAndLeaderChanges(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, 3)
	w := c.startWorkload()
	first := c.waitForBackup().Shards[accountShard].Head.Snapshots[0].Name
	c.archive.FailsAfterWrite.Store(true)
	w.waitForAppends(100)
	w.cancel()
	w.clients.Wait()
	c.waitForFailedWrite()
	leader := c.findLeader(accountShard)
	c.killNode(leader)
	c.archive.IsUnavailable.Store(false)
	c.startNode(leader)
	if name := c.waitForBackup().Shards[accountShard].Head.Snapshots[0].Name; name != first {
		t.Fatalf("the snapshot is %s after a short outage, expected %s", name, first)
	}

	c.archive.IsUnavailable.Store(true)
	w.startClients()
	w.waitForAppends(800)
	c.archive.IsUnavailable.Store(false)
	w.stopAndVerify()
	point := c.waitForBackup()
	if name := point.Shards[accountShard].Head.Snapshots[0].Name; name == first {
		t.Fatal("the nodes have retained their logs throughout a long outage")
	}
	w.startClients()
	w.stopAndVerify()
	expected := map[shard.ID]map[uint64]uint64{}
	for id := range w.histories {
		expected[id] = c.readConvergedLedger(id)
	}

	recovered := c.recoverOnNewMachines(c.waitForBackup(), 4)
	for id := range w.histories {
		if actual := recovered.readConvergedLedger(id); !maps.Equal(actual, expected[id]) {
			t.Errorf("shard %s has %d entries, expected the original %d", id, len(actual), len(expected[id]))
		}
	}
}
