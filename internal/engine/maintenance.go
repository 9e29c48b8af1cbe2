package engine

import (
	"context"
	"time"

	"korvel.example/korvel/internal/engine/groupstate"
)

const (
	maintenanceInterval = groupstate.MaxTimerDelay
	// firstMaintenanceDelay lets a device that is only woken briefly delete its secrets too.
	firstMaintenanceDelay = 5 * time.Second
)

// runMaintenance is the device's only periodic work. It holds a timer, but no goroutine, between runs.
func (d *Device) runMaintenance(ctx context.Context) error {
	defer d.startMaintenanceTimer(maintenanceInterval)
	d.groups.HandleInterval()
	if err := d.session.WaitUntilResumed(ctx); err != nil {
		return err
	}
	d.groups.ScheduleSecretDeletion()
	return d.account.MaintainKeyring(ctx)
}

func (d *Device) startMaintenanceTimer(interval time.Duration) {
	if d.config.SelfUpdateInterval > 0 {
		interval = min(interval, d.config.SelfUpdateInterval)
	}
	d.session.ScheduleMaintenance(interval)
}
