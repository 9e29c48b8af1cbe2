package outergroup

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"

	"korvel.example/korvel/internal/engine/api"
	"korvel.example/korvel/internal/engine/failure"
	"korvel.example/korvel/internal/engine/groupstate"
	"korvel.example/korvel/internal/engine/handshake"
)

// leafUpdates is what the concurrent calls of updateLeaf share. A nil *leafUpdates records nothing.
type leafUpdates struct {
	callCount atomic.Uint64
	// latest is written under commitTurn.
	latest atomic.Pointer[leafUpdate]

	// mutex guards the number of calls that wait, and the functions that end their commits.
	mutex       sync.Mutex
	waiterCount int
	cancels     map[uint64]context.CancelCauseFunc
}

// leafUpdate is an accepted replacement of the own leaf.
type leafUpdate struct {
	position api.Position
	// callCount is leafUpdates.callCount from before the leaf's keys were derived.
	callCount uint64
}

// updateLeaf returns once the group has accepted a leaf whose keys were derived after the call began.
// Concurrent calls share that leaf, so one commit ends a backlog of any length. A call's commit therefore continues until
// the last call has ended: in a backlog, the call that commits is the next to time out. See journal/scheduler.md.
func (g *Group) updateLeaf(ctx context.Context) (api.Position, error) {
	if ctx.Err() != nil {
		return api.Position{}, context.Cause(ctx)
	}
	updates := &g.openSendWindow().leafUpdates
	defer g.closeSendWindow()
	callNumber := updates.callCount.Add(1)
	sharedContext, cancel := context.WithCancelCause(context.WithoutCancel(ctx))
	updates.addWaiter(callNumber, cancel)
	var position api.Position
	var err error
	done, acquired := make(chan struct{}), g.pool.table.Acquire(g.ID)
	g.openSendWindow()
	go func() {
		defer close(done)
		defer g.pool.table.Release(acquired)
		defer g.closeSendWindow()
		defer updates.removeCommit(callNumber)
		position, err = g.commitLeafUpdate(sharedContext, updates, callNumber)
	}()
	select {
	case <-done:
		updates.removeWaiter(context.Canceled)
		return position, err
	case <-ctx.Done():
	}
	cause := context.Cause(ctx)
	if !updates.removeWaiter(cause) {
		return api.Position{}, failure.MarkOutcomeUnknown(cause)
	}
	if <-done; err != nil && !errors.Is(err, cause) {
		err = fmt.Errorf("%w: %w", cause, err)
	}
	return position, err
}

func (u *leafUpdates) addWaiter(callNumber uint64, cancel context.CancelCauseFunc) {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	if u.cancels == nil {
		u.cancels = map[uint64]context.CancelCauseFunc{}
	}
	u.waiterCount, u.cancels[callNumber] = u.waiterCount+1, cancel
}

// removeWaiter ends all commits with cause if no call remains.
func (u *leafUpdates) removeWaiter(cause error) (isLast bool) {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	if u.waiterCount--; u.waiterCount > 0 {
		return false
	}
	for _, cancel := range u.cancels {
		cancel(cause)
	}
	return true
}

func (u *leafUpdates) removeCommit(callNumber uint64) {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	u.cancels[callNumber](nil)
	delete(u.cancels, callNumber)
}

func (g *Group) commitLeafUpdate(ctx context.Context, updates *leafUpdates, callNumber uint64) (api.Position, error) {
	position, err := g.commitInTurn(ctx, handshake.Plan{IsLeafUpdate: true, IsObsolete: func(groupstate.State) bool {
		update := updates.latest.Load()
		return update != nil && update.callCount >= callNumber
	}})
	if err == nil && position.Sequence == 0 {
		position = updates.latest.Load().position
	}
	return position, err
}

// findLeafUpdates returns nil unless plan is that of updateLeaf, which keeps the window open.
func (g *Group) findLeafUpdates(plan handshake.Plan) *leafUpdates {
	if !plan.IsLeafUpdate {
		return nil
	}
	defer g.closeSendWindow()
	return &g.openSendWindow().leafUpdates
}

func (u *leafUpdates) getCallCount() uint64 {
	if u == nil {
		return 0
	}
	return u.callCount.Load()
}

// recordAcceptance ends the first callCount calls of updateLeaf.
func (u *leafUpdates) recordAcceptance(position api.Position, callCount uint64) {
	if u != nil {
		u.latest.Store(&leafUpdate{position, callCount})
	}
}
