package ledger

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"korvel.example/korvel/internal/cluster/archive/archivetest"
	"korvel.example/korvel/internal/cluster/ledger/ledgerpb"
	"korvel.example/korvel/internal/cluster/shard"
	"korvel.example/korvel/internal/cluster/shard/shardtest"
)

var testShard = shard.NewID(shard.KindAccount, 0)

// appendingService adds each request to the ledger, and answers once that is replicated.
type appendingService struct {
	replica  shard.Replica
	serving  *atomic.Pointer[guardedReplica]
	replayed []string
}

func (s *appendingService) Apply(store shard.Store, command []byte) any {
	if text, isReplay := strings.CutPrefix(string(command), "replay "); isReplay {
		s.replayed = append(s.replayed, text)
	} else {
		Append(store, []byte("replay "+text))
	}
	return nil
}

func (*appendingService) ResetCaches()              {}
func (*appendingService) ObserveApplied([]any)      {}
func (*appendingService) RunLeader(context.Context) {}

func (s *appendingService) HandleRequest(request shard.Request) {
	s.serving.Store(s.replica.(*guardedReplica))
	request.ServeInGoroutine(func(ctx context.Context, payload []byte) ([]byte, error) {
		if _, err := s.replica.Propose(ctx, payload); err != nil {
			return nil, err
		}
		return nil, WaitForReplication(ctx, s.replica)
	})
}

type threeVoterReplica struct {
	shard.Replica
	// changed replaces the three voters once it is set.
	changed *atomic.Pointer[shard.Members]
}

func (r threeVoterReplica) GetMembers() shard.Members {
	return *cmp.Or(r.changed.Load(), &shard.Members{Version: 1, Voters: testVoters})
}

var testVoters = []shard.Member{{NodeID: 1, ReplicaID: 11}, {NodeID: 2, ReplicaID: 12}, {NodeID: 3, ReplicaID: 13}}

// fixture is one shard with three voters. A node is unreachable until startNode.
type fixture struct {
	*testing.T
	cluster *shardtest.Cluster
	// replica is that of the service which has last handled a request.
	replica *atomic.Pointer[guardedReplica]
	archive *archivetest.Store
}

func newFixture(t *testing.T) fixture {
	t.Parallel()
	serving, store := &atomic.Pointer[guardedReplica]{}, archivetest.NewStore()
	factory := NewGuards([]byte("secret")).WrapFactory(func(replica shard.Replica, _ shard.Router) shard.Service {
		return &appendingService{replica: replica, serving: serving}
	}, slog.New(slog.DiscardHandler))
	return fixture{t, shardtest.NewCluster(t, shard.Layout{AccountShardCount: 1}, map[shard.Kind]shard.ServiceFactory{
		shard.KindAccount: func(replica shard.Replica, router shard.Router) shard.Service {
			return archivingGuard{factory(threeVoterReplica{replica, &atomic.Pointer[shard.Members]{}}, router).(*guard), store}
		},
	}), serving, store}
}

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func openTestStore(t *testing.T, node shard.NodeID) *Store {
	store, err := OpenStore(vfs.NewMem(), "/ledgers", node, slog.New(slog.DiscardHandler))
	requireNoError(t, err)
	t.Cleanup(func() { requireNoError(t, store.Close()) })
	return store
}

// startNode gives node an empty store.
func (f fixture) startNode(node shard.NodeID) *Store {
	store := openTestStore(f.T, node)
	store.Serve(f.cluster.Router(node))
	return store
}

func (f fixture) submitEntry(ctx context.Context, text string) error {
	_, err := f.cluster.Router(1).Call(ctx, testShard, 1, []byte(text))
	return err
}

func (f fixture) waitUntil(description string, isMet func() bool) {
	f.Helper()
	for deadline := time.Now().Add(time.Minute); !isMet(); time.Sleep(10 * time.Millisecond) {
		if time.Now().After(deadline) {
			f.Fatalf("timeout while waiting until %s", description)
		}
	}
}

func (f fixture) readStatus() *ledgerpb.Status {
	status, err := Control.Call(f.Context(), f.cluster.Router(1), testShard, &ledgerpb.Command{})
	requireNoError(f.T, err)
	return status
}

