package outergroup

import (
	"context"

	"korvel.example/korvel/internal/engine/api"
	"korvel.example/korvel/internal/engine/groupclient"
	"korvel.example/korvel/internal/engine/groupstate"
	"korvel.example/korvel/internal/engine/replica"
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
			err = g.pool.account.Sync(ctx)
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
