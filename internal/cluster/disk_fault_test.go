package cluster

import (
	"context"
	"errors"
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

func (c *testCluster) listVoters(id shard.ID) []rafthost.ReplicaID {
	return rafthost.FindNewestMembership(rafthost.InspectReplicas(c.t.Context(), c.gateway.transport, id, firstNodes, conditionTimeout)).Voters
}

// requireUnavailable waits until the account shard gives reason for having no
// leader, and checks that it then answers no read for several election timeouts.
func (c *testCluster) requireUnavailable(reason string) {
	c.t.Helper()
	waitUntil(c.t, "wait reason "+reason, func() (bool, any) {
		status := c.getShardStatus(accountShard)
		return status.Leader == 0 && strings.Contains(status.WaitReason, reason), status
	})
	ctx, cancel := context.WithTimeout(c.t.Context(), 40*c.template.Tuning.TickInterval)
	defer cancel()
	if reply, err := c.gateway.Router().Call(ctx, accountShard, ledgerCount, nil); err == nil {
		c.t.Fatalf("the shard served count %d, expected a refusal", decodeSequence(reply))
	}
}

func TestProcessRestartNeedsOnlyAQuorum(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, 3)
	w, voters := c.startWorkload(), c.listVoters(accountShard)
	w.waitForTruncation()
	for _, id := range firstNodes {
		c.killNode(id)
	}
	c.startNode(2)
	c.startNode(3)
	w.waitForAppends(1000) // exceeds the extended retention for an absent voter
	lagging := c.startNode(1)
	w.stopAndVerify()
	if actual := c.listVoters(accountShard); !slices.Equal(actual, voters) {
		t.Errorf("voters are %v, expected %v", actual, voters)
	}
	if lagging.host.GetStatistics().InstalledSnapshotCount == 0 {
		t.Error("node 1 installed no snapshot, so the log was not truncated")
	}
}

func TestFollowerRetainsTheLogForAnAbsentVoter(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, 3, func(config *Config) { config.Tuning.LogRetentionBytes = 2 << 20 })
	w := c.startWorkload()
	c.machines[3].node.host.HandOverLeadership(t.Context()) // one led shard would retain the whole log
	c.killNode(1)
	w.waitForAppends(1000)
	c.killNode(2)
	lagging := c.startNode(1)
	w.waitForProgress()
	if count := lagging.host.GetStatistics().InstalledSnapshotCount; count != 0 {
		t.Errorf("node 1 installed %d snapshots, expected it to catch up from the log of node 3", count)
	}
	c.startNode(2)
	w.stopAndVerify()
}

func TestLaggingReplicaCatchesUpFromTheLogOnDisk(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, 3, func(config *Config) { config.Tuning.LogRetentionBytes = 64 << 20 })
	w := c.startWorkload()
	c.killNode(3)
	for range 8 { // more than the entry cache holds
		_, err := c.gateway.Router().Call(t.Context(), accountShard, ledgerAppend, make([]byte, 256<<10))
		requireNoError(t, err)
	}
	lagging := c.startNode(3)
	w.stopAndVerify()
	if count := lagging.host.GetStatistics().InstalledSnapshotCount; count != 0 {
		t.Errorf("node 3 installed %d snapshots, expected 0", count)
	}
}

func TestPowerLossOfAllNodes(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, 3)
	w := c.startWorkload()
	for round := range 3 {
		w.waitForAppends(50)
		c.cutPower(firstNodes...)
		c.startNode(1)
		c.startNode(2)
		if round == 0 {
			c.requireUnavailable("waiting for intact replicas on nodes [3]")
		}
		c.startNode(3)
	}
	w.stopAndVerify()
}

// A tool such as cp does not sync the files that it restores.
func TestRestoredDirectoriesSurvivePowerLoss(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, 3)
	w := c.startWorkload()
	w.waitForTruncation()
	c.cutPower(firstNodes...)
	for _, id := range firstNodes {
		restored := vfs.NewCrashableMem()
		_, err := vfs.Clone(c.machines[id].disk, restored, "/data", "/data")
		requireNoError(t, err)
		c.machines[id].disk = restored
		c.startNode(id)
	}
	w.waitForProgress()
	c.cutPower(firstNodes...)
	for _, id := range firstNodes {
		c.startNode(id)
	}
	w.stopAndVerify()
}

