package cluster

import (
	"context"
	"errors"
	"math"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"korvel.example/korvel/internal/cluster/archive"
	"korvel.example/korvel/internal/cluster/archive/archivepb"
	"korvel.example/korvel/internal/cluster/archive/archivetest"
	"korvel.example/korvel/internal/cluster/archive/objectstore"
	"korvel.example/korvel/internal/cluster/ledger/ledgerpb"
	"korvel.example/korvel/internal/cluster/rafthost"
	"korvel.example/korvel/internal/cluster/shard"
)

// archivingService archives its applied index as a ledger's position, at most once for each refresh.
type archivingService struct {
	*ledgerService
	fillTime time.Time
}

func (s *archivingService) FillChunk(_ context.Context, next *archivepb.Chunk, _ bool) (isExtended bool, err error) {
	err = s.replica.View(func(reader shard.Reader) error {
		isExtended = reader.GetAppliedIndex() != next.Ledger.GetPosition() && time.Since(s.fillTime) > 100*time.Millisecond
		if isExtended {
			next.Ledger, s.fillTime = &ledgerpb.Head{Position: reader.GetAppliedIndex()}, time.Now()
		}
		return nil
	})
	return isExtended, err
}

func (s *archivingService) GetArchiveRequests() <-chan struct{} { return nil }

func (s *archivingService) ReportOtherOwner(context.Context, shard.RollbackCause) {}

func startArchivingCluster(t *testing.T) *testCluster {
	t.Parallel()
	c := newTestCluster(t, 3, func(config *Config) { config.Layout.GroupShardCount = 1 })
	c.wrapService = func(service shard.Service) shard.Service {
		return &archivingService{ledgerService: service.(*ledgerService)}
	}
	c.startInitialMembers()
	return c
}

func (c *testCluster) openAccountChain() archive.Chain {
	return c.archive.Open().OpenChain(c.gateway.topology.Load().ClusterID, accountShard)
}

func (c *testCluster) readAccountHead() archive.Chunk {
	head, err := c.openAccountChain().ReadHead(c.t.Context())
	requireNoError(c.t, err)
	return head
}

func (c *testCluster) inspectAccountShard() []rafthost.ReplicaStatus {
	return rafthost.InspectReplicas(c.t.Context(), c.gateway.transport, accountShard, firstNodes, time.Second)
}

// archiveCommand returns once the archive has the entry of a new command.
func (c *testCluster) archiveCommand() {
	waitUntil(c.t, "an acknowledged command", func() (bool, any) {
		_, err := c.gateway.Router().Call(c.t.Context(), accountShard, ledgerAppend, make([]byte, 8))
		return err == nil, err
	})
	var index uint64
	for _, status := range c.inspectAccountShard() {
		index = max(index, status.Applied.Index)
	}
	waitUntil(c.t, "a chunk", func() (bool, any) {
		head := c.readAccountHead()
		return head.GetCommittedIndex() >= index, head.Chunk
	})
}

func (c *testCluster) startNodes(ids ...shard.NodeID) {
	for _, id := range ids {
		c.startNode(id)
	}
}

func (c *testCluster) waitForReason(reason string) {
	c.t.Helper()
	waitUntil(c.t, "wait reason "+reason, func() (bool, any) {
		status := c.getShardStatus(accountShard)
		return strings.Contains(status.WaitReason, reason), status
	})
}

// waitForFailedWrite returns once FailsAfterWrite has started the outage, which the test can end only then.
func (c *testCluster) waitForFailedWrite() {
	c.t.Helper()
	waitUntil(c.t, "a write with an unknown outcome", func() (bool, any) { return c.archive.IsUnavailable.Load(), lazyStatus{c} })
}

// waitForRunningVoters does not need a healthy archive.
func (c *testCluster) waitForRunningVoters() {
	c.t.Helper()
	waitUntil(c.t, "three running voters", func() (bool, any) {
		statuses, count := c.inspectAccountShard(), 0
		for _, status := range statuses {
			if status.Trust == rafthost.TrustVerified && !status.NeedsWitness && len(status.Membership.Voters) == 3 &&
				status.Membership.Version == rafthost.FindNewestMembership(statuses).Version {
				count++
			}
		}
		return count == 3, statuses
	})
}

