package ledger

import (
	"testing"

	"korvel.example/korvel/internal/cluster/ledger/ledgerpb"
)

func TestWaitForCopiesCoversTheLatestTick(t *testing.T) {
	f := newFixture(t)
	stores := []Source{f.startNode(1), f.startNode(2)}
	requireNoError(t, f.submitEntry(t.Context(), "a"))
	g := f.replica.Load().guard
	for range 10 {
		status, err := g.executeTick(t.Context(), &ledgerpb.Tick{})
		requireNoError(t, err)
		requireNoError(t, g.WaitForCopies(t.Context()))
		for _, head := range f.findCopies(stores...).VisitHeads {
			if head.Position < status.State.Position {
				t.Fatalf("node %d has position %d, expected at least %d", head.NodeId, head.Position, status.State.Position)
			}
		}
	}
}
