package outergroup

import (
	"context"
	"errors"

	"korvel.example/korvel/device/transport"
	"korvel.example/korvel/internal/engine/account"
	"korvel.example/korvel/internal/engine/failure"
	"korvel.example/korvel/internal/engine/groupstate"
	"korvel.example/korvel/internal/engine/handshake"
	"korvel.example/korvel/internal/engine/refresh"
	"korvel.example/korvel/internal/engine/replica"
	"korvel.example/korvel/internal/engine/session"
	"korvel.example/korvel/internal/platform/backoff"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
	"korvel.example/korvel/virtualclient"
)

const (
	// resyncOverheadBytes stands for a resync's GroupInfo, extra round trip and write to the account.
	resyncOverheadBytes = 2 << 10
	// treePatchDivisor relates a pruned tree to about half of the commit that the device uploads for it. A thief can
	// fill every backlog to that size, and the download must still end before the upload. See journal/quotas.md.
	treePatchDivisor = 8
)

// refreshAttempt is one attempt to replace a stale leaf (P3).
type refreshAttempt struct {
	refresh.StartAttempt
	group *Group
}

// AttemptRefresh carries out action. It returns a Conflict if the attempt has lost its epoch.
func (g *Group) AttemptRefresh(ctx context.Context, action refresh.StartAttempt) (*korvelv1.Conflict, error) {
	result, err := (&refreshAttempt{action, g}).run(ctx)
	return result.conflict, err
}

func (a *refreshAttempt) run(ctx context.Context) (result attemptResult, err error) {
	g := a.group
	if err := backoff.Sleep(ctx, backoff.ComputeDelay(a.FailureCount, session.MaxRetryDelay)); err != nil {
		return result, err
	} else if !g.GetView().IsStale(a.RevocationCount) {
		return result, handshake.ErrStateChanged
	}
	if a.FailureCount == 0 {
		defer func() { a.group.pool.session.ReconnectIfIssuerUnknown(err) }()
	}
	g.HandleEvent(groupstate.RefreshStarted{})
	switch a.Method {
	case refresh.MethodJoin:
		return result, a.group.pool.account.RunBoundedByUploads(ctx, func(ctx context.Context) error {
			return a.group.pool.session.RunDownload(ctx, g.ID, g.Follower.Join)
		})
	case refresh.MethodResync:
		return g.attemptResync(ctx)
	}
	if err := backoff.Sleep(ctx, computeConflictDelay(a.Conflict, 0)); err != nil {
		return result, err
	} else if err := a.replayBacklog(ctx); err != nil {
		return result, err
	}
	err = a.group.pool.account.UseGeneration(ctx, virtualclient.OperationLeafNode, func(generation account.Generation) (err error) {
		result, err = a.submitHandshake(ctx, generation)
		return err
	})
	return result, err
}

func (a *refreshAttempt) submitHandshake(ctx context.Context, generation account.Generation) (attemptResult, error) {
	g := a.group
	var prepared *handshake.Submission
	// A state that is loaded only for the refresh is freed at once. The device then applies its commit like
	// a sibling's, when no other refresh needs the CPU. See journal/sibling-cpu.md.
	wasUnloaded := g.IsUnloaded()
	err := g.Compute(ctx, func(t *replica.Transaction) (err error) {
		prepared, err = a.prepareHandshake(t, generation)
		if wasUnloaded {
			t.DiscardPendingCommit()
		}
		return err
	})
	if wasUnloaded {
		g.UnloadSecrets()
	}
	if err != nil {
		return attemptResult{}, err
	}
	if a.IsHedge {
		prepared.Request.GetCommit().Invited, prepared.Request.GetCommit().Hedged = true, true
	}
	return g.submit(ctx, prepared)
}

func (a *refreshAttempt) prepareHandshake(t *replica.Transaction, generation account.Generation) (*handshake.Submission, error) {
	g := a.group

	plan := handshake.Plan{IsObsolete: func(view groupstate.State) bool { return !view.IsStale(a.RevocationCount) }}
	if err := g.newBuilder(t).Revalidate(plan); err != nil {
		return nil, err
	}
	if len(a.Replacements) > 0 {
		if prepared, err := g.newBuilder(t).PrepareReplacements(a.Replacements, generation); !errors.Is(err, handshake.ErrStateChanged) {
			return prepared, err
		}
	}
	return g.newBuilder(t).Prepare(plan, a.Conflict, generation)
}

// replayBacklog applies the log up to TargetSequence, with at most one fetch.
func (a *refreshAttempt) replayBacklog(ctx context.Context) (err error) {
	g := a.group
	if queuedSequence := g.GetQueuedSequence(); queuedSequence < a.TargetSequence {
		fetchBacklog := func(ctx context.Context) error { return a.fetchBacklog(ctx, queuedSequence) }
		if err := a.group.pool.session.RunDownload(ctx, g.ID, fetchBacklog); err != nil {
			return err
		} else if g.GetQueuedSequence() < a.TargetSequence {
			return failure.ErrLargeBacklog
		}
	}
	for err == nil && len(g.GetApplicableRecords()) > 0 && g.GetView().Sequence < a.TargetSequence {
		err = a.group.pool.account.RunBoundedByUploads(ctx, g.Follower.ApplyQueue)
	}
	return err
}

// fetchBacklog queues the records after afterSequence, unless they exceed FetchLimit.
func (a *refreshAttempt) fetchBacklog(ctx context.Context, afterSequence uint64) (err error) {
	request := &korvelv1.FetchRequest{AfterSequence: afterSequence, OnlyIfComplete: a.FetchLimit == refresh.FetchLimitResync}
	if request.OnlyIfComplete {
		if request.MaxBytes, err = a.group.estimateResyncBytes(ctx); err != nil {
			return err
		}
	}
	response, err := a.group.client.Call(transport.WithPriority(ctx), &korvelv1.Request{Body: &korvelv1.Request_Fetch{Fetch: request}})
	if err == nil {
		a.group.Enqueue(response.GetFetch().GetHeadSequence(), response.GetFetch().GetRecords()...)
	}
	return err
}

// estimateResyncBytes returns the cost of a resync as a download size, from the last known tree.
func (g *Group) estimateResyncBytes(ctx context.Context) (byteCount uint32, err error) {
	err = g.Compute(ctx, func(t *replica.Transaction) error {
		pruned, err := t.MLS().Tree().MarshalPruned(t.MLS().OwnIndex(), t.MLS().OwnIndex())
		byteCount = uint32(len(pruned))/treePatchDivisor + resyncOverheadBytes
		return err
	})
	return byteCount, err
}
