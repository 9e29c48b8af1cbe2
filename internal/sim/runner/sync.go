package runner

import (
	"context"
	"fmt"
)

// syncTasksPerCore is high because most of a sync is waiting.
const syncTasksPerCore = 32

// syncNewDevice retries if a group is missing, because the account lists it only after a delay.
func (w *worker) syncNewDevice(ctx context.Context, d *simulatedDevice) error {
	return w.retryCall(ctx, func() error {
		if err := d.Sync(ctx); err != nil {
			return fmt.Errorf("device %d: %w", d.index, err)
		}
		if actual, expected := len(d.ListGroups()), w.plan.Users[d.user].GroupCount; actual < expected {
			return fmt.Errorf("device %d is in %d groups, expected %d", d.index, actual, expected)
		}
		return nil
	})
}
