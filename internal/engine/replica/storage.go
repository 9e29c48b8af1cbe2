package replica

import (
	"fmt"
	"math/bits"
	"slices"

	"korvel.example/korvel/device/store"
	"korvel.example/korvel/internal/engine/api"
	"korvel.example/korvel/internal/engine/failure"
	"korvel.example/korvel/internal/engine/groupstate"
	"korvel.example/korvel/internal/engine/persist"
	"korvel.example/korvel/internal/engine/storepb"
	"korvel.example/korvel/mls"
)

const (
	// maxInlineLeaves is the largest tree that is stored whole with each change.
	maxInlineLeaves = 8
	chunkBytes      = 16 << 10
)

// storedTree describes a tree in the store: a snapshot in chunks, which load on demand, and deltas.
// The deltas merge like the digits of a binary counter, so after k saves a load reads O(log k) of
// them and a save has written O(log k) paths, amortised. A storedTree is immutable.
type storedTree struct {
	snapshotBytes int64
	counter       uint64
	// versions holds the snapshot's tree, then the tree after each delta.
	versions []treeVersion
	reader   *chunkReader
}

type treeVersion struct {
	tree *mls.Tree
	// deltaBytes is the total size of the deltas that lead to tree.
	deltaBytes int64
}

func formatTreeKey(prefix string, id api.GroupID, index int) string {
	return fmt.Sprintf("%s%s/%04x", prefix, id, index)
}

func countChunks(snapshotBytes int64) int {
	return int((snapshotBytes + chunkBytes - 1) / chunkBytes)
}

// AdoptStoredProgress takes the group's row of the store.
func (r *Replica) AdoptStoredProgress(stored *storepb.Progress) {
	view := r.HandleEvent(groupstate.ProgressStored{Progress: groupstate.DecodeProgress(stored)})
	if view.IsActive() && groupstate.IsLaterIncarnation(view.Sequence, 0) {
		r.HandleEvent(groupstate.RestoreSurvived{}) // The store does not record whether the rebuild has finished.
	}
}

func (r *Replica) loadState() error {
	value, err := r.pool.writer.Get(persist.StatePrefix + r.ID.String())
	if err != nil {
		return err
	}
	var stored storepb.GroupState
	if err := stored.UnmarshalVT(value); err != nil {
		return err
	}
	state := secretState{proposals: stored.Proposals, sentMessages: stored.SentMessages, earlierRecoveryKey: stored.RecoveryKey}
	var tree *mls.Tree
	if len(stored.InlineTree) > 0 {
		tree, err = mls.LoadTree(r.pool.mlsConfig, stored.InlineTree)
	} else {
		state.tree = &storedTree{snapshotBytes: stored.SnapshotBytes, counter: stored.DeltaCounter}
		tree, err = r.loadTree(state.tree)
	}
	if err != nil {
		return err
	}
	if state.mls, err = mls.LoadGroup(r.pool.mlsConfig, stored.MlsState, tree); err == nil {
		// Format version 1 stored proposals without verifying them.
		state.proposals = slices.DeleteFunc(state.proposals, func(body []byte) bool {
			_, err := VerifyServiceRemove(state.mls, body)
			return err != nil && !failure.IsTransient(err)
		})
		r.secrets.secretState = state
	}
	return err
}

// loadTree fills stored.versions and returns the newest tree.
func (r *Replica) loadTree(stored *storedTree) (*mls.Tree, error) {
	stored.reader = &chunkReader{replica: r, chunkCount: countChunks(stored.snapshotBytes)}
	tree, err := mls.OpenTree(r.pool.mlsConfig, stored.reader, stored.snapshotBytes)
	if err != nil {
		return nil, err
	}
	stored.versions = []treeVersion{{tree: tree}}
	for index := range bits.OnesCount64(stored.counter) {
		delta, err := r.pool.writer.Get(formatTreeKey(persist.DeltaPrefix, r.ID, index))
		if err != nil {
			return nil, err
		}
		if tree, err = tree.ApplyDelta(delta); err != nil {
			return nil, err
		}
		stored.versions = append(stored.versions, treeVersion{tree, stored.versions[index].deltaBytes + int64(len(delta))})
	}
	return tree, nil
}

// stateEncoder collects the store changes of one transaction.
type stateEncoder struct {
	*Transaction
	stored  storepb.GroupState
	changes []store.Change
}

