package deviceengine

import (
	"context"
	"testing"
	"testing/synctest"
	"time"
)

// A Send that needs a new epoch makes such a commit, while an UpdateLeaf may hold commitMutex for many epochs.
func TestObsoleteCommitStopsWaitingForTheMutex(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		g := &group{}
		if err := g.commitMutex.lock(ctx); err != nil {
			t.Fatal(err)
		}
		time.AfterFunc(time.Second, func() { g.updateView(func(view *groupView) { view.epoch++ }) })
		_, err := g.commit(ctx, commitPlan{isObsolete: func(view groupView) bool { return view.epoch > 0 }})
		if epoch := g.getView().epoch; err != nil || epoch != 1 {
			t.Errorf("commit returned error %v in epoch %d, expected nil in epoch 1", err, epoch)
		}
		if g.commitMutex.tryLock() == nil {
			t.Error("commit released the commitMutex of another call")
		}
	})
}
