package engine

import (
	"context"
	"errors"
	"fmt"

	"korvel.example/korvel/internal/engine/cpulimit"
	"korvel.example/korvel/internal/engine/failure"
	"korvel.example/korvel/internal/engine/groupstate"
	"korvel.example/korvel/internal/engine/inbox"
	"korvel.example/korvel/internal/engine/session"
	"korvel.example/korvel/internal/platform/backoff"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

const (
	foregroundFetchBytes = 1 << 20
	estimatedRecordBytes = 2 << 10
	// maxTransactionRecords bounds the time for which a transaction holds a CPU slot.
	maxTransactionRecords = 32
)

// followLog is the background work that joins the group and applies its log.
func (g *group) followLog(ctx context.Context) (err error) {
	for err == nil {
		switch g.planBackgroundStep() {
		case groupstate.StepApply:
			if err = g.device.waitForOutputCapacity(ctx); err == nil {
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

func (g *group) planBackgroundStep() groupstate.Step {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	return g.view.PlanBackgroundStep(g.queue.describe(g.view.Sequence))
}

func (g *group) fetchInBackground(ctx context.Context) error {
	d := g.device
	// Only followLog applies the records that arrive meanwhile, which may be those that fill the queues.
	canAdvance := func() bool { return d.hasQueueCapacity() || len(g.getApplicableRecords()) > 0 }
	if err := d.capacityChanged.WaitUntil(ctx, canAdvance); err != nil {
		return err
	}
	return d.session.RunDeferred(ctx, func(ctx context.Context) error {
		if g.planBackgroundStep() != groupstate.StepFetch || !d.hasQueueCapacity() {
			return nil
		}
		return g.obtainRecords(ctx)
	})
}

// waitForOutputCapacity waits until the store and the application have taken enough of the earlier results.
func (d *Device) waitForOutputCapacity(ctx context.Context) error {
	if err := d.capacityChanged.WaitUntil(ctx, d.inbox.HasCapacity); err != nil {
		return err
	}
	return d.writer.WaitForCapacity(ctx)
}

// followRemoval applies the removal in the account's index. A former member's entry also advances with a restore, or
// with the removal of a leftover leaf. Only the group can tell those from the end of an eviction, which is a gap.
func (g *group) followRemoval(ctx context.Context) error {
	if g.getView().IsLost() { // The index does not show a recovery entry that precedes the removal.
		if err := g.join(ctx); err != nil || g.getView().IsActive() {
			return err
		}
	}
	view := g.getView()
	err := g.readLateMessages(ctx, view.GetLatestRemoval())
	if err != nil {
		return err
	} else if !view.IsRemoved() {
		return g.update((*transaction).applyIndexedRemoval)
	}
	request := &korvelv1.FetchRequest{AfterSequence: view.Sequence, MaxBytes: 1}
	response, err := g.call(ctx, &korvelv1.Request{Body: &korvelv1.Request_Fetch{Fetch: request}})
	if err != nil && !errors.Is(err, failure.ErrNotMember) {
		return err
	}
	fetched := response.GetFetch()
	endSequence := max(fetched.GetHeadSequence(), fetched.GetEvictionEndSequence())
	return g.update(func(t *transaction) error {
		if !t.IsRemoved() || !fetched.GetIsRemoved() || endSequence > t.Sequence {
			return t.applyIndexedRemoval()
		}
		// With endSequence below the cursor, a restore may have lost records that the device has applied.
		t.isOutsideMembership = endSequence == t.Sequence
		t.Sequence = max(t.Sequence, view.GetLatestRemoval())
		return nil
	})
}

func (t *transaction) applyIndexedRemoval() error {
	if view := t.group.getView(); view.NeedsRemoval() {
		sequence := view.GetLatestRemoval()
		if t.IsRemoved() {
			t.reportGap(sequence)
			return nil
		}
		if view.Membership.GetJoinSequence() == 0 {
			t.reportGap(sequence - 1)
		} else { // Without a commit, the record at sequence can be a message.
			t.reportGap(sequence)
		}
		t.reportLostJoin(view.Membership)
		t.endMembership()
		t.Sequence = max(t.Sequence, sequence)
		t.addEvent(inbox.EventRemoved, &korvelv1.Record{Sequence: t.Sequence}, nil)
	}
	return nil
}

// endMembershipAtCursor applies a removal without a commit that the account's index no longer shows, because the
// user has been added or reinstated since. fetched is the response for cursor.
func (g *group) endMembershipAtCursor(cursor uint64, fetched *korvelv1.FetchResponse) error {
	if fetched.GetFollowsRemoval() {
		g.handleEvent(groupstate.JoinReported{Sequence: fetched.FirstSequence})
	} else if !fetched.GetIsRemoved() || fetched.HeadSequence != cursor {
		return nil
	}
	g.handleEvent(groupstate.RemovalReported{Sequence: cursor})
	err := g.updateActive((*transaction).applyIndexedRemoval)
	if errors.Is(err, errNotActive) {
		return nil
	}
	return err
}

// applySubmittedQueue is the job of work, which runs in a CPU slot. It leaves any waiting to followLog.
func (g *group) applySubmittedQueue(work groupstate.Actions) {
	var err error
	hasCapacity := g.device.inbox.HasCapacity() && g.device.writer.HasCapacity()
	if c := g.device.session.FindConnection(); hasCapacity && c != nil && c.AddWork() {
		err = g.updateActive(func(t *transaction) error { return t.applyQueuedRecords(0) })
		c.EndWork()
	}
	g.handleEvent(groupstate.WorkEnded{Work: work})
	if err != nil || !hasCapacity {
		g.handleEvent(groupstate.WorkRequested{Work: groupstate.Follow})
	} else {
		g.schedule()
	}
}

// applyQueue applies some of the queued records that continue the log.
func (g *group) applyQueue(ctx context.Context) error {
	// The account was synced after the records up to checkedHead were written.
	var checkedHead uint64
	for {
		err := g.compute(ctx, func(t *transaction) error { return t.applyQueuedRecords(checkedHead) })
		if errors.Is(err, errNotActive) {
			return nil
		} else if errors.Is(err, errDepositPending) {
			if err := g.supplyPendingDeposit(ctx); err != nil {
				return err
			}
			continue
		} else if errors.Is(err, errWrapTableMissing) {
			if err := g.fetchMissingWrapTable(ctx); err != nil {
				return err
			}
			continue
		} else if errors.Is(err, errVoucherPending) {
			if err := g.fetchPendingVoucher(ctx); err != nil {
				return err
			}
			continue
		} else if !errors.Is(err, failure.ErrAccountBehind) {
			return err
		}
		checkedHead = g.getView().Head
		if err := g.device.account.SyncSecrets(ctx); err != nil {
			return err
		}
	}
}

func (t *transaction) applyQueuedRecords(checkedHead uint64) error {
	records := t.group.getApplicableRecords()
	for _, record := range records[:min(len(records), maxTransactionRecords)] {
		if err := t.applyRecord(record, record.Sequence <= checkedHead); errors.Is(err, errCommitAbridged) {
			return nil
		} else if err != nil || !t.IsActive() {
			return err
		}
	}
	return nil
}

// fetchRecords queues the next records of the log, and reports those that are gone as a gap.
func (g *group) fetchRecords(ctx context.Context, maxBytes uint32) error {
	return g.sendFetch(ctx, &korvelv1.FetchRequest{MaxBytes: maxBytes})
}

// fetchKnownRecords is fetchRecords for a caller that needs no current head, so the gateway may answer.
// Concurrent callers share one response. It may return without a request, so the caller checks the view again.
func (g *group) fetchKnownRecords(ctx context.Context) error {
	if view := g.getView(); !view.NeedsRecords() {
		return nil
	} else if !view.IsRefreshing() { // A refresh waits for no other work.
		if err := g.logMutex.Lock(ctx); err != nil {
			return err
		}
		defer g.logMutex.Unlock()
	}
	if len(g.getApplicableRecords()) > 0 || !g.getView().NeedsRecords() {
		return nil
	}
	return g.sendFetch(ctx, &korvelv1.FetchRequest{MaxBytes: foregroundFetchBytes, AllowCached: true})
}

func (g *group) sendFetch(ctx context.Context, request *korvelv1.FetchRequest) error {
	view := g.getView()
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
		lastMissing = getPreviousSequence(records[0])
	} else if entry := view.Membership; entry.GetState() != korvelv1.Membership_MEMBER &&
		entry.GetSequence() > lastMissing && entry.GetSequence() >= view.Sequence {
		isRefused = true // A restore has ended the membership, so no record does.
	}
	err = g.endMembershipAtCursor(view.Sequence, fetched)
	if err != nil {
		return err
	}
	if isRefused || lastMissing > view.Sequence {
		err := g.updateActive(func(t *transaction) error {
			if t.Sequence != view.Sequence {
				return nil
			}
			t.reportGap(lastMissing)
			if isRefused || len(records) == 0 && fetched.Epoch > t.Epoch {
				t.loseSecrets(0)
			} else {
				// Siblings may have used message keys in the gap, so a commit must start new ratchets (P7).
				t.requireCommit(backoff.DrawJitter(t.scaleByMembers(resyncDelayPerMember)))
			}
			return nil
		})
		if err != nil && !errors.Is(err, errNotActive) {
			return err
		}
	}
	if fetched.GetIsRemoved() {
		g.handleEvent(groupstate.RemovalReported{Sequence: fetched.HeadSequence})
	}
	g.shareCommits(records)
	g.enqueueRecords(fetched.GetHeadSequence(), records, false) // A restore makes the sequences jump.
	if len(records) == 0 && !isRefused && lastMissing < view.Head {
		// Only the index shows that a restore has ended the membership, and view may precede that.
		if err := g.device.account.Sync(ctx); err != nil {
			return err
		} else if g.getView().Membership.GetSequence() > view.Membership.GetSequence() {
			return g.sendFetch(ctx, request.CloneVT())
		}
		return fmt.Errorf("%w: head of group %s is %d, but sequence %d exists", failure.ErrInvalidResponse, g.id, lastMissing, view.Head)
	}
	return nil
}

// catchUp applies the log up to the head that is known now, or until the state is dropped.
func (g *group) catchUp(ctx context.Context) (err error) {
	target := g.getView().Head
	for view := g.getView(); err == nil && view.IsActive() && view.Sequence < target; view = g.getView() {
		if len(g.getApplicableRecords()) > 0 {
			err = g.applyQueue(ctx)
		} else if g.getView().Sequence == view.Sequence {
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
		switch activation.PlanStep(g.getView()) {
		case groupstate.StepJoin:
			err = g.join(ctx)
		case groupstate.StepCatchUp:
			err = g.catchUp(ctx)
		case groupstate.StepApplyRemoval:
			err = g.update((*transaction).applyIndexedRemoval)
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
			return &missingLeafError{g.device.User(), g.id}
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
	if g.getView().IsActive() {
		if err := g.fetchRecords(ctx, foregroundFetchBytes); err != nil {
			return err
		}
	}
	g.handleEvent(groupstate.HeadVerified{})
	return g.ensureCurrent(ctx)
}
