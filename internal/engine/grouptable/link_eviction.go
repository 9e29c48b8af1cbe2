package grouptable

import (
	"context"
	"slices"

	"korvel.example/korvel/internal/engine/concurrency"
	"korvel.example/korvel/internal/engine/outergroup"
)

// A deposit is encrypted only to the devices that its group knows. So a link waits until the user is evicted from no
// group, and no group has a reason to evict the user (P7). A repair needs no reason, but it reads the account's devices
// after its proposal: either EndEvictions finds that proposal, or the read follows prepareLink.

// EndEvictions gives the user a current leaf in each evictable group, and reads every group up to its latest join.
func (t *Table) EndEvictions(ctx context.Context) error {
	for _, g := range t.List() {
		g.ResetRefusedRejoin()
	}
	if err := t.EndUnreportedEvictions(ctx); err != nil {
		return err
	}
	groups := slices.DeleteFunc(t.List(), func(g *outergroup.Group) bool {
		view := g.GetView()
		precedesRejoin := !view.IsNew() && view.GetLatestJoin() > view.Sequence
		return !g.IsEvictable() && !precedesRejoin && !view.NeedsJoin()
	})
	return concurrency.RunParallel(ctx, len(groups), concurrency.MaxParallelCalls, func(ctx context.Context, index int) error {
		return groups[index].SkipRefusal(groups[index].PreventEviction(ctx))
	})
}

// EndUnreportedEvictions reads the account and the groups, and resyncs each group whose log has an eviction, or its
// proposal, that the account's index lacks. A repair evicts a current leaf with the devices that it has read after
// the proposal, so a call after a link finds every eviction that may omit the new device.
func (t *Table) EndUnreportedEvictions(ctx context.Context) error {
	err := t.Sync(ctx)
	if err != nil {
		return err
	}
	groups := t.List()
	return concurrency.RunParallel(ctx, len(groups), concurrency.MaxParallelCalls, func(ctx context.Context, index int) error {
		return groups[index].SkipRefusal(groups[index].EndUnreportedEviction(ctx)) // With ErrNotMember, the removal is no eviction.
	})
}
