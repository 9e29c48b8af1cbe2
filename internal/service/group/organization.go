package group

import (
	"slices"

	"korvel.example/korvel/internal/service/group/grouppb"
	"korvel.example/korvel/internal/service/servicepb"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

// A member's row has the user's organization, which the account states at each join. It decides whose changes an undo
// may reverse, and it survives a restore that loses the account. See journal/member-organizations.md.

// RecordOrganizations copies the organizations that the accounts have stated for a.Joins to a.Command.
func (a *Admission) RecordOrganizations() {
	if len(a.Joins) == 0 {
		return
	}
	organizations := make(map[string]string, len(a.Joins))
	for _, join := range a.Joins {
		organizations[join.Attempt.User] = join.Organization
	}
	for _, change := range a.Command.Changes {
		change.Organization = organizations[change.User]
	}
}

// isForeignUser reports whether user belongs to none of query.Organizations. A user who has joined before release 0.4.0
// is known only from query.ForeignUsers.
func (v *View) isForeignUser(id ID, user string, query *servicepb.ChangeQuery) (isForeign, isKnown bool) {
	if organization := v.GetMember(id, user).GetOrganization(); organization != "" {
		return !slices.Contains(query.Organizations, organization), true
	}
	isForeign, isKnown = query.ForeignUsers[user]
	return isForeign, isKnown
}

// partitionUsers returns the number of users who belong to query.Organizations, and the users of unknown organization.
func (v *View) partitionUsers(id ID, users []string, query *servicepb.ChangeQuery) (reachableCount int, unknownUsers []string) {
	for _, user := range users {
		if isForeign, isKnown := v.isForeignUser(id, user, query); !isKnown {
			unknownUsers = append(unknownUsers, user)
		} else if !isForeign {
			reachableCount++
		}
	}
	return reachableCount, unknownUsers
}

// isFormerPartnersGroup reports that the group now belongs only to organizations outside query.Organizations, because
// a partnership has ended. No thief can cause that: the user's devices have added a user who is now foreign, and neither
// they nor the users whom they added have removed a user of query.Organizations or added all remaining members.
// If the result depends on users of unknown organization, it is false and unknownUsers has those to look up next.
func (v *View) isFormerPartnersGroup(id ID, query *servicepb.ChangeQuery) (_ bool, unknownUsers []string) {
	if len(query.Organizations) == 0 || hasMembership(v.GetMember(id, query.User)) {
		return false, nil
	}
	trace := newChangeTrace(id, &servicepb.ChangeQuery{User: query.User, IsAdministrator: true})
	trace.coversAllDevices = true
	trace.replayLog(v, 0)
	var invitees, removedUsers, members []string
	for key, change := range trace.changes {
		if key.kind == korvelv1.MembershipChange_REMOVED && key.user != query.User {
			removedUsers = append(removedUsers, key.user)
		} else if key.kind == korvelv1.MembershipChange_ADDED && change.Actor == "" {
			invitees = append(invitees, key.user)
		}
	}
	reachableCount, unknownUsers := v.partitionUsers(id, invitees, query)
	if reachableCount+len(unknownUsers) == len(invitees) { // No invitee is known to be foreign.
		return false, unknownUsers
	}
	prefix := memberTable.buildPrefix(id)
	v.scanPrefix(prefix, func(key, value []byte) {
		if hasMembership(decodeRow[grouppb.Member](v, value)) {
			members = append(members, string(key[len(prefix):]))
		}
	})
	reachableCount, unknownUsers = v.partitionUsers(id, slices.Concat(members, removedUsers), query)
	if reachableCount > 0 || !slices.ContainsFunc(members, func(user string) bool { return !trace.addedUsers[user] }) {
		return false, nil
	}
	return len(unknownUsers) == 0, unknownUsers
}

// buildAffectedReports tells the accounts of the users whom undo has removed or reinstated, for their organizations'
// audit logs. A command of a release before 0.4.0 has no organization, and so no such report.
func (t *transaction) buildAffectedReports(report *servicepb.MembershipReport) (reports []*servicepb.MembershipReport) {
	undo := report.Undo
	for index, user := range slices.Concat(undo.RemovedUsers, undo.ReinstatedUsers) {
		if undo.Organization == "" || t.GetMember(ID(undo.GroupId), user).GetOrganization() == undo.Organization {
			continue
		}
		part := &servicepb.UndoReport{
			UndoId: undo.UndoId, GroupId: undo.GroupId, Administrator: undo.Administrator, Organization: undo.Organization, Owner: report.User,
		}
		if index < len(undo.RemovedUsers) {
			part.RemovedUsers = []string{user}
		} else {
			part.ReinstatedUsers = []string{user}
		}
		reports = append(reports, &servicepb.MembershipReport{User: user, Undo: part})
	}
	return reports
}
