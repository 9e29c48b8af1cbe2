package engine

import (
	"context"
	"errors"
	"fmt"

	"korvel.example/korvel/internal/engine/api"
	"korvel.example/korvel/internal/engine/cpulimit"
	"korvel.example/korvel/internal/engine/failure"
	"korvel.example/korvel/internal/engine/groupstate"
	"korvel.example/korvel/internal/engine/replica"
	"korvel.example/korvel/internal/engine/session"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

const (
	foregroundFetchBytes = 1 << 20
	estimatedRecordBytes = 2 << 10
)

// followLog is the background work that joins the group and applies its log.
func (g *group) followLog(ctx context.Context) (err error) {
	for err == nil {
		switch g.PlanBackgroundStep() {
		case groupstate.StepApply:
			if err = g.device.replicas.WaitForOutputCapacity(ctx); err == nil {
				err = g.applyQueue(cpulimit.WithPriority(ctx, cpulimit.PriorityMessages))
			}
		case groupstate.StepFetch:
			err = g.fetchInBackground(ctx)
		case groupstate.StepJoin:
			err = g.device.session.RunDeferred(ctx, g.join)
		case groupstate.StepApplyRemoval:
			err = g.followRemoval(ctx)
		default:
			g.schedule()
			return nil
		}
	}
	return err
}

func (g *group) fetchInBackground(ctx context.Context) error {
	d := g.device
	// Only followLog applies the records that arrive meanwhile, which may be those that fill the queues.
	canAdvance := func() bool { return d.replicas.HasQueueCapacity() || len(g.GetApplicableRecords()) > 0 }
	if err := d.replicas.WaitForCapacity(ctx, canAdvance); err != nil {
		return err
	}
	return d.session.RunDeferred(ctx, func(ctx context.Context) error {
		if g.PlanBackgroundStep() != groupstate.StepFetch || !d.replicas.HasQueueCapacity() {
			return nil
		}
		return g.obtainRecords(ctx)
	})
}

// followRemoval applies the removal in the account's index. A former member's entry also advances with a restore, or
// with the removal of a leftover leaf. Only the group can tell those from the end of an eviction, which is a gap.
func (g *group) followRemoval(ctx context.Context) error {
	if g.GetView().IsLost() { // The index does not show a recovery entry that precedes the removal.
		if err := g.join(ctx); err != nil || g.GetView().IsActive() {
			return err
		}
	}
	view := g.GetView()
	err := g.readLateMessages(ctx, view.GetLatestRemoval())
	if err != nil {
		return err
	} else if !view.IsRemoved() {
		return g.Update((*replica.Transaction).ApplyIndexedRemoval)
	}
	request := &korvelv1.FetchRequest{AfterSequence: view.Sequence, MaxBytes: 1}
	response, err := g.call(ctx, &korvelv1.Request{Body: &korvelv1.Request_Fetch{Fetch: request}})
	if err != nil && !errors.Is(err, failure.ErrNotMember) {
		return err
	}
	return g.Update(func(t *replica.Transaction) error {
		return t.ApplyFetchedRemoval(response.GetFetch(), view.GetLatestRemoval())
	})
}

// endMembershipAtCursor applies a removal without a commit that the account's index no longer shows, because the
// user has been added or reinstated since. fetched is the response for cursor.
func (g *group) endMembershipAtCursor(cursor uint64, fetched *korvelv1.FetchResponse) error {
	if fetched.GetFollowsRemoval() {
		g.HandleEvent(groupstate.JoinReported{Sequence: fetched.FirstSequence})
	} else if !fetched.GetIsRemoved() || fetched.HeadSequence != cursor {
		return nil
	}
	g.HandleEvent(groupstate.RemovalReported{Sequence: cursor})
	err := g.UpdateActive((*replica.Transaction).ApplyIndexedRemoval)
	if errors.Is(err, replica.ErrNotActive) {
		return nil
	}
	return err
}

// applySubmittedQueue is the job of work, which runs in a CPU slot. It leaves any waiting to followLog.
func (g *group) applySubmittedQueue(work groupstate.Actions) {
	var err error
	hasCapacity := g.device.replicas.HasOutputCapacity()
	if c := g.device.session.FindConnection(); hasCapacity && c != nil && c.AddWork() {
		err = g.UpdateActive(func(t *replica.Transaction) error { return t.ApplyQueuedRecords(0) })
		c.EndWork()
	}
	g.HandleEvent(groupstate.WorkEnded{Work: work})
	if err != nil || !hasCapacity {
		g.HandleEvent(groupstate.WorkRequested{Work: groupstate.Follow})
	} else {
		g.schedule()
	}
}

// applyQueue applies some of the queued records that continue the log.
func (g *group) applyQueue(ctx context.Context) error {
	// The account was synced after the records up to checkedHead were written.
	var checkedHead uint64
	for {
		err := g.Compute(ctx, func(t *replica.Transaction) error { return t.ApplyQueuedRecords(checkedHead) })
		if errors.Is(err, replica.ErrNotActive) {
			return nil
		} else if errors.Is(err, replica.ErrDepositPending) {
			if err := g.supplyPendingDeposit(ctx); err != nil {
				return err
			}
			continue
		} else if errors.Is(err, replica.ErrWrapTableMissing) {
			if err := g.fetchMissingWrapTable(ctx); err != nil {
				return err
			}
			continue
		} else if errors.Is(err, replica.ErrVoucherPending) {
			if err := g.fetchPendingVoucher(ctx); err != nil {
				return err
			}
			continue
		} else if !errors.Is(err, failure.ErrAccountBehind) {
			return err
		}
		checkedHead = g.GetView().Head
		if err := g.device.account.SyncSecrets(ctx); err != nil {
			return err
		}
	}
}

// fetchRecords queues the next records of the log, and reports those that are gone as a gap.
func (g *group) fetchRecords(ctx context.Context, maxBytes uint32) error {
	return g.sendFetch(ctx, &korvelv1.FetchRequest{MaxBytes: maxBytes})
}

// fetchKnownRecords is fetchRecords for a caller that needs no current head, so the gateway may answer.
// Concurrent callers share one response. It may return without a request, so the caller checks the view again.
func (g *group) fetchKnownRecords(ctx context.Context) error {
	if view := g.GetView(); !view.NeedsRecords() {
		return nil
	} else if !view.IsRefreshing() { // A refresh waits for no other work.
		if err := g.logMutex.Lock(ctx); err != nil {
			return err
		}
		defer g.logMutex.Unlock()
	}
	if len(g.GetApplicableRecords()) > 0 || !g.GetView().NeedsRecords() {
		return nil
	}
	return g.sendFetch(ctx, &korvelv1.FetchRequest{MaxBytes: foregroundFetchBytes, AllowCached: true})
}

func (g *group) sendFetch(ctx context.Context, request *korvelv1.FetchRequest) error {
	view := g.GetView()
	request.AfterSequence, request.MaxBytes = view.Sequence, session.LimitFetchBytes(ctx, request.MaxBytes)
	request.AllowAbridged = view.AcceptsAbridgedFetch()
	response, err := g.call(ctx, &korvelv1.Request{Body: &korvelv1.Request_Fetch{Fetch: request}})
	isRefused := errors.Is(err, failure.ErrNotMember)
	if err != nil && !isRefused {
		return err
	}
	fetched := response.GetFetch()
	records, lastMissing := fetched.GetRecords(), fetched.GetHeadSequence()
	if len(records) > 0 {
		if records[0].Sequence <= view.Sequence {
			return fmt.Errorf("%w: fetch after sequence %d returned sequence %d",
				failure.ErrInvalidResponse, view.Sequence, records[0].Sequence)
		}
		lastMissing = replica.GetPreviousSequence(records[0])
	} else if entry := view.Membership; entry.GetState() != korvelv1.Membership_MEMBER &&
		entry.GetSequence() > lastMissing && entry.GetSequence() >= view.Sequence {
		isRefused = true // A restore has ended the membership, so no record does.
	}
	err = g.endMembershipAtCursor(view.Sequence, fetched)
	if err != nil {
		return err
	}
	if isRefused || lastMissing > view.Sequence {
		err := g.UpdateActive(func(t *replica.Transaction) error {
			if t.Sequence != view.Sequence {
				return nil
			}
			t.SkipMissingRecords(lastMissing, isRefused || len(records) == 0 && fetched.Epoch > t.Epoch)
			return nil
		})
		if err != nil && !errors.Is(err, replica.ErrNotActive) {
			return err
		}
	}
	if fetched.GetIsRemoved() {
		g.HandleEvent(groupstate.RemovalReported{Sequence: fetched.HeadSequence})
	}
	g.shareCommits(records)
	g.EnqueueRecords(fetched.GetHeadSequence(), records, false) // A restore makes the sequences jump.
	if len(records) == 0 && !isRefused && lastMissing < view.Head {
		// Only the index shows that a restore has ended the membership, and view may precede that.
		if err := g.device.account.Sync(ctx); err != nil {
			return err
		} else if g.GetView().Membership.GetSequence() > view.Membership.GetSequence() {
			return g.sendFetch(ctx, request.CloneVT())
		}
		return fmt.Errorf("%w: head of group %s is %d, but sequence %d exists", failure.ErrInvalidResponse, g.ID, lastMissing, view.Head)
	}
	return nil
}

// catchUp applies the log up to the head that is known now, or until the state is dropped.
func (g *group) catchUp(ctx context.Context) (err error) {
	target := g.GetView().Head
	for view := g.GetView(); err == nil && view.IsActive() && view.Sequence < target; view = g.GetView() {
		if len(g.GetApplicableRecords()) > 0 {
			err = g.applyQueue(ctx)
		} else if g.GetView().Sequence == view.Sequence {
			err = g.fetchKnownRecords(ctx)
		}
	}
	return err
}

// ensureCurrent makes the group active and applies the known log. If necessary it joins, waits for a
// repair or resyncs.
func (g *group) ensureCurrent(ctx context.Context) error {
	return g.activateState(ctx, !g.device.config.Hooks.DisableRefresh)
}

// ensureCurrentWithoutRepair is ensureCurrent for the device that repairs the group.
func (g *group) ensureCurrentWithoutRepair(ctx context.Context) error {
	return g.activateState(ctx, false)
}

func (g *group) activateState(ctx context.Context, mayAwaitRepair bool) (err error) {
	var window *sendWindow
	for activation := (groupstate.Activation{MayAwaitRepair: mayAwaitRepair}); err == nil; {
		switch activation.PlanStep(g.GetView()) {
		case groupstate.StepJoin:
			err = g.join(ctx)
		case groupstate.StepCatchUp:
			err = g.catchUp(ctx)
		case groupstate.StepApplyRemoval:
			err = g.Update((*replica.Transaction).ApplyIndexedRemoval)
		case groupstate.StepAwaitRepair:
			err = g.awaitRepair(ctx)
		case groupstate.StepSyncAccount:
			err = g.device.account.Sync(ctx)
		case groupstate.StepResync:
			if window == nil {
				window = g.openSendWindow()
				defer g.closeSendWindow()
			}
			err = g.attemptSharedResync(ctx, window, activation.RetryCount)
		case groupstate.StepRefuse:
			return &api.MissingLeafError{User: g.device.User(), Group: g.ID}
		default:
			return nil
		}
	}
	return err
}

// sync is ensureCurrent for the service's head.
func (g *group) sync(ctx context.Context) error {
	if err := g.join(ctx); err != nil {
		return err
	}
	if g.GetView().IsActive() {
		if err := g.fetchRecords(ctx, foregroundFetchBytes); err != nil {
			return err
		}
	}
	g.HandleEvent(groupstate.HeadVerified{})
	return g.ensureCurrent(ctx)
}
