package engine

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"korvel.example/korvel/internal/engine/failure"
	"korvel.example/korvel/internal/engine/groupstate"
	"korvel.example/korvel/internal/engine/inbox"
	"korvel.example/korvel/internal/engine/session"
	"korvel.example/korvel/internal/platform/backoff"
	"korvel.example/korvel/internal/protocol/escrow"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

// After a restore, a member that had applied a lost commit has deleted the secrets of the restored epoch.
// It may be offline, and no other party knows which members those are. So before the group accepts a
// message, one device rebuilds it: it resyncs, which its siblings can follow with no earlier secret, and
// gives every other member a Welcome. See journal/restore.md.
const (
	// restoredCommitWindow spreads the rebuilds of restored groups in which nobody sends.
	restoredCommitWindow = 7 * 24 * time.Hour
	minRebuildPollDelay  = 50 * time.Millisecond
	// repeatedRemovalsLabel is the authenticated data of the commit that removes the leaves of ended memberships.
	repeatedRemovalsLabel = "korvel repeated removals"
)

// parseRestore returns nil unless record is a valid RESTORE record.
func parseRestore(record *korvelv1.Record) *korvelv1.Restore {
	if record.Kind != korvelv1.Record_RESTORE {
		return nil
	}
	restore := &korvelv1.Restore{}
	if restore.UnmarshalVT(record.Body) != nil || !groupstate.IsLaterIncarnation(record.Sequence, restore.PreviousSequence) {
		return nil
	}
	return restore
}

// getPreviousSequence returns the sequence of the record before record.
func getPreviousSequence(record *korvelv1.Record) uint64 {
	if restore := parseRestore(record); restore != nil {
		return restore.PreviousSequence
	}
	return record.Sequence - 1
}

// selectNextRestore returns the RESTORE record of queue that follows cursor, if there is one. The records
// before it in queue are from a lost incarnation.
func selectNextRestore(queue []*korvelv1.Record, cursor uint64) []*korvelv1.Record {
	for index, record := range queue {
		if restore := parseRestore(record); restore != nil && restore.PreviousSequence <= cursor {
			return queue[index : index+1]
		}
	}
	return nil
}

// applyRestore applies a RESTORE record. The state stays only if it is that of the restored epoch.
func (t *transaction) applyRestore(record *korvelv1.Record, restore *korvelv1.Restore) {
	survives := t.SurvivesRestore(restore.PreviousSequence, record.Epoch)
	if t.Sequence > restore.PreviousSequence {
		t.proposals = nil // The service refuses a commit of a proposal that it has lost.
	}
	t.restore = restore
	t.reportGap(record.Sequence - 1)
	t.HasRemovedLeaves = t.HasRemovedLeaves || restore.HasRemovedLeaves
	if !survives {
		t.loseSecrets(t.scaleByMembers(repairDelayPerMember))
		t.RollBack(record.Epoch)
		return
	}
	// With repairTime set, the device commits before it sends, so it uses no key of a sibling's lost message.
	window := restoredCommitWindow
	if restore.HasRemovedLeaves {
		window = t.scaleByMembers(proposalDelayPerMember)
	}
	t.requireCommit(backoff.DrawJitter(window))
	t.group.handleEvent(groupstate.RestoreSurvived{})
}

// scheduleRebuild does not use RepairTime, which a refresh or a resync would clear without a rebuild.
func (g *group) scheduleRebuild(view groupstate.State) {
	if view.HasRemovedLeaves && view.IsMember() && !g.device.config.Hooks.DisableRefresh {
		g.device.session.ScheduleTask(&g.rebuildTask, g.rebuildInBackground)
	}
}

func (g *group) rebuildInBackground(ctx context.Context) error {
	view := g.getView()
	if !view.HasRemovedLeaves {
		return nil
	} else if err := backoff.Sleep(ctx, backoff.DrawJitter(proposalDelayPerMember*time.Duration(view.MemberCount))); err != nil {
		return err
	}
	err := g.device.session.RunDeferred(ctx, func(ctx context.Context) (err error) {
		_, err = g.ensureRebuilt(ctx)
		return err
	})
	if err != nil && !errors.Is(err, failure.ErrNotMember) {
		return err
	}
	return g.update(func(t *transaction) error {
		// After another restore the task runs again.
		t.HasRemovedLeaves = t.HasRemovedLeaves && groupstate.IsLaterIncarnation(t.Sequence, view.Sequence)
		return nil
	})
}

