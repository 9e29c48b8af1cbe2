package outergroup

import (
	"context"
	"fmt"

	"korvel.example/korvel/internal/engine/failure"
	"korvel.example/korvel/internal/engine/groupstate"
	"korvel.example/korvel/internal/engine/handshake"
	"korvel.example/korvel/internal/engine/replica"
	"korvel.example/korvel/mls"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

// IsEvictable reports that the user is evicted, or that the group has a reason to evict them.
func (g *Group) IsEvictable() bool {
	view, count := g.GetView(), g.pool.account.GetRevocationCount()
	// The records before the refresh may be wrapped for the present devices only.
	precedesRefresh := view.IsActive() && view.HasLeaf() && view.RevocationCount < count
	return view.IsStale(count) || precedesRefresh || view.MayBeSkippedByRebuild() ||
		view.Membership.GetState() == korvelv1.Membership_EVICTED && !view.HasLeaf() && !g.isRejoinRefused.Load()
}

// ResetRefusedRejoin begins a link, which tries each rejoin again.
func (g *Group) ResetRefusedRejoin() { g.isRejoinRefused.Store(false) }

// PreventEviction reads the log, and gives the user a current leaf.
func (g *Group) PreventEviction(ctx context.Context) error {
	isCurrent := func(view groupstate.State) bool { return !view.IsStale(g.pool.account.GetRevocationCount()) }
	err := g.Sync(ctx)
	switch view := g.GetView(); {
	case err != nil:
		return err
	case view.MayBeSkippedByRebuild():
		return g.Resync(ctx)
	case !isCurrent(view):
		_, err = g.commitInTurn(ctx, handshake.Plan{IsObsolete: isCurrent})
	}
	return err
}

// EndUnreportedEviction resyncs if the log has an eviction, or its proposal, that the account's index lacks.
func (g *Group) EndUnreportedEviction(ctx context.Context) error {
	isUnreported, err := g.HasUnreportedRemoval()
	if isUnreported {
		err = g.Resync(ctx)
	}
	if err == nil { // The new device cannot tell a removal that a restore has lost from an invented one.
		err = g.repeatLostRemovals(ctx, g.GetView().Sequence)
	}
	return err
}

// VerifyImportedState checks that the service's GroupInfo and tree are valid, and describe the device's epoch.
func (g *Group) VerifyImportedState(ctx context.Context) error {
	body := &korvelv1.Request_GetGroupInfo{GetGroupInfo: &korvelv1.GetGroupInfoRequest{}}
	response, err := g.client.Call(ctx, &korvelv1.Request{Body: body})
	if err != nil {
		return err
	}
	published := response.GetGroupInfo()
	if _, err := g.client.BuildPublicGroup(ctx, published.GetGroupInfo(), published.GetTree()); err != nil {
		return err
	}
	info, err := mls.ParseGroupInfo(published.GroupInfo)
	if err != nil {
		return err
	}
	return g.UpdateActive(func(t *replica.Transaction) error {
		if published.HeadSequence != t.Sequence {
			return fmt.Errorf("%w: head_sequence is %d, expected %d", failure.ErrInvalidResponse, published.HeadSequence, t.Sequence)
		}
		return t.MLS().Public().VerifyGroupInfo(info)
	})
}
