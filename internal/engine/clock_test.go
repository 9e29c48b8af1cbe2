package engine

import (
	"context"
	"time"
)

// AdvanceEpochAges makes every derivation epoch older by duration, then runs the maintenance.
func (d *Device) AdvanceEpochAges(ctx context.Context, duration time.Duration) error {
	d.account.mutex.Lock()
	for id := range d.account.stored.EpochStartUnixMs {
		d.account.stored.EpochStartUnixMs[id] -= duration.Milliseconds()
	}
	for _, element := range d.account.stored.EpochChain {
		element.RetentionClockMs -= duration.Milliseconds()
	}
	d.account.mutex.Unlock()
	return d.runMaintenance(ctx)
}
