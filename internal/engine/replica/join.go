package replica

import (
	"cmp"
	"time"

	"korvel.example/korvel/internal/engine/api"
	"korvel.example/korvel/internal/engine/inbox"
	"korvel.example/korvel/internal/engine/storepb"
	"korvel.example/korvel/mls"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
	"korvel.example/korvel/virtualclient"
)

// firstUpdateDelay is the minimum time from a leaf that has a KeyPackage's key to its update.
const firstUpdateDelay = time.Minute

// JoinedState is the device's first state of a membership.
type JoinedState struct {
	virtualclient.Joined
	Sequence uint64
	// PreviousMemberSequence is the user's last record before sequence, which the device may have missed.
	PreviousMemberSequence uint64
	ExternalKey            []byte
	// earlierRecoveryKey, which may be nil, stays the recovery key if ExternalKey is wrong.
	EarlierRecoveryKey *storepb.RecoveryKey
	// Author made the join at UnixMs. Neither is known for a state that a sibling transferred.
	Author string
	UnixMs int64
	// EvictionSequence is not zero if the join ends an eviction.
	EvictionSequence uint64
	// PreviousEpoch, if not nil, is the state that the join's external commit has ended, and so authenticates.
	PreviousEpoch *mls.PublicGroup
	// UnconfirmedEpoch is as in GetJoinResponse.
	UnconfirmedEpoch uint64
	IsWelcome        bool
}

// AdoptJoin makes joined the state, and reports the records before it as a gap.
func (t *Transaction) AdoptJoin(joined *JoinedState) error {
	ownLeaf, err := joined.Group.OwnLeaf()
	if err != nil {
		return err
	}
	mayBeReplacement := joined.PreviousMemberSequence+1 == joined.Sequence
	if t.IsLost() {
		t.ReportGap(joined.Sequence - 1)
	} else {
		t.ReportGap(min(joined.PreviousMemberSequence, joined.Sequence-1))
	}
	t.Join(joined.Sequence, joined.Group.Epoch(), joined.UnconfirmedEpoch)
	t.enterEpoch(joined.Group, ownLeaf, joined.Operation)
	if isWrongExternalKey(t.mls, joined.ExternalKey) {
		t.recordWrongExternalKey(cmp.Or(joined.EarlierRecoveryKey, newMissingRecoveryKey(t.Epoch)))
	}
	if joined.IsWelcome { // Only another user can have made that commit (I3).
		t.AddVerifiedEpoch(t.Epoch)
	}
	if joined.IsWelcome && !mayBeReplacement {
		t.startLeafReport()
	}
	if joined.LastResort {
		t.scheduleSelfUpdate(0, lastResortDelayPerMember)
	}
	t.addEvent(inbox.EventJoined, &korvelv1.Record{Sequence: t.Sequence, Epoch: t.Epoch, User: joined.Author, UnixMs: joined.UnixMs}, nil)
	t.replica.pool.config.Observe(api.Observation{
		Kind: api.ObservedJoin, Group: t.replica.ID, Sequence: t.Sequence, Epoch: t.Epoch, EpochAuthenticator: t.mls.EpochAuthenticator(),
	})
	return nil
}

// RecordUnusableJoin follows the failure, with cause, of the joins up to the sequence latestJoin.
func (t *Transaction) RecordUnusableJoin(latestJoin uint64, cause error) {
	if t.IsLost() {
		t.recordMalformedWelcome(cause)
	} else if latestJoin > t.Sequence {
		// The cursor stays, so the next gap also covers the memberships before this join (P7).
		t.loseSecrets(0)
	}
}

// ImportTransferredState adopts a verified result of ExportTransferredState. imported is nil without usable secrets.
func (t *Transaction) ImportTransferredState(cursor *storepb.TransferredGroup, imported *mls.Group) error {
	for user, sequence := range cursor.SeenRemovals {
		t.rememberRemoval(user, sequence)
	}
	t.Repair.UnrepairedEpoch = cursor.UnrepairedEpoch
	if imported == nil {
		t.ImportCursor(cursor.Sequence, cursor.IsRemoved)
		return nil
	}
	err := t.AdoptJoin(&JoinedState{
		Joined: virtualclient.Joined{Group: imported}, Sequence: cursor.Sequence, UnconfirmedEpoch: cursor.UnconfirmedEpoch,
	})
	if err == nil {
		t.earlierRecoveryKey = cursor.RecoveryKey
		err = t.addProposals(cursor.Proposals...)
	}
	return err
}

// ExportTransferredState returns what a new sibling needs beside the MLS state, with the past epochs from minEpoch on.
func (t *Transaction) ExportTransferredState(minEpoch uint64, seenRemovals map[string]uint64) *storepb.TransferredGroup {
	cursor := &storepb.TransferredGroup{
		Sequence: t.Sequence, Proposals: t.proposals, IsRemoved: t.IsRemoved(), SeenRemovals: seenRemovals,
		RecoveryKey: t.earlierRecoveryKey, UnrepairedEpoch: t.Repair.UnrepairedEpoch, UnconfirmedEpoch: t.Repair.UnconfirmedEpoch,
	}
	if t.IsActive() {
		cursor.PastEpochs = t.mls.MarshalPastEpochs(minEpoch)
	}
	return cursor
}
