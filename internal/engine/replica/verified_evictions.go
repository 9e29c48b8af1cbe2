package replica

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync/atomic"

	"korvel.example/korvel/device/store"
	"korvel.example/korvel/internal/engine/api"
	"korvel.example/korvel/internal/engine/failure"
	"korvel.example/korvel/internal/engine/groupstate"
	"korvel.example/korvel/internal/engine/inbox"
	"korvel.example/korvel/internal/engine/persist"
	"korvel.example/korvel/internal/protocol/escrow"
	"korvel.example/korvel/internal/protocol/escrow/escrowpb"
	"korvel.example/korvel/mls"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

// The service names the users for whom a sender deposits message keys. The device encrypts those only to the
// signing keys of leaves whose eviction it has verified, and tells the application. See journal/eviction-escrow.md.

// maxStoredEvictions lets the service evict a whole group. Older ones are verified again if it lists them.
const maxStoredEvictions = korvelv1.MaxGroupMembers

// updateEvictions lets change edit the stored evictions. It discards those from before the latest join,
// because the commits that the device missed may have ended any of them.
func (t *Transaction) updateEvictions(change func(escrow.Evictions)) error {
	return t.reportEvictions(func(evictions escrow.Evictions) []inbox.MemberChange { change(evictions); return nil })
}

// reportEvictions is updateEvictions that also emits the result of change, in the same write.
func (t *Transaction) reportEvictions(change func(escrow.Evictions) []inbox.MemberChange) (err error) {
	r, writer := t.replica, t.replica.pool.writer
	key, encoded, stored := persist.FormerMembersPrefix+r.ID.String(), r.evictions.encoded, &escrowpb.VerifiedEvictions{}
	if writer != nil {
		encoded, err = writer.FindIntact(key)
	}
	if err := cmp.Or(err, stored.UnmarshalVT(encoded)); err != nil {
		return fmt.Errorf("%w: loading key %q: %w", failure.ErrStorage, key, err)
	}
	if stored.JoinSequence != t.JoinSequence {
		stored.Evictions = nil
	}
	evictions := escrow.IndexEvictions(stored.Evictions)
	changes := change(evictions)
	list := evictions.List()
	write := persist.EncodeChange(key, &escrowpb.VerifiedEvictions{
		JoinSequence: t.JoinSequence, Evictions: list[max(0, len(list)-maxStoredEvictions):],
	})
	if writer == nil {
		r.evictions.encoded = write.Value
	}
	if len(changes) > 0 {
		event := inbox.Event{Kind: inbox.EventMembersChanged, Group: r.ID, Sequence: t.Sequence, Epoch: t.Epoch, Changes: changes}
		t.replica.pool.inbox.Publish([]store.Change{write}, []inbox.Event{event})
	} else if writer != nil && !bytes.Equal(write.Value, encoded) {
		writer.Enqueue([]store.Change{write})
	}
	return nil
}

// recordEvictions takes the verified commit that ends t.epoch. Its write precedes the transaction's, and a
// replay repeats it.
func (t *Transaction) recordEvictions(summary *mls.CommitSummary) {
	if !t.IsActive() || !escrow.AffectsEvictions(summary) {
		return
	}
	epoch := t.Epoch + 1
	t.replica.evictions.lastChangeEpoch = epoch
	err := t.updateEvictions(func(evictions escrow.Evictions) { evictions.ApplyCommit(t.mls.Context(), summary, epoch) })
	if err != nil {
		t.replica.pool.session.Stop(err)
	}
}

// SelectEvictions adds verified, which must hold in the current epoch, to the stored evictions. It returns
// those of users that cover epoch, and the other users who have no leaf.
func (t *Transaction) SelectEvictions(epoch uint64, users []string, verified escrow.Evictions) (
	selected escrow.Evictions, unverifiedUsers []string, err error,
) {
	var absentUsers []string
	for _, user := range users {
		_, leaf, err := t.mls.Tree().FindLeaf([]byte(user))
		if err != nil {
			return nil, nil, err
		} else if leaf == nil {
			absentUsers = append(absentUsers, user)
		} else if epoch < t.Epoch {
			return nil, nil, fmt.Errorf("%w: the join of user %q has ended epoch %d", mls.ErrWrongEpoch, user, epoch)
		}
	}
	selected = escrow.Evictions{}
	err = t.updateEvictions(func(evictions escrow.Evictions) {
		for _, user := range absentUsers {
			if eviction := verified[user]; eviction != nil {
				eviction.LastDepositEpoch = evictions[user].GetLastDepositEpoch()
				eviction.IsReported, evictions[user] = evictions[user].GetIsReported(), eviction
			}
			if evictions.FindSigningKey(user, epoch) != nil {
				selected[user] = evictions[user]
			} else {
				unverifiedUsers = append(unverifiedUsers, user)
			}
		}
	})
	return selected, unverifiedUsers, err
}

