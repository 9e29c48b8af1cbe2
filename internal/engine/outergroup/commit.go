package outergroup

import (
	"context"
	"errors"
	"slices"
	"time"

	"golang.org/x/sync/semaphore"

	"korvel.example/korvel/internal/engine/account"
	"korvel.example/korvel/internal/engine/api"
	"korvel.example/korvel/internal/engine/failure"
	"korvel.example/korvel/internal/engine/groupstate"
	"korvel.example/korvel/internal/engine/handshake"
	"korvel.example/korvel/internal/engine/replica"
	"korvel.example/korvel/internal/engine/session"
	"korvel.example/korvel/internal/platform/backoff"
	"korvel.example/korvel/internal/protocol/pendingchange"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
	"korvel.example/korvel/virtualclient"
)

const (
	// maxQueuedCommitDelay replaces it for a member's commit, which the service queues and delays itself.
	maxQueuedCommitDelay = 100 * time.Millisecond
	// obsoletePollInterval is the period at which a commit that waits for commitTurn calls IsObsolete.
	obsoletePollInterval = 50 * time.Millisecond
)

// attemptResult is the outcome of one submission. Unless accepted is set, try again.
type attemptResult struct {
	accepted api.Position
	conflict *korvelv1.Conflict
	proposal *replica.OwnProposal
}

// commitInTurn submits plan until a commit is accepted.
func (g *Group) commitInTurn(ctx context.Context, plan handshake.Plan) (api.Position, error) {
	if err := g.rebuildBeforeCommit(ctx, plan); err != nil {
		return api.Position{}, err
	}
	commitTurn := g.openSendWindow().commitTurn
	defer g.closeSendWindow()
	if !g.acquireUnlessObsolete(ctx, commitTurn, plan) {
		return api.Position{}, context.Cause(ctx)
	}
	defer commitTurn.Release(1)
	return g.submitUntilAccepted(ctx, plan, g.EnsureCurrent)
}