func (f fixture) findCopies(sources ...Source) Copies {
	return FindCopies(f.Context(), testShard, sources)
}

func TestEntryIsAcknowledgedOnlyOnAMajority(t *testing.T) {
	f := newFixture(t)
	first, second := f.startNode(1), f.startNode(2)
	requireNoError(t, f.submitEntry(t.Context(), "a"))
	if f.findCopies(first).HasMajority() || !f.findCopies(first, second).HasMajority() {
		t.Fatal("expected a majority with two copies, and none with one")
	}
	f.cluster.Router(2).RegisterNodeHandler(appendToNode.Method, func(request shard.Request) {
		request.Reply(nil, errStoreClosed)
	})
	ctx, cancel := context.WithTimeout(t.Context(), 300*time.Millisecond)
	defer cancel()
	if err := f.submitEntry(ctx, "b"); !errors.Is(err, context.DeadlineExceeded) {
		t.Fatalf("with one copy the error is %v, expected a timeout", err)
	}
	f.startNode(3)
	requireNoError(t, f.submitEntry(t.Context(), "c"))
}

func TestEmptiedCopyOfAnIdleShardIsFilledInBatches(t *testing.T) {
	f := newFixture(t)
	f.startNode(1)
	f.startNode(2)
	for range 5 {
		requireNoError(t, f.submitEntry(t.Context(), strings.Repeat("x", maxBatchBytes/2)))
	}
	f.waitUntil("the shard is idle", func() bool { return f.readStatus().State.IsReplicated })
	emptied := f.startNode(2)
	f.waitUntil("the node has a copy again", func() bool { return f.findCopies(emptied).GetNewestHead() != nil })

	destination, entryCount := openTestStore(t, 0), 0
	requireNoError(t, f.findCopies(emptied).UpdateStore(t.Context(), destination))
	for index := uint64(0); index < f.readStatus().State.LastIndex; {
		entries, err := f.findCopies(destination).ReadEntries(t.Context(), index)
		requireNoError(t, err)
		index, entryCount = entries[len(entries)-1].Index, entryCount+len(entries)
	}
	if entryCount != 5 {
		t.Fatalf("the copy of the copy has %d entries, expected 5", entryCount)
	}
}

func TestShardIsFencedByACopyThatIsAhead(t *testing.T) {
	f := newFixture(t)
	f.startNode(1)
	f.startNode(2)
	requireNoError(t, f.submitEntry(t.Context(), "a"))
	late := openTestStore(t, 3)
	_, err := late.AppendEntries(t.Context(), &ledgerpb.AppendRequest{
		ShardId: uint32(testShard), Head: &ledgerpb.Head{Position: 1000},
	})
	requireNoError(t, err)
	late.Serve(f.cluster.Router(3))
	f.waitUntil("the shard is fenced", func() bool { return f.readStatus().RollbackCause == string(shard.CauseBehindLedger) })
	f.cluster.ChangeLeader(testShard)
	err = f.submitEntry(t.Context(), "b")
	if !errors.Is(err, shard.ErrNotApplied) || !strings.Contains(err.Error(), "fenced") {
		t.Fatalf("the error is %v, expected a refusal that names the fence", err)
	}
}

func TestShardIsFencedOnlyIfNoVoterHasACopy(t *testing.T) {
	f := newFixture(t)
	stores := []Source{f.startNode(1), f.startNode(2), f.startNode(3)}
	f.waitUntil("the ledger is replicated", func() bool {
		return f.readStatus().State.IsReplicated && f.findCopies(stores[2]).GetNewestHead() != nil
	})
	for emptiedCount, expected := range []shard.RollbackCause{2: "", 3: shard.CauseMissingLedger} {
		f.cluster.SetAvailable(testShard, false)
		for index := range emptiedCount {
			f.startNode(shard.NodeID(index + 1))
		}
		f.cluster.SetAvailable(testShard, true)
		if cause := f.readStatus().RollbackCause; cause != string(expected) {
			t.Fatalf("with %d empty copies the cause is %q, expected %q", emptiedCount, cause, expected)
		}
	}
}

