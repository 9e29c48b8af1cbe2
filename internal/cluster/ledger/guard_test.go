package ledger

import (
	"context"
	"errors"
	"log/slog"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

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

type threeVoterReplica struct{ shard.Replica }

func (threeVoterReplica) ListVoterNodes() []shard.NodeID { return []shard.NodeID{1, 2, 3} }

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
			return archivingGuard{factory(threeVoterReplica{replica}, router).(*guard), store}
		},
	}), serving, store}
}

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// startNode gives node an empty ledger directory.
func (f fixture) startNode(node shard.NodeID) { new(LegacyStore).Serve(f.cluster.Router(node), "") }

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
	if entries := readBatch(store, 0); len(entries) != 2 || entries[0].Index != 2 {
		t.Fatalf("the ledger has %v, expected entries 2 and 3", entries)
	}
}

func TestNewShardServesNothingBeforeTheArchiveHasIt(t *testing.T) {
	f := newFixture(t)
	f.archive.IsUnavailable.Store(true)
	f.startNode(1)
	f.startNode(2)
	ctx, cancel := context.WithTimeout(t.Context(), 2*comparisonTimeout)
	defer cancel()
	if err := f.submitEntry(ctx, "a"); !errors.Is(err, context.DeadlineExceeded) || f.replica.Load() != nil {
		t.Fatalf("the error is %v, expected a timeout before the service gets the request", err)
	}
	f.archive.IsUnavailable.Store(false)
	requireNoError(t, f.submitEntry(t.Context(), "b"))
	// A later leader needs neither the archive nor a ledger directory to serve.
	f.archive.IsUnavailable.Store(true)
	f.cluster.Router(2).RegisterNodeHandler(readFromNode.Method, func(request shard.Request) { request.Reply(nil, shard.ErrNotApplied) })
	f.cluster.ChangeLeader(testShard)
	if status := f.readStatus(); !status.State.UsesArchive || status.RollbackCause != "" {
		t.Fatalf("the status is %v, expected a shard that serves", status)
	}
}
