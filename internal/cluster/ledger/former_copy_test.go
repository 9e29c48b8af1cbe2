package ledger

import (
	"context"
	"testing"

	"korvel.example/korvel/internal/cluster/ledger/ledgerpb"
	"korvel.example/korvel/internal/cluster/shard"
)

// The shard is idle and keeps its leader, so only the store's opening ID reveals the move.
func TestFormerDirectoryOfAMovedLedgerDoesNotCount(t *testing.T) {
	f := newFixture(t)
	f.startNode(1)
	second, former, moved := f.startNode(2), f.startNode(3), openTestStore(t, 3)
	isComplete := func(sources ...Source) bool {
		plan := &ReplayPlan{Status: &ledgerpb.Status{State: &ledgerpb.State{}}, related: f.findCopies(sources...)}
		return plan.CheckCompleteness(0) == nil
	}
	const initialTickCount = 3
	f.waitUntil("the copy has the ticks of a new shard", func() bool {
		return f.findCopies(former).GetNewestHead().GetPosition() >= initialTickCount && isComplete(second, former)
	})
	requireNoError(t, f.findCopies(former).UpdateStore(t.Context(), moved))
	moved.Serve(f.cluster.Router(3))
	f.waitUntil("only the moved directory completes a majority", func() bool {
		return !isComplete(second, former) && isComplete(second, moved)
	})
}

func TestOpeningIsRecordedOnlyOnceTheFormerDirectoryIsExcluded(t *testing.T) {
	f := newFixture(t)
	first, second, former, moved := f.startNode(1), f.startNode(2), f.startNode(3), openTestStore(t, 3)
	f.waitUntil("the first opening is recorded", func() bool { return former.isOpeningRecorded(testShard) })
	f.cluster.Router(2).RegisterNodeHandler(appendToNode.Method, func(request shard.Request) {
		appendToNode.ServeInGoroutine(request, func(context.Context, *ledgerpb.AppendRequest) (*ledgerpb.Head, error) {
			return nil, shard.ErrOutcomeUnknown
		})
	})
	requireNoError(t, f.findCopies(former).UpdateStore(t.Context(), moved))
	moved.Serve(f.cluster.Router(3))
	f.waitUntil("the first copy excludes the former directory", func() bool {
		return !f.findCopies(first, former).excludeFormerCopies().HasMajority()
	})
	// Each entry needs the replies of nodes 1 and 3, so the second entry's request follows the leader's knowledge of that.
	requireNoError(t, f.submitEntry(t.Context(), "a"))
	requireNoError(t, f.submitEntry(t.Context(), "b"))
	if moved.isOpeningRecorded(testShard) {
		t.Error("the second opening is recorded, although node 2 has refused every request since")
	}
	second.Serve(f.cluster.Router(2))
	f.waitUntil("the second opening is recorded", func() bool { return moved.isOpeningRecorded(testShard) })
	for _, other := range []*Store{first, second} {
		if f.findCopies(other, former).excludeFormerCopies().HasMajority() {
			t.Errorf("node %d and the former directory are a majority, expected the directory to be excluded", other.nodeID)
		}
	}
}