func TestEmptyDiskRejoinsUnderANewID(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, 3)
	w, voters := c.startWorkload(), c.listVoters(accountShard)
	for _, id := range firstNodes {
		c.cutPower(id)
		c.machines[id].disk = vfs.NewCrashableMem()
		c.startNode(id)
		c.waitUntilHealthy()
	}
	w.stopAndVerify()
	for _, voter := range c.listVoters(accountShard) {
		if slices.Contains(voters, voter) {
			t.Errorf("node %d kept replica ID %d", voter.NodeID(), voter)
		}
	}
}

// A and B acknowledge writes while C lags, A goes down, and B returns without
// them. B and C are a quorum by count, and must not serve (I8).
func TestOldDiskAndLaggingReplicaDoNotServe(t *testing.T) {
	t.Parallel()
	const a, b, lagging = 1, 2, 3
	for name, test := range map[string]struct {
		isReboot, isEmpty bool
		reason            string
	}{
		"old disk":                {false, false, "the disk is old"},
		"old disk after reboot":   {true, false, "unverified after a reboot"},
		"empty disk after reboot": {true, true, "without a replica"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startTestCluster(t, 3)
			w, oldDisk := c.startWorkload(), c.copyDisk(b)
			c.killNode(lagging)
			w.waitForProgress()
			c.killNode(a)
			c.killNode(b)
			if test.isReboot {
				c.cutPower(b)
			}
			if c.machines[b].disk = oldDisk; test.isEmpty {
				c.machines[b].disk = vfs.NewCrashableMem()
			}
			c.startNode(b)
			c.killNode(b) // a second start must not trust the mark that the first wrote
			c.startNode(b)
			c.startNode(lagging)
			c.requireUnavailable(test.reason)
			c.startNode(a)
			w.stopAndVerify()
		})
	}
}

// A rebooted disk may be old, and an empty one cannot vouch for it.
func TestRebootBesideAnEmptyDiskWaitsForTheOperator(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, 3)
	w := c.startWorkload()
	c.cutPower(1, 2)
	c.machines[1].disk = vfs.NewCrashableMem()
	c.startNode(1)
	c.startNode(2)
	c.requireUnavailable("waiting for intact replicas on nodes [1]")
	c.restartShards()
	w.stopAndVerify() // two disks were intact, so the best log has every acknowledged write
}

// As in TestOldDiskAndLaggingReplicaDoNotServe, but B is verified against A,
// which fails before B has caught up.
func TestVerifiedOldDiskVotesOnlyForTheBestLog(t *testing.T) {
	t.Parallel()
	const a, b, lagging = 1, 2, 3
	c := startTestCluster(t, 3)
	w, oldDisk := c.startWorkload(), c.copyDisk(b)
	c.killNode(lagging)
	w.waitForProgress()
	c.cutPower(b)
	c.machines[b].disk = oldDisk
	c.setBlocked(a, true, false) // A answers inspections, and can send no entries
	c.startNode(b)
	c.startNode(lagging)
	c.requireUnavailable("waiting for a candidate that has entry")
	c.killNode(b) // the floor survives a restart
	c.startNode(b)
	c.requireUnavailable("waiting for a candidate that has entry")
	c.setBlocked(a, false, false)
	w.stopAndVerify()
}

// corruptFiles overwrites bytes near the start of each file with the suffix.
func corruptFiles(t *testing.T, disk vfs.FS, directory, suffix string) {
	names, err := disk.List(directory)
	requireNoError(t, err)
	for _, name := range slices.DeleteFunc(names, func(name string) bool { return !strings.HasSuffix(name, suffix) }) {
		file, err := disk.OpenReadWrite(disk.PathJoin(directory, name), vfs.WriteCategoryUnspecified)
		requireNoError(t, err)
		_, err = file.WriteAt([]byte("corruption"), 50)
		requireNoError(t, err, file.Close())
	}
}

func TestCorruptFilesAreQuarantinedAndRebuilt(t *testing.T) {
	t.Parallel()
	for directory, suffix := range map[string]string{"log": ".wal", "state": ".sst"} {
		t.Run(directory, func(t *testing.T) {
			t.Parallel()
			c := startTestCluster(t, 3)
			w := c.startWorkload()
			w.waitForTruncation()
			c.killNode(2)
			corruptFiles(t, c.machines[2].disk, "/data/"+directory, suffix)
			quarantined := directory
			if directory == "log" {
				quarantined = getQuarantinedLogName(c.listFiles(2, "log/*.wal"))
			}
			c.startNode(2)
			w.stopAndVerify()
			names, err := c.machines[2].disk.List("/data")
			if err != nil || !slices.ContainsFunc(names, func(name string) bool { return strings.HasSuffix(name, "-"+quarantined) }) {
				t.Errorf("the data directory has %v (error %v), expected a quarantined %s", names, err, quarantined)
			}
		})
	}
}