// acquireUnlessObsolete acquires commitTurn, unless ctx ends or plan becomes obsolete first. The holder can lose
// many epochs, and a Send that needed only one of them to end must not wait for it.
func (g *Group) acquireUnlessObsolete(ctx context.Context, commitTurn *semaphore.Weighted, plan handshake.Plan) bool {
	if commitTurn.TryAcquire(1) {
		return true
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	if plan.IsObsolete != nil {
		go func() {
			defer cancel()
			for backoff.Sleep(ctx, obsoletePollInterval) == nil && !plan.IsObsolete(g.GetView()) {
			}
		}()
	}
	return commitTurn.Acquire(ctx, 1) == nil
}

// submitUntilAccepted is commit without commitTurn. prepareState precedes each attempt.
func (g *Group) submitUntilAccepted(
	ctx context.Context, plan handshake.Plan, prepareState func(context.Context) error,
) (api.Position, error) {
	defer g.Schedule()
	var result attemptResult
	updates := g.findLeafUpdates(plan)
	var history proposalHistory
	for attemptCount := 1; ; attemptCount++ {
		ctx := ctx
		if result.conflict != nil || plan.OnlyEndsEpoch && !plan.IsMaintenance {
			ctx = session.WithConflict(ctx)
		}
		if result.conflict.GetReservedMs() > 0 {
			ctx = session.WithRetryPriority(ctx)
		}
		err := prepareState(ctx)
		if err != nil || plan.IsObsolete != nil && plan.IsObsolete(g.GetView()) {
			return api.Position{}, err
		}
		if update := history.findUpdate(); update != nil {
			updates.recordAcceptance(update.position, update.callCount)
			return update.position, nil
		}
		updateCallCount, epoch := updates.getCallCount(), g.GetView().Epoch
		result, err = g.attemptCommit(ctx, plan, result.conflict)
		history.addAttempt(result, updateCallCount)
		if errors.Is(err, handshake.ErrRemovalProposed) {
			_, err = g.submitUntilAccepted(ctx, handshake.PlanEpochEnd(epoch), prepareState)
		} else if failure.IsAny(err, failure.ErrNotMember, failure.ErrAlreadyMember) && attemptCount == 1 {
			// The state may be behind, or the leaf evicted.
			err = g.syncLeaves(ctx, err)
		} else if failure.HasCode(err, korvelv1.Error_REBUILD_REQUIRED) && len(plan.Add) > 0 {
			_, err = g.ensureRebuilt(ctx)
		}
		if err != nil {
			return api.Position{}, err
		}
		if result.accepted.Sequence != 0 {
			// The commit is accepted whatever happens here, and FollowLog repeats a failed catch-up.
			_ = g.Follower.CatchUp(ctx)
			updates.recordAcceptance(result.accepted, updateCallCount)
			return result.accepted, nil
		}
		if err := backoff.Sleep(ctx, computeConflictDelay(result.conflict, attemptCount)); err != nil {
			return api.Position{}, err
		}
	}
}

func computeConflictDelay(conflict *korvelv1.Conflict, attemptCount int) time.Duration {
	if conflict.GetReservedMs() > 0 || conflict.GetSubmitProposal() {
		return 0
	}
	return max(time.Duration(conflict.GetRetryAfterMs())*time.Millisecond, backoff.ComputeDelay(attemptCount-1, maxQueuedCommitDelay))
}

// attemptCommit submits plan once, on the local state. conflict is the previous attempt's.
func (g *Group) attemptCommit(
	ctx context.Context, plan handshake.Plan, conflict *korvelv1.Conflict,
) (result attemptResult, err error) {
	attempt := func(generation account.Generation) error {
		var prepared *handshake.Submission
		err := g.Compute(ctx, func(t *replica.Transaction) (err error) {
			if err := g.newBuilder(t).Revalidate(plan); err != nil {
				return err
			}
			prepared, err = g.newBuilder(t).Prepare(plan, conflict, generation)
			return err
		})
		if err == nil && prepared.ServesOtherUser {
			g.pool.delayInvitedRequest(ctx, conflict.SizeVT()+prepared.Request.SizeVT())
		}
		if err == nil {
			result, err = g.submit(ctx, prepared)
		}
		return err
	}
	a, view := g.pool.account, g.GetView()
	onlyAdds := len(plan.Add) > 0 && len(plan.Remove) == 0 && !plan.NeedsPath &&
		len(conflict.GetProposals()) == 0 && !slices.ContainsFunc(conflict.GetChanges(), pendingchange.HasRemoval)
	if onlyAdds && view.RepairTime == 0 && view.RevocationCount >= a.GetRevocationCount() {
		if err = attempt(account.Generation{}); failure.HasCode(err, korvelv1.Error_STALE_CREDENTIAL) {
			err = a.Sync(ctx)
		}
	} else {
		err = a.UseGeneration(ctx, virtualclient.OperationLeafNode, attempt)
	}
	if failure.IsAny(err, replica.ErrNotActive, handshake.ErrStateChanged) {
		return attemptResult{}, nil
	}
	return result, err
}

func (g *Group) observeAttempt(prepared *handshake.Submission) api.Observation {
	attempt := prepared.Observation
	attempt.Kind, attempt.Group, attempt.Sender = api.ObservedCommitAttempt, g.ID, g.pool.session.User()
	attempt.Refresh = g.GetView().IsStale(prepared.RevocationCount)
	if operation := prepared.Operation; operation != nil {
		attempt.EpochID, attempt.OperationType, attempt.Generation = operation.EpochID, uint8(operation.Type), operation.Generation
	}
	g.pool.config.Observe(attempt)
	return attempt
}

// submit sends prepared and queues the records of the reply. It waits for no disk write: an accepted
// commit takes effect through the log, like any other member's.
func (g *Group) submit(ctx context.Context, prepared *handshake.Submission) (attemptResult, error) {
	attempt := g.observeAttempt(prepared)
	response, err := g.client.Call(ctx, prepared.Request)
	if err != nil {
		g.pool.account.ConsumeIfRefused(prepared.Operation, err)
		if failure.HasCode(err, korvelv1.Error_INVALID_ARGUMENT) {
			// Only the head distinguishes an invalid request from one whose epoch a restore has lost.
			fetchErr := g.Follower.FetchRecords(ctx, 1)
			if fetchErr != nil || groupstate.IsLaterIncarnation(g.GetView().Head, prepared.BaseSequence) {
				return attemptResult{}, fetchErr
			}
		}
		return attemptResult{}, err
	}
	reply := response.GetCommit()
	if conflict := reply.GetConflict(); reply.GetSequence() == 0 {
		g.pool.account.ConsumeOperation(prepared.Operation)
		g.Enqueue(conflict.GetHeadSequence(), conflict.GetRecords()...)
		return attemptResult{conflict: conflict, proposal: prepared.Proposal}, nil
	}
	accepted := groupstate.CommitAccepted{RevocationCount: prepared.RevocationCount}
	if attempt.External {
		accepted.ResyncSequence = reply.Sequence
	}
	g.HandleEvent(accepted)
	record := &korvelv1.Record{
		Sequence: reply.Sequence, Kind: korvelv1.Record_COMMIT, Epoch: attempt.Epoch, User: g.pool.session.User(), Body: attempt.Commit,
		Proposals: prepared.HeldProposals, UnixMs: g.pool.session.Clock().ReadTime().UnixMilli(),
	}
	if reply.NeedsAttestation {
		g.escrow.RequestAttestation(attempt.Epoch + 1)
	}
	g.Enqueue(reply.Sequence, record)
	return attemptResult{accepted: api.Position{Sequence: reply.Sequence, Epoch: attempt.Epoch}}, nil
}
