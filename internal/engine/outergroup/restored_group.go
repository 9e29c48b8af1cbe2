package outergroup

import (
	"context"
	"errors"
	"fmt"
	"time"

	"korvel.example/korvel/internal/engine/api"
	"korvel.example/korvel/internal/engine/failure"
	"korvel.example/korvel/internal/engine/groupclient"
	"korvel.example/korvel/internal/engine/groupstate"
	"korvel.example/korvel/internal/engine/handshake"
	"korvel.example/korvel/internal/engine/replica"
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
	minRebuildPollDelay = 50 * time.Millisecond
)

// scheduleRebuild does not use RepairTime, which a refresh or a resync would clear without a rebuild.
func (g *Group) scheduleRebuild(view groupstate.State) {
	if view.HasRemovedLeaves && view.IsMember() && !g.pool.config.DisableRefresh {
		g.pool.session.ScheduleTask(&g.rebuildTask, g.rebuildInBackground)
	}
}

func (g *Group) rebuildInBackground(ctx context.Context) error {
	view := g.GetView()
	if !view.HasRemovedLeaves {
		return nil
	} else if err := backoff.Sleep(ctx, backoff.DrawJitter(replica.ProposalDelayPerMember*time.Duration(view.MemberCount))); err != nil {
		return err
	}
	err := g.pool.session.RunDeferred(ctx, func(ctx context.Context) (err error) {
		_, err = g.ensureRebuilt(ctx)
		return err
	})
	if err != nil && !errors.Is(err, failure.ErrNotMember) {
		return err
	}
	return g.Update(func(t *replica.Transaction) error {
		// After another restore the task runs again.
		t.HasRemovedLeaves = t.HasRemovedLeaves && groupstate.IsLaterIncarnation(t.Sequence, view.Sequence)
		return nil
	})
}

// wasRestoredAfter reads the group's head, and reports whether a restore has followed sequence.
func (g *Group) wasRestoredAfter(ctx context.Context, sequence uint64) bool {
	return g.Follower.FetchRecords(ctx, 1) == nil && groupstate.IsLaterIncarnation(g.GetView().Head, sequence)
}

// rebuildBeforeCommit precedes an ordinary commit, after which the user's KeyPackages could be too old to
// replace the leaf (I3), so that the rebuild would evict the user.
// A removal does not wait, because the rebuild would give the user a Welcome.
func (g *Group) rebuildBeforeCommit(ctx context.Context, plan handshake.Plan) error {
	view := g.GetView()
	mayFollowRestart := plan.IsMaintenance && groupstate.IsLaterIncarnation(view.Sequence, 0) // Only RepairTime is stored.
	if !view.NeedsRebuildCheck() && !mayFollowRestart || len(plan.Remove) > 0 {
		return nil
	} else if _, err := g.ensureRebuilt(ctx); err != nil {
		return err
	}
	return g.syncLog(ctx)
}

// syncLeaves is sync for a plan that the local tree has refused with cause. A user whose removal a restore has repeated
// keeps a leaf until the rebuild.
func (g *Group) syncLeaves(ctx context.Context, cause error) error {
	if errors.Is(cause, failure.ErrAlreadyMember) && groupstate.IsLaterIncarnation(g.GetView().Sequence, 0) {
		if _, err := g.ensureRebuilt(ctx); err != nil {
			return err
		}
	}
	return g.syncLog(ctx)
}

// ensureRebuilt returns once the group accepts messages after a restore. wasPending is false if it already did.
func (g *Group) ensureRebuilt(ctx context.Context) (wasPending bool, err error) {
	if err := g.rebuildMutex.Lock(ctx); err != nil {
		return false, err
	}
	defer g.rebuildMutex.Unlock()
	defer g.Schedule()
	for attemptCount := 0; ; attemptCount++ {
		lease, err := g.callLeaseRepair(ctx, &korvelv1.LeaseRepairRequest{OnlyForRebuild: true})
		if err == nil && lease.GetRestoreSequence() == 0 {
			g.HandleEvent(groupstate.RebuildFinished{})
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
func (g *Group) wasRebuildInterrupted(ctx context.Context, lease *korvelv1.LeaseRepairResponse, err error) bool {
	missing, isMissing := errors.AsType[*api.MissingLeafError](err)
	return isMissing && missing.User != g.pool.session.User() || errors.Is(err, replica.ErrNotActive) ||
		lease != nil && g.wasRestoredAfter(ctx, lease.RestoreSequence)
}

// rebuildGroup is the work of the holder of lease.
func (g *Group) rebuildGroup(ctx context.Context, lease *korvelv1.LeaseRepairResponse) error {
	if err := g.ensureCurrentWithoutRepair(ctx); err != nil {
		return err
	}
	if g.GetView().ResyncSequence < lease.RestoreSequence {
		if err := g.Resync(ctx); err != nil {
			return err
		}
	}
	for {
		// A reinstated user leaves RemovedUsers by rejoining, so the list holds only for the epoch that precedes the call.
		epoch := g.GetView().Epoch
		current, err := g.callLeaseRepair(ctx, &korvelv1.LeaseRepairRequest{OnlyForRebuild: true})
		if err != nil || current.GetRestoreSequence() != lease.RestoreSequence {
			return err // The term may have ended meanwhile, and the next holder may have finished.
		} else if len(current.RemovedUsers) == 0 {
			break
		}
		plan := handshake.Plan{
			Remove: current.RemovedUsers, NeedsPath: true, AuthenticatedData: []byte(replica.RepeatedRemovalsLabel),
			IsObsolete: func(view groupstate.State) bool { return view.Epoch != epoch },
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

// finishRebuild commits the evictions that the service proposes for the members who got no Welcome, and then its key
// updates. The evicted users read the next messages from escrow when they rejoin.
func (g *Group) finishRebuild(ctx context.Context, restoreSequence uint64) error {
	for attemptCount := 0; ; attemptCount++ {
		plan := handshake.Plan{NeedsPath: true, FinishesRebuild: true, AuthenticatedData: []byte(escrow.RebuildLabel)}
		response, err := g.callLeaseRepair(ctx, &korvelv1.LeaseRepairRequest{Release: true, RebuiltSequence: restoreSequence})
		if keyUpdate := response.GetKeyUpdate(); len(keyUpdate) > 0 {
			plan.AuthenticatedData = keyUpdate
			err = g.checkKeyUpdate(keyUpdate)
		} else if failure.HasCode(err, korvelv1.Error_REBUILD_REQUIRED) {
			err = backoff.Sleep(ctx, backoff.ComputeDelay(attemptCount, session.MaxConflictDelay))
		} else {
			return err
		}
		if err != nil {
			return err
		} else if err := g.Follower.FetchRecords(ctx, groupclient.ForegroundFetchBytes); err != nil {
			return err
		}
		_, err = g.submitUntilAccepted(ctx, plan, g.ensureCurrentWithoutRepair)
		if err != nil && !failure.HasCode(err, korvelv1.Error_REBUILD_REQUIRED) { // A recovery can outdate a key update.
			return err
		}
	}
}

// checkKeyUpdate keeps a proxy from choosing the authenticated data of this device's commit.
func (g *Group) checkKeyUpdate(keyUpdate []byte) error {
	return g.UpdateActive(func(t *replica.Transaction) error {
		if len(escrow.VerifyKeyUpdate(keyUpdate, t.MLS().Context())) == 0 {
			return fmt.Errorf("%w: key_update is not signed by the service for group %s", failure.ErrInvalidResponse, g.ID)
		}
		return nil
	})
}
