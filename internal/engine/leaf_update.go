package engine

import (
	"context"
	"sync/atomic"

	"korvel.example/korvel/internal/engine/groupstate"
)

// leafUpdates is what the concurrent calls of updateLeaf share. A nil *leafUpdates records nothing.
type leafUpdates struct {
	callCount atomic.Uint64
	// latest is written under commitTurn.
	latest atomic.Pointer[leafUpdate]
}

// leafUpdate is an accepted replacement of the own leaf.
type leafUpdate struct {
	position Position
	// callCount is leafUpdates.callCount from before the leaf's keys were derived.
	callCount uint64
}

// updateLeaf returns once the group has accepted a leaf whose keys were derived after the call began.
// Concurrent calls share that leaf, so one commit ends a backlog of any length. See journal/reservations.md.
func (g *group) updateLeaf(ctx context.Context) (Position, error) {
	updates := &g.openSendWindow().leafUpdates
	defer g.closeSendWindow()
	callNumber := updates.callCount.Add(1)
	position, err := g.commit(ctx, commitPlan{leafUpdates: updates, isObsolete: func(groupstate.State) bool {
		update := updates.latest.Load()
		return update != nil && update.callCount >= callNumber
	}})
	if err == nil && position.Sequence == 0 {
		position = updates.latest.Load().position
	}
	return position, err
}

func (u *leafUpdates) getCallCount() uint64 {
	if u == nil {
		return 0
	}
	return u.callCount.Load()
}

// recordAcceptance ends the first callCount calls of updateLeaf.
func (u *leafUpdates) recordAcceptance(position Position, callCount uint64) {
	if u != nil {
		u.latest.Store(&leafUpdate{position, callCount})
	}
}
