package observe

import (
	"context"
	"errors"

	"korvel.example/korvel/device"
	"korvel.example/korvel/internal/sim/history"
)

// GroupState is a device's position in one group.
type GroupState struct{ Group, Sequence, Epoch, Authenticator uint64 }

// ListGroupStates returns the local state of each group of d.
func ListGroupStates(d *device.Device) (states []GroupState) {
	for _, id := range d.ListGroups() {
		if state, err := d.GetGroup(id); err == nil {
			states = append(states, GroupState{GetGroupKey(id[:]), state.Sequence, state.Epoch, history.ComputeDigest(state.EpochAuthenticator)})
		}
	}
	return states
}

// ResyncGroups performs the resyncs that d has postponed, as the use of those groups would.
func ResyncGroups(ctx context.Context, d *device.Device) error {
	for _, id := range d.ListGroups() {
		if state, err := d.GetGroup(id); err == nil && state.NeedsResync {
			if err := d.ResyncGroup(ctx, id); err != nil && !errors.Is(err, device.ErrNotMember) {
				return err
			}
		}
	}
	return nil
}
