package engine

import (
	"context"
	"iter"

	"korvel.example/korvel/internal/engine/api"
	"korvel.example/korvel/internal/engine/concurrency"
	"korvel.example/korvel/internal/engine/groupstate"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

// findGroups takes IDs that getOrAddGroup has added.
func (d *Device) findGroups(ids []api.GroupID) []*group {
	groups := make([]*group, len(ids))
	for index, id := range ids {
		groups[index] = d.findGroup(id)
	}
	return groups
}

// accountGroups implements account.Groups.
type accountGroups struct{ device *Device }

// ApplyMembership implements account.Groups.
func (a accountGroups) ApplyMembership(id api.GroupID, entry *korvelv1.Membership) (isJoined bool) {
	g := a.device.getOrAddGroup(id)
	previous := g.GetView().Membership // The account's mutex serializes its changes.
	g.HandleEvent(groupstate.MembershipChanged{Membership: entry})
	// A Replacement starts no membership. If its record is not pushed, the download subscribes.
	return entry.JoinSequence != previous.GetJoinSequence() && (!entry.Delegated || !g.GetView().IsActive())
}

// ScheduleGroups implements account.Groups.
func (a accountGroups) ScheduleGroups(changed, joined []api.GroupID) {
	d := a.device
	for _, id := range changed {
		d.findGroup(id).Schedule()
	}
	if c := d.session.FindConnection(); c != nil && len(joined) > 0 {
		c.Spawn(func() { d.subscribe(c.Context(), d.findGroups(joined)) })
	}
}

// GetView implements account.Groups.
func (a accountGroups) GetView(id api.GroupID) groupstate.State {
	if g := a.device.findGroup(id); g != nil {
		return g.GetView()
	}
	return groupstate.State{}
}

// ListViews implements account.Groups.
func (a accountGroups) ListViews() iter.Seq2[api.GroupID, groupstate.State] {
	return func(yield func(api.GroupID, groupstate.State) bool) {
		for _, g := range a.device.getGroups() {
			if !yield(g.ID, g.GetView()) {
				return
			}
		}
	}
}

// ScheduleEscrowKeyUpdates implements account.Groups.
func (a accountGroups) ScheduleEscrowKeyUpdates(ctx context.Context) error {
	groups := a.device.getGroups()
	return concurrency.RunParallel(ctx, len(groups), concurrency.MaxParallelCalls, func(ctx context.Context, index int) error {
		return groups[index].follower.ScheduleEscrowKeyUpdate(ctx)
	})
}
