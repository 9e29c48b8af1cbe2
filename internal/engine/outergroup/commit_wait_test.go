package outergroup

import (
	"context"
	"testing"
	"time"

	"korvel.example/korvel/internal/engine/api"
	"korvel.example/korvel/internal/engine/groupstate"
	"korvel.example/korvel/internal/engine/handshake"
	"korvel.example/korvel/internal/test/bubble"
)

// A Send that needs a new epoch makes such a commit, while an UpdateLeaf may hold commitTurn for many epochs.
func TestObsoleteCommitStopsWaitingForItsTurn(t *testing.T) {
	bubble.RunTest(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		g := (&Pool{}).NewGroup(api.GroupID{})
		commitTurn := g.openSendWindow().commitTurn
		if err := commitTurn.Acquire(ctx, 1); err != nil {
			t.Fatal(err)
		}
		time.AfterFunc(time.Second, func() { g.HandleEvent(groupstate.ProgressStored{Progress: groupstate.Progress{Epoch: 1}}) })
		_, err := g.commitInTurn(ctx, handshake.Plan{IsObsolete: func(view groupstate.State) bool { return view.Epoch > 0 }})
		if epoch := g.GetView().Epoch; err != nil || epoch != 1 {
			t.Errorf("commit returned error %v in epoch %d, expected nil in epoch 1", err, epoch)
		}
		if commitTurn.TryAcquire(1) {
			t.Error("commit released the commitTurn of another call")
		}
	})
}
