package engine

import (
	"context"
	"time"

	"korvel.example/korvel/internal/engine/storepb"
)

// AdvanceEpochAges makes every derivation epoch older by duration, then runs the maintenance.
func (d *Device) AdvanceEpochAges(ctx context.Context, duration time.Duration) error {
	d.account.EditStored(func(stored *storepb.Account) {
		for id := range stored.EpochStartUnixMs {
			stored.EpochStartUnixMs[id] -= duration.Milliseconds()
		}
		for _, element := range stored.EpochChain {
			element.RetentionClockMs -= duration.Milliseconds()
		}
	})
	return d.runMaintenance(ctx)
}
