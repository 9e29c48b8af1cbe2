package engine

import (
	"cmp"
	"fmt"

	"korvel.example/korvel/device/store"
	"korvel.example/korvel/internal/engine/failure"
	"korvel.example/korvel/internal/engine/groupstate"
	"korvel.example/korvel/mls"
)

// CreateCheckpoint closes a device that has no store and returns its state, which contains its
// secrets. The trees, which many devices of a process share, are passed to saveTree instead.
func (d *Device) CreateCheckpoint(saveTree func(*mls.Tree) error) ([]store.Change, error) {
	if d.writer != nil {
		return nil, fmt.Errorf("%w: a checkpoint needs Config.Store to be nil", failure.ErrInvalidArgument)
	}
	if err := d.Close(); err != nil {
		return nil, err
	}
	entries, err := d.account.EncodeCheckpoint()
	if err != nil {
		return nil, err
	}
	for _, g := range d.groups.List() {
		rows, err := g.EncodeCheckpoint(saveTree)
		if err != nil {
			return nil, err
		}
		entries = append(entries, rows...)
	}
	return entries, nil
}

// RestoreCheckpoint returns the device of a checkpoint, disconnected and without a store. loadTree
// returns the saved tree that has the given hash. A checkpoint is not a backup: restoring it twice
// repeats the key generations of the messages sent in between.
func RestoreCheckpoint(
	config Config, checkpoint []store.Change, loadTree func(config *mls.Config, hash []byte) (*mls.Tree, error),
) (*Device, error) {
	if config.Store != nil {
		return nil, fmt.Errorf("%w: a checkpoint needs Config.Store to be nil", failure.ErrInvalidArgument)
	}
	source := store.NewMemory()
	if err := cmp.Or(config.applyDefaults(), source.Write(checkpoint)); err != nil {
		return nil, err
	}
	d, err := loadDevice(config, source)
	if err != nil {
		return nil, err
	}
	for _, g := range d.groups.List() {
		// Unlike a backup, a checkpoint is the device's last state.
		g.HandleEvent(groupstate.HeadVerified{})
		if err := g.RestoreCheckpoint(source, loadTree); err != nil {
			return nil, fmt.Errorf("%w: group %s: %w", failure.ErrStorage, g.ID, err)
		}
	}
	return d, nil
}
