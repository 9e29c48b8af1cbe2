package outergroup

import (
	"context"
	"errors"
	"slices"
	"time"

	"korvel.example/korvel/internal/engine/api"
	"korvel.example/korvel/internal/engine/concurrency"
	"korvel.example/korvel/internal/engine/failure"
	"korvel.example/korvel/internal/engine/handshake"
	"korvel.example/korvel/internal/engine/replica"
	"korvel.example/korvel/internal/platform/backoff"
	"korvel.example/korvel/internal/protocol/pendingchange"
)

// A removal needs an update path, whose cost grows with the group, and all but one of the commits for an epoch are
// wasted. Concurrent calls therefore share one edit. No call waits for the reply to another batch.
// See journal/bulk-calls.md.

// removalBatchDelay lets the goroutines that an application has started together reach the batch.
const removalBatchDelay = time.Millisecond

// removalBatch is the calls that one commitEdit serves. Its first call, the owner, makes it.
type removalBatch struct {
	// users and callCount are guarded by the group's windowMutex, and final once the batch is not sendWindow.removals.
	users     []string
	callCount int
	// The remaining fields are final once done is closed.
	done     chan struct{}
	position api.Position
	err      error
	// isUndecided means that the commit may apply despite err.
	isUndecided bool
}

// commitRemoval is commitChange for an edit that only removes users. If the shared commit fails, each call makes its
// own, and so gets its own error.
func (g *Group) commitRemoval(ctx context.Context, plan handshake.Plan) (api.Position, error) {
	if ctx.Err() != nil {
		return api.Position{}, context.Cause(ctx)
	}
	window := g.openSendWindow()
	defer g.closeSendWindow()
	batch, isOwner := g.joinRemovalBatch(window, plan.Remove)
	if isOwner {
		g.closeRemovalBatch(ctx, window, batch)
		if batch.callCount == 1 {
			return g.commitChange(ctx, plan)
		}
		g.commitRemovalBatch(ctx, batch)
	} else if err := concurrency.WaitForChannel(ctx, batch.done); err != nil {
		return api.Position{}, failure.MarkOutcomeUnknown(err)
	}
	if batch.err == nil {
		return batch.position, nil
	}
	position, err := g.commitChange(ctx, plan)
	if err != nil && batch.isUndecided && !errors.Is(err, failure.ErrOutcomeUnknown) {
		err = failure.MarkOutcomeUnknown(err)
	}
	return position, err
}

// joinRemovalBatch starts a new batch if the open one is full or has one of users, whom only one call can remove.
func (g *Group) joinRemovalBatch(window *sendWindow, users []string) (_ *removalBatch, isOwner bool) {
	g.windowMutex.Lock()
	defer g.windowMutex.Unlock()
	batch := window.removals
	isOwner = batch == nil || len(batch.users)+len(users) > pendingchange.MaxEditUsers ||
		slices.ContainsFunc(users, func(user string) bool { return slices.Contains(batch.users, user) })
	if isOwner {
		batch = &removalBatch{done: make(chan struct{})}
		window.removals = batch
	}
	batch.users, batch.callCount = append(batch.users, users...), batch.callCount+1
	return batch, isOwner
}

// closeRemovalBatch admits calls for as long as the commit could not be built anyway. That commit repeats any error.
func (g *Group) closeRemovalBatch(ctx context.Context, window *sendWindow, batch *removalBatch) {
	_ = backoff.Sleep(ctx, removalBatchDelay)
	_ = g.Compute(ctx, func(*replica.Transaction) error { return nil })
	g.windowMutex.Lock()
	defer g.windowMutex.Unlock()
	if window.removals == batch {
		window.removals = nil
	}
}

func (g *Group) commitRemovalBatch(ctx context.Context, batch *removalBatch) {
	defer close(batch.done)
	slices.Sort(batch.users)
	batch.position, batch.err = g.runCall(ctx, func(ctx context.Context) (api.Position, error) {
		return g.commitEdit(ctx, handshake.Plan{Remove: batch.users})
	})
	batch.isUndecided = ctx.Err() != nil || errors.Is(batch.err, failure.ErrOutcomeUnknown)
}
