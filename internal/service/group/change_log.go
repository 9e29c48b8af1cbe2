package group

import (
	"bytes"
	"encoding/binary"
	"slices"

	"korvel.example/korvel/internal/cluster/shard"
	"korvel.example/korvel/internal/service/group/grouppb"
	"korvel.example/korvel/internal/service/servicepb"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

// A group's change log says which device added or removed whom. Members cannot read it. An index finds the
// entries of one device. Only age deletes an entry, so later changes cannot displace it. See journal/undo.md.

const (
	// changeLogTable maps an entry number to a ChangeLogEntry.
	changeLogTable table = 0x30
	// changeIndexKeyspace maps a device's digest, a group and an entry number to a time and a count of users.
	changeIndexKeyspace keyspace = 0x1c

	deviceDigestBytes = 16

	// tracedLedgerRulesVersion is the first rules version that writes preceding_changes and undone_ranges to the ledger,
	// and leaving_users and undone_actor to the change log.
	tracedLedgerRulesVersion = 4
	// maxPrecedingUsers covers an addition and a leave of each member. More need a removal in between.
	maxPrecedingUsers = 2 * korvelv1.MaxGroupMembers
)

func buildChangeIndexPrefix(user string, deviceKey []byte) []byte {
	return append([]byte{byte(changeIndexKeyspace)}, hashAttempt(user, deviceKey)[:deviceDigestBytes]...)
}

func buildChangeIndexKey(actor *servicepb.Actor, id ID, number uint64) []byte {
	return binary.BigEndian.AppendUint64(append(buildChangeIndexPrefix(actor.User, actor.DeviceKey), id[:]...), number)
}

// changeIndexRow locates one entry of a device.
type changeIndexRow struct {
	id        ID
	number    uint64
	userCount uint32
}

// scanChangeIndex visits the rows that query selects, in the groups from firstGroupID on.
func (v *View) scanChangeIndex(query *servicepb.ChangeQuery, firstGroupID []byte, visit func(changeIndexRow) bool) {
	prefix := buildChangeIndexPrefix(query.User, query.DeviceKey)
	v.reader.Scan(slices.Concat(prefix, firstGroupID), shard.ComputePrefixEnd(prefix), func(key, value []byte) bool {
		return int64(binary.BigEndian.Uint64(value)) < query.SinceUnixMs ||
			visit(changeIndexRow{ID(key[len(prefix):]), parseKeyNumber(key), binary.BigEndian.Uint32(value[8:])})
	})
}

// CountChanges returns how often the device itself added a user, removed one or left.
func (v *View) CountChanges(query *servicepb.ChangeQuery) *servicepb.ChangeCount {
	total := &servicepb.ChangeCount{}
	v.scanChangeIndex(query, nil, func(row changeIndexRow) bool {
		total.Count += row.userCount
		return true
	})
	return total
}

// logChange appends entry unless it is empty. It precedes queueReports, and the caller saves group.
func (t *transaction) logChange(group *groupState, entry *servicepb.ChangeLogEntry) {
	userCount := len(entry.AddedUsers) + len(entry.RemovedUsers)
	if userCount == 0 {
		return
	}
	if len(entry.AddedUsers) > 0 && t.rulesVersion > 0 && !entry.IsLost {
		entry.Sequence = group.head
	}
	group.LastChangeNumber++
	entry.Clock, t.loggedChanges = t.loadCounters().Clock, append(t.loggedChanges, entry)
	t.saveRow(changeLogTable.buildNumberKey(group.id, group.LastChangeNumber), entry)
	t.store.Set(buildExpiryKey(entry.Clock, group.id, changeLogTable), nil)
	if actor := entry.Actor; actor != nil {
		value := binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint64(nil, uint64(actor.UnixMs)), uint32(userCount))
		t.store.Set(buildChangeIndexKey(actor, group.id, group.LastChangeNumber), value)
	}
}

// logCommit precedes the commit's member changes, and logs one entry for each author. It omits replaced leaves, the
// return of an evicted user, and the removals that the service proposed.
func (t *transaction) logCommit(group *groupState, commit *grouppb.Commit) {
	if t.actor == nil {
		return
	}
	entries := []*servicepb.ChangeLogEntry{{Actor: t.actor}}
	for _, edit := range commit.CarriedEdits {
		entries = append(entries, &servicepb.ChangeLogEntry{Actor: edit.Actor})
	}
	for _, change := range commit.Changes {
		entry := entries[1+findCarriedEdit(commit, change.User)]
		isWelcomed := change.JoinKind == korvelv1.GetJoinResponse_WELCOME && change.State == korvelv1.Membership_MEMBER
		isFirstLeaf := change.IsNewLeaf && group.LastRemovalSequence == 0 // It spares the read.
		if change.IsRemovedByMember && hasMembership(t.GetMember(group.id, change.User)) {
			entry.RemovedUsers = append(entry.RemovedUsers, change.User)
			if t.rulesVersion >= tracedLedgerRulesVersion && len(t.GetRemoval(group.id, change.User).GetLeavingDevices()) > 0 {
				entry.LeavingUsers = append(entry.LeavingUsers, change.User)
			}
		} else if isWelcomed && (isFirstLeaf || !hasMembership(t.GetMember(group.id, change.User))) {
			entry.AddedUsers = append(entry.AddedUsers, change.User)
		}
	}
	for _, entry := range entries {
		t.logChange(group, entry)
	}
}

