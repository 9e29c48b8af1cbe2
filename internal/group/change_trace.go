package group

import (
	"bytes"
	"maps"
	"slices"

	"korvel.example/korvel/internal/group/grouppb"
	"korvel.example/korvel/internal/servicepb"
	"korvel.example/korvel/internal/shard"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

const changeIDBytes = 8

type changeKey struct {
	user string
	kind korvelv1.MembershipChange_Kind
}

// changeTrace replays one group's change log to find what a device did, directly or through added users.
type changeTrace struct {
	query *servicepb.ChangeQuery
	id    ID
	// addedUsers holds the users whose latest membership stems from the device.
	addedUsers map[string]bool
	// firstAdditions holds the sequence of the first of those users' successive additions through the device.
	firstAdditions map[string]uint64
	// reinstatedUsers holds the users whose removal through the device an undo has reversed. The value is false if
	// that was the undo of another device.
	reinstatedUsers map[string]bool
	changes         map[changeKey]*korvelv1.MembershipChange
	// changesAtExclusion is nil unless the device's user is out of the group for an unrelated reason.
	// That user sees no later change, and undoes none.
	changesAtExclusion map[changeKey]*korvelv1.MembershipChange
}

// ListChanges answers servicepb.ListChanges.
func (v *View) ListChanges(query *servicepb.ChangeQuery) *korvelv1.ListMembershipChangesResponse {
	page := &korvelv1.ListMembershipChangesResponse{}
	firstGroupID := query.Cursor[:min(len(query.Cursor), len(ID{}))]
	for {
		row, found := v.findFirstChange(query, firstGroupID)
		if !found {
			return page
		}
		for _, change := range v.traceChanges(query, row) {
			if bytes.Compare(servicepb.BuildChangeCursor(change), query.Cursor) > 0 {
				page.Changes = append(page.Changes, change)
			}
			if len(page.Changes) == servicepb.MaxChangesPerPage {
				return page
			}
		}
		firstGroupID = append(row.id[:], 0xff) // No entry number starts with that byte.
	}
}

func (v *View) findFirstChange(query *servicepb.ChangeQuery, firstGroupID []byte) (first changeIndexRow, found bool) {
	v.scanChangeIndex(query, firstGroupID, func(row changeIndexRow) bool {
		first, found = row, true
		return false
	})
	return first, found
}

// ListUsersToExpel returns the users whom query.Undo removes from the group.
func (v *View) ListUsersToExpel(id ID, query *servicepb.ChangeQuery) (users []string) {
	for _, change := range v.listUndoableChanges(id, query) {
		isAddition := change.Kind == korvelv1.MembershipChange_ADDED
		if isAddition && isSelected(change, query.Undo) && hasMembership(v.GetMember(id, change.User)) {
			users = append(users, change.User)
		}
	}
	return users
}

// ListUsersToReinstate returns the users whom query.Undo lets rejoin the group. There are none while an added user
// remains: a user who has left must not get back among those whom they once added.
func (v *View) ListUsersToReinstate(id ID, query *servicepb.ChangeQuery) (users []string) {
	for _, change := range v.listUndoableChanges(id, query) {
		isAddition := change.Kind == korvelv1.MembershipChange_ADDED
		if isAddition && hasMembership(v.GetMember(id, change.User)) {
			return nil
		} else if !isAddition && isSelected(change, query.Undo) {
			users = append(users, change.User)
		}
	}
	slices.Sort(users)
	return slices.Compact(users)
}

// ListSuspectFormerMembers returns the added users who are already removed and whom query.Undo selects, if they can
// still read that membership or no repair has covered their commits.
func (v *View) ListSuspectFormerMembers(id ID, query *servicepb.ChangeQuery) (users []string) {
	row, found := v.findFirstChange(query, id[:])
	if !found || row.id != id {
		return nil
	}
	trace := v.replayChanges(query, row)
	for user := range trace.addedUsers {
		member := v.GetMember(id, user)
		if member.GetState() != korvelv1.Membership_REMOVED ||
			!isSelected(trace.changes[changeKey{user, korvelv1.MembershipChange_ADDED}], query.Undo) {
			continue
		}
		span := trace.findAddedSpan(user, member)
		if len(member.DeviceCommits) > 0 || span != nil && !span.IsUndone {
			users = append(users, user)
		}
	}
	return users
}

func (v *View) listUndoableChanges(id ID, query *servicepb.ChangeQuery) []*korvelv1.MembershipChange {
	row, found := v.findFirstChange(query, id[:])
	if !found || row.id != id {
		return nil
	}
	return slices.DeleteFunc(v.traceChanges(query, row), func(change *korvelv1.MembershipChange) bool {
		return change.State != korvelv1.MembershipChange_UNDOABLE
	})
}

func isSelected(change *korvelv1.MembershipChange, undo *korvelv1.UndoMembershipChangesRequest) bool {
	return undo.All || slices.ContainsFunc(undo.ChangeIds, func(id []byte) bool { return bytes.Equal(id, change.Id) })
}

// traceChanges returns the sorted changes of one group, from the device's entry first on.
func (v *View) traceChanges(query *servicepb.ChangeQuery, first changeIndexRow) []*korvelv1.MembershipChange {
	trace := v.replayChanges(query, first)
	trace.compareWithMembers(v)
	return slices.SortedFunc(maps.Values(trace.changes), servicepb.CompareChanges)
}

// ListFirstAdditions returns Expel.first_undone_sequences for the result of [View.ListUsersToExpel] or
// [View.ListSuspectFormerMembers]. It returns nil if the undo needs an administrator.
func (v *View) ListFirstAdditions(id ID, query *servicepb.ChangeQuery, users []string) (sequences []uint64) {
	if len(users) == 0 {
		return nil
	}
	first, _ := v.findFirstChange(query, id[:])
	trace := v.replayChanges(query, first)
	if trace.isExcluded(v) {
		return nil
	}
	for _, user := range users {
		sequences = append(sequences, trace.firstAdditions[user])
	}
	return sequences
}

func (v *View) replayChanges(query *servicepb.ChangeQuery, first changeIndexRow) *changeTrace {
	trace := &changeTrace{
		query: query, id: first.id, addedUsers: map[string]bool{}, reinstatedUsers: map[string]bool{},
		changes: map[changeKey]*korvelv1.MembershipChange{}, firstAdditions: map[string]uint64{},
	}
	end := shard.ComputePrefixEnd(changeLogTable.buildPrefix(first.id))
	v.reader.Scan(changeLogTable.buildNumberKey(first.id, first.number), end, func(_, value []byte) bool {
		trace.applyEntry(decodeRow[servicepb.ChangeLogEntry](v, value))
		return true
	})
	return trace
}

func (t *changeTrace) isDevice(actor *servicepb.Actor) bool {
	return actor.GetUser() == t.query.User && bytes.Equal(actor.GetDeviceKey(), t.query.DeviceKey)
}

func (t *changeTrace) applyEntry(entry *servicepb.ChangeLogEntry) {
	actor := entry.Actor
	isTraced := t.isDevice(actor) || t.addedUsers[actor.GetUser()]
	for _, user := range entry.RemovedUsers {
		t.applyRemoval(actor, user, isTraced)
	}
	for _, user := range entry.LeavingUsers {
		if change := t.changes[changeKey{user, korvelv1.MembershipChange_REMOVED}]; isTraced && change != nil {
			change.State = korvelv1.MembershipChange_SUPERSEDED
		}
	}
	for _, user := range entry.AddedUsers {
		if isTraced && !t.addedUsers[user] {
			t.firstAdditions[user] = entry.Sequence
		}
		if entry.IsLost && (!isTraced || user == t.query.User) { // It reverses no removal.
			delete(t.addedUsers, user)
		} else {
			t.applyAddition(entry, user, isTraced)
		}
	}
}

// applyAddition takes an entry without an actor for a reinstatement.
func (t *changeTrace) applyAddition(entry *servicepb.ChangeLogEntry, user string, isTraced bool) {
	actor := entry.Actor
	if user == t.query.User {
		t.changesAtExclusion = nil
	} else if isTraced {
		t.addedUsers[user] = true
		t.setChange(actor, changeKey{user, korvelv1.MembershipChange_ADDED}, korvelv1.MembershipChange_UNDOABLE)
		return
	}
	if actor == nil { // The membership keeps its origin, or an added user could end the trace by an undo of their own.
		wasRemoved := t.settleRemovals(user, korvelv1.MembershipChange_UNDONE)
		if wasRemoved {
			t.reinstatedUsers[user] = t.isDevice(entry.UndoneActor)
		}
		return
	}
	delete(t.addedUsers, user)
	t.settleRemovals(user, korvelv1.MembershipChange_SUPERSEDED)
	if change := t.changes[changeKey{user, korvelv1.MembershipChange_ADDED}]; change != nil {
		change.State = korvelv1.MembershipChange_SUPERSEDED
	}
}

// settleRemovals gives state to the removal and the leave of user that are still to be reversed.
func (t *changeTrace) settleRemovals(user string, state korvelv1.MembershipChange_State) (found bool) {
	for kind := korvelv1.MembershipChange_REMOVED; kind <= korvelv1.MembershipChange_LEFT; kind++ {
		if change := t.changes[changeKey{user, kind}]; change.GetState() == korvelv1.MembershipChange_NEEDS_ADD {
			change.State, found = state, true
		}
	}
	return found
}

// hasTheftTime is false if the trace includes what the owner did, so that an added user may be a colleague.
func (t *changeTrace) hasTheftTime() bool { return t.query.SinceUnixMs > 0 }

// applyRemoval leaves user in addedUsers, because one who has only asked to leave can still commit.
func (t *changeTrace) applyRemoval(actor *servicepb.Actor, user string, isTraced bool) {
	key := changeKey{user, korvelv1.MembershipChange_REMOVED}
	if user == actor.GetUser() {
		key.kind = korvelv1.MembershipChange_LEFT
	}
	switch isAdded := t.addedUsers[user]; {
	case isTraced && (!isAdded || !t.hasTheftTime() && key.kind == korvelv1.MembershipChange_REMOVED):
		t.setChange(actor, key, korvelv1.MembershipChange_NEEDS_ADD)
	case isTraced && t.changes[key] == nil:
		t.setChange(actor, key, korvelv1.MembershipChange_SUPERSEDED)
	case actor == nil && isAdded:
		t.changes[changeKey{user, korvelv1.MembershipChange_ADDED}].State = korvelv1.MembershipChange_UNDONE
	case !isTraced: // No undo reverses this removal.
		t.settleRemovals(user, korvelv1.MembershipChange_SUPERSEDED)
		if user == t.query.User && !t.query.IsAdministrator {
			t.changesAtExclusion = maps.Clone(t.changes)
		}
	}
}

func (t *changeTrace) setChange(actor *servicepb.Actor, key changeKey, state korvelv1.MembershipChange_State) {
	change := &korvelv1.MembershipChange{
		Id:      hashAttempt(key.user, t.id[:], []byte{byte(key.kind)})[:changeIDBytes],
		GroupId: t.id[:], User: key.user, Kind: key.kind, State: state, UnixMs: actor.UnixMs,
	}
	if actor.User != t.query.User {
		change.Actor = actor.User
	}
	t.changes[key] = change
}

// findAddedSpan returns the latest span of member, an added user's row or nil, unless a restore has lost the addition.
func (t *changeTrace) findAddedSpan(user string, member *grouppb.Member) *grouppb.Span {
	if spans := member.GetSpans(); len(spans) > 0 && spans[len(spans)-1].FirstSequence >= t.firstAdditions[user] {
		return spans[len(spans)-1]
	}
	return nil
}

func (t *changeTrace) isExcluded(v *View) bool {
	owner := v.GetMember(t.id, t.query.User)
	spans := owner.GetSpans()
	isUndone := len(spans) > 0 && spans[len(spans)-1].IsUndone && !t.query.IsAdministrator
	return (t.changesAtExclusion != nil || isUndone) && !hasMembership(owner)
}

// compareWithMembers corrects the states by what the log omits, such as a deactivation or a cancelled leave.
func (t *changeTrace) compareWithMembers(v *View) {
	isExcluded := t.isExcluded(v)
	if isExcluded && t.changesAtExclusion != nil {
		t.changes = t.changesAtExclusion
	}
	isEmptied, isEmpty := t.isEmptied(v), v.GetGroup(t.id).GetMemberCount() == 0
	for _, change := range t.changes {
		isUndoable := change.State == korvelv1.MembershipChange_UNDOABLE
		needsAdd := change.State == korvelv1.MembershipChange_NEEDS_ADD
		member := v.GetMember(t.id, change.User)
		switch isMember, span := hasMembership(member), t.findAddedSpan(change.User, member); {
		case isUndoable && !isMember && span.GetIsUndone():
			change.State = korvelv1.MembershipChange_UNDONE
		case isUndoable && span != nil && t.hasTheftTime(): // A former member can still download the messages of span.
		case isUndoable && !isMember, needsAdd && isMember:
			change.State = korvelv1.MembershipChange_SUPERSEDED
		case needsAdd && isEmptied && t.hasTheftTime() && member != nil: // A restore can lose the whole membership.
			change.State = korvelv1.MembershipChange_UNDOABLE
		case needsAdd && isEmpty:
			change.State = korvelv1.MembershipChange_GROUP_EMPTY
		}
		if isExcluded && change.State == korvelv1.MembershipChange_UNDOABLE {
			change.State = korvelv1.MembershipChange_NEEDS_ADMINISTRATOR
		}
	}
}

// isEmptied reports that each member with a leaf has it through the device or its undo. The latter do not count,
// because an undo can take several requests, between which the first users rejoin. A user whom the undo of another
// device has reinstated counts even before rejoining.
func (t *changeTrace) isEmptied(v *View) bool {
	otherCount := v.GetGroup(t.id).GetMemberCount()
	users := maps.Clone(t.addedUsers)
	maps.Copy(users, t.reinstatedUsers)
	for user := range users {
		if !t.addedUsers[user] && !t.reinstatedUsers[user] && hasMembership(v.GetMember(t.id, user)) {
			return false
		} else if v.HasLeaf(t.id, user) {
			otherCount--
		}
	}
	return otherCount == 0
}
