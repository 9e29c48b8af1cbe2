package engine

import "context"

// GetBacklogSequences returns the sequence up to which the device has applied or queued a group's log, and
// the head that it knows.
func (d *Device) GetBacklogSequences(id GroupID) (received, head uint64) {
	g := d.groups.Find(id)
	return g.GetQueuedSequence(), g.GetView().Head
}

// MaintainConsumedSecrets is that step of a maintenance run.
func (d *Device) MaintainConsumedSecrets(ctx context.Context) error {
	return d.groups.DropUnneededSecrets(ctx)
}

// HasConsumedSecrets reports whether the keyring keeps a consumed secret of a sibling.
func (d *Device) HasConsumedSecrets() bool { return !d.keyring.ListConsumedSecrets().IsEmpty() }
