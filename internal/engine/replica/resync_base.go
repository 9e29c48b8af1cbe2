package replica

import (
	"context"
	"errors"
	"fmt"

	"korvel.example/korvel/device/store"
	"korvel.example/korvel/internal/engine/persist"
	"korvel.example/korvel/internal/engine/storepb"
	"korvel.example/korvel/internal/protocol/treepatch"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

// ErrUnusableBase reports that the base tree is damaged, or that the device has deleted it since the request.
var ErrUnusableBase = errors.New("device: the tree patch cannot be applied")

// ResyncBase is the device's latest tree of a group. A resync downloads only a patch against it, so a thief who
// forces a resync in every group hardly delays the revocation (P3). The zero value is no tree.
type ResyncBase struct {
	Epoch    uint64
	TreeHash []byte
	// loadDictionary is called after the reply, so that requests in flight hold no encoded tree.
	loadDictionary func() ([]byte, error)
}

// FindResyncBase ignores errors, because a resync must also replace a state that is damaged.
func (r *Replica) FindResyncBase(ctx context.Context) (base ResyncBase) {
	_ = r.Compute(ctx, func(t *Transaction) error {
		if tree := t.mls.Tree(); tree.MemberCount() >= treepatch.MinMemberCount {
			base = ResyncBase{
				t.Epoch, tree.Hash(),
				func() ([]byte, error) { return treepatch.BuildDictionary(tree, r.pool.session.User()) },
			}
		}
		return nil
	})
	if !r.GetView().IsLost() || r.pool.writer == nil {
		return base
	}
	lost, _ := r.readLostTree()
	return ResyncBase{lost.Epoch, lost.TreeHash, func() ([]byte, error) {
		lost, err := r.readLostTree()
		return lost.Dictionary, err
	}}
}

// DecodeTree returns the encoded tree of response, which may be a patch against b.
func (b ResyncBase) DecodeTree(response *korvelv1.GetGroupInfoResponse) ([]byte, error) {
	if !response.IsTreePatch || b.loadDictionary == nil {
		return korvelv1.DecompressBlock(response.Tree, korvelv1.MaxFrameBytes)
	}
	dictionary, err := b.loadDictionary()
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrUnusableBase, err)
	}
	encodedTree, err := treepatch.Decode(response.Tree, dictionary)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrUnusableBase, err)
	}
	return encodedTree, nil
}

func (r *Replica) readLostTree() (*storepb.LostTree, error) {
	lost := &storepb.LostTree{}
	encoded, err := r.pool.writer.Find(persist.LostTreePrefix + r.ID.String())
	if err != nil {
		return lost, err
	}
	return lost, lost.UnmarshalVT(encoded)
}

// encodeLostTree keeps the public tree of the last state for as long as the group is lost.
func (e *stateEncoder) encodeLostTree() {
	r := e.replica
	previous := r.secrets.mls
	if !e.IsLost() && r.GetView().IsLost() {
		e.changes = append(e.changes, store.Change{Key: persist.LostTreePrefix + r.ID.String()})
	}
	if !e.IsLost() || previous == nil || previous.Tree().MemberCount() < treepatch.MinMemberCount {
		return
	}
	if dictionary, err := treepatch.BuildDictionary(previous.Tree(), e.replica.pool.session.User()); err == nil {
		lost := &storepb.LostTree{Epoch: previous.Epoch(), TreeHash: previous.Tree().Hash(), Dictionary: dictionary}
		e.changes = append(e.changes, persist.EncodeChange(persist.LostTreePrefix+r.ID.String(), lost))
	}
}
