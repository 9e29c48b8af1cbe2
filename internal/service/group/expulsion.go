package group

import (
	"cmp"
	"slices"

	"korvel.example/korvel/internal/service/group/grouppb"
	"korvel.example/korvel/internal/service/servicepb"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

// An expulsion ends memberships at once, with no member online. The leaves stay in the tree until a member
// commits the service's Remove proposals, and until then no epoch accepts a message.

// BuildExpulsion returns the command that expels users, who have a leaf in epoch or are evicted.
func (a *Admitter) BuildExpulsion(epoch *Epoch, users []string) (*grouppb.Expel, error) {
	command := &grouppb.Expel{Epoch: epoch.Public.Epoch(), Users: users}
	for _, user := range users {
		removal := &grouppb.Removal{User: user, IsExpelled: true}
		err := a.signRemoval(epoch.Public, removal)
		if err == nil {
			command.Removals = append(command.Removals, removal)
		} else if korvelv1.GetErrorCode(err) != korvelv1.Error_NOT_MEMBER {
			return nil, err
		}
	}
	return command, nil
}

func (t *transaction) applyExpel(id ID, command *grouppb.Expel) error {
	group := t.loadGroup(id)
	if group == nil || group.Epoch != command.Epoch {
		return ErrConflict
	}
	// The memberships end at the command's first record, as Effects.RemovedUsers requires.
	firstCount := min(1, len(command.Removals))
	t.proposeRemovals(group, command.Removals[:firstCount])
	var reports []*servicepb.MembershipReport
	for _, user := range command.Users {
		reports = append(reports, t.endMembership(group, user, t.GetMember(id, user)))
	}
	if t.rulesVersion > 0 {
		t.markSuspectCommits(group, command.Users)
	}
	t.proposeRemovals(group, command.Removals[firstCount:])
	entry := &servicepb.ChangeLogEntry{RemovedUsers: command.Users, FirstUndoneSequences: command.FirstUndoneSequences, UndoingActor: t.actor}
	t.logChange(group, entry)
	t.markUndoneSpans(id, entry)
	t.queueReports(append(reports, t.expelIfAllDeactivated(group)...)...)
	t.saveGroup(group)
	return nil
}

func (t *transaction) applySuspectCommits(id ID, command *grouppb.SuspectCommits) {
	group := t.loadGroup(id)
	if group == nil {
		return
	}
	t.markSuspectCommits(group, command.Users)
	t.saveGroup(group)
	t.undoneRanges = command.UndoneRanges
	t.applyUndoneRanges(t.undoneRanges)
	if len(t.undoneRanges) > 0 {
		t.appendToLedger(nil)
	}
	t.queueReports()
}

// markSuspectCommits takes users whom a revoked device has added. Their commits are as suspect as its own.
// The caller saves group.
func (t *transaction) markSuspectCommits(group *groupState, users []string) {
	for _, user := range users {
		member := t.GetMember(group.id, user)
		if len(member.GetDeviceCommits()) > 0 {
			markRevokedCommits(group, member, func(uint64) bool { return true })
			t.saveRow(memberTable.buildNameKey(group.id, user), member)
		}
	}
}

// markUndoneSpans follows the removals of entry. It does nothing unless they are those of an undo.
func (t *transaction) markUndoneSpans(id ID, entry *servicepb.ChangeLogEntry) {
	for index, firstSequence := range entry.FirstUndoneSequences {
		user := entry.RemovedUsers[index]
		member := t.GetMember(id, user)
		if member.GetState() != korvelv1.Membership_REMOVED { // A restore has not repeated this removal.
			continue
		}
		lastSequence := member.Spans[len(member.Spans)-1].FirstSequence
		undone := &servicepb.UndoneRange{
			GroupId: id[:], User: user, FirstSequence: cmp.Or(firstSequence, lastSequence), LastSequence: lastSequence,
		}
		t.markUndoneRange(undone)
		t.undoneRanges = append(t.undoneRanges, undone)
	}
}

// markUndoneRange skips the memberships that a restore has lost.
func (t *transaction) markUndoneRange(undone *servicepb.UndoneRange) {
	id := ID(undone.GroupId)
	member := t.GetMember(id, undone.User)
	if member == nil {
		return
	}
	markSpans(member, undone)
	t.saveRow(memberTable.buildNameKey(id, undone.User), member)
}

// applyUndoneRanges also marks archived rows, because a range may have no span left in the member's row.
func (t *transaction) applyUndoneRanges(ranges []*servicepb.UndoneRange) {
	for _, undone := range ranges {
		t.markUndoneRange(undone)
		t.markArchivedSpans(undone)
	}
}

func markSpans(member *grouppb.Member, undone *servicepb.UndoneRange) {
	for _, span := range member.Spans {
		if coversSpan(undone, span) {
			span.IsUndone, span.FirstUndoneSequence = true, cmp.Or(span.FirstUndoneSequence, undone.FirstSequence)
		}
	}
}

// coversSpan reports whether span starts in undone and has ended.
func coversSpan(undone *servicepb.UndoneRange, span *grouppb.Span) bool {
	return span.LastSequence != 0 && undone.FirstSequence <= span.FirstSequence && span.FirstSequence <= undone.LastSequence
}

// ListDeactivations returns the pending removals of deactivated users who are still members.
func (v *View) ListDeactivations(id ID, row *grouppb.Group) []*grouppb.Removal {
	return slices.DeleteFunc(v.ListRemovals(id, row), func(removal *grouppb.Removal) bool {
		return !removal.IsDeactivated || removal.IsExpelled
	})
}

// expelIfAllDeactivated ends the remaining memberships if no member is left who could commit their removals.
// The caller saves group.
func (t *transaction) expelIfAllDeactivated(group *groupState) (reports []*servicepb.MembershipReport) {
	if t.rulesVersion == 0 {
		return nil
	}
	removals := t.ListDeactivations(group.id, &group.Group)
	if len(removals) < int(group.MemberCount) {
		return nil
	}
	for _, removal := range removals {
		removal.IsExpelled = true
		t.saveRemoval(group, removal)
		reports = append(reports, t.endMembership(group, removal.User, t.GetMember(group.id, removal.User)))
	}
	return reports
}
