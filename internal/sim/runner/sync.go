package runner

import (
	"context"
	"errors"
	"fmt"
	"sync"

	"korvel.example/korvel/internal/deviceengine"
)

// syncTasksPerCore is high because most of a sync is waiting.
const syncTasksPerCore = 32

// syncRound brings devices up to the heads that groups have at some time after the round began. Only
// the first local member of a group, and any that is behind it, asks the service.
type syncRound struct {
	// heads maps a deviceengine.GroupID to the sequence that a device has reached by asking.
	heads sync.Map
}

// syncDevice has the effect of deviceengine.Device.Sync.
func (r *syncRound) syncDevice(ctx context.Context, d *simulatedDevice) error {
	err := d.SyncAccount(ctx)
	for _, group := range d.ListGroups() {
		if err == nil {
			err = r.syncGroup(ctx, d, group)
		}
	}
	if err != nil {
		return fmt.Errorf("device %d: %w", d.index, err)
	}
	return nil
}

func (r *syncRound) syncGroup(ctx context.Context, d *simulatedDevice, group deviceengine.GroupID) error {
	state, err := d.GetGroup(group)
	if head, isKnown := r.heads.Load(group); isKnown && err == nil && !state.NeedsResync && state.Sequence >= head.(uint64) {
		return nil
	}
	if err = d.SyncGroup(ctx, group); err == nil {
		state, err = d.GetGroup(group)
	}
	if err == nil {
		r.heads.Store(group, state.Sequence)
	} else if errors.Is(err, deviceengine.ErrNotMember) {
		return nil
	}
	return err
}

// syncNewDevice retries if a group is missing, because the account lists it only after a delay.
func (w *worker) syncNewDevice(ctx context.Context, d *simulatedDevice, syncDevice func(context.Context, *simulatedDevice) error) error {
	return w.retryCall(ctx, func() error {
		if err := syncDevice(ctx, d); err != nil {
			return err
		}
		if actual, expected := len(d.ListGroups()), w.plan.Users[d.user].GroupCount; actual < expected {
			return fmt.Errorf("device %d is in %d groups, expected %d", d.index, actual, expected)
		}
		return nil
	})
}

// syncRevokedDevice is syncNewDevice for a device of a revoked user, which syncs its groups in parallel.
func (w *worker) syncRevokedDevice(ctx context.Context, d *simulatedDevice) error {
	return w.syncNewDevice(ctx, d, func(ctx context.Context, d *simulatedDevice) error { return d.Sync(ctx) })
}