func TestReplayStopsAtAMissingEntry(t *testing.T) {
	build := func(previous, index uint64, text string) *ledgerpb.Entry {
		return &ledgerpb.Entry{PreviousIndex: previous, Index: index, Command: []byte("replay " + text)}
	}
	for _, barrier := range []*ledgerpb.Entry{build(6, 7, "after a hole"), {PreviousIndex: 5, Index: 7, FollowsLoss: true}} {
		service, store := &appendingService{}, shard.NewMemoryStore()
		Append(store, nil)
		for range 2 {
			applyReplay(store, service, []*ledgerpb.Entry{
				build(0, 1, "kept"), build(1, 5, "lost"), barrier, build(7, 8, "later"),
			})
		}
		if !slices.Equal(service.replayed, []string{"lost"}) {
			t.Errorf("before %v, replayed %q, expected only the lost entry, once", barrier, service.replayed)
		}
	}
}

func TestTicksExpireEntries(t *testing.T) {
	store := shard.NewMemoryStore()
	for _, tickCount := range []uint64{1, 5, retentionTicks + 1} {
		state := readState(store)
		state.TickCount = tickCount
		saveRow(store, buildStateKey(), state)
		Append(store, nil)
	}
	applyTick(store, &ledgerpb.Tick{})
	request, copied := &ledgerpb.AppendRequest{AfterIndex: 1}, openTestStore(t, 1)
	(&sender{replicator: &replicator{}}).fillRequest(request, store, readState(store))
	for _, request := range []*ledgerpb.AppendRequest{{Entries: []*ledgerpb.Entry{{Index: 1}}}, request} {
		_, err := copied.AppendEntries(t.Context(), request)
		requireNoError(t, err)
	}
	response, err := copied.ReadLedger(t.Context(), &ledgerpb.ReadRequest{})
	if err != nil || len(response.Entries) != 2 || response.Entries[0].Index != 2 {
		t.Fatalf("the copy has %v and error %v, expected entries 2 and 3", response, err)
	}
}

// Otherwise a copy of the data from that moment would serve after the loss of all ledgers.
func TestShardExpectsACopyOnceItHasServedARequest(t *testing.T) {
	f := newFixture(t)
	f.startNode(1)
	f.startNode(2)
	requireNoError(t, f.submitEntry(t.Context(), "a"))
	if state := f.readStatus().State; !state.IsReplicated {
		t.Fatalf("the state is %v, expected is_replicated", state)
	}
}

func TestVotersAreRecordedOnlyOnAMajority(t *testing.T) {
	f := newFixture(t)
	f.startNode(1)
	f.startNode(2)
	requireNoError(t, f.submitEntry(t.Context(), "a"))
	g := f.replica.Load().guard
	next := append(slices.Clone(testVoters), shard.Member{NodeID: 4, ReplicaID: 14})
	if !g.HasRecordedVoters(testVoters) || g.HasRecordedVoters(next) {
		t.Fatal("expected only the first voters to be recorded")
	}
	g.replica.(threeVoterReplica).changed.Store(&shard.Members{Version: 2, Voters: next})
	f.waitUntil("two nodes have the new voters", func() bool {
		return !f.findCopies(NodeSource{g.router, 1}, NodeSource{g.router, 2}).HasMajority()
	})
	if g.HasRecordedVoters(next) {
		t.Fatal("two copies count as a majority of four voters")
	}
	f.startNode(4)
	f.waitUntil("the new voters are recorded", func() bool { return g.HasRecordedVoters(next) })
}

func TestShardReportsAMajorityOfFailedCopies(t *testing.T) {
	f := newFixture(t)
	f.startNode(1)
	second := f.startNode(2)
	requireNoError(t, f.submitEntry(t.Context(), "a"))
	g := f.replica.Load().guard
	f.waitUntil("the shard names the node", func() bool { return strings.Contains(g.ExplainWait(), "nodes [3]") })
	f.cluster.Router(2).RegisterNodeHandler(appendToNode.Method, func(request shard.Request) { request.Reply(nil, errStoreClosed) })
	f.waitUntil("the shard names the nodes", func() bool { return strings.Contains(g.ExplainWait(), "nodes [2 3]") })
	second.Serve(f.cluster.Router(2))
	f.startNode(3)
	f.waitUntil("the shard is healthy", func() bool { return g.ExplainWait() == "" })
}
