package outergroup

import (
	"testing"

	"korvel.example/korvel/internal/engine/api"
	"korvel.example/korvel/internal/engine/replica"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

func TestSiblingsUpdateEndsOnlyTheCallsThatPrecedeItsEpoch(t *testing.T) {
	askForProposal := func(epoch uint64) *korvelv1.Conflict { return &korvelv1.Conflict{Epoch: epoch, SubmitProposal: true} }
	for epoch, expectedCallCount := range map[uint64]uint64{5: 0, 6: 2, 7: 3} {
		var history proposalHistory
		proposal := &replica.OwnProposal{}
		history.addAttempt(attemptResult{conflict: &korvelv1.Conflict{Epoch: 4}}, 1) // A deposed leader may have sent it.
		history.addAttempt(attemptResult{conflict: askForProposal(5)}, 2)
		history.addAttempt(attemptResult{conflict: askForProposal(6), proposal: proposal}, 3)
		proposal.SiblingPosition.Store(&api.Position{Sequence: 20, Epoch: epoch})
		var callCount uint64
		if update := history.findUpdate(); update != nil {
			callCount = update.callCount
		}
		if callCount != expectedCallCount {
			t.Errorf("an update in epoch %d ends %d calls, expected %d", epoch, callCount, expectedCallCount)
		}
	}
}
