package group

import (
	"slices"

	"korvel.example/korvel/internal/group/grouppb"
	"korvel.example/korvel/internal/servicepb"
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
		member := t.GetMember(id, user)
		if t.rulesVersion > 0 { // The user's commits are as suspect as the revoked device's.
			markRevokedCommits(group, member, func(uint64) bool { return true })
		}
		reports = append(reports, t.endMembership(group, user, member, true))
	}
	t.proposeRemovals(group, command.Removals[firstCount:])
	t.logChange(group, &servicepb.ChangeLogEntry{RemovedUsers: command.Users})
	t.queueReports(append(reports, t.expelIfAllDeactivated(group)...)...)
	t.saveGroup(group)
	return nil
}

// markRepeatedUndo takes the removals of one expulsion that a restore has repeated.
func (t *transaction) markRepeatedUndo(id ID, removals []*servicepb.MembershipReport) {
	if t.store.IsLegacyCommand() {
		return
	}
	for _, removal := range removals {
		member := t.GetMember(id, removal.User)
		member.Spans[len(member.Spans)-1].IsUndone = true
		t.saveRow(memberTable.buildNameKey(id, removal.User), member)
	}
}

// expelIfAllDeactivated ends the remaining memberships if no member is left who could commit their removals.
// The caller saves group.
func (t *transaction) expelIfAllDeactivated(group *groupState) (reports []*servicepb.MembershipReport) {
	if t.rulesVersion == 0 {
		return nil
	}
	removals := slices.DeleteFunc(t.ListRemovals(group.id, &group.Group), func(removal *grouppb.Removal) bool {
		return !removal.IsDeactivated || removal.IsExpelled
	})
	if len(removals) < int(group.MemberCount) {
		return nil
	}
	for _, removal := range removals {
		removal.IsExpelled = true
		t.saveRemoval(group, removal)
		reports = append(reports, t.endMembership(group, removal.User, t.GetMember(group.id, removal.User), false))
	}
	return reports
}