// enterIncarnation ends every transaction whose cursor has passed a restore, with or without its record.
func (t *transaction) enterIncarnation(previous groupstate.Progress) {
	hasNewSecrets := t.mls != nil && t.mls != t.group.secrets.mls
	losesSecrets := t.EnterIncarnation(previous, t.restore != nil, hasNewSecrets)
	if losesSecrets {
		t.loseSecrets(0)
	}
	if previous.IsNew() {
		return
	}
	g, sequence := t.group, t.Sequence
	g.device.session.ScheduleTask(&session.Task{}, func(ctx context.Context) error { return g.repeatLostRemovals(ctx, sequence) })
	start := korvelv1.ComputeIncarnationStart(korvelv1.GetIncarnation(sequence))
	index := slices.IndexFunc(t.events, func(event inbox.Event) bool { return event.Sequence >= start })
	if index < 0 {
		index = len(t.events)
	}
	event := inbox.Event{Kind: inbox.EventRestored, Group: t.group.id, Sequence: start, LastSequence: t.restore.GetPreviousSequence()}
	t.events = slices.Insert(t.events, index, event)
	if index > 0 && t.events[index-1].Kind == inbox.EventGap && t.events[index-1].LastSequence >= start {
		laterGap := t.events[index-1]
		t.events[index-1].LastSequence, laterGap.Sequence = start-1, start+1
		if laterGap.Sequence <= laterGap.LastSequence {
			t.events = slices.Insert(t.events, index+1, laterGap)
		}
	}
}

// mayAwaitRebuild reports a join or resync after a restore. Neither shows whether the rebuild has finished.
func (t *transaction) mayAwaitRebuild(previous groupstate.Progress) bool {
	return t.IsActive() && groupstate.IsLaterIncarnation(t.Sequence, 0) && (!previous.IsActive() || groupstate.IsLaterIncarnation(t.Sequence, previous.Sequence))
}

// reportLostJoin covers the entry of buildLostMembership, whose sequence starts no incarnation.
func (t *transaction) reportLostJoin(entry *korvelv1.Membership) {
	if entry != nil && entry.JoinSequence == 0 && !groupstate.IsLaterIncarnation(entry.Sequence, t.Sequence) {
		t.addEvent(inbox.EventRestored, &korvelv1.Record{Sequence: entry.Sequence}, nil)
	}
}

// wasRestoredAfter reads the group's head, and reports whether a restore has followed sequence.
func (g *group) wasRestoredAfter(ctx context.Context, sequence uint64) bool {
	return g.fetchRecords(ctx, 1) == nil && groupstate.IsLaterIncarnation(g.getView().Head, sequence)
}

// rebuildBeforeCommit precedes an ordinary commit, after which the user's KeyPackages could be too old to
// replace the leaf (I3), so that the rebuild would evict the user.
// A removal does not wait, because the rebuild would give the user a Welcome.
func (g *group) rebuildBeforeCommit(ctx context.Context, plan commitPlan) error {
	view := g.getView()
	mayFollowRestart := plan.isMaintenance && groupstate.IsLaterIncarnation(view.Sequence, 0) // Only RepairTime is stored.
	if !view.NeedsRebuildCheck() && !mayFollowRestart || len(plan.remove) > 0 {
		return nil
	} else if _, err := g.ensureRebuilt(ctx); err != nil {
		return err
	}
	return g.sync(ctx)
}

// syncLeaves is sync for a plan that the local tree has refused with cause. A user whose removal a restore has repeated
// keeps a leaf until the rebuild.
func (g *group) syncLeaves(ctx context.Context, cause error) error {
	if errors.Is(cause, failure.ErrAlreadyMember) && groupstate.IsLaterIncarnation(g.getView().Sequence, 0) {
		if _, err := g.ensureRebuilt(ctx); err != nil {
			return err
		}
	}
	return g.sync(ctx)
}

// ensureRebuilt returns once the group accepts messages after a restore. wasPending is false if it already did.
func (g *group) ensureRebuilt(ctx context.Context) (wasPending bool, err error) {
	if err := g.rebuildMutex.Lock(ctx); err != nil {
		return false, err
	}
	defer g.rebuildMutex.Unlock()
	defer g.schedule()
	for attemptCount := 0; ; attemptCount++ {
		lease, err := g.callLeaseRepair(ctx, &korvelv1.LeaseRepairRequest{OnlyForRebuild: true})
		if err == nil && lease.GetRestoreSequence() == 0 {
			g.handleEvent(groupstate.RebuildFinished{})
			return attemptCount > 0, nil
		} else if lease.GetGranted() {
			err = g.rebuildGroup(ctx, lease)
			if err == nil {
				continue
			}
		}
		if err != nil && !g.wasRebuildInterrupted(ctx, lease, err) {
			return true, err
		}
		if err := backoff.Sleep(ctx, minRebuildPollDelay+backoff.ComputeDelay(attemptCount, minRepairPollInterval)); err != nil {
			return true, err
		}
	}
}

