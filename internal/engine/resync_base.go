package engine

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

// errUnusableBase reports that the base tree is damaged, or that the device has deleted it since the request.
var errUnusableBase = errors.New("device: the tree patch cannot be applied")

// resyncBase is the device's latest tree of a group. A resync downloads only a patch against it, so a thief who
// forces a resync in every group hardly delays the revocation (P3). The zero value is no tree.
type resyncBase struct {
	epoch    uint64
	treeHash []byte
	// loadDictionary is called after the reply, so that requests in flight hold no encoded tree.
	loadDictionary func() ([]byte, error)
}

// findResyncBase ignores errors, because a resync must also replace a state that is damaged.
func (g *group) findResyncBase(ctx context.Context) (base resyncBase) {
	_ = g.compute(ctx, func(t *transaction) error {
		if tree := t.mls.Tree(); tree.MemberCount() >= treepatch.MinMemberCount {
			base = resyncBase{
				t.Epoch, tree.Hash(),
				func() ([]byte, error) { return treepatch.BuildDictionary(tree, g.device.User()) },
			}
		}
		return nil
	})
	if !g.getView().IsLost() || g.device.writer == nil {
		return base
	}
	lost, _ := g.readLostTree()
	return resyncBase{lost.Epoch, lost.TreeHash, func() ([]byte, error) {
		lost, err := g.readLostTree()
		return lost.Dictionary, err
	}}
}

func (b resyncBase) decodeTree(response *korvelv1.GetGroupInfoResponse) ([]byte, error) {
	if !response.IsTreePatch || b.loadDictionary == nil {
		return korvelv1.DecompressBlock(response.Tree, korvelv1.MaxFrameBytes)
	}
	dictionary, err := b.loadDictionary()
	if err != nil {
		return nil, fmt.Errorf("%w: %w", errUnusableBase, err)
	}
	encodedTree, err := treepatch.Decode(response.Tree, dictionary)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", errUnusableBase, err)
	}
	return encodedTree, nil
}

func (g *group) readLostTree() (*storepb.LostTree, error) {
	lost := &storepb.LostTree{}
	encoded, err := g.device.writer.Find(persist.LostTreePrefix + g.id.String())
	if err != nil {
		return lost, err
	}
	return lost, lost.UnmarshalVT(encoded)
}

// encodeLostTree keeps the public tree of the last state for as long as the group is lost.
func (e *stateEncoder) encodeLostTree() {
	g := e.group
	previous := g.secrets.mls
	if !e.IsLost() && g.getView().IsLost() {
		e.changes = append(e.changes, store.Change{Key: persist.LostTreePrefix + g.id.String()})
	}
	if !e.IsLost() || previous == nil || previous.Tree().MemberCount() < treepatch.MinMemberCount {
		return
	}
	if dictionary, err := treepatch.BuildDictionary(previous.Tree(), g.device.User()); err == nil {
		lost := &storepb.LostTree{Epoch: previous.Epoch(), TreeHash: previous.Tree().Hash(), Dictionary: dictionary}
		e.changes = append(e.changes, persist.EncodeChange(persist.LostTreePrefix+g.id.String(), lost))
	}
}
