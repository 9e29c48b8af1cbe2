package outergroup

import (
	"context"
	"errors"
	"time"

	"korvel.example/korvel/device/transport"
	"korvel.example/korvel/internal/engine/account"
	"korvel.example/korvel/internal/engine/handshake"
	"korvel.example/korvel/internal/engine/replica"
	"korvel.example/korvel/internal/engine/session"
	"korvel.example/korvel/internal/platform/backoff"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
	"korvel.example/korvel/virtualclient"
)

// attemptResync submits one external commit that replaces the user's leaf, or adds it after an
// eviction. It needs only a pruned tree, and does not adopt the result: the device reaches the new
// epoch by replaying the log or by joining, and both validate the whole tree first.
func (g *Group) attemptResync(ctx context.Context) (attemptResult, error) {
	result, err := g.attemptResyncFrom(ctx, g.FindResyncBase(ctx))
	if errors.Is(err, replica.ErrUnusableBase) {
		return g.attemptResyncFrom(ctx, replica.ResyncBase{})
	}
	return result, err
}

func (g *Group) attemptResyncFrom(ctx context.Context, base replica.ResyncBase) (result attemptResult, err error) {
	err = g.pool.account.UseGeneration(ctx, virtualclient.OperationLeafNode, func(generation account.Generation) error {
		view := g.GetView()
		request := &korvelv1.GetGroupInfoRequest{
			Pruned: true, CompressTree: true, Reserve: view.IsStale(generation.RevocationCount),
		}
		request.BaseEpoch, request.BaseTreeHash = base.Epoch, base.TreeHash
		response, err := g.client.Call(transport.WithPriority(ctx), &korvelv1.Request{
			Body: &korvelv1.Request_GetGroupInfo{GetGroupInfo: request},
		})
		// A sibling may have refreshed the leaf meanwhile.
		if err != nil || request.Reserve && !g.GetView().IsStale(generation.RevocationCount) {
			return err
		}
		var prepared *handshake.Submission
		reply := response.GetGroupInfo()
		err = g.pool.limiter.Run(ctx, func() (err error) {
			prepared, err = g.pool.handshakes.PrepareResync(g.ID, reply, base, view.GetSeenEpoch(reply.GetHeadSequence()), generation)
			return err
		})
		if err == nil {
			result, err = g.submit(ctx, prepared)
		}
		return err
	})
	if err != nil {
		return result, err
	}
	return result, backoff.Sleep(ctx, time.Duration(result.conflict.GetRetryAfterMs())*time.Millisecond)
}

// Resync replaces the user's leaf by external commit.
func (g *Group) Resync(ctx context.Context) error {
	defer g.Schedule()
	var result attemptResult
	for attemptCount := 1; ; attemptCount++ {
		var err error
		result, err = g.attemptResync(withResyncPriority(ctx, result.conflict))
		if err != nil {
			return err
		} else if result.accepted.Sequence != 0 {
			return g.EnsureCurrent(ctx)
		} else if err := waitBeforeResync(ctx, result.conflict, attemptCount); err != nil {
			return err
		}
	}
}

// attemptSharedResync is attemptResync for the calls that wait for the group's secrets. They share window, so that the
// device has one external commit in flight however many messages wait.
func (g *Group) attemptSharedResync(ctx context.Context, window *sendWindow, retryCount int) error {
	if err := window.resyncMutex.Lock(ctx); err != nil {
		return err
	}
	defer window.resyncMutex.Unlock()
	isNeeded := func() bool { view := g.GetView(); return !view.IsActive() && !view.NeedsJoin() }
	if !isNeeded() {
		return nil
	} else if err := waitBeforeResync(ctx, window.resyncConflict, retryCount); err != nil || !isNeeded() {
		return err
	}
	result, err := g.attemptResync(withResyncPriority(ctx, window.resyncConflict))
	window.resyncConflict = result.conflict
	return err
}

// withResyncPriority keeps the requests that follow conflict, which may be nil, from queueing behind those of the
// members who wait for the turn.
func withResyncPriority(ctx context.Context, conflict *korvelv1.Conflict) context.Context {
	if conflict == nil {
		return ctx
	} else if conflict.ReservedMs > 0 {
		ctx = session.WithRetryPriority(ctx)
	}
	return session.WithConflict(ctx)
}

// waitBeforeResync backs off, unless conflict has reserved the epoch, for which other members wait.
func waitBeforeResync(ctx context.Context, conflict *korvelv1.Conflict, attemptCount int) error {
	if conflict.GetReservedMs() > 0 {
		return nil
	}
	return backoff.Sleep(ctx, backoff.ComputeDelay(attemptCount, session.MaxConflictDelay))
}