func TestFullDisk(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, 3)
	w, full := c.startWorkload(), c.findLeader(accountShard)
	c.setAvailableBytes(1, full)
	c.waitUntilStatus("no leader on the full disk", func(status Status) bool {
		return status.Nodes[full-1].Liveness == LivenessDiskFull && status.Nodes[full-1].LeaderCount == 0
	})
	w.waitForProgress()
	c.setAvailableBytes(1, firstNodes...)
	waitUntil(t, "a refused write", func() (bool, any) {
		_, err := c.gateway.Router().Call(t.Context(), accountShard, ledgerAppend, make([]byte, 8))
		return errors.Is(err, shard.ErrNotApplied), err
	})
	c.setAvailableBytes(1<<39, firstNodes...)
	w.stopAndVerify()
}

// faultyFS extends errorfs to recycled files, which it returns without injection.
type faultyFS struct{ vfs.FS }

func (fs faultyFS) ReuseForWrite(oldPath, newPath string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if err := fs.Rename(oldPath, newPath); err != nil {
		return nil, err
	}
	return fs.OpenReadWrite(newPath, category)
}

// restartWithLogFault restarts a node so that each sync of its log first calls inject.
func (c *testCluster) restartWithLogFault(id shard.NodeID, inject func() error) *Node {
	c.killNode(id)
	c.machines[id].wrapDisk = func(disk vfs.FS) vfs.FS {
		return faultyFS{errorfs.Wrap(disk, errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if operation.Kind == errorfs.OpFileSyncData && strings.HasSuffix(operation.Path, ".wal") {
				return inject()
			}
			return nil
		}))}
	}
	node := c.startNode(id)
	c.waitUntilStatus("leaders on the restarted node", func(status Status) bool {
		return status.Healthy && status.Nodes[id-1].LeaderCount > 0
	})
	return node
}

func TestSyncErrorStopsTheNode(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, 3)
	var isFailing atomic.Bool
	w, node := c.startWorkload(), c.restartWithLogFault(2, func() error {
		if isFailing.Swap(false) {
			return syscall.ENOSPC
		}
		return nil
	})
	isFailing.Store(true)
	if err := <-node.Failed(); !errors.Is(err, syscall.ENOSPC) {
		t.Errorf("the node failed with %v, expected ENOSPC", err)
	}
	w.waitForProgress()
	c.cutPower(2)
	c.startNode(2)
	w.stopAndVerify()
}

func TestStalledDisks(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, 3)
	var isStalled [3]atomic.Bool
	for _, id := range []shard.NodeID{1, 2} {
		c.restartWithLogFault(id, func() error {
			for isStalled[id].Load() && t.Context().Err() == nil {
				time.Sleep(time.Millisecond)
			}
			return nil
		})
	}
	w := c.startWorkload()
	isStalled[2].Store(true)
	w.waitForProgress()
	isStalled[1].Store(true)
	ctx, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	if _, err := c.gateway.Router().Call(ctx, accountShard, ledgerAppend, make([]byte, 8)); err == nil {
		t.Error("a write was acknowledged although only one disk could sync it")
	}
	isStalled[1].Store(false)
	isStalled[2].Store(false)
	w.stopAndVerify()
}

func TestUnsafeRecoveryFromOneReplica(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, 3)
	w := c.startWorkload()
	if restartCount := c.restartShards(); restartCount != 0 {
		t.Fatalf("the recovery has restarted %d healthy shards", restartCount)
	}
	// Node 3 is in every quorum once node 1 is down, so this recovery loses nothing.
	c.cutPower(1)
	w.waitForProgress()
	c.cutPower(2, 3)
	c.machines[1].disk, c.machines[2].disk = vfs.NewCrashableMem(), vfs.NewCrashableMem()
	for _, id := range firstNodes {
		c.startNode(id)
	}
	c.requireUnavailable("without a replica")
	c.restartShards()
	w.stopAndVerify()
}
