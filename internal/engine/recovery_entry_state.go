package engine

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

// recoveryState is what a device keeps after a commit that it could not follow, until its next join or removal. It holds
// no init secret. It is immutable.
type recoveryState struct {
	key *storepb.RecoveryKey
	// follower has applied that commit.
	follower *mls.TreeFollower
}

// buildRecoveryState returns nil if no recovery entry could serve the device after the commit in record.
func (t *transaction) buildRecoveryState(record *korvelv1.Record) (*recoveryState, error) {
	d := t.group.device
	if !t.hasRecoveryKey() || record.User == d.User() { // A sibling's commit is repaired by a new leaf.
		return nil, nil
	}
	commit, proposals, err := d.config.Shared.parseCommitRecord(record, t.proposals)
	if err != nil {
		return nil, nil //nolint:nilerr // The device resyncs instead.
	}
	follower, operation, err := d.keyring.FollowTree(t.mls, commit, proposals)
	if failure.IsTransient(err) {
		return nil, err
	} else if err != nil {
		return nil, nil
	}
	if operation != nil {
		t.operations = append(t.operations, operation)
	}
	return &recoveryState{t.getRecoveryKey(), follower}, nil
}

// keepRecoveryState follows the loss of the secrets at record. state may be nil.
func (t *transaction) keepRecoveryState(state *recoveryState, record *korvelv1.Record) {
	if t.recovery = state; state == nil {
		return
	}
	if head := t.group.getView().Head; head > record.Sequence { // The repair may be in the log already.
		t.group.handleEvent(groupstate.KeyTableReported{Sequence: head})
	}
}

// encodeRecoveryState moves a new recoveryState to the store, and deletes the stored one when the group is no longer lost.
func (e *stateEncoder) encodeRecoveryState() error {
	key := persist.RecoveryPrefix + e.group.id.String()
	if !e.IsLost() && e.group.getView().IsLost() {
		e.changes = append(e.changes, store.Change{Key: key})
	}
	if e.recovery == nil {
		return nil
	}
	tree, err := e.recovery.follower.Public().Tree().MarshalSnapshot()
	stored := &storepb.RecoveryState{Key: e.recovery.key, Follower: e.recovery.follower.MarshalState(), Tree: tree}
	e.changes, e.recovery = append(e.changes, persist.EncodeChange(key, stored)), nil
	return err
}

// loadRecoveryState returns nil if the group has none.
func (g *group) loadRecoveryState() (*recoveryState, error) {
	d := g.device
	if d.writer == nil {
		g.secrets.mutex.Lock()
		defer g.secrets.mutex.Unlock()
		return g.secrets.recovery, nil
	}
	encoded, err := d.writer.FindIntact(persist.RecoveryPrefix + g.id.String())
	if encoded == nil {
		return nil, err
	}
	state, err := decodeRecoveryState(d.mlsConfig, encoded)
	if err != nil {
		return nil, failure.MarkUnusable(fmt.Errorf("decoding the recovery state of group %s: %w", g.id, err))
	}
	return state, nil
}

func decodeRecoveryState(config *mls.Config, encoded []byte) (*recoveryState, error) {
	stored := &storepb.RecoveryState{}
	if err := stored.UnmarshalVT(encoded); err != nil {
		return nil, err
	}
	tree, err := mls.LoadTree(config, stored.Tree)
	if err != nil {
		return nil, err
	}
	follower, err := mls.LoadTreeFollower(config, stored.Follower, tree)
	return &recoveryState{stored.Key, follower}, err
}
