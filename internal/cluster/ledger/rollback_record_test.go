package ledger

import (
	"testing"

	"korvel.example/korvel/internal/cluster/shard"
)

func TestRecordedRollbackFencesTheShard(t *testing.T) {
	f := newFixture(t)
	stores := []*Store{f.startNode(1), f.startNode(2)}
	requireNoError(t, f.submitEntry(t.Context(), "a"))
	g := f.replica.Load().guard
	f.cluster.SetAvailable(testShard, false)
	for index, store := range stores { // The stopped leader's last requests cannot reach the new stores.
		moved := openTestStore(t, shard.NodeID(index+1))
		requireNoError(t, f.findCopies(store).UpdateStore(t.Context(), moved))
		moved.Serve(f.cluster.Router(moved.nodeID))
	}
	if err := g.RecordRollback(t.Context(), []shard.NodeID{1, 3, 4}); err == nil {
		t.Error("RecordRollback succeeded with one copy of three")
	}
	requireNoError(t, g.RecordRollback(t.Context(), []shard.NodeID{1, 2, 3}))
	f.cluster.SetAvailable(testShard, true)
	if cause := f.readStatus().RollbackCause; cause != string(shard.CauseBehindLedger) {
		t.Errorf("the cause is %q, expected %q", cause, shard.CauseBehindLedger)
	}
}
