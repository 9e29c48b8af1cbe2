package engine

import (
	"context"
	"slices"

	"korvel.example/korvel/internal/engine/concurrency"
	"korvel.example/korvel/internal/engine/groupstate"
	"korvel.example/korvel/internal/engine/handshake"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

// A deposit is encrypted only to the devices that its group knows. So a link waits until the user is evicted from no
// group, and no group has a reason to evict the user (P7). A repair needs no reason, but it reads the account's devices
// after its proposal: either endEvictions finds that proposal, or the read follows prepareLink.

// prepareLink makes the device with key a recipient in the repairs' later evictions, until the next revocation.
// If that device is already linked, it instead waits until no restore can lose the link.
func (d *Device) prepareLink(ctx context.Context, key []byte) error {
	body := &korvelv1.Request_PrepareLink{PrepareLink: &korvelv1.PrepareLinkRequest{DeviceKey: key}}
	_, err := d.session.Call(ctx, &korvelv1.Request{Body: body})
	return err
}

func (g *group) isEvictable() bool {
	view, count := g.GetView(), g.device.account.GetRevocationCount()
	// The records before the refresh may be wrapped for the present devices only.
	precedesRefresh := view.IsActive() && view.HasLeaf() && view.RevocationCount < count
	return view.IsStale(count) || precedesRefresh || view.MayBeSkippedByRebuild() ||
		view.Membership.GetState() == korvelv1.Membership_EVICTED && !view.HasLeaf() && !g.isRejoinRefused.Load()
}

// endEvictions gives the user a current leaf in each evictable group, and reads every group up to its latest join.
func (d *Device) endEvictions(ctx context.Context) error {
	for _, g := range d.getGroups() {
		g.isRejoinRefused.Store(false)
	}
	if err := d.endUnreportedEvictions(ctx); err != nil {
		return err
	}
	groups := slices.DeleteFunc(d.getGroups(), func(g *group) bool {
		view := g.GetView()
		precedesRejoin := !view.IsNew() && view.GetLatestJoin() > view.Sequence
		return !g.isEvictable() && !precedesRejoin && !view.NeedsJoin()
	})
	return concurrency.RunParallel(ctx, len(groups), concurrency.MaxParallelCalls, func(ctx context.Context, index int) error {
		return groups[index].skipRefusal(groups[index].preventEviction(ctx))
	})
}

func (g *group) preventEviction(ctx context.Context) error {
	d := g.device
	isCurrent := func(view groupstate.State) bool { return !view.IsStale(d.account.GetRevocationCount()) }
	err := d.SyncGroup(ctx, g.ID)
	switch view := g.GetView(); {
	case err != nil:
		return err
	case view.MayBeSkippedByRebuild():
		return d.ResyncGroup(ctx, g.ID)
	case !isCurrent(view):
		_, err = g.commit(ctx, handshake.Plan{IsObsolete: isCurrent})
	}
	return err
}

// endUnreportedEvictions reads the account and the groups, and resyncs each group whose log has an eviction, or its
// proposal, that the account's index lacks. A repair evicts a current leaf with the devices that it has read after
// the proposal, so a call after a link finds every eviction that may omit the new device.
func (d *Device) endUnreportedEvictions(ctx context.Context) error {
	err := d.Sync(ctx)
	if err != nil {
		return err
	}
	groups := d.getGroups()
	return concurrency.RunParallel(ctx, len(groups), concurrency.MaxParallelCalls, func(ctx context.Context, index int) error {
		isUnreported, err := groups[index].HasUnreportedRemoval()
		if isUnreported {
			err = d.ResyncGroup(ctx, groups[index].ID)
		}
		if err == nil { // The new device cannot tell a removal that a restore has lost from an invented one.
			err = groups[index].repeatLostRemovals(ctx, groups[index].GetView().Sequence)
		}
		return groups[index].skipRefusal(err) // With ErrNotMember, the removal is no eviction.
	})
}