func TestPeersReplaceTheArchiveDuringItsOutage(t *testing.T) {
	c := startArchivingCluster(t)
	w := c.startWorkload()
	c.archive.IsUnavailable.Store(true)
	c.waitForReason("revocations are not acknowledged until the archive works")
	for _, stopNodes := range []func() []shard.NodeID{
		func() []shard.NodeID { // a failover and a restart
			leader := c.findLeader(accountShard)
			c.killNode(leader)
			w.waitForProgress()
			return []shard.NodeID{leader}
		},
		func() []shard.NodeID { c.killNode(1); c.killNode(2); c.killNode(3); return firstNodes },
		func() []shard.NodeID { c.cutPower(2); return []shard.NodeID{2} },
		func() []shard.NodeID {
			c.cutPower(3)
			c.machines[3].disk = vfs.NewCrashableMem()
			return []shard.NodeID{3}
		},
	} {
		c.startNodes(stopNodes()...)
		c.waitForRunningVoters()
		w.waitForProgress()
	}
	if lag := c.machines[c.findLeader(accountShard)].node.host.GetStatistics().ArchiveLag; lag == 0 {
		t.Error("the leader reports no lag")
	}
	c.archive.IsUnavailable.Store(false)
	w.stopAndVerify()
	c.archiveCommand()
}

func TestShardWaitsForTheArchiveWithoutIntactPeers(t *testing.T) {
	for name, test := range map[string]struct {
		restartNodes func(*testCluster)
		reason       string
	}{
		"two reboots": {func(c *testCluster) { c.cutPower(1, 2); c.startNodes(1, 2) }, "waiting for the archive"},
		"two restarts beside a down node": {
			func(c *testCluster) { c.killNode(1); c.killNode(2); c.killNode(3); c.startNodes(1, 2) }, "or for the archive",
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := startArchivingCluster(t)
			w := c.startWorkload()
			w.waitForProgress()
			c.archive.IsUnavailable.Store(true)
			test.restartNodes(c)
			c.requireUnavailable(test.reason)
			c.archive.IsUnavailable.Store(false)
			w.waitForProgress()
			if c.machines[3].node == nil {
				c.startNode(3)
			}
			w.stopAndVerify()
		})
	}
}

func TestStartChunkWithAnUnknownOutcomeIsFollowedByAnother(t *testing.T) {
	c := startArchivingCluster(t)
	w := c.startWorkload()
	w.waitForProgress()
	c.cutPower(firstNodes...)
	c.archive.FailsAfterWrite.Store(true)
	c.startNodes(firstNodes...)
	c.waitForFailedWrite() // The wait reason can precede it, while a node's replicas wait for each other.
	c.waitForReason("waiting for the archive")
	c.archive.IsUnavailable.Store(false)
	w.waitForProgress()
	w.stopAndVerify()
}

// The chunk is that of a copy of the leader's disk, which has been verified where the leader cannot see it.
func TestStartChunkDeposesAndSupersedesAnIdleLeader(t *testing.T) {
	c := startArchivingCluster(t)
	const copyEpoch = 7 << 24
	var leader rafthost.ReplicaID
	var start archive.Chunk
	waitUntil(t, "a start chunk", func() (bool, any) {
		for _, status := range c.inspectAccountShard() {
			if status.IsLeader {
				leader = status.ID
			}
		}
		err := errors.New("no leader")
		if leader != 0 {
			start, err = c.openAccountChain().AppendChunk(t.Context(), c.readAccountHead().NewStartChunk(0, map[uint64]uint64{uint64(leader): copyEpoch}))
		}
		return err == nil, err
	})
	waitUntil(t, "a later term, and a new verification", func() (bool, any) {
		statuses := c.inspectAccountShard()
		return len(statuses) > 0 && statuses[0].Epochs[leader] > copyEpoch && c.readAccountHead().Term > start.Term, statuses
	})
	c.startWorkload().stopAndVerify()
}

// Nodes 2 and 3 move by copies of their disks. The former machines have matching marks, and cannot reach node 1.
func TestFormerMachinesServeNothing(t *testing.T) {
	c := startArchivingCluster(t)
	c.killNode(2)
	c.killNode(3)
	former := map[shard.NodeID]machine{2: *c.machines[2], 3: *c.machines[3]}
	for id := range former {
		c.machines[id].disk, c.machines[id].runtimeDirectory = c.copyDisk(id), t.TempDir()
	}
	c.startNodes(2, 3)
	c.waitUntilHealthy()
	c.killNode(1)
	for id, m := range former {
		c.killNode(id)
		*c.machines[id] = m
	}
	c.archive.IsUnavailable.Store(true)
	c.startNodes(2, 3)
	c.requireUnavailable("or for the archive")
	c.archive.IsUnavailable.Store(false)
	c.requireUnavailable("waiting for intact replicas on nodes [1]")
}

// The archive has the head, but the down node may have a later entry, which only the old disk had too.
func TestOldDiskBesideADownNodeWaitsDespiteTheArchive(t *testing.T) {
	c := startArchivingCluster(t)
	w, oldDisk := c.startWorkload(), c.copyDisk(2)
	w.waitForProgress()
	c.killNode(1)
	c.cutPower(2)
	c.machines[2].disk = oldDisk
	c.startNode(2)
	c.requireUnavailable("waiting for intact replicas on nodes [1]")
	c.startNode(1)
	w.stopAndVerify()
}

