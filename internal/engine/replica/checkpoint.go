package replica

import (
	"cmp"

	"korvel.example/korvel/device/store"
	"korvel.example/korvel/internal/engine/persist"
	"korvel.example/korvel/internal/engine/storepb"
	"korvel.example/korvel/mls"
)

// treeHashPrefix holds, in a checkpoint, the hash of each group's tree in place of the tree.
const treeHashPrefix = "tree-hash/"

// EncodeCheckpoint returns the rows of a group of a closed device without a store. It passes the tree to saveTree.
func (r *Replica) EncodeCheckpoint(saveTree func(*mls.Tree) error) (entries []store.Change, _ error) {
	view, name := r.GetView(), r.ID.String()
	entries = append(entries, encodeProgress(r.ID, view.Progress))
	if view.Membership != nil {
		entries = append(entries, persist.EncodeChange(persist.MembershipPrefix+name, view.Membership))
	}
	if state := r.secrets.secretState; state.mls != nil {
		if err := saveTree(state.mls.Tree()); err != nil {
			return nil, err
		}
		entries = append(entries, store.Change{Key: treeHashPrefix + name, Value: state.mls.Tree().Hash()},
			persist.EncodeChange(persist.StatePrefix+name, &storepb.GroupState{
				MlsState: state.mls.MarshalState(), Proposals: state.proposals, SentMessages: state.sentMessages,
			}))
	}
	return entries, nil
}

// RestoreCheckpoint loads the secrets that EncodeCheckpoint has returned.
func (r *Replica) RestoreCheckpoint(source store.Store, loadTree func(*mls.Config, []byte) (*mls.Tree, error)) error {
	hash, err := source.Get(treeHashPrefix + r.ID.String())
	if hash == nil {
		return err
	}
	var stored storepb.GroupState
	value, err := source.Get(persist.StatePrefix + r.ID.String())
	tree, treeErr := loadTree(r.pool.mlsConfig, hash)
	if err := cmp.Or(err, treeErr, stored.UnmarshalVT(value)); err != nil {
		return err
	}
	r.secrets.secretState = secretState{proposals: stored.Proposals, sentMessages: stored.SentMessages}
	r.secrets.mls, err = mls.LoadGroup(r.pool.mlsConfig, stored.MlsState, tree)
	return err
}

// ExportSecrets returns the state after the record at sequence, in a form that no longer reads the store.
func (r *Replica) ExportSecrets() (state *mls.Group, sequence uint64, err error) {
	err = r.UpdateActive(func(t *Transaction) (err error) {
		state, sequence = t.mls, t.Sequence
		if t.tree != nil {
			_, err = t.mls.Tree().MarshalSnapshot() // This loads every subtree.
		}
		return err
	})
	return state, sequence, err
}

// AdoptBuiltState makes state, which was built offline, that after the record at sequence.
func (r *Replica) AdoptBuiltState(sequence uint64, state *mls.Group, ownLeaf *mls.LeafNode) error {
	return r.Update(func(t *Transaction) error {
		t.Join(sequence, 0, 0) // With epoch 0, the state counts as verified since the creation.
		t.enterEpoch(state, ownLeaf, nil)
		return nil
	})
}
