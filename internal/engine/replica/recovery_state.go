package replica

import (
	"fmt"

	"korvel.example/korvel/device/store"
	"korvel.example/korvel/internal/engine/failure"
	"korvel.example/korvel/internal/engine/groupstate"
	"korvel.example/korvel/internal/engine/persist"
	"korvel.example/korvel/internal/engine/storepb"
	"korvel.example/korvel/mls"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

// RecoveryState is what a device keeps after a commit that it could not follow, until its next join or removal. It holds
// no init secret. It is immutable.
type RecoveryState struct {
	Key *storepb.RecoveryKey
	// Follower has applied that commit.
	Follower *mls.TreeFollower
}

// buildRecoveryState returns nil if no recovery entry could serve the device after the commit in record.
func (t *Transaction) buildRecoveryState(record *korvelv1.Record) (*RecoveryState, error) {
	if !t.HasRecoveryKey() || record.User == t.replica.pool.session.User() { // A sibling's commit is repaired by a new leaf.
		return nil, nil
	}
	commit, proposals, err := t.replica.pool.commits.ParseCommitRecord(record, t.proposals)
	if err != nil {
		return nil, nil //nolint:nilerr // The device resyncs instead.
	}
	follower, operation, err := t.replica.pool.keyring.FollowTree(t.mls, commit, proposals)
	if failure.IsTransient(err) {
		return nil, err
	} else if err != nil {
		return nil, nil
	}
	if operation != nil {
		t.operations = append(t.operations, operation)
	}
	return &RecoveryState{t.getRecoveryKey(), follower}, nil
}

// keepRecoveryState follows the loss of the secrets at record. state may be nil.
func (t *Transaction) keepRecoveryState(state *RecoveryState, record *korvelv1.Record) {
	if t.recovery = state; state == nil {
		return
	}
	if head := t.replica.GetView().Head; head > record.Sequence { // The repair may be in the log already.
		t.replica.HandleEvent(groupstate.KeyTableReported{Sequence: head})
	}
}

// encodeRecoveryState moves a new RecoveryState to the store, and deletes the stored one when the group is no longer lost.
func (e *stateEncoder) encodeRecoveryState() error {
	key := persist.RecoveryPrefix + e.replica.ID.String()
	if !e.IsLost() && e.replica.GetView().IsLost() {
		e.changes = append(e.changes, store.Change{Key: key})
	}
	if e.recovery == nil {
		return nil
	}
	tree, err := e.recovery.Follower.Public().Tree().MarshalSnapshot()
	stored := &storepb.RecoveryState{Key: e.recovery.Key, Follower: e.recovery.Follower.MarshalState(), Tree: tree}
	e.changes, e.recovery = append(e.changes, persist.EncodeChange(key, stored)), nil
	return err
}

// LoadRecoveryState returns nil if the group has none.
func (r *Replica) LoadRecoveryState() (*RecoveryState, error) {
	if r.pool.writer == nil {
		r.secrets.mutex.Lock()
		defer r.secrets.mutex.Unlock()
		return r.secrets.recovery, nil
	}
	encoded, err := r.pool.writer.FindIntact(persist.RecoveryPrefix + r.ID.String())
	if encoded == nil {
		return nil, err
	}
	state, err := decodeRecoveryState(r.pool.mlsConfig, encoded)
	if err != nil {
		return nil, failure.MarkUnusable(fmt.Errorf("decoding the recovery state of group %s: %w", r.ID, err))
	}
	return state, nil
}

func decodeRecoveryState(config *mls.Config, encoded []byte) (*RecoveryState, error) {
	stored := &storepb.RecoveryState{}
	if err := stored.UnmarshalVT(encoded); err != nil {
		return nil, err
	}
	tree, err := mls.LoadTree(config, stored.Tree)
	if err != nil {
		return nil, err
	}
	follower, err := mls.LoadTreeFollower(config, stored.Follower, tree)
	return &RecoveryState{stored.Key, follower}, err
}

const (
	// A lost group keeps up to maxPushedCommits of up to maxPushedCommitBytes each. They usually cover the repair of a
	// malformed commit, for which every connected device would otherwise download the same commits again.
	maxPushedCommits     = 8
	maxPushedCommitBytes = 16 << 10
)

// observeLostRecord takes a record after the cursor of a lost group. The caller holds the mutex.
func (r *Replica) observeLostRecord(record *korvelv1.Record) {
	if record.HasKeyTable {
		r.view.HandleEvent(groupstate.KeyTableReported{Sequence: record.Sequence})
	}
	if record.Kind == korvelv1.Record_COMMIT && len(r.pushedCommits) < maxPushedCommits && record.SizeVT() <= maxPushedCommitBytes {
		r.pushedCommits = append(r.pushedCommits, record)
	}
}

// ListPushedCommits returns the consecutive ones from firstEpoch on.
func (r *Replica) ListPushedCommits(firstEpoch uint64) (commits []*korvelv1.Record) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, record := range r.pushedCommits {
		if record.Epoch == firstEpoch+uint64(len(commits)) {
			commits = append(commits, record)
		}
	}
	return commits
}