// NeedsActor is false for a commit that the change log ignores.
func NeedsActor(commit *grouppb.Commit) bool {
	return slices.ContainsFunc(commit.Changes, func(change *grouppb.MemberChange) bool {
		return change.IsRemovedByMember || change.JoinKind == korvelv1.GetJoinResponse_WELCOME && !isReplacement(change)
	})
}

// hasMembership reports whether member, which may be nil, has a leaf or may rejoin.
func hasMembership(member *grouppb.Member) bool {
	return member != nil && member.State != korvelv1.Membership_REMOVED
}

// logRemoval logs a device's request to leave, or to remove an evicted user.
func (t *transaction) logRemoval(group *groupState, user string, awaitsCommit bool) {
	if t.actor == nil {
		return
	}
	entry := &servicepb.ChangeLogEntry{Actor: t.actor, RemovedUsers: []string{user}}
	if awaitsCommit && t.rulesVersion >= tracedLedgerRulesVersion {
		entry.Sequence = group.head
	}
	t.logChange(group, entry)
}

// takePrecedingChanges returns the additions and leaves that the ledger lacks for the group of reports[0]. A trace
// needs them to attribute a removal to a device.
func (t *transaction) takePrecedingChanges(reports []*servicepb.MembershipReport) (entries []*servicepb.ChangeLogEntry) {
	if len(reports) == 0 {
		return nil
	}
	group := t.loadGroup(ID(reports[0].Membership.GroupId))
	userCount := 0
	for number := group.LastChangeNumber; number > group.LedgerChangeNumber && userCount < maxPrecedingUsers; number-- {
		entry := getRow[servicepb.ChangeLogEntry](&t.View, changeLogTable.buildNumberKey(group.id, number))
		if entry == nil { // It has expired.
			break
		}
		if len(entry.AddedUsers) > 0 {
			entry.RemovedUsers = nil // getLoggedRemovals covers them.
		}
		userCount += max(1, len(entry.AddedUsers))
		if entry.Sequence != 0 && entry.Actor != nil && !entry.IsLost {
			entries = append(entries, entry)
		}
	}
	group.LedgerChangeNumber = group.LastChangeNumber
	t.saveGroup(group)
	slices.Reverse(entries)
	return entries
}

// logLostChanges restores those of the entries of takePrecedingChanges that a rollback has lost.
func (t *transaction) logLostChanges(entries []*servicepb.ChangeLogEntry, reports []*servicepb.MembershipReport) {
	if len(entries) == 0 {
		return
	}
	group := t.loadGroup(ID(reports[0].Membership.GroupId))
	if group == nil {
		return
	}
	for _, entry := range entries {
		if entry.Sequence > group.head {
			entry.IsLost = true
			t.logChange(group, entry)
		}
	}
	t.saveGroup(group)
}

// getLoggedRemovals returns the part of the command's entries that a restore repeats.
func (t *transaction) getLoggedRemovals() (removals []*servicepb.ChangeLogEntry) {
	for _, entry := range t.loggedChanges {
		if len(entry.RemovedUsers) > 0 {
			removals = append(removals, &servicepb.ChangeLogEntry{
				Actor: entry.Actor, RemovedUsers: entry.RemovedUsers, FirstUndoneSequences: entry.FirstUndoneSequences,
				LeavingUsers: entry.LeavingUsers, UndoingActor: entry.UndoingActor,
			})
		}
	}
	return removals
}

// logRepeatedRemovals restores the entries of removals that a rollback had lost.
func (t *transaction) logRepeatedRemovals(entries []*servicepb.ChangeLogEntry, repeated []*servicepb.MembershipReport) {
	if len(entries) > 0 && len(repeated) > 0 {
		group := t.loadGroup(ID(repeated[0].Membership.GroupId))
		for _, entry := range entries {
			t.logChange(group, entry)
			t.markUndoneSpans(group.id, entry)
		}
		t.saveGroup(group)
	}
}

// deleteExpiredChanges deletes the entries up to the clock in expiryKey, and returns the budget that it used.
func (t *transaction) deleteExpiredChanges(id ID, expiryKey []byte) (usedBytes int) {
	var keys [][]byte
	prefix, lastClock := changeLogTable.buildPrefix(id), binary.BigEndian.Uint32(expiryKey[1:])
	t.store.Scan(prefix, shard.ComputePrefixEnd(prefix), func(key, value []byte) bool {
		entry := decodeRow[servicepb.ChangeLogEntry](&t.View, value)
		if entry.Clock > lastClock {
			return false
		}
		keys = append(keys, bytes.Clone(key))
		if entry.Actor != nil {
			keys = append(keys, buildChangeIndexKey(entry.Actor, id, parseKeyNumber(key)))
		}
		return true
	})
	for _, key := range keys {
		t.store.Delete(key)
	}
	return len(keys) * recordVisitBytes
}
