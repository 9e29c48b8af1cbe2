package group

import (
	"bytes"
	"fmt"

	"korvel.example/korvel/internal/group/grouppb"
	"korvel.example/korvel/mls"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

// Epoch is the decoded public state of one epoch. It is immutable.
type Epoch struct {
	Row    *grouppb.Epoch
	Public *mls.PublicGroup
}

// EstimateBytes approximates the memory of the epoch with its tree fully decoded and indexed.
func (e *Epoch) EstimateBytes() int {
	const fixedBytes, memberBytes = 2500, 1000
	return fixedBytes + memberBytes*e.Public.Tree().MemberCount()
}

// StoredEpoch is a copy of the rows of one epoch. Reading it and decoding it are separate, so
// that decoding does not delay Apply.
type StoredEpoch struct {
	Row *grouppb.Epoch
	// treeRows is a snapshot followed by deltas.
	treeRows [][]byte
}

// GetEpochRow returns the row of a past or current epoch.
func (v *View) GetEpochRow(id ID, epoch uint64) (*grouppb.Epoch, error) {
	if row := v.getEpochRow(id, epoch); row != nil {
		return row, nil
	}
	return nil, korvelv1.Errorf(korvelv1.Error_EXPIRED, "epoch %d of group %x is no longer retained", epoch, id)
}

// ReadEpoch copies the rows of a past or current epoch.
func (v *View) ReadEpoch(id ID, epoch uint64) (*StoredEpoch, error) {
	row, err := v.GetEpochRow(id, epoch)
	if err != nil {
		return nil, err
	}
	stored := &StoredEpoch{Row: row}
	v.reader.Scan(treeTable.buildNumberKey(id, row.CheckpointEpoch), treeTable.buildNumberKey(id, epoch+1), func(_, value []byte) bool {
		stored.treeRows = append(stored.treeRows, bytes.Clone(value))
		return true
	})
	if expected := epoch - row.CheckpointEpoch + 1; uint64(len(stored.treeRows)) != expected {
		return nil, fmt.Errorf("%w: epoch %d of group %x has %d tree rows, expected %d", ErrUnreadable, epoch, id, len(stored.treeRows), expected)
	}
	return stored, nil
}

// DecodeEpoch rebuilds an epoch without cryptography.
func (a *Admitter) DecodeEpoch(stored *StoredEpoch) (*Epoch, error) {
	tree, err := mls.LoadTree(a.config, stored.treeRows[0])
	for deltas := stored.treeRows[1:]; err == nil && len(deltas) > 0; deltas = deltas[1:] {
		tree, err = tree.ApplyDelta(deltas[0])
	}
	var public *mls.PublicGroup
	if err == nil {
		public, err = mls.LoadPublicGroup(a.config, stored.Row.PublicState, tree)
	}
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrUnreadable, err)
	}
	return &Epoch{Row: stored.Row, Public: public}, nil
}

// encodeTree returns the tree row of next and completes next.Row. It writes a snapshot once the
// deltas since the last one outweigh it, which bounds both the bytes written for a commit,
// amortized, and the bytes read to load an epoch at twice their minimum. previous may be nil.
func encodeTree(previous, next *Epoch) ([]byte, error) {
	if previous != nil {
		delta, err := next.Public.Tree().MarshalDelta(previous.Public.Tree())
		if budget := previous.Row.DeltaBudget - int64(len(delta)); err != nil || budget >= 0 {
			next.Row.CheckpointEpoch, next.Row.DeltaBudget = previous.Row.CheckpointEpoch, budget
			return delta, err
		}
	}
	snapshot, err := next.Public.Tree().MarshalSnapshot()
	next.Row.CheckpointEpoch, next.Row.DeltaBudget = next.Public.Epoch(), int64(len(snapshot))
	return snapshot, err
}

// MarshalPrunedTree encodes the part of the tree that user needs to commit externally.
func (e *Epoch) MarshalPrunedTree(user string, groupInfo []byte) ([]byte, error) {
	info, err := mls.ParseGroupInfo(groupInfo)
	if err != nil {
		return nil, err
	}
	index, _, err := e.Public.Tree().FindLeaf([]byte(user))
	if err != nil {
		return nil, err
	}
	return e.Public.Tree().MarshalPruned(index, info.Signer)
}
