package group

import (
	"korvel.example/korvel/internal/protocol/escrow"
	"korvel.example/korvel/internal/service/group/grouppb"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

// An evicted user has no leaf for a Remove. A commit removes that user by a cancellation in its authenticated data,
// which also tells the members to stop their deposits.

// ListRejoiningUsers returns the users who have no leaf and may join by external commit.
func (v *View) ListRejoiningUsers(id ID) (users []string) {
	prefix := memberTable.buildPrefix(id)
	v.scanPrefix(prefix, func(key, value []byte) {
		if v.decodeMemberState(value) == korvelv1.Membership_EVICTED {
			users = append(users, string(key[len(prefix):]))
		}
	})
	return users
}

// ListCancellations returns the removals of the evicted users whom h names. It also accepts a removed user.
// Only a commit gives either a leaf, so the result holds until the view's epoch ends.
func (v *View) ListCancellations(id ID, h *Handshake) (changes []*grouppb.MemberChange, _ error) {
	for _, user := range escrow.ParseCancellation(h.message.Public.AuthenticatedData) {
		switch member := v.GetMember(id, user); {
		case member.GetState() == korvelv1.Membership_EVICTED && h.IsCommit() && !h.IsExternal():
			changes = append(changes, &grouppb.MemberChange{
				User: user, State: korvelv1.Membership_REMOVED, RevocationCount: member.RevocationCount, IsRemovedByMember: true,
			})
		case member.GetState() != korvelv1.Membership_REMOVED:
			return nil, newCancellationError(user)
		}
	}
	return changes, nil
}

// AddCancellations takes the result of [View.ListCancellations].
func (a *Admission) AddCancellations(changes []*grouppb.MemberChange) error {
	for _, change := range changes {
		switch existing := a.FindChange(change.User); {
		case existing == nil:
			a.Command.Changes = append(a.Command.Changes, change)
		case existing.State == korvelv1.Membership_MEMBER:
			return newCancellationError(change.User)
		default: // The commit also removes the former leaf of a reinstated user.
			existing.IsRemovedByMember, a.removedByService[change.User] = true, false
		}
		a.Command.EndsMessageWindow = true
	}
	return nil
}

func newCancellationError(user string) error {
	refusal := korvelv1.Errorf(korvelv1.Error_ALREADY_EXISTS,
		"authenticated_data cancels the rejoin of user %q, whom this handshake does not remove", user)
	refusal.User = user
	return refusal
}
