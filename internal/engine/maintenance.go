package engine

import (
	"context"
	"errors"
	"time"

	"korvel.example/korvel/internal/engine/groupstate"
	"korvel.example/korvel/internal/engine/handshake"
)

const (
	maintenanceInterval = groupstate.MaxTimerDelay
	// firstMaintenanceDelay lets a device that is only woken briefly delete its secrets too.
	firstMaintenanceDelay = 5 * time.Second
)

// runMaintenance is the background work that resyncs, rejoins after an eviction, commits the service's
// proposals and updates the own leaf, each when it is due.
func (g *group) runMaintenance(ctx context.Context) error {
	isObsolete := func(view groupstate.State) bool {
		return !view.IsMaintenanceDue(g.device.session.Clock().ReadTime().UnixMilli(), g.device.account.GetRevocationCount())
	}
	// A group that lacks records is scheduled again after their download. The commit would fetch them instead.
	mayStart := func() bool { return !isObsolete(g.GetView()) && g.GetReceivedSequence() >= g.GetView().Head }
	if err := g.device.session.WaitUntilResumed(ctx); err != nil || !mayStart() {
		return err
	}
	return g.device.session.RunDeferred(ctx, func(ctx context.Context) (err error) {
		plan := handshake.Plan{IsObsolete: isObsolete}
		// Many members commit the service's proposals. The losers would each get a turn, and leave it unused.
		if view := g.GetView(); view.IsActive() && view.RepairTime != 0 {
			plan.OnlyEndsEpoch, plan.IsMaintenance = true, true
			plan.IsObsolete = func(later groupstate.State) bool { return later.Epoch > view.Epoch || isObsolete(later) }
		}
		if mayStart() {
			_, err = g.commit(ctx, plan)
		}
		return err
	})
}

// runMaintenance is the device's only periodic work. It holds a timer, but no goroutine, between runs.
func (d *Device) runMaintenance(ctx context.Context) error {
	defer d.startMaintenanceTimer(maintenanceInterval)
	for _, g := range d.getGroups() {
		g.HandleEvent(groupstate.IntervalElapsed{})
		g.Schedule()
	}
	if err := d.session.WaitUntilResumed(ctx); err != nil {
		return err
	}
	d.session.ScheduleTask(&d.consumedSecrets.task, d.dropUnneededSecrets)
	return d.account.MaintainKeyring(ctx)
}

// finishAccountWork does the background work that a device would miss if it closed now. Only the end of ctx is an
// error, because the background repeats that work.
func (d *Device) finishAccountWork(ctx context.Context) error {
	if err := d.account.FinishInnerWork(ctx); err != nil {
		d.config.Logger.Warn("maintaining the inner group failed", "error", err)
	}
	if err := errors.Join(d.dropUnneededSecrets(ctx), d.account.MaintainKeyring(ctx)); err != nil {
		d.config.Logger.Warn("maintaining the keyring failed", "error", err)
	}
	d.account.FinishUpload(ctx)
	return context.Cause(ctx)
}

func (d *Device) startMaintenanceTimer(interval time.Duration) {
	if d.config.SelfUpdateInterval > 0 {
		interval = min(interval, d.config.SelfUpdateInterval)
	}
	d.session.ScheduleMaintenance(interval)
}
