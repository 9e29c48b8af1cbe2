package deviceengine

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"korvel.example/korvel/internal/backoff"
	"korvel.example/korvel/mls"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

// getMissedRecords returns nil unless err is a refusal that tells the group's head.
func getMissedRecords(err error) *korvelv1.FetchResponse {
	refusal, _ := errors.AsType[*korvelv1.Error](err)
	return refusal.GetMissed()
}

// callSend sends request, which was encrypted in epoch, until it is accepted or refused for good.
// It queues the records that a refusal carries.
func (g *group) callSend(ctx context.Context, request *korvelv1.SendRequest, epoch uint64) (*korvelv1.Response, error) {
	for outdatedCount := 0; ; {
		depositCount := g.depositCount.Load()
		response, err := g.call(ctx, &korvelv1.Request{Body: &korvelv1.Request_Send{Send: request}})
		refusal, _ := errors.AsType[*korvelv1.Error](err)
		if missed := refusal.GetMissed(); missed != nil {
			g.enqueue(missed.HeadSequence, missed.Records...)
		}
		if refusal.GetCode() != korvelv1.Error_ESCROW_REQUIRED {
			return response, err
		}
		ctx = withConflict(ctx)
		err = g.depositEscrow(ctx, epoch, refusal.EscrowRecipients, depositCount)
		if isAnyError(err, errNotActive, mls.ErrWrongEpoch) {
			// The keys are gone, but only the same request can tell whether a copy of it was accepted.
			// Its answer is final once the epoch has ended, which at the latest the device's resync ensures.
			err = cmp.Or(backoff.Sleep(ctx, backoff.ComputeDelay(outdatedCount, maxConflictDelay)), g.ensureCurrent(ctx))
			outdatedCount++
		}
		// The message's own refusal is final, and these are not.
		if err != nil && !errors.Is(err, ErrNotMember) && !hasCode(err, korvelv1.Error_NOT_FOUND) {
			return nil, err
		}
	}
}

// depositEscrow is submitDeposit, unless a concurrent call has made a deposit
// since g.depositCount was depositCount.
func (g *group) depositEscrow(ctx context.Context, epoch uint64, recipients *korvelv1.EscrowRecipients, depositCount uint32) error {
	if err := g.refusalMutex.lock(ctx); err != nil {
		return err
	}
	defer g.refusalMutex.unlock()
	if g.depositCount.Load() != depositCount {
		return nil
	}
	defer g.depositCount.Add(1)
	return g.submitDeposit(ctx, epoch, recipients)
}

// awaitUnseal returns when a group that was sealed in epoch is worth another attempt. If the service
// expects no refresh, it commits the eviction. Concurrent senders share one request.
func (g *group) awaitUnseal(ctx context.Context, epoch uint64) error {
	if err := g.refusalMutex.lock(ctx); err != nil {
		return err
	}
	defer g.refusalMutex.unlock()
	if g.getView().epoch > epoch {
		return nil
	}
	for {
		request := &korvelv1.AwaitUnsealRequest{AfterSequence: g.getQueuedSequence()}
		response, err := g.call(ctx, &korvelv1.Request{Body: &korvelv1.Request_AwaitUnseal{AwaitUnseal: request}})
		reply := response.GetUnseal()
		switch {
		case hasCode(err, korvelv1.Error_STALE_CREDENTIAL):
			return g.device.account.sync(ctx)
		case errors.Is(err, ErrNotMember):
			return g.sync(ctx)
		case err != nil:
			return fmt.Errorf("waiting in group %s, which a revocation has sealed: %w", g.id, err)
		case reply.GetMissed() == nil:
			return fmt.Errorf("%w: no AwaitUnsealResponse", errInvalidResponse)
		}
		g.enqueue(reply.Missed.HeadSequence, reply.Missed.Records...)
		if reply.CommitRequired {
			_, err = g.commit(ctx, planEpochEnd(reply.Missed.Epoch))
		}
		if reply.CommitRequired || !reply.Sealed {
			return err
		}
		g.schedule()
	}
}
