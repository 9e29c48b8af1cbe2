package outergroup

import (
	"context"
	"time"

	"korvel.example/korvel/internal/engine/api"
	"korvel.example/korvel/internal/engine/groupclient"
	"korvel.example/korvel/internal/engine/groupstate"
	"korvel.example/korvel/internal/engine/replica"
	"korvel.example/korvel/internal/platform/backoff"
)

// These bound the wait for the account's index to list a removal, and cover an election.
const (
	maxIndexReadCount = 40
	indexPollInterval = 50 * time.Millisecond
)

// EnsureCurrent makes the group active and applies the known log. If necessary it joins, waits for a
// repair or resyncs.
func (g *Group) EnsureCurrent(ctx context.Context) error {
	return g.activateState(ctx, !g.pool.config.DisableRefresh)
}

// ensureCurrentWithoutRepair is EnsureCurrent for the device that repairs the group.
func (g *Group) ensureCurrentWithoutRepair(ctx context.Context) error {
	return g.activateState(ctx, false)
}

func (g *Group) activateState(ctx context.Context, mayAwaitRepair bool) (err error) {
	var window *sendWindow
	for activation := (groupstate.Activation{MayAwaitRepair: mayAwaitRepair}); err == nil; {
		switch activation.PlanStep(g.GetView()) {
		case groupstate.StepJoin:
			err = g.Follower.Join(ctx)
		case groupstate.StepCatchUp:
			err = g.Follower.CatchUp(ctx)
		case groupstate.StepApplyRemoval:
			err = g.Update((*replica.Transaction).ApplyIndexedRemoval)
		case groupstate.StepAwaitRepair:
			err = g.awaitRepair(ctx)
		case groupstate.StepSyncAccount:
			err = g.syncIndex(ctx)
		case groupstate.StepResync:
			if window == nil {
				window = g.openSendWindow()
				defer g.closeSendWindow()
			}
			err = g.attemptSharedResync(ctx, window, activation.RetryCount)
		case groupstate.StepRefuse:
			return &api.MissingLeafError{User: g.pool.session.User(), Group: g.ID}
		default:
			return nil
		}
	}
	return err
}

// syncIndex reads the account's index, which alone tells an eviction from another removal, but lags behind the log.
func (g *Group) syncIndex(ctx context.Context) error {
	for readCount := 1; ; readCount++ {
		err := g.pool.account.Sync(ctx)
		if err != nil || !g.GetView().IsRemovalUnindexed() || readCount == maxIndexReadCount {
			return err
		}
		if err := backoff.Sleep(ctx, indexPollInterval); err != nil {
			return err
		}
	}
}

// syncLog is EnsureCurrent for the service's head.
func (g *Group) syncLog(ctx context.Context) error {
	if err := g.Follower.Join(ctx); err != nil {
		return err
	}
	if g.GetView().IsActive() {
		if err := g.Follower.FetchRecords(ctx, groupclient.ForegroundFetchBytes); err != nil {
			return err
		}
	}
	g.HandleEvent(groupstate.HeadVerified{})
	return g.EnsureCurrent(ctx)
}
