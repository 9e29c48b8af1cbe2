package engine

import (
	"context"
	"errors"

	"korvel.example/korvel/device/transport"
	"korvel.example/korvel/internal/engine/account"
	"korvel.example/korvel/internal/engine/cpulimit"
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
	group *group
}

// startAttempt runs action in the background. The caller holds the mutex.
func (r *refresher) startAttempt(action refresh.StartAttempt) {
	c, g := r.connection, r.device.findGroup(action.ID)
	ctx := cpulimit.WithPriority(c.Context(), cpulimit.PriorityRefresh)
	ctx = transport.WithDequeueCallback(ctx, func() { r.handleEvent(refresh.RequestSent{ID: g.ID}) })
	if action.IsUrgent {
		ctx = session.WithRetryPriority(ctx)
	}
	c.Spawn(func() {
		result, err := (&refreshAttempt{action, g}).run(ctx)
		r.endAttempt(c, g, result.conflict, err)
		g.Schedule()
	})
}

func (r *refresher) endAttempt(c *session.Connection, g *group, conflict *korvelv1.Conflict, err error) {
	g.HandleEvent(groupstate.RefreshEnded{})
	if c.Context().Err() != nil {
		return
	}
	outcome := classifyOutcome(conflict, err)
	if outcome == refresh.OutcomeError {
		r.device.config.Logger.Warn("refresh failed", "user", r.device.User(), "group", g.ID, "error", err)
	}
	if errors.Is(err, failure.ErrNotMember) {
		r.device.account.RequestSync()
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.handleEventLocked(refresh.AttemptEnded{Group: r.describeGroup(g), Outcome: outcome, Conflict: conflict})
}

func classifyOutcome(conflict *korvelv1.Conflict, err error) refresh.Outcome {
	switch {
	case errors.Is(err, failure.ErrLargeBacklog):
		return refresh.OutcomeLargeBacklog
	case err != nil && !failure.IsAny(err, replica.ErrNotActive, handshake.ErrStateChanged):
		return refresh.OutcomeError
	case conflict != nil:
		return refresh.OutcomeConflict
	}
	return refresh.OutcomeChanged
}

func (a *refreshAttempt) run(ctx context.Context) (result attemptResult, err error) {
	g := a.group
	if err := backoff.Sleep(ctx, backoff.ComputeDelay(a.FailureCount, session.MaxRetryDelay)); err != nil {
		return result, err
	} else if !g.GetView().IsStale(a.RevocationCount) {
		return result, handshake.ErrStateChanged
	}
	if a.FailureCount == 0 {
		defer func() { g.device.session.ReconnectIfIssuerUnknown(err) }()
	}
	g.HandleEvent(groupstate.RefreshStarted{})
	switch a.Method {
	case refresh.MethodJoin:
		return result, g.device.account.RunBoundedByUploads(ctx, func(ctx context.Context) error {
			return g.device.session.RunDownload(ctx, g.ID, g.follower.Join)
		})
	case refresh.MethodResync:
		return g.attemptResync(ctx)
	}
	if err := backoff.Sleep(ctx, computeConflictDelay(a.Conflict, 0)); err != nil {
		return result, err
	} else if err := a.replayBacklog(ctx); err != nil {
		return result, err
	}
	err = g.device.account.UseGeneration(ctx, virtualclient.OperationLeafNode, func(generation account.Generation) (err error) {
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
		prepared.Request.GetCommit().Invited = true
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
		if err := g.device.session.RunDownload(ctx, g.ID, fetchBacklog); err != nil {
			return err
		} else if g.GetQueuedSequence() < a.TargetSequence {
			return failure.ErrLargeBacklog
		}
	}
	for err == nil && len(g.GetApplicableRecords()) > 0 && g.GetView().Sequence < a.TargetSequence {
		err = g.device.account.RunBoundedByUploads(ctx, g.follower.ApplyQueue)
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
func (g *group) estimateResyncBytes(ctx context.Context) (byteCount uint32, err error) {
	err = g.Compute(ctx, func(t *replica.Transaction) error {
		pruned, err := t.MLS().Tree().MarshalPruned(t.MLS().OwnIndex(), t.MLS().OwnIndex())
		byteCount = uint32(len(pruned))/treePatchDivisor + resyncOverheadBytes
		return err
	})
	return byteCount, err
}
