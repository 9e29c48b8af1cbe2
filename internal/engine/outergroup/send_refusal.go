package outergroup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"korvel.example/korvel/internal/engine/api"
	"korvel.example/korvel/internal/engine/failure"
	"korvel.example/korvel/internal/engine/handshake"
	"korvel.example/korvel/internal/engine/replica"
	"korvel.example/korvel/internal/engine/session"
	"korvel.example/korvel/internal/platform/backoff"
	"korvel.example/korvel/mls"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

// getMissedRecords returns nil unless err is a refusal that tells the group's head.
func getMissedRecords(err error) *korvelv1.FetchResponse {
	refusal, _ := errors.AsType[*korvelv1.Error](err)
	return refusal.GetMissed()
}

// submitAtMostOnce is submitMessage that returns ErrOutcomeUnknown if a restore has followed a transmission without a
// reply. The service's refusal does not cover the lost history, in which members may have received that copy (P7).
func (g *Group) submitAtMostOnce(ctx context.Context, request *korvelv1.SendRequest, epoch uint64) (api.Position, error) {
	ctx, tracker := g.trackOutcome(ctx, request.AfterSequence)
	position, err := g.submitMessage(ctx, request, epoch)
	return position, tracker.qualifyError(ctx, err)
}

// callSend sends request, which was encrypted in epoch, until it is accepted or refused for good.
// It queues the records that a refusal carries. ESCROW_REQUIRED and REPAIR_REQUIRED are not final: a delayed copy is
// accepted once their cause has ended.
func (g *Group) callSend(ctx context.Context, request *korvelv1.SendRequest, epoch uint64) (*korvelv1.Response, error) {
	request.CanRepair = true
	window := g.openSendWindow()
	defer g.closeSendWindow()
	deposits := &window.deposits
	previous := deposits.latest.Load()
	recipients := deposits.findAnnounced(epoch)
	for outdatedCount, isRepetition := 0, false; ; isRepetition = true {
		attempt, latest, awaitDeposit := request, deposits.latest.Load(), func() error { return nil }
		if recipients != nil {
			ctx, attempt = session.WithConflict(ctx), request.CloneVT()
			attempt.DepositVersion, awaitDeposit = recipients.Version, g.startDeposit(ctx, deposits, epoch, recipients, previous)
		}
		start := time.Now()
		response, err := g.client.Call(ctx, &korvelv1.Request{Body: &korvelv1.Request_Send{Send: attempt}})
		window.lastSendDuration.Store(int64(time.Since(start)))
		refusal, _ := errors.AsType[*korvelv1.Error](err)
		if missed := refusal.GetMissed(); missed != nil {
			g.Enqueue(missed.HeadSequence, missed.Records...)
		}
		depositErr := awaitDeposit()
		recipients, previous = nil, latest
		switch refusal.GetCode() {
		case korvelv1.Error_ESCROW_REQUIRED:
			if err = depositErr; err == nil {
				recipients = cmp.Or(refusal.EscrowRecipients, &korvelv1.EscrowRecipients{})
			}
		case korvelv1.Error_WRONG_EPOCH:
			deposits.announceRecipients(refusal.EscrowRecipients)
			return response, err
		case korvelv1.Error_REPAIR_REQUIRED:
			ctx = session.WithConflict(ctx)
			err = g.repairAfterRevokedCommit(ctx)
		default:
			if isRepetition && err != nil && !isOutdatedMessage(err) {
				err = failure.MarkOutcomeUnknown(err)
			}
			return response, err
		}
		if failure.IsAny(err, replica.ErrNotActive, handshake.ErrStateChanged, mls.ErrWrongEpoch) || isOutdatedMessage(err) {
			// The keys are gone, but only the same request can tell whether a copy of it was accepted.
			// Its answer is final once the epoch has ended, which at the latest the device's resync ensures.
			err = cmp.Or(backoff.Sleep(ctx, backoff.ComputeDelay(outdatedCount, session.MaxConflictDelay)), g.EnsureCurrent(ctx))
			outdatedCount++
		}
		// The message's own refusal is final, and these are not.
		if err != nil && !errors.Is(err, failure.ErrNotMember) && !failure.HasCode(err, korvelv1.Error_NOT_FOUND) &&
			!isOutdatedMessage(err) {
			return nil, failure.MarkOutcomeUnknown(err)
		}
	}
}

