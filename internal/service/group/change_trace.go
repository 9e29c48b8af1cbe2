package group

import (
	"bytes"
	"cmp"
	"maps"
	"slices"

	"korvel.example/korvel/internal/cluster/shard"
	"korvel.example/korvel/internal/service/group/grouppb"
	"korvel.example/korvel/internal/service/servicepb"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

type changeKey struct {
	user string
	kind korvelv1.MembershipChange_Kind
}

// changeTrace replays one group's change log to find what a device did, directly or through added users.
type changeTrace struct {
	query *servicepb.ChangeQuery
	id    ID
	// startUnixMs is the time of the first entry, or zero with no time of theft. As since_unix_ms, it gives the same trace.
	startUnixMs int64
	// addedUsers holds the users whose latest membership stems from the device.
	addedUsers map[string]bool
	// firstAdditions holds the sequence of the first of those users' successive additions through the device.
	firstAdditions map[string]uint64
	// earlierRanges holds the memberships through the device that a membership of another origin has followed.
	earlierRanges map[string][]*servicepb.UndoneRange
	// reinstatedUsers holds the users whose removal through the device an undo has reversed. The value is false if
	// that was the undo of another device.
	reinstatedUsers map[string]bool
	// readditions holds the additions of another origin that have followed a removal through the device. They supersede
	// it unless an undo covers them.
	readditions map[string][]*servicepb.ChangeLogEntry
	// firstReadditions holds the sequence of the first of those since the user's latest removal through the device.
	firstReadditions map[string]uint64
	// lostReadditions holds the users for whom a restore has lost such an addition, and thus perhaps a later removal.
	lostReadditions map[string]bool
	changes         map[changeKey]*korvelv1.MembershipChange
	// changesAtExclusion is nil unless the device's user is out of the group for an unrelated reason.
	// That user sees no later change, and undoes none.
	changesAtExclusion map[changeKey]*korvelv1.MembershipChange
	// These describe the latest membership of the device's user: an added user has started it, and a user outside
	// the trace has ended it.
	isOwnerAddedByTrace, isOwnerRemovedByColleague bool
	// foreignChanges are listed as the excluded owner sees them, and are never undone.
	foreignChanges []*korvelv1.MembershipChange
	// isFormerPartner makes every end of the owner's membership an exclusion. See [View.isFormerPartnersGroup].
	isFormerPartner bool
	// coversAllDevices traces each device of the query's user.
	coversAllDevices bool
}

// ListChanges answers servicepb.ListChanges.
func (v *View) ListChanges(query *servicepb.ChangeQuery) *korvelv1.ListMembershipChangesResponse {
	if query.AdditionLimit > 0 {
		return v.listPresentAdditions(query)
	}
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

// ListSuspectFormerMembers returns the added users whom query.Undo selects, with the ended memberships that they can
// still read. A removed user who has none is included if no repair has covered that user's commits.
func (v *View) ListSuspectFormerMembers(id ID, query *servicepb.ChangeQuery) map[string][]*servicepb.UndoneRange {
	row, found := v.findFirstChange(query, id[:])
	if !found || row.id != id {
		return nil
	}
	trace, rangesByUser := v.replayChanges(query, row), map[string][]*servicepb.UndoneRange{}
	isExcluded := trace.isExcluded(v)
	for key, change := range trace.changes {
		if key.kind != korvelv1.MembershipChange_ADDED || !isSelected(change, query.Undo) {
			continue
		}
		member := v.GetMember(id, key.user)
		if ranges := trace.listReadableRanges(v, key.user, member); len(ranges) > 0 && !isExcluded {
			rangesByUser[key.user] = ranges
		} else if trace.addedUsers[key.user] && !hasMembership(member) && len(member.GetDeviceCommits()) > 0 {
			rangesByUser[key.user] = nil
		}
	}
	return rangesByUser
}

// listUndoableChanges omits the addition of a user whose latest membership has another origin.
func (v *View) listUndoableChanges(id ID, query *servicepb.ChangeQuery) []*korvelv1.MembershipChange {
	row, found := v.findFirstChange(query, id[:])
	if !found || row.id != id {
		return nil
	}
	trace := v.replayChanges(query, row)
	trace.compareWithMembers(v)
	changes := slices.SortedFunc(maps.Values(trace.changes), servicepb.CompareChanges)
	return slices.DeleteFunc(changes, func(change *korvelv1.MembershipChange) bool {
		return change.State != korvelv1.MembershipChange_UNDOABLE ||
			change.Kind == korvelv1.MembershipChange_ADDED && !trace.addedUsers[change.User]
	})
}

func isSelected(change *korvelv1.MembershipChange, undo *korvelv1.UndoMembershipChangesRequest) bool {
	return undo.All || slices.ContainsFunc(undo.ChangeIds, func(id []byte) bool {
		return servicepb.GetChangeDigest(id) == servicepb.GetChangeDigest(change.Id)
	})
}

// traceChanges returns the sorted changes of one group, from the device's entry first on.
func (v *View) traceChanges(query *servicepb.ChangeQuery, first changeIndexRow) []*korvelv1.MembershipChange {
	trace := v.replayChanges(query, first)
	trace.compareWithMembers(v)
	changes := slices.AppendSeq(trace.foreignChanges, maps.Values(trace.changes))
	slices.SortFunc(changes, servicepb.CompareChanges)
	return changes
}

// ListFirstAdditions returns Expel.first_undone_sequences for the result of [View.ListUsersToExpel].
// It returns nil if the undo needs an administrator.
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

// replayChanges gives an administrator only the owner's rights over the foreign users of a group from which a colleague
// has removed the owner. A user of unknown organization is foreign. In a former partner's group nobody can undo.
func (v *View) replayChanges(query *servicepb.ChangeQuery, first changeIndexRow) *changeTrace {
	if isFormerPartner, _ := v.isFormerPartnersGroup(first.id, query); isFormerPartner {
		trace := newChangeTrace(first.id, query.CloneVT())
		trace.query.IsAdministrator, trace.isFormerPartner = false, true
		trace.replayLog(v, first.number)
		return trace
	}
	trace, foreignUsers := v.replayEntries(query, first), map[string]bool{}
	for _, user := range trace.listUsersToAuthorize(v) {
		if isForeign, isKnown := v.isForeignUser(first.id, user, query); isForeign || !isKnown {
			foreignUsers[user] = true
			delete(trace.addedUsers, user) // While that user is a member, the group is not emptied.
			if trace.reinstatedUsers[user] {
				trace.reinstatedUsers[user] = false
			}
		}
	}
	if len(foreignUsers) == 0 {
		return trace
	}
	query = query.CloneVT()
	query.IsAdministrator = false
	ownerTrace := v.replayEntries(query, first)
	ownerTrace.compareWithMembers(v)
	maps.DeleteFunc(trace.changes, func(key changeKey, _ *korvelv1.MembershipChange) bool { return foreignUsers[key.user] })
	for key, change := range ownerTrace.changes {
		if foreignUsers[key.user] {
			trace.foreignChanges = append(trace.foreignChanges, change)
		}
	}
	return trace
}

// ListUsersToLookUp returns the users of unknown organization, for the group of query.Undo or else for all groups
// from query.Cursor on.
func (v *View) ListUsersToLookUp(query *servicepb.ChangeQuery) (users []string) {
	if len(query.Organizations) == 0 {
		return nil
	}
	firstGroupID := query.Cursor[:min(len(query.Cursor), len(ID{}))]
	if query.Undo != nil {
		firstGroupID = query.Undo.GroupIds[0]
	}
	for {
		row, found := v.findFirstChange(query, firstGroupID)
		if !found || query.Undo != nil && !bytes.Equal(row.id[:], query.Undo.GroupIds[0]) {
			slices.Sort(users)
			return slices.Compact(users)
		}
		if !hasMembership(v.GetMember(row.id, query.User)) {
			_, partnerUsers := v.isFormerPartnersGroup(row.id, query)
			_, tracedUsers := v.partitionUsers(row.id, v.replayEntries(query, row).listUsersToAuthorize(v), query)
			users = append(append(users, partnerUsers...), tracedUsers...)
		}
		firstGroupID = append(row.id[:], 0xff)
	}
}

// listUsersToAuthorize returns the users of an administrator's trace if a colleague has excluded the owner. It ignores
// the exclusions that an added user can cause, and the owner's own leave, so that adding a foreign user evades no undo.
func (t *changeTrace) listUsersToAuthorize(v *View) (users []string) {
	if len(t.query.Organizations) == 0 || !t.query.IsAdministrator {
		return nil
	}
	owner := v.GetMember(t.id, t.query.User)
	spans := owner.GetSpans()
	isUndoneByColleague := len(spans) > 0 && spans[len(spans)-1].IsUndone && !t.isOwnerAddedByTrace
	if hasMembership(owner) || !t.isOwnerRemovedByColleague && !isUndoneByColleague {
		return nil
	}
	for key := range t.changes {
		users = append(users, key.user)
	}
	return users
}

func (v *View) replayEntries(query *servicepb.ChangeQuery, first changeIndexRow) *changeTrace {
	trace := newChangeTrace(first.id, query)
	trace.replayLog(v, first.number)
	return trace
}

func newChangeTrace(id ID, query *servicepb.ChangeQuery) *changeTrace {
	return &changeTrace{
		query: query, id: id, addedUsers: map[string]bool{}, reinstatedUsers: map[string]bool{},
		changes: map[changeKey]*korvelv1.MembershipChange{}, firstAdditions: map[string]uint64{},
		earlierRanges: map[string][]*servicepb.UndoneRange{}, readditions: map[string][]*servicepb.ChangeLogEntry{},
		firstReadditions: map[string]uint64{}, lostReadditions: map[string]bool{},
	}
}

func (t *changeTrace) replayLog(v *View, firstNumber uint64) {
	end := shard.ComputePrefixEnd(changeLogTable.buildPrefix(t.id))
	v.reader.Scan(changeLogTable.buildNumberKey(t.id, firstNumber), end, func(_, value []byte) bool {
		t.applyEntry(decodeRow[servicepb.ChangeLogEntry](v, value))
		return true
	})
}

func (t *changeTrace) isDevice(actor *servicepb.Actor) bool {
	return actor.GetUser() == t.query.User && (t.coversAllDevices || bytes.Equal(actor.GetDeviceKey(), t.query.DeviceKey))
}

func (t *changeTrace) applyEntry(entry *servicepb.ChangeLogEntry) {
	actor := entry.Actor
	if t.addedUsers[entry.UndoingActor.GetUser()] { // An added user can remove members by revoking and undoing a device of their own.
		actor = entry.UndoingActor
	}
	if t.startUnixMs == 0 && t.hasTheftTime() {
		t.startUnixMs = actor.GetUnixMs()
	}
	isTraced := t.isDevice(actor) || t.addedUsers[actor.GetUser()]
	for _, user := range entry.RemovedUsers {
		t.applyRemoval(actor, user, isTraced, entry.UndoingActor != nil)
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
			t.lostReadditions[user] = t.lostReadditions[user] || !isTraced
			t.endAddition(entry, user, korvelv1.MembershipChange_SUPERSEDED)
		} else {
			t.applyAddition(entry, user, isTraced)
		}
	}
}

// applyAddition takes an entry without an actor for a reinstatement.
func (t *changeTrace) applyAddition(entry *servicepb.ChangeLogEntry, user string, isTraced bool) {
	actor := entry.Actor
	if user == t.query.User {
		t.changesAtExclusion, t.isOwnerRemovedByColleague = nil, false
		t.isOwnerAddedByTrace = isTraced || actor == nil && t.isOwnerAddedByTrace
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
		if wasRemoved && t.reinstatedUsers[user] && t.hasTheftTime() { // It restores a membership from before the addition.
			t.endAddition(entry, user, korvelv1.MembershipChange_UNDONE)
		}
		return
	}
	t.endAddition(entry, user, korvelv1.MembershipChange_SUPERSEDED)
	if entry.Sequence == 0 { // An entry of release 0.2.0 identifies no membership.
		t.settleRemovals(user, korvelv1.MembershipChange_SUPERSEDED)
	} else if t.settleRemovals(user, korvelv1.MembershipChange_NEEDS_ADD) { // compareWithMembers decides.
		t.readditions[user] = append(t.readditions[user], entry)
		t.firstReadditions[user] = cmp.Or(t.firstReadditions[user], entry.Sequence)
	}
	if change := t.changes[changeKey{user, korvelv1.MembershipChange_ADDED}]; change != nil {
		change.State = korvelv1.MembershipChange_SUPERSEDED
	}
}

// endAddition stops tracing user, to whom entry gives a membership of another origin. An undoable addition gets state.
func (t *changeTrace) endAddition(entry *servicepb.ChangeLogEntry, user string, state korvelv1.MembershipChange_State) {
	if !t.addedUsers[user] {
		return
	}
	delete(t.addedUsers, user)
	if first := t.firstAdditions[user]; first != 0 && first < entry.Sequence { // An entry of release 0.2.0 has no sequence.
		t.earlierRanges[user] = append(t.earlierRanges[user], t.buildRange(user, first, entry.Sequence-1))
	}
	if change := t.changes[changeKey{user, korvelv1.MembershipChange_ADDED}]; change.State == korvelv1.MembershipChange_UNDOABLE {
		change.State = state
	}
}

func (t *changeTrace) buildRange(user string, first, last uint64) *servicepb.UndoneRange {
	return &servicepb.UndoneRange{GroupId: t.id[:], User: user, FirstSequence: first, LastSequence: last}
}

// listReadableRanges returns the ended memberships through the device of which user can still download a record.
// There are none without a time of theft. member is the user's row or nil.
func (t *changeTrace) listReadableRanges(v *View, user string, member *grouppb.Member) []*servicepb.UndoneRange {
	if member == nil || !t.hasTheftTime() {
		return nil
	}
	ranges := slices.Clone(t.earlierRanges[user])
	if span := t.findAddedSpan(user, member); span != nil && t.addedUsers[user] && !hasMembership(member) {
		ranges = append(ranges, t.buildRange(user, cmp.Or(t.firstAdditions[user], span.FirstSequence), span.FirstSequence))
	}
	return slices.DeleteFunc(ranges, func(added *servicepb.UndoneRange) bool {
		return !slices.ContainsFunc(v.findReadableSpans(t.id, user, member, added.FirstSequence), func(span *grouppb.Span) bool {
			return !span.IsUndone && coversSpan(added, span)
		})
	})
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
func (t *changeTrace) applyRemoval(actor *servicepb.Actor, user string, isTraced, isUndo bool) {
	key := changeKey{user, korvelv1.MembershipChange_REMOVED}
	if user == actor.GetUser() {
		key.kind = korvelv1.MembershipChange_LEFT
	}
	switch isAdded := t.addedUsers[user]; {
	case isTraced && (!isAdded || !t.hasTheftTime() && !isUndo && key.kind == korvelv1.MembershipChange_REMOVED):
		t.setChange(actor, key, korvelv1.MembershipChange_NEEDS_ADD)
		delete(t.firstReadditions, user)
		delete(t.lostReadditions, user)
	case isTraced && t.changes[key] == nil:
		t.setChange(actor, key, korvelv1.MembershipChange_SUPERSEDED)
	case actor == nil && isAdded:
		t.changes[changeKey{user, korvelv1.MembershipChange_ADDED}].State = korvelv1.MembershipChange_UNDONE
	case !isTraced:
		if !t.retractsReaddition(actor, user) { // No undo reverses this removal.
			t.settleRemovals(user, korvelv1.MembershipChange_SUPERSEDED)
		}
		if user == t.query.User {
			t.isOwnerRemovedByColleague = actor.GetUser() != user && (actor != nil || !t.isOwnerAddedByTrace)
		}
		if user == t.query.User && !t.query.IsAdministrator {
			t.changesAtExclusion = maps.Clone(t.changes)
		}
	}
	if user == t.query.User && t.isFormerPartner {
		t.changesAtExclusion = maps.Clone(t.changes)
	}
}

// retractsReaddition reports that the latest addition of user is among readditions, and that actor is the device which
// made it, or nil for an undo.
func (t *changeTrace) retractsReaddition(actor *servicepb.Actor, user string) bool {
	if t.firstReadditions[user] == 0 {
		return false
	}
	author := t.readditions[user][len(t.readditions[user])-1].Actor
	return actor == nil || actor.User == author.User && bytes.Equal(actor.DeviceKey, author.DeviceKey)
}

func (t *changeTrace) setChange(actor *servicepb.Actor, key changeKey, state korvelv1.MembershipChange_State) {
	change := &korvelv1.MembershipChange{
		Id:      servicepb.BuildChangeID(hashAttempt(key.user, t.id[:], []byte{byte(key.kind)}), t.startUnixMs),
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

// isRemovalSuperseded examines the latest membership of user that stems neither from the device nor from an undone
// readdition. It reports that this follows the removal, or that the undo of another device covers it.
// member is the user's row or nil. [changeTrace.isExcluded] covers the device's own user.
func (t *changeTrace) isRemovalSuperseded(v *View, user string, member *grouppb.Member) bool {
	for span := range v.iterateSpansBackward(t.id, user, member) {
		isUndoneReaddition := slices.ContainsFunc(t.readditions[user], func(entry *servicepb.ChangeLogEntry) bool {
			return entry.Sequence == span.FirstUndoneSequence
		})
		if !isUndoneReaddition && (!t.addedUsers[user] || span.FirstSequence < t.firstAdditions[user]) {
			first := t.firstReadditions[user]
			return first != 0 && span.FirstSequence >= first || span.IsUndone && user != t.query.User
		}
	}
	return false
}

func (t *changeTrace) isExcluded(v *View) bool {
	owner := v.GetMember(t.id, t.query.User)
	spans := owner.GetSpans()
	isUndone := len(spans) > 0 && spans[len(spans)-1].IsUndone && !t.query.IsAdministrator
	return (t.changesAtExclusion != nil || isUndone || t.isFormerPartner) && !hasMembership(owner)
}

// compareWithMembers corrects the states by what the log omits, such as a deactivation or a cancelled leave.
func (t *changeTrace) compareWithMembers(v *View) {
	isExcluded := t.isExcluded(v)
	if isExcluded && t.changesAtExclusion != nil {
		t.changes = t.changesAtExclusion
	}
	isEmptied, isEmpty := t.isEmptied(v), v.GetGroup(t.id).GetMemberCount() == 0
	for _, change := range t.changes {
		isAddition := change.Kind == korvelv1.MembershipChange_ADDED
		isUndoable := change.State == korvelv1.MembershipChange_UNDOABLE
		needsAdd := change.State == korvelv1.MembershipChange_NEEDS_ADD
		member := v.GetMember(t.id, change.User)
		switch isMember, span := hasMembership(member), t.findAddedSpan(change.User, member); {
		case isAddition && len(t.listReadableRanges(v, change.User, member)) > 0:
			change.State = korvelv1.MembershipChange_UNDOABLE
		case isAddition && !isMember && span.GetIsUndone():
			change.State = korvelv1.MembershipChange_UNDONE
		case isUndoable && !isMember, needsAdd && (isMember || t.isRemovalSuperseded(v, change.User, member)):
			change.State = korvelv1.MembershipChange_SUPERSEDED
		case needsAdd && isEmptied && t.hasTheftTime() && member != nil && !t.lostReadditions[change.User]:
			// A restore can lose the whole membership, so member can be nil.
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
