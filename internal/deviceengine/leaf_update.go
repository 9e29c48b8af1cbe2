package deviceengine

import "context"

// leafUpdate is an accepted replacement of the own leaf.
type leafUpdate struct {
	position Position
	// callCount is group.updateCallCount from before the leaf's keys were derived.
	callCount uint64
}

// updateLeaf returns once the group has accepted a leaf whose keys were derived after the call began.
// Concurrent calls share that leaf, so one commit ends a backlog of any length. See journal/reservations.md.
func (g *group) updateLeaf(ctx context.Context) (Position, error) {
	callNumber := g.updateCallCount.Add(1)
	position, err := g.commit(ctx, commitPlan{isLeafUpdate: true, isObsolete: func(groupView) bool {
		update := g.lastLeafUpdate.Load()
		return update != nil && update.callCount >= callNumber
	}})
	if err == nil && position.Sequence == 0 {
		position = g.lastLeafUpdate.Load().position
	}
	return position, err
}

// recordLeafUpdate ends the first callCount calls of updateLeaf, if plan belongs to one of them.
func (g *group) recordLeafUpdate(plan commitPlan, position Position, callCount uint64) {
	if plan.isLeafUpdate {
		g.lastLeafUpdate.Store(&leafUpdate{position, callCount})
	}
}
