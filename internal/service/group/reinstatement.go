package group

import (
	"slices"

	"korvel.example/korvel/internal/service/group/grouppb"
	"korvel.example/korvel/internal/service/servicepb"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

// A reinstatement undoes removals that no remaining member could undo with an Add. Like an evicted user, a
// reinstated one may join by external commit. That join starts a new membership, so the user gets no deposit and
// reads no earlier record. See journal/undo.md.

// ListLeftoverLeaves returns a removal for each leaf whose user is not a member. It has no proposal if only a
// restore has ended the membership.
func (v *View) ListLeftoverLeaves(id ID) []*grouppb.Removal {
	row := v.GetGroup(id)
	removals := slices.DeleteFunc(v.ListRemovals(id, row), func(removal *grouppb.Removal) bool { return !removal.IsExpelled })
	for _, user := range row.GetRebuild().GetRemovedUsers() {
		removals = append(removals, &grouppb.Removal{User: user, IsExpelled: true})
	}
	return removals
}

// BuildReinstatement returns the command that reinstates users. leftovers is from [View.ListLeftoverLeaves].
func (a *Admitter) BuildReinstatement(epoch *Epoch, users []string, leftovers []*grouppb.Removal) (*grouppb.Reinstate, error) {
	for _, removal := range leftovers {
		if len(removal.Proposal) > 0 {
			continue
		}
		err := a.signRemoval(epoch.Public, removal)
		if err != nil {
			return nil, err
		}
	}
	return &grouppb.Reinstate{Epoch: epoch.Public.Epoch(), Users: users, Removals: leftovers}, nil
}

func (t *transaction) applyReinstate(id ID, command *grouppb.Reinstate) error {
	group := t.loadGroup(id)
	if group == nil || group.Epoch != command.Epoch {
		return ErrConflict
	}
	// A logged command can name a user whose only addition a restore has lost.
	command.Users = slices.DeleteFunc(command.Users, func(user string) bool { return t.GetMember(id, user) == nil })
	// Accounts order reports by sequence, so a record must separate a user's reinstatement from the removal.
	needsRecord := slices.ContainsFunc(command.Users, func(user string) bool {
		return t.GetMember(id, user).GetSequence() == group.head
	}) || group.head == group.Rebuild.GetRestoreSequence() // A restore dates every report at its record.
	for index, removal := range command.Removals {
		if index == 0 && needsRecord || t.GetRemoval(id, removal.User) == nil {
			t.appendRemoveProposal(group, removal)
		}
		t.saveRemoval(group, removal)
	}
	if group.Rebuild != nil { // The removals now keep the group sealed.
		group.Rebuild.RemovedUsers = nil
	}
	var reports []*servicepb.MembershipReport
	for _, user := range command.Users {
		member := t.changeMember(group, &grouppb.MemberChange{
			User: user, State: korvelv1.Membership_EVICTED, IsReinstated: true,
			RevocationCount: t.GetMember(id, user).GetRevocationCount(),
		})
		reports = append(reports, buildReport(id, user, member))
	}
	entry := &servicepb.ChangeLogEntry{AddedUsers: command.Users}
	if t.rulesVersion >= tracedLedgerRulesVersion {
		entry.UndoneActor = &servicepb.Actor{User: t.undoReport.GetUser(), DeviceKey: t.undoReport.GetUndo().GetDeviceKey()}
	}
	t.logChange(group, entry.CloneVT())
	t.appendToLedger(reports, entry)
	t.queueReports(reports...)
	t.saveGroup(group)
	return nil
}

// repeatReinstatement follows the repeated removal of the user, whose leaf stays in the tree until the rebuild.
func (t *transaction) repeatReinstatement(report *servicepb.MembershipReport) (isApplied bool) {
	id, _ := ParseID(report.Membership.GetGroupId()) // The service has built the report.
	group, member := t.loadGroup(id), t.GetMember(id, report.User)
	if group == nil || member.GetState() != korvelv1.Membership_REMOVED || member.Sequence > report.Membership.Sequence {
		return false
	}
	member = t.changeMember(group, &grouppb.MemberChange{
		User: report.User, State: korvelv1.Membership_EVICTED, IsReinstated: true, RevocationCount: member.RevocationCount,
	})
	// The lost sequence orders it after the removal that a rolled-back account still lists.
	member.Sequence = report.Membership.Sequence
	t.saveRow(memberTable.buildNameKey(id, report.User), member)
	t.saveGroup(group)
	return true
}