// encodeChanges returns the changes that store t. After writing a snapshot it clears t.secretState,
// so that the next use loads only the subtrees that it needs.
func (t *Transaction) encodeChanges() ([]store.Change, error) {
	if t.replica.pool.writer == nil {
		return nil, nil
	}
	e, name := stateEncoder{Transaction: t}, t.replica.ID.String()
	progress := t.Encode()
	e.changes = append(t.removalChanges, persist.EncodeChange(persist.ProgressPrefix+name, progress))
	if !t.IsNew() && t.replica.GetView().IsNew() {
		e.changes = append(e.changes, store.Change{Key: persist.TransferPrefix + name})
	}
	e.encodeLostTree()
	if err := e.encodeRecoveryState(); err != nil {
		return nil, err
	}
	if t.mls == nil {
		e.deleteTree()
		return append(e.changes, store.Change{Key: persist.StatePrefix + name}), nil
	}
	if err := e.encodeTree(t.mls.Tree()); err != nil {
		return nil, err
	}
	e.stored.MlsState, e.stored.Proposals, e.stored.SentMessages = t.mls.MarshalState(), t.proposals, t.sentMessages
	e.stored.Progress = progress
	e.stored.RecoveryKey = t.earlierRecoveryKey
	if t.tree != nil {
		e.stored.SnapshotBytes, e.stored.DeltaCounter = t.tree.snapshotBytes, t.tree.counter
	} else if e.stored.SnapshotBytes > 0 {
		t.secretState = secretState{}
	}
	return append(e.changes, persist.EncodeChange(persist.StatePrefix+name, &e.stored)), nil
}

func encodeProgress(id api.GroupID, progress groupstate.Progress) store.Change {
	return persist.EncodeChange(persist.ProgressPrefix+id.String(), progress.Encode())
}

func (e *stateEncoder) encodeTree(tree *mls.Tree) error {
	if e.tree != nil {
		if isStored, err := e.encodeDelta(tree); isStored || err != nil {
			return err
		}
	}
	snapshot, err := tree.MarshalSnapshot()
	if err != nil {
		return err
	}
	e.deleteTree()
	if tree.LeafCount() <= maxInlineLeaves {
		e.stored.InlineTree = snapshot
		return nil
	}
	e.stored.SnapshotBytes = int64(len(snapshot))
	for index, chunk := range slices.Collect(slices.Chunk(snapshot, chunkBytes)) {
		e.changes = append(e.changes, store.Change{Key: formatTreeKey(persist.ChunkPrefix, e.replica.ID, index), Value: chunk})
	}
	return nil
}

// encodeDelta stores tree as a delta, unless the deltas would outweigh the snapshot.
func (e *stateEncoder) encodeDelta(tree *mls.Tree) (isStored bool, err error) {
	versions := e.tree.versions
	if slices.Equal(versions[len(versions)-1].tree.Hash(), tree.Hash()) {
		return true, nil
	}
	deltaCount := bits.OnesCount64(e.tree.counter + 1)
	base := versions[deltaCount-1]
	delta, err := tree.MarshalDelta(base.tree)
	version := treeVersion{tree, base.deltaBytes + int64(len(delta))}
	if err != nil || version.deltaBytes > e.tree.snapshotBytes {
		return false, err
	}
	e.deleteKeys(persist.DeltaPrefix, deltaCount, len(versions)-1)
	e.changes = append(e.changes, store.Change{Key: formatTreeKey(persist.DeltaPrefix, e.replica.ID, deltaCount-1), Value: delta})
	e.tree = &storedTree{e.tree.snapshotBytes, e.tree.counter + 1, append(versions[:deltaCount:deltaCount], version), e.tree.reader}
	return true, nil
}

func (e *stateEncoder) deleteTree() {
	if e.tree != nil {
		e.deleteKeys(persist.ChunkPrefix, 0, countChunks(e.tree.snapshotBytes))
		e.deleteKeys(persist.DeltaPrefix, 0, len(e.tree.versions)-1)
		e.tree = nil
	}
}

func (e *stateEncoder) deleteKeys(prefix string, start, end int) {
	for index := start; index < end; index++ {
		e.changes = append(e.changes, store.Change{Key: formatTreeKey(prefix, e.replica.ID, index)})
	}
}