func TestDisksOlderThanTheArchiveWriteNothingUntilARecovery(t *testing.T) {
	c := startArchivingCluster(t)
	exchangeDisks := func(disks map[shard.NodeID]*vfs.MemFS) map[shard.NodeID]*vfs.MemFS {
		c.cutPower(firstNodes...)
		previous := map[shard.NodeID]*vfs.MemFS{}
		for _, id := range firstNodes {
			if previous[id] = c.copyDisk(id); disks != nil {
				c.machines[id].disk = disks[id]
			}
		}
		c.startNodes(firstNodes...)
		return previous
	}
	oldDisks := exchangeDisks(nil)
	c.archiveCommand()
	rightDisks := exchangeDisks(oldDisks)
	headNumber := c.readAccountHead().Number
	c.requireUnavailable("fenced (its data is older than the archive")
	if actual := c.readAccountHead().Number; actual != headNumber || !c.getShardStatus(accountShard).IsFenced {
		t.Errorf("the head is chunk %d, expected %d and a fenced shard", actual, headNumber)
	}
	oldDisks = exchangeDisks(rightDisks)
	c.waitUntilHealthy()
	if c.isRollbackRecorded() {
		t.Error("a rollback is recorded on the right disks")
	}
	exchangeDisks(oldDisks)
	c.restartShards()
	c.waitUntilHealthy()
	if !c.isRollbackRecorded() {
		t.Error("the recovery has not recorded the rollback")
	}
}

func TestEmptyArchiveVouchesForNoDisk(t *testing.T) {
	c := startArchivingCluster(t)
	c.archiveCommand()
	waitUntil(t, "a stored term of the archive", func() (bool, any) {
		statuses := c.inspectAccountShard()
		return len(statuses) > 0 && statuses[0].ArchivedTerm != 0, statuses
	})
	c.cutPower(firstNodes...)
	objects := c.archive.Objects.Swap(&objectstore.Memory{})
	c.startNodes(firstNodes...)
	c.requireUnavailable("the archive is older than its data")
	c.archive.Objects.Store(objects)
	c.waitUntilHealthy()
}

func TestNodeWithAnArchiveOfItsOwnIsUnhealthy(t *testing.T) {
	c := startArchivingCluster(t)
	c.killNode(3)
	c.machines[3].archive = archivetest.NewStore()
	c.startNode(3)
	c.waitForReason("all data nodes need the same archive")
}

// startClusterWithArchiveMounts gives each node a Store of its own, with the same objects.
func startClusterWithArchiveMounts(t *testing.T) *testCluster {
	t.Parallel()
	c := newTestCluster(t, 3)
	for _, id := range firstNodes {
		c.machines[id].archive = archivetest.NewStore()
		c.machines[id].archive.Objects.Store(c.archive.Objects.Load())
	}
	c.startInitialMembers()
	return c
}

// P7. No chunk reveals the switch, because the shard writes none after the first of a term.
func TestSegmentInACopyOfTheArchiveIsNotListed(t *testing.T) {
	c := startClusterWithArchiveMounts(t)
	c.addSegments(1)
	waitUntil(t, "a refused segment", func() (bool, any) {
		for _, id := range firstNodes { // Any of them may lead.
			c.machines[id].archive.Objects.Store(c.archive.Objects.Load().Clone())
		}
		_, err := c.gateway.Router().Call(c.createSlowCallContext(), accountShard, ledgerAddSegment, []byte{2})
		if err == nil {
			t.Fatal("the shard lists a segment that only its leader's archive has")
		}
		return strings.Contains(err.Error(), "all data nodes need the same archive"), err
	})
}

func TestLeaderThatAloneCannotReachTheArchiveHandsOver(t *testing.T) {
	c := startClusterWithArchiveMounts(t)
	isolated := c.findLeader(accountShard)
	c.machines[isolated].archive.IsUnavailable.Store(true)
	waitUntil(t, "another leader, which has written a chunk", func() (bool, any) {
		for _, status := range c.inspectAccountShard() {
			if status.IsLeader && status.ID.NodeID() != isolated && c.readAccountHead().GetTerm() == status.Term {
				return true, nil
			}
		}
		return false, c.getShardStatus(accountShard)
	})
}

// deleteChains precedes the start of a restored cluster. The test's service has no fence, behind which it could claim them.
func (c *testCluster) deleteChains() {
	objects := c.archive.Objects.Load()
	keys, err := objects.List(c.t.Context(), "0000000000000000/", "", math.MaxInt)
	for _, key := range keys {
		err = errors.Join(err, objects.Delete(c.t.Context(), key))
	}
	requireNoError(c.t, err)
}
