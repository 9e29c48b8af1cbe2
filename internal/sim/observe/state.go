package observe

import (
	"context"
	"errors"

	"korvel.example/korvel/internal/engine"
	"korvel.example/korvel/internal/sim/history"
)

// GroupState is a device's position in one group.
type GroupState struct{ Group, Sequence, Epoch, Authenticator uint64 }

// ListGroupStates returns the local state of d in each of groups.
func ListGroupStates(d *engine.Device, groups []engine.GroupID) (states []GroupState) {
	for _, id := range groups {
		if state, err := d.GetGroup(id); err == nil {
			states = append(states, GroupState{GetGroupKey(id[:]), state.Sequence, state.Epoch, history.ComputeDigest(state.EpochAuthenticator)})
		}
	}
	return states
}

// Cursors holds, by group, the last sequence that a device has applied.
type Cursors map[engine.GroupID]uint64

// ReadCursors returns the cursors of groups, or of all groups if that is empty. It omits a group that d
// has left or cannot follow.
func ReadCursors(d *engine.Device, groups []engine.GroupID) Cursors {
	if len(groups) == 0 {
		groups = d.ListGroups()
	}
	cursors := Cursors{}
	for _, id := range groups {
		if state, err := d.GetGroup(id); err == nil && !state.NeedsResync {
			cursors[id] = state.Sequence
		}
	}
	return cursors
}

// NeedsResync reports whether d has postponed a resync of group.
func NeedsResync(d *engine.Device, group engine.GroupID) bool {
	state, err := d.GetGroup(group)
	return err == nil && state.NeedsResync
}

// FinishResync performs a resync that d has postponed, as the use of group would.
func FinishResync(ctx context.Context, d *engine.Device, group engine.GroupID) error {
	for _, runStep := range []func(context.Context, engine.GroupID) error{d.SyncGroup, d.ResyncGroup} {
		if NeedsResync(d, group) {
			if err := runStep(ctx, group); err != nil && !errors.Is(err, engine.ErrNotMember) {
				return err
			}
		}
	}
	return nil
}