// ReportRecipients emits MemberEvicted for those of recipients who get their first deposit, of epoch, from this device.
// It returns mls.ErrWrongEpoch if a commit may have ended one of those evictions since verifiedState.
func (t *Transaction) ReportRecipients(recipients escrow.Evictions, epoch uint64, verifiedState *mls.Group) error {
	if !bytes.Equal(t.mls.EpochAuthenticator(), verifiedState.EpochAuthenticator()) {
		_, users, err := t.SelectEvictions(epoch, slices.Collect(maps.Keys(recipients)), nil)
		if err != nil {
			return err
		} else if len(users) > 0 {
			return fmt.Errorf("%w: the eviction of user %q is unverified in epoch %d", mls.ErrWrongEpoch, users[0], t.Epoch)
		}
	}
	return t.reportEvictions(func(evictions escrow.Evictions) (changes []inbox.MemberChange) {
		for _, recipient := range recipients.List() {
			stored := cmp.Or(evictions[recipient.User], recipient)
			if !stored.IsReported {
				changes = append(changes, inbox.MemberChange{User: stored.User, Kind: inbox.MemberEvicted})
			}
			evictions[stored.User], stored.IsReported, stored.LastDepositEpoch = stored, true, t.Epoch
			t.replica.evictions.hasReported.Store(true)
		}
		return changes
	})
}

// evictionState is what a Replica knows of evicted users beside their stored row.
type evictionState struct {
	// lastDepositCheck is the latest record of MarkDepositChecked.
	lastDepositCheck atomic.Pointer[api.Position]
	hasReported      atomic.Bool
	// secrets.mutex guards the rest. lastChangeEpoch follows the latest commit that affected an eviction.
	lastChangeEpoch uint64
	// encoded replaces the row of updateEvictions on a device without a store.
	encoded []byte
}

// ErrDepositPending asks for a deposit and MarkDepositChecked before the next record is applied.
var ErrDepositPending = errors.New("device: a deposit must precede the decryption of the record")

// IsDepositPending reports that the application of record would return ErrDepositPending.
func (r *Replica) IsDepositPending(record *korvelv1.Record) bool {
	checked := r.evictions.lastDepositCheck.Load()
	return record.NeedsDeposit &&
		(checked == nil || checked.Epoch != record.Epoch || groupstate.IsLaterIncarnation(record.Sequence, checked.Sequence))
}

// MarkDepositChecked answers ErrDepositPending for record.
func (r *Replica) MarkDepositChecked(record *korvelv1.Record) {
	r.evictions.lastDepositCheck.Store(&api.Position{Sequence: record.Sequence, Epoch: record.Epoch})
}

// loadReportedEvictions resumes the checks after a restart.
func (r *Replica) loadReportedEvictions() error {
	var stored escrowpb.VerifiedEvictions
	encoded, err := r.pool.writer.FindIntact(persist.FormerMembersPrefix + r.ID.String())
	err = cmp.Or(err, stored.UnmarshalVT(encoded))
	r.evictions.hasReported.Store(slices.ContainsFunc(stored.Evictions, (*escrowpb.Eviction).GetIsReported))
	return err
}

// HasReportedEvictions reports that ListEndableEvictions may return one after a commit.
func (r *Replica) HasReportedEvictions() bool { return r.evictions.hasReported.Load() }

// HasChangedEvictions reports that a commit since epoch has affected an eviction.
func (t *Transaction) HasChangedEvictions(epoch uint64) bool {
	return t.replica.evictions.lastChangeEpoch > epoch
}

// ListReportedEvictions returns the first epoch of each eviction that the device has reported as MemberEvicted.
func (t *Transaction) ListReportedEvictions() (map[string]uint64, error) {
	firstEpochs := map[string]uint64{}
	err := t.updateEvictions(func(evictions escrow.Evictions) {
		for user, eviction := range evictions {
			if eviction.IsReported {
				firstEpochs[user] = eviction.FirstEpoch
			}
		}
	})
	return firstEpochs, err
}

// ListEndableEvictions returns the stored evictions that selectEndableEvictions selects.
func (t *Transaction) ListEndableEvictions() (selected escrow.Evictions, err error) {
	err = t.updateEvictions(func(evictions escrow.Evictions) { selected = t.selectEndableEvictions(evictions) })
	return selected, err
}

// selectEndableEvictions returns the reported evictions of users without a leaf, and updates hasReported.
// It omits the users who have a deposit of the current epoch, so that a false answer cannot hide a reader.
func (t *Transaction) selectEndableEvictions(evictions escrow.Evictions) escrow.Evictions {
	selected, hasReportedEvictions := escrow.Evictions{}, false
	for user, eviction := range evictions {
		if !eviction.IsReported {
			continue
		}
		_, leaf, err := t.mls.Tree().FindLeaf([]byte(user))
		hasReportedEvictions = hasReportedEvictions || leaf == nil
		if err == nil && leaf == nil && max(eviction.FirstEpoch, eviction.LastDepositEpoch) < t.Epoch {
			selected[user] = eviction
		}
	}
	t.replica.evictions.hasReported.Store(hasReportedEvictions)
	return selected
}

// ReportEndedEvictions emits MemberRemovedByService for those of candidates who are still endable. Their evictions
// stay stored, so a later deposit would follow another MemberEvicted.
func (t *Transaction) ReportEndedEvictions(candidates escrow.Evictions) error {
	return t.reportEvictions(func(evictions escrow.Evictions) (changes []inbox.MemberChange) {
		for _, eviction := range t.selectEndableEvictions(evictions).List() {
			if earlier := candidates[eviction.User]; earlier != nil && earlier.LastDepositEpoch == eviction.LastDepositEpoch {
				eviction.IsReported = false
				changes = append(changes, inbox.MemberChange{User: eviction.User, Kind: inbox.MemberRemovedByService})
			}
		}
		return changes
	})
}
