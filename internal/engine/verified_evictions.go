package engine

import (
	"bytes"
	"cmp"
	"fmt"
	"maps"
	"slices"

	"korvel.example/korvel/device/store"
	"korvel.example/korvel/internal/engine/failure"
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
func (t *transaction) updateEvictions(change func(escrow.Evictions)) error {
	return t.reportEvictions(func(evictions escrow.Evictions) []inbox.MemberChange { change(evictions); return nil })
}

// reportEvictions is updateEvictions that also emits the result of change, in the same write.
func (t *transaction) reportEvictions(change func(escrow.Evictions) []inbox.MemberChange) (err error) {
	g, writer := t.group, t.group.device.writer
	key, encoded, stored := persist.FormerMembersPrefix+g.id.String(), g.escrow.encodedEvictions, &escrowpb.VerifiedEvictions{}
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
		g.escrow.encodedEvictions = write.Value
	}
	if len(changes) > 0 {
		event := inbox.Event{Kind: inbox.EventMembersChanged, Group: g.id, Sequence: t.Sequence, Epoch: t.Epoch, Changes: changes}
		g.device.inbox.Publish([]store.Change{write}, []inbox.Event{event})
	} else if writer != nil && !bytes.Equal(write.Value, encoded) {
		writer.Enqueue([]store.Change{write})
	}
	return nil
}

// recordEvictions takes the verified commit that ends t.epoch. Its write precedes the transaction's, and a
// replay repeats it.
func (t *transaction) recordEvictions(summary *mls.CommitSummary) {
	if !t.IsActive() || !escrow.AffectsEvictions(summary) {
		return
	}
	epoch := t.Epoch + 1
	t.group.escrow.lastChangeEpoch = epoch
	err := t.updateEvictions(func(evictions escrow.Evictions) { evictions.ApplyCommit(t.mls.Context(), summary, epoch) })
	if err != nil {
		t.group.device.session.Stop(err)
	}
}

// selectEvictions adds verified, which must hold in the current epoch, to the stored evictions. It returns
// those of users that cover epoch, and the other users who have no leaf.
func (t *transaction) selectEvictions(epoch uint64, users []string, verified escrow.Evictions) (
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

// reportRecipients emits MemberEvicted for those of recipients who get their first deposit from this device.
// It returns mls.ErrWrongEpoch if a commit may have ended one of those evictions since v has verified them.
func (t *transaction) reportRecipients(v *evictionVerifier, recipients escrow.Evictions) error {
	if !bytes.Equal(t.mls.EpochAuthenticator(), v.state.EpochAuthenticator()) {
		_, users, err := t.selectEvictions(v.epoch, slices.Collect(maps.Keys(recipients)), nil)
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
			t.group.escrow.hasReportedEvictions.Store(true)
		}
		return changes
	})
}
