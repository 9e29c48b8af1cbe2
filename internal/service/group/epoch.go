package group

import (
	"fmt"
	"math/bits"
	"slices"

	"korvel.example/korvel/internal/service/group/grouppb"
	"korvel.example/korvel/mls"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

// A tree row is a snapshot, at a checkpoint epoch, or a delta. An epoch whose distance from the
// checkpoint is a multiple of 16^k has level k, and its delta spans 16^k epochs. Loading a tree
// therefore reads O(log n) rows: the snapshot and at most 15 deltas of each level.
const (
	deltaLevelBits  = 4
	deltaLevelCount = 4
)

// computeDeltaLevel returns the highest level for the checkpoint itself.
func computeDeltaLevel(distance uint64) int {
	return min(bits.TrailingZeros64(distance)/deltaLevelBits, deltaLevelCount-1)
}

// deltaBases holds, for each level, the tree that the next delta of that level is based on.
type deltaBases [deltaLevelCount]*mls.Tree

func (b *deltaBases) recordTree(tree *mls.Tree, level int) {
	for index := range level + 1 {
		b[index] = tree
	}
}

// Epoch is the decoded public state of one epoch. It is immutable.
type Epoch struct {
	Row    *grouppb.Epoch
	Public *mls.PublicGroup
	bases  deltaBases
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
	treeRows []treeRow
}

type treeRow struct {
	encoded []byte
	level   int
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
	for distance := int64(epoch - row.CheckpointEpoch); distance >= 0; {
		number, level := row.CheckpointEpoch+uint64(distance), computeDeltaLevel(uint64(distance))
		encoded, found := v.getTreeRow(id, number)
		if !found {
			return nil, fmt.Errorf("%w: group %x has no tree row for epoch %d", ErrUnreadable, id, number)
		}
		stored.treeRows = append(stored.treeRows, treeRow{encoded, level})
		distance -= 1 << (level * deltaLevelBits)
	}
	slices.Reverse(stored.treeRows)
	return stored, nil
}

// DecodeEpoch rebuilds an epoch without cryptography.
func (a *Admitter) DecodeEpoch(stored *StoredEpoch) (*Epoch, error) {
	epoch := &Epoch{Row: stored.Row}
	tree, err := mls.LoadTree(a.config, stored.treeRows[0].encoded)
	epoch.bases.recordTree(tree, stored.treeRows[0].level)
	for deltas := stored.treeRows[1:]; err == nil && len(deltas) > 0; deltas = deltas[1:] {
		tree, err = tree.ApplyDelta(deltas[0].encoded)
		epoch.bases.recordTree(tree, deltas[0].level)
	}
	if err == nil {
		epoch.Public, err = mls.LoadPublicGroup(a.config, stored.Row.PublicState, tree)
	}
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrUnreadable, err)
	}
	return epoch, nil
}

// encodeTree returns the tree row of next and completes next. It writes a snapshot once the rows
// since the last one are about twice the size of a new one, so a growing tree needs none.
// previous may be nil.
func encodeTree(previous, next *Epoch) ([]byte, error) {
	const snapshotBytesPerMember = 560
	tree := next.Public.Tree()
	if previous != nil && !isBulkAddition(previous.Public.Tree(), tree) {
		level := computeDeltaLevel(next.Public.Epoch() - previous.Row.CheckpointEpoch)
		delta, err := tree.MarshalDelta(previous.bases[level])
		growth := snapshotBytesPerMember * (tree.MemberCount() - previous.Public.Tree().MemberCount())
		if budget := previous.Row.DeltaBudget + int64(2*growth-len(delta)); err != nil || budget >= 0 {
			next.Row.CheckpointEpoch, next.Row.DeltaBudget, next.bases = previous.Row.CheckpointEpoch, budget, previous.bases
			next.bases.recordTree(tree, level)
			return delta, err
		}
	}
	snapshot, err := tree.MarshalSnapshot()
	next.Row.CheckpointEpoch, next.Row.DeltaBudget = next.Public.Epoch(), int64(len(snapshot))
	next.bases.recordTree(tree, computeDeltaLevel(0))
	return snapshot, err
}

// isBulkAddition reports whether a snapshot, which is decoded lazily, is hardly larger than the delta.
func isBulkAddition(previous, next *mls.Tree) bool {
	const minGrowthFactor = 16
	return next.MemberCount() >= minGrowthFactor*previous.MemberCount()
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

// ListUsers returns the users who have a leaf.
func (e *Epoch) ListUsers() (users []string) {
	_ = e.Public.Tree().VisitLeaves(func(_ mls.LeafIndex, leaf *mls.LeafNode) error { // The tree is in memory.
		users = append(users, parseCredential(leaf.Credential).User)
		return nil
	})
	return users
}
