package deviceengine

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"slices"

	"korvel.example/korvel/device/store"
	"korvel.example/korvel/internal/deviceengine/storepb"
	"korvel.example/korvel/mls"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

// The service names the users for whom a sender deposits message keys. The device checks each against
// the removals that it has verified, and tells the application. See journal/eviction-escrow.md.

// formerState is the part of a stored entry that says how a user last lost their leaf.
type formerState uint64

const (
	formerUnseen formerState = iota
	formerRemovedByMember
	formerRemovedByService
	// formerReported: the application has had MemberEvicted since.
	formerReported

	formerStateMask = 3
	// maxFormerMembers lets the service evict a whole group.
	maxFormerMembers = korvelv1.MaxGroupMembers
)

// formerMembers covers the commits since the device's latest join.
type formerMembers struct{ *storepb.FormerMembers }

func hashUser(user string) uint64 {
	digest := sha256.Sum256([]byte(user))
	return binary.BigEndian.Uint64(digest[:]) &^ formerStateMask
}

// indexStates returns the states in entries by hashUser.
func indexStates(entries []uint64) map[uint64]formerState {
	states := make(map[uint64]formerState, len(entries))
	for _, entry := range entries {
		states[entry&^formerStateMask] = formerState(entry & formerStateMask)
	}
	return states
}

// putEntries replaces the entries of the same users.
func (f formerMembers) putEntries(entries []uint64) {
	states := indexStates(entries)
	f.Entries = slices.DeleteFunc(f.Entries, func(entry uint64) bool { return states[entry&^formerStateMask] != formerUnseen })
	f.Entries = append(f.Entries, entries...)
	if excessCount := len(f.Entries) - maxFormerMembers; excessCount > 0 {
		f.Entries, f.IsTruncated = f.Entries[excessCount:], true
	}
}

// selectFormerMembers discards stored if it precedes the latest join: the commits that the device missed
// may have added and evicted any of its users.
func (t *transaction) selectFormerMembers(stored *storepb.FormerMembers) *storepb.FormerMembers {
	if stored == nil || stored.JoinSequence != t.joinSequence {
		return &storepb.FormerMembers{JoinSequence: t.joinSequence}
	}
	return stored
}

func (t *transaction) updateFormerMembers(change func(formerMembers)) error {
	g, writer := t.group, t.group.device.writer
	if writer == nil {
		g.formerMembers = t.selectFormerMembers(g.formerMembers)
		change(formerMembers{g.formerMembers})
		return nil
	}
	key, stored := formerMembersPrefix+g.id.String(), &storepb.FormerMembers{}
	encoded, err := writer.Find(key)
	if err := cmp.Or(err, stored.UnmarshalVT(encoded)); err != nil {
		return fmt.Errorf("%w: loading key %q: %w", ErrStorage, key, err)
	}
	stored = t.selectFormerMembers(stored)
	change(formerMembers{stored})
	writer.Enqueue([]store.Change{encodeChange(key, stored)})
	return nil
}

// recordRemovals takes the changes of a verified commit. Its write precedes the transaction's, and a
// replay repeats it.
func (t *transaction) recordRemovals(changes []MemberChange) {
	var entries []uint64
	for _, change := range changes {
		switch change.Kind {
		case MemberRemoved:
			entries = append(entries, hashUser(change.User)|uint64(formerRemovedByMember))
		case MemberRemovedByService:
			entries = append(entries, hashUser(change.User)|uint64(formerRemovedByService))
		}
	}
	if len(entries) == 0 {
		return
	}
	err := t.updateFormerMembers(func(former formerMembers) { former.putEntries(entries) })
	if err != nil {
		t.group.device.stop(err)
	}
}

// admitEvictedUsers returns which of users may get a deposit of epoch, and reports the new ones to the application.
func (t *transaction) admitEvictedUsers(epoch uint64, users []*korvelv1.EvictedUser) (isAdmitted []bool, err error) {
	d, isAdmitted := t.group.device, make([]bool, len(users))
	for index, user := range users {
		_, leaf, err := t.mls.Tree().FindLeaf([]byte(user.User))
		if err != nil {
			return nil, err
		} else if leaf != nil && epoch < t.epoch {
			return nil, fmt.Errorf("%w: the join of user %q has ended epoch %d", mls.ErrWrongEpoch, user.User, epoch)
		}
		isAdmitted[index] = leaf == nil
	}
	return isAdmitted, t.updateFormerMembers(func(former formerMembers) {
		states := indexStates(former.Entries)
		// A user who leaves the list is reported again on returning to it.
		for index, entry := range former.Entries {
			if formerState(entry&formerStateMask) == formerReported {
				former.Entries[index] = entry&^formerStateMask | uint64(formerRemovedByService)
			}
		}
		var entries []uint64
		event := Event{Kind: EventMembersChanged, Group: t.group.id, Sequence: t.sequence, Epoch: t.epoch}
		for index, user := range users {
			digest := hashUser(user.User)
			switch states[digest] {
			case formerRemovedByMember:
				isAdmitted[index] = false
			case formerUnseen:
				precedesJoin := user.EvictionSequence != 0 && user.EvictionSequence <= t.joinSequence
				isAdmitted[index] = isAdmitted[index] && (precedesJoin || former.IsTruncated)
			}
			if !isAdmitted[index] {
				d.config.Logger.Warn("refusing a deposit for a user who is not evicted", "group", t.group.id, "user", user.User)
				continue
			}
			entries = append(entries, digest|uint64(formerReported))
			if states[digest] != formerReported {
				event.Changes = append(event.Changes, MemberChange{user.User, MemberEvicted})
			}
		}
		if len(event.Changes) > 0 {
			d.publish(nil, []Event{event})
		}
		former.putEntries(entries)
	})
}