type sealWaitStartKey struct{}

// withSealWaitStart returns the context of one message. It stores when a seal first blocked that message, so that the
// service's limit covers all later seals and the repairs between them.
func withSealWaitStart(ctx context.Context) context.Context {
	return context.WithValue(ctx, sealWaitStartKey{}, new(time.Time))
}

// startSealWait returns when a seal first blocked the message of ctx.
func startSealWait(ctx context.Context) time.Time {
	start, found := ctx.Value(sealWaitStartKey{}).(*time.Time)
	if !found {
		return time.Now()
	} else if start.IsZero() {
		*start = time.Now()
	}
	return *start
}

// measureSealWait returns the longest wait of the senders in awaitUnseal.
func (w *sendWindow) measureSealWait() (longest time.Duration) {
	for start := range w.sealWaitStarts.Range {
		longest = max(longest, time.Since(*start.(*time.Time)))
	}
	return longest
}

// awaitUnseal returns when a group that was sealed in epoch is worth another attempt. If the service
// expects no refresh, it commits the eviction. Concurrent senders share one request.
func (g *Group) awaitUnseal(ctx context.Context, epoch uint64, commitPause time.Duration) error {
	window, waitStart := g.openSendWindow(), new(startSealWait(ctx))
	defer g.closeSendWindow()
	window.sealWaitStarts.Store(waitStart, nil)
	defer window.sealWaitStarts.Delete(waitStart)
	unsealCount := window.unsealCount.Load()
	if err := window.unsealMutex.Lock(ctx); err != nil {
		return err
	}
	defer window.unsealMutex.Unlock()
	if g.GetView().Epoch > epoch || window.unsealCount.Load() != unsealCount { // That reply's records may not be applied yet.
		return nil
	}
	for {
		request := &korvelv1.AwaitUnsealRequest{
			AfterSequence: g.GetQueuedSequence(), SealWaitMs: uint32(window.measureSealWait().Milliseconds()),
			WrapEpoch: epoch + 1, CommitPauseMs: uint32(commitPause.Milliseconds()),
		}
		response, err := g.client.Call(ctx, &korvelv1.Request{Body: &korvelv1.Request_AwaitUnseal{AwaitUnseal: request}})
		reply := response.GetUnseal()
		switch {
		case failure.HasCode(err, korvelv1.Error_STALE_CREDENTIAL):
			return g.pool.account.Sync(ctx)
		case errors.Is(err, failure.ErrNotMember):
			return g.syncLog(ctx)
		case err != nil:
			return fmt.Errorf("waiting in group %s, which a revocation has sealed: %w", g.ID, err)
		case reply.GetMissed() == nil:
			return fmt.Errorf("%w: no AwaitUnsealResponse", failure.ErrInvalidResponse)
		}
		g.Enqueue(reply.Missed.HeadSequence, reply.Missed.Records...)
		if !reply.Sealed {
			window.deposits.announceRecipients(reply.EscrowRecipients)
			window.unsealCount.Add(1)
		}
		if reply.RepairRequired {
			return g.requireRepairAfterRevokedCommit()
		} else if reply.CommitInvitation != nil {
			g.answerInvitation(session.WithUrgency(ctx), reply.CommitInvitation)
			return nil
		} else if reply.CommitRequired {
			_, err = g.commitInTurn(ctx, handshake.PlanEpochEnd(reply.Missed.Epoch))
		}
		if reply.CommitRequired || !reply.Sealed {
			return err
		}
		g.Schedule()
	}
}
