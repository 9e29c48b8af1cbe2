package grouptable

import (
	"context"
	"iter"

	"korvel.example/korvel/internal/engine/api"
	"korvel.example/korvel/internal/engine/concurrency"
	"korvel.example/korvel/internal/engine/groupstate"
	"korvel.example/korvel/internal/engine/outergroup"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

// FindAll takes IDs that GetOrAdd has added.
func (t *Table) FindAll(ids []api.GroupID) []*outergroup.Group {
	groups := make([]*outergroup.Group, len(ids))
	for index, id := range ids {
		groups[index] = t.Find(id)
	}
	return groups
}

// ApplyMembership implements account.Groups.
func (t *Table) ApplyMembership(id api.GroupID, entry *korvelv1.Membership) (isJoined bool) {
	g := t.GetOrAdd(id)
	previous := g.GetView().Membership // The account's mutex serializes its changes.
	g.HandleEvent(groupstate.MembershipChanged{Membership: entry})
	// A Replacement starts no membership. If its record is not pushed, the download subscribes.
	return entry.JoinSequence != previous.GetJoinSequence() && (!entry.Delegated || !g.GetView().IsActive())
}

// ScheduleGroups implements account.Groups.
func (t *Table) ScheduleGroups(changed, joined []api.GroupID) {
	for _, id := range changed {
		t.Find(id).Schedule()
	}
	if c := t.session.FindConnection(); c != nil && len(joined) > 0 {
		c.Spawn(func() { t.subscribe(c.Context(), t.FindAll(joined)) })
	}
}

// GetView implements account.Groups.
func (t *Table) GetView(id api.GroupID) groupstate.State {
	if g := t.Find(id); g != nil {
		return g.GetView()
	}
	return groupstate.State{}
}

// ListViews implements account.Groups.
func (t *Table) ListViews() iter.Seq2[api.GroupID, groupstate.State] {
	return func(yield func(api.GroupID, groupstate.State) bool) {
		for _, g := range t.List() {
			if !yield(g.ID, g.GetView()) {
				return
			}
		}
	}
}

// ScheduleEscrowKeyUpdates implements account.Groups.
func (t *Table) ScheduleEscrowKeyUpdates(ctx context.Context) error {
	groups := t.List()
	return concurrency.RunParallel(ctx, len(groups), concurrency.MaxParallelCalls, func(ctx context.Context, index int) error {
		return groups[index].Follower.ScheduleEscrowKeyUpdate(ctx)
	})
}