// wasRebuildInterrupted reports that err is due to an earlier holder of the lease, which has removed the same
// users or replaced this device's leaf, or to another restore.
func (g *group) wasRebuildInterrupted(ctx context.Context, lease *korvelv1.LeaseRepairResponse, err error) bool {
	missing, isMissing := errors.AsType[*missingLeafError](err)
	return isMissing && missing.user != g.device.User() || errors.Is(err, errNotActive) ||
		lease != nil && g.wasRestoredAfter(ctx, lease.RestoreSequence)
}

// rebuildGroup is the work of the holder of lease.
func (g *group) rebuildGroup(ctx context.Context, lease *korvelv1.LeaseRepairResponse) error {
	if err := g.ensureCurrentWithoutRepair(ctx); err != nil {
		return err
	}
	if g.getView().ResyncSequence < lease.RestoreSequence {
		if err := g.device.ResyncGroup(ctx, g.id); err != nil {
			return err
		}
	}
	for {
		// A reinstated user leaves RemovedUsers by rejoining, so the list holds only for the epoch that precedes the call.
		epoch := g.getView().Epoch
		current, err := g.callLeaseRepair(ctx, &korvelv1.LeaseRepairRequest{OnlyForRebuild: true})
		if err != nil || current.GetRestoreSequence() != lease.RestoreSequence {
			return err // The term may have ended meanwhile, and the next holder may have finished.
		} else if len(current.RemovedUsers) == 0 {
			break
		}
		plan := commitPlan{
			remove: current.RemovedUsers, needsPath: true, authenticatedData: []byte(repeatedRemovalsLabel),
			isObsolete: func(view groupstate.State) bool { return view.Epoch != epoch },
		}
		if _, err := g.submitUntilAccepted(ctx, plan, g.ensureCurrentWithoutRepair); err != nil {
			return err
		}
	}
	leaves, err := g.listLeaves(ctx)
	if err != nil {
		return err
	} else if err := g.replaceUnchangedLeaves(ctx, leaves); err != nil {
		return err
	}
	return g.finishRebuild(ctx, lease.RestoreSequence)
}

// defersEvictions reports whether the commit of plan omits the service's proposals, which the service then repeats.
// A restored leaf may precede its user's recovery, so that no device has its escrow key. The rebuild must therefore
// try a Welcome before any eviction (P7). Removals and replacements do not rely on NeedsRebuildCheck.
func (t *transaction) defersEvictions(plan commitPlan) bool {
	if !groupstate.IsLaterIncarnation(t.Sequence, 0) || plan.finishesRebuild || plan.onlyEndsEpoch {
		return false
	}
	return len(plan.remove)+len(plan.replace) > 0 || t.group.getView().NeedsRebuildCheck()
}

// finishRebuild commits the evictions that the service proposes for the members who got no Welcome, and then its key
// updates. The evicted users read the next messages from escrow when they rejoin.
func (g *group) finishRebuild(ctx context.Context, restoreSequence uint64) error {
	for attemptCount := 0; ; attemptCount++ {
		plan := commitPlan{needsPath: true, finishesRebuild: true, authenticatedData: []byte(escrow.RebuildLabel)}
		response, err := g.callLeaseRepair(ctx, &korvelv1.LeaseRepairRequest{Release: true, RebuiltSequence: restoreSequence})
		if keyUpdate := response.GetKeyUpdate(); len(keyUpdate) > 0 {
			plan.authenticatedData = keyUpdate
			err = g.checkKeyUpdate(keyUpdate)
		} else if failure.HasCode(err, korvelv1.Error_REBUILD_REQUIRED) {
			err = backoff.Sleep(ctx, backoff.ComputeDelay(attemptCount, session.MaxConflictDelay))
		} else {
			return err
		}
		if err != nil {
			return err
		} else if err := g.fetchRecords(ctx, foregroundFetchBytes); err != nil {
			return err
		}
		_, err = g.submitUntilAccepted(ctx, plan, g.ensureCurrentWithoutRepair)
		if err != nil && !failure.HasCode(err, korvelv1.Error_REBUILD_REQUIRED) { // A recovery can outdate a key update.
			return err
		}
	}
}

// checkKeyUpdate keeps a proxy from choosing the authenticated data of this device's commit.
func (g *group) checkKeyUpdate(keyUpdate []byte) error {
	return g.updateActive(func(t *transaction) error {
		if len(escrow.VerifyKeyUpdate(keyUpdate, t.mls.Context())) == 0 {
			return fmt.Errorf("%w: key_update is not signed by the service for group %s", failure.ErrInvalidResponse, g.id)
		}
		return nil
	})
}
