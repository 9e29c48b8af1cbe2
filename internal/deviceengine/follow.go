package deviceengine

import (
	"context"
	"errors"
	"fmt"
	"slices"

	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

const (
	// backgroundFetchBytes keeps the replies in flight small, since a refresh may start at any time.
	backgroundFetchBytes = 64 << 10
	foregroundFetchBytes = 1 << 20
	estimatedRecordBytes = 2 << 10
	// maxTransactionRecords bounds the time for which a transaction holds a CPU slot.
	maxTransactionRecords = 32
)

// followLog is the background work that joins the group and applies its log.
func (g *group) followLog(ctx context.Context) (err error) {
	for err == nil {
		switch view := g.getView(); {
		case len(g.getApplicableRecords()) > 0:
			if err = g.device.waitForOutputCapacity(ctx); err == nil {
				err = g.applyQueue(withPriority(ctx, priorityMessages))
			}
		case view.needsFetch() && !g.isRefreshing.Load():
			err = g.fetchInBackground(ctx)
		case view.needsJoin():
			err = g.device.runDeferred(ctx, g.join)
		case view.needsRemoval():
			if err = g.readLateMessages(ctx, view.getLatestRemoval()); err == nil {
				err = g.update((*transaction).applyIndexedRemoval)
			}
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
	canAdvance := func() bool { return d.hasQueueCapacity() || len(g.getApplicableRecords()) > 0 }
	if err := d.capacityChanged.waitUntil(ctx, canAdvance); err != nil {
		return err
	}
	return d.runDeferred(ctx, func(ctx context.Context) error {
		if !g.getView().needsFetch() || g.isRefreshing.Load() || len(g.getApplicableRecords()) > 0 || !d.hasQueueCapacity() {
			return nil
		}
		return g.obtainRecords(ctx)
	})
}

// waitForOutputCapacity waits until the store and the application have taken enough of the earlier results.
func (d *Device) waitForOutputCapacity(ctx context.Context) error {
	if err := d.capacityChanged.waitUntil(ctx, d.inbox.hasCapacity); err != nil {
		return err
	}
	return d.writer.WaitForCapacity(ctx)
}

func (t *transaction) applyIndexedRemoval() error {
	if view := t.group.getView(); view.needsRemoval() {
		sequence := view.getLatestRemoval()
		if t.status == statusRemoved {
			t.reportGap(sequence)
			return nil
		}
		t.reportGap(sequence - 1)
		t.reportLostJoin(view.membership)
		t.dropState(statusRemoved, 0)
		t.sequence = max(t.sequence, sequence)
		t.addEvent(EventRemoved, &korvelv1.Record{Sequence: t.sequence}, nil)
	}
	return nil
}

// submitQueue has the queued records that continue the log applied in a CPU slot, with no goroutine
// waiting for that. It returns false if followLog is needed instead or is already running.
func (g *group) submitQueue() bool {
	records, c := g.getApplicableRecords(), g.device.connection.Load()
	if len(records) == 0 || c == nil || c.ctx.Err() != nil || g.followTask.requestCount.Load() > 0 {
		return false
	}
	level := priorityHandshakes
	// Records that were not pushed may be messages, and are fetched only after the queue is applied.
	isIncomplete := g.getView().head > records[len(records)-1].Sequence
	if isIncomplete || slices.ContainsFunc(records, func(record *korvelv1.Record) bool { return record.Kind == korvelv1.Record_MESSAGE }) {
		level = priorityMessages
	}
	if bit := uint32(1) << level; g.submittedLevels.Or(bit)&bit == 0 {
		g.device.config.Shared.limiter.submit(level, func() { g.applySubmittedQueue(c, bit) })
	}
	return true
}

func (g *group) applySubmittedQueue(c *connection, levelBit uint32) {
	var err error
	hasCapacity := g.device.inbox.hasCapacity() && g.device.writer.HasCapacity()
	if hasCapacity && c.addWork() {
		err = g.updateActive(func(t *transaction) error { return t.applyQueuedRecords(0) })
		c.goroutines.Done()
	}
	g.submittedLevels.And(^levelBit)
	if err != nil || !hasCapacity {
		g.device.scheduleTask(&g.followTask, g.followLog)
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
		} else if !errors.Is(err, errAccountBehind) {
			return err
		}
		checkedHead = g.getView().head
		if err := g.device.account.syncEpochs(ctx); err != nil {
			return err
		}
	}
}

func (t *transaction) applyQueuedRecords(checkedHead uint64) error {
	records := t.group.getApplicableRecords()
	for _, record := range records[:min(len(records), maxTransactionRecords)] {
		if err := t.applyRecord(record, record.Sequence <= checkedHead); errors.Is(err, errCommitAbridged) {
			return nil
		} else if err != nil || t.status != statusActive {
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
	if !g.isRefreshing.Load() { // A refresh waits for no other work.
		if err := g.fetchMutex.lock(ctx); err != nil {
			return err
		}
		defer g.fetchMutex.unlock()
	}
	if len(g.getApplicableRecords()) > 0 || !g.getView().needsRecords() {
		return nil
	}
	return g.sendFetch(ctx, &korvelv1.FetchRequest{MaxBytes: foregroundFetchBytes, AllowCached: true})
}

func (g *group) sendFetch(ctx context.Context, request *korvelv1.FetchRequest) error {
	view := g.getView()
	request.AfterSequence, request.MaxBytes = view.sequence, limitFetchBytes(ctx, request.MaxBytes)
	response, err := g.call(ctx, &korvelv1.Request{Body: &korvelv1.Request_Fetch{Fetch: request}})
	isRefused := errors.Is(err, ErrNotMember)
	if err != nil && !isRefused {
		return err
	}
	fetched := response.GetFetch()
	records, lastMissing := fetched.GetRecords(), fetched.GetHeadSequence()
	if len(records) > 0 {
		if records[0].Sequence <= view.sequence {
			return fmt.Errorf("%w: fetch after sequence %d returned sequence %d", errInvalidResponse, view.sequence, records[0].Sequence)
		}
		lastMissing = getPreviousSequence(records[0])
	} else if entry := view.membership; entry.GetState() != korvelv1.Membership_MEMBER && entry.GetSequence() > max(lastMissing, view.sequence) {
		isRefused = true // A restore has ended the membership, so no record does.
	}
	if isRefused || lastMissing > view.sequence {
		err := g.updateActive(func(t *transaction) error {
			if t.sequence != view.sequence {
				return nil
			}
			t.reportGap(lastMissing)
			if isRefused || len(records) == 0 && fetched.Epoch > t.epoch {
				t.dropState(statusLost, 0)
			}
			return nil
		})
		if err != nil && !errors.Is(err, errNotActive) {
			return err
		}
	}
	if fetched.GetIsRemoved() {
		g.updateView(func(view *groupView) { view.reportedRemoval = max(view.reportedRemoval, fetched.HeadSequence) })
	}
	g.shareCommits(records)
	g.enqueueWithoutLimit(fetched.GetHeadSequence(), records) // A restore makes the sequences jump.
	if len(records) == 0 && !isRefused && lastMissing < view.head {
		// Only the index shows that a restore has ended the membership, and view may precede that.
		if err := g.device.account.sync(ctx); err != nil {
			return err
		} else if isLaterIncarnation(g.getView().membership.GetSequence(), view.membership.GetSequence()) {
			return g.sendFetch(ctx, request.CloneVT())
		}
		return fmt.Errorf("%w: head of group %s is %d, but sequence %d exists", errInvalidResponse, g.id, lastMissing, view.head)
	}
	return nil
}

// catchUp applies the log up to the head that is known now, or until the state is dropped.
func (g *group) catchUp(ctx context.Context) (err error) {
	target := g.getView().head
	for view := g.getView(); err == nil && view.status == statusActive && view.sequence < target; view = g.getView() {
		if len(g.getApplicableRecords()) > 0 {
			err = g.applyQueue(ctx)
		} else if g.getView().sequence == view.sequence {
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

func (g *group) activateState(ctx context.Context, mayAwaitRepair bool) error {
	var conflict *korvelv1.Conflict
	for attemptCount := 0; ; attemptCount++ {
		if err := g.join(ctx); err != nil {
			return err
		}
		if err := g.catchUp(ctx); err != nil {
			return err
		}
		if view := g.getView(); view.status == statusActive && view.needsRemoval() {
			if err := g.update((*transaction).applyIndexedRemoval); err != nil {
				return err
			}
		}
		if view := g.getView(); mayAwaitRepair && view.awaitsRepair() {
			if err := g.awaitRepair(ctx); err != nil {
				return err
			}
			// Only a later malformed commit is a reason to wait again.
			current := g.getView()
			mayAwaitRepair = !current.awaitsRepair() || current.hasLockout && current.lockoutEpoch > view.lockoutEpoch
			continue
		} else if view.status == statusActive {
			return nil
		} else if view.status == statusLost && view.needsJoin() {
			continue
		} else if view.status != statusLost && !view.isEvicted() {
			if err := g.device.account.sync(ctx); err != nil {
				return err
			}
			if view = g.getView(); view.needsJoin() {
				continue
			} else if !view.isMember() {
				return &missingLeafError{g.device.User(), g.id}
			}
		}
		if err := waitBeforeResync(ctx, conflict, attemptCount); err != nil {
			return err
		}
		result, err := g.attemptResync(ctx)
		if conflict = result.conflict; err != nil {
			return err
		}
	}
}

// sync is ensureCurrent for the service's head.
func (g *group) sync(ctx context.Context) error {
	if err := g.join(ctx); err != nil {
		return err
	}
	if g.getView().status == statusActive {
		if err := g.fetchRecords(ctx, foregroundFetchBytes); err != nil {
			return err
		}
	}
	g.updateView(func(view *groupView) { view.isUnverified = false })
	return g.ensureCurrent(ctx)
}
