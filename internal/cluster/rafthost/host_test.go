package rafthost

import (
	"bytes"
	"context"
	"errors"
	"log/slog"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"korvel.example/korvel/internal/cluster/archive"
	"korvel.example/korvel/internal/cluster/archive/archivetest"
	"korvel.example/korvel/internal/cluster/peer"
	"korvel.example/korvel/internal/cluster/peer/peertest"
	"korvel.example/korvel/internal/cluster/shard"
)

// recordingService stores its last command and publishes its leaderships.
type recordingService struct {
	shard.Replica
	leaders  chan *recordingService
	observed []any
	// afterWrite, if set, runs inside Apply.
	afterWrite func()
}

func (s *recordingService) Apply(store shard.Store, command []byte) any {
	store.Set(nil, command)
	if s.afterWrite != nil {
		s.afterWrite()
	}
	if store.GetCommandVersion() < shard.Version3 {
		return "legacy " + string(command)
	}
	return len(command)
}

func (s *recordingService) ResetCaches() {}

func (s *recordingService) ObserveApplied(results []any) { s.observed = append(s.observed, results...) }

func (s *recordingService) RunLeader(context.Context) { s.leaders <- s }

func (s *recordingService) HandleRequest(shard.Request) {}

// soleVoterShard has its only voter on the host under test, and followerShard
// never has a quorum.
var (
	soleVoterShard, followerShard = shard.NewID(shard.KindGroup, 0), shard.NewID(shard.KindGroup, 1)
	testVoters                    = map[shard.ID][]ReplicaID{soleVoterShard: {1}, followerShard: {1, 2, 3}}
)

func startTestHost(t *testing.T, disk vfs.FS, runtimeDirectory string, voters map[shard.ID][]ReplicaID) (*Host, *recordingService) {
	logger, leaders := slog.New(slog.DiscardHandler), make(chan *recordingService, 2)
	transport := peer.NewTransport(peer.Config{NodeID: 1, TLS: peertest.NewTLSConfig(""), Logger: logger, ListAddresses: func(shard.NodeID, string) []string { return nil }})
	testArchive := archivetest.NewStore().Open()
	host, err := OpenHost(HostConfig{
		Tuning:    Tuning{TickInterval: 2 * time.Millisecond, LogRetentionBytes: 64 << 10},
		Transport: transport, DataFS: disk, DataDirectory: "/data", RuntimeDirectory: runtimeDirectory, Logger: logger,
		OpenChain: func(id shard.ID) archive.Chain { return testArchive.OpenChain(1, id) },
		Services: map[shard.Kind]shard.ServiceFactory{shard.KindGroup: func(r shard.Replica, _ shard.Router) shard.Service {
			return &recordingService{Replica: r, leaders: leaders}
		}},
	})
	if err == nil {
		err = host.Start(voters)
	}
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = host.Close() })
	t.Cleanup(transport.Close)
	return host, <-leaders
}

func TestProposalsKeepOrderAndStayInTheirTerm(t *testing.T) {
	host, service := startTestHost(t, vfs.NewMem(), t.TempDir(), testVoters)
	term, sizes, done := service.LeaderContext(), []int{0, 1, maxEntryBytes, 2, shard.MaxCommandBytes, 3}, make(chan struct{}, 6)
	for index, size := range sizes {
		service.ProposeAsync(term, make([]byte, size), func(result any, err error) {
			if err != nil || result != size || slices.Index(service.observed, result) != index {
				t.Errorf("proposal %d returned %v, %v after observing %v, expected %d", index, result, err, service.observed, size)
			}
			done <- struct{}{}
		})
		if size == shard.MaxCommandBytes { // it fills the shard's queue
			for range index + 1 {
				<-done
			}
		}
	}
	<-done
	if err := host.RestartShard(t.Context(), soleVoterShard, Restart{Source: host.getReplicas()[soleVoterShard].getAppliedState().ReplicaID}, nil); err != nil { // starts a new term
		t.Fatal(err)
	}
	if _, err := (<-service.leaders).Propose(term, nil); !errors.Is(err, shard.ErrNotLeader) {
		t.Errorf("a proposal from the previous term returned %v, expected ErrNotLeader", err)
	}
}

func TestOnlyEntriesWithoutHeaderAreLegacy(t *testing.T) {
	host, service := startTestHost(t, vfs.NewMem(), t.TempDir(), testVoters)
	err := host.runOnLoop(func() error { return host.getReplicas()[soleVoterShard].raft.Propose([]byte("\x00\x03old")) })
	if err == nil {
		_, err = service.Propose(t.Context(), []byte("new"))
	}
	if expected := []any{"legacy ", "legacy old", len("new")}; err != nil || !slices.Equal(service.observed, expected) {
		t.Errorf("the results are %v with error %v, expected %v", service.observed, err, expected)
	}
}

