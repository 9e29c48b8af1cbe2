package engine

import (
	"cmp"
	"fmt"

	"korvel.example/korvel/device/store"
	"korvel.example/korvel/internal/engine/failure"
	"korvel.example/korvel/internal/engine/groupstate"
	"korvel.example/korvel/internal/engine/persist"
	"korvel.example/korvel/internal/engine/storepb"
	"korvel.example/korvel/mls"
)

// treeHashPrefix holds, in a checkpoint, the hash of each group's tree in place of the tree.
const treeHashPrefix = "tree-hash/"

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
	for _, g := range d.getGroups() {
		view, name := g.getView(), g.id.String()
		entries = append(entries, encodeProgress(g.id, view.Progress))
		if view.Membership != nil {
			entries = append(entries, persist.EncodeChange(persist.MembershipPrefix+name, view.Membership))
		}
		if state := g.secrets.secretState; state.mls != nil {
			if err := saveTree(state.mls.Tree()); err != nil {
				return nil, err
			}
			entries = append(entries, store.Change{Key: treeHashPrefix + name, Value: state.mls.Tree().Hash()},
				persist.EncodeChange(persist.StatePrefix+name, &storepb.GroupState{
					MlsState: state.mls.MarshalState(), Proposals: state.proposals, SentMessages: state.sentMessages,
				}))
		}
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
	for _, g := range d.getGroups() {
		// Unlike a backup, a checkpoint is the device's last state.
		g.handleEvent(groupstate.HeadVerified{})
		if err := g.restoreState(source, loadTree); err != nil {
			return nil, fmt.Errorf("%w: group %s: %w", failure.ErrStorage, g.id, err)
		}
	}
	return d, nil
}

func (g *group) restoreState(source store.Store, loadTree func(*mls.Config, []byte) (*mls.Tree, error)) error {
	hash, err := source.Get(treeHashPrefix + g.id.String())
	if hash == nil {
		return err
	}
	var stored storepb.GroupState
	value, err := source.Get(persist.StatePrefix + g.id.String())
	tree, treeErr := loadTree(g.device.mlsConfig, hash)
	if err := cmp.Or(err, treeErr, stored.UnmarshalVT(value)); err != nil {
		return err
	}
	g.secrets.secretState = secretState{proposals: stored.Proposals, sentMessages: stored.SentMessages}
	g.secrets.mls, err = mls.LoadGroup(g.device.mlsConfig, stored.MlsState, tree)
	return err
}
