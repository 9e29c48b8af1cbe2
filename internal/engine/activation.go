package engine

import (
	"context"

	"korvel.example/korvel/internal/engine/api"
	"korvel.example/korvel/internal/engine/groupclient"
	"korvel.example/korvel/internal/engine/groupstate"
	"korvel.example/korvel/internal/engine/replica"
)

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
			err = g.follower.Join(ctx)
		case groupstate.StepCatchUp:
			err = g.follower.CatchUp(ctx)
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
	if err := g.follower.Join(ctx); err != nil {
		return err
	}
	if g.GetView().IsActive() {
		if err := g.follower.FetchRecords(ctx, groupclient.ForegroundFetchBytes); err != nil {
			return err
		}
	}
	g.HandleEvent(groupstate.HeadVerified{})
	return g.ensureCurrent(ctx)
}