func TestUncommittedEntrySurvivesAndDoesNotBlockTruncation(t *testing.T) {
	disk, runtimeDirectory, data := vfs.NewCrashableMem(), t.TempDir(), []byte("\x04data")
	host, service := startTestHost(t, disk, runtimeDirectory, testVoters)
	appendUncommittedEntry(host, raftpb.EntryNormal, data)
	for count := 0; count < 100 || host.storage.log.FindSegmentStart(100<<10) != 0; count++ {
		if _, err := service.Propose(t.Context(), make([]byte, 4<<10)); err != nil || count > 30_000 {
			t.Fatalf("the log is not truncated after %d proposals; error %v", count, err)
		}
		time.Sleep(time.Millisecond)
	}
	if err := host.Close(); err != nil {
		t.Fatal(err)
	}
	host, _ = startTestHost(t, disk.CrashClone(vfs.CrashCloneCfg{}), runtimeDirectory, nil)
	_ = host.runOnLoop(func() error {
		r := host.getReplicas()[followerShard]
		if entries := r.log.listCachedAfter(1); r.record.Trust != TrustVerified || len(entries) != 1 || !bytes.Equal(entries[0].Data, data) {
			t.Errorf("recovered %+v with entries %v, expected a verified replica with one entry", r.record, entries)
		}
		return nil
	})
}

// appendUncommittedEntry sends followerShard entry 2 of term 2.
func appendUncommittedEntry(host *Host, entryType raftpb.EntryType, data []byte) {
	host.events.push(func() {
		host.deliverMessage(followerShard, &raftpb.Message{
			Type: raftpb.MsgApp.Enum(), From: new(uint64(2)), To: new(uint64(1)), Term: new(uint64(2)), LogTerm: new(uint64(1)), Index: new(uint64(1)),
			Entries: []*raftpb.Entry{{Term: new(uint64(2)), Index: new(uint64(2)), Type: &entryType, Data: data}},
		})
	})
}

func TestRemovalIsLearnedWithoutALeaderAndKeptUntilAllVotersKnow(t *testing.T) {
	disk, runtimeDirectory := vfs.NewCrashableMem(), t.TempDir()
	host, _ := startTestHost(t, disk, runtimeDirectory, testVoters)
	change, _ := proto.Marshal(Membership{Version: 1, Voters: testVoters[followerShard]}.buildChange(raftpb.ConfChangeRemoveNode, 1))
	appendUncommittedEntry(host, raftpb.EntryConfChange, change)
	committed := Membership{Version: 2, Voters: []ReplicaID{2, 3}, ChangeID: EntryID{2, 2}}
	waitForVersion := func() {
		for deadline := time.Now().Add(time.Minute); time.Now().Before(deadline); time.Sleep(time.Millisecond) {
			if FindNewestMembership(InspectReplicas(t.Context(), host.config.Transport, followerShard, []shard.NodeID{1}, time.Minute)).ChangeID == committed.ChangeID {
				return
			}
		}
		t.Fatal("timeout waiting for the membership change")
	}
	host.events.push(func() {
		r := host.getReplicas()[followerShard]
		r.learnCommit(EntryID{Term: 3, Index: 2})
		if r.raft.BasicStatus().GetCommit() != 1 {
			t.Error("an entry of another term was committed")
		}
		r.learnCommit(committed.ChangeID)
	})
	waitForVersion()
	_ = host.Close()
	host, _ = startTestHost(t, disk.CrashClone(vfs.CrashCloneCfg{}), runtimeDirectory, nil)
	waitForVersion()
	_ = host.runOnLoop(func() error {
		r := host.getReplicas()[followerShard]
		for _, isLagging := range []bool{true, false} {
			r.finishPoll(peerPoll{membership: committed, hasLaggingVoter: isLagging})
			if r.isStopped == isLagging {
				t.Errorf("the replica is deleted: %v, with a lagging voter: %v", r.isStopped, isLagging)
			}
		}
		return nil
	})
}

func TestLostReadIndexIsRepeatedAndAnOldAnswerConfirmsNothing(t *testing.T) {
	host, service := startTestHost(t, vfs.NewMem(), t.TempDir(), testVoters)
	_ = host.runOnLoop(func() error {
		r := host.getReplicas()[soleVoterShard]
		l := r.leadership.Load()
		oldAnswer := raft.ReadState{RequestCtx: l.encodeReadContext()}
		l.unconfirmed, l.readRound = []func(error){func(error) {}}, l.readRound+1 // a request that Raft has lost
		r.advanceReads([]raft.ReadState{oldAnswer})
		if len(l.unconfirmed) == 0 {
			t.Error("the answer to an earlier request confirmed a read")
		}
		return nil
	})
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	if err := service.ReadBarrier(ctx); err != nil {
		t.Errorf("a read behind the lost request returned %v", err)
	}
}

func TestOverlappingReadBarriersLeaveTheReplicaSchedulable(t *testing.T) {
	host, service := startTestHost(t, vfs.NewMem(), t.TempDir(), testVoters)
	_ = host.runOnLoop(func() error {
		r := host.getReplicas()[soleVoterShard]
		service.ReadBarrierAsync(func(error) {})
		r.requestReadIndex()
		service.ReadBarrierAsync(func(error) {})
		host.advanceReplicas()
		if r.isDirty {
			t.Error("the replica is marked dirty but not listed, so it would stall until the next tick")
		}
		return nil
	})
}
