package group

import (
	"slices"

	"korvel.example/korvel/internal/service/group/grouppb"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

// maxLeavesAfterRejoin serves a group in which release 0.3.0 has given evicted users' leaves to others (P7). Such a tree
// still fits in a frame, and CheckMemberLimit keeps the sum of the members and the evicted users from rising.
const maxLeavesAfterRejoin = 16384

// checkLeafCount takes the number of leaves before and after a commit. Only an evicted user adds one by external commit.
func checkLeafCount(previousCount, count int, isExternal bool) error {
	limit := korvelv1.MaxGroupMembers
	if isExternal {
		limit = maxLeavesAfterRejoin
	}
	if count > max(limit, previousCount) {
		return korvelv1.Errorf(korvelv1.Error_TOO_LARGE, "the group would have %d members, the limit is %d", count, limit)
	}
	return nil
}

// AddsLeaf reports whether the commit gives a leaf to a user who had none, other than by external commit.
func (a *Admission) AddsLeaf() bool {
	return !a.summary.External && slices.ContainsFunc(a.Command.Changes, (*grouppb.MemberChange).GetIsNewLeaf)
}

// CheckMemberLimit refuses an addition that would take a leaf which an evicted user needs for the rejoin (P7).
// removals are those of [Admitter.AdmitCommit]. Only a commit evicts, so the result holds until the view's epoch ends.
func (v *View) CheckMemberLimit(id ID, admission *Admission, removals []*grouppb.Removal) error {
	if v.GetGroup(id).GetLastRemovalSequence() == 0 && len(removals) == 0 {
		return nil
	}
	isEvicted := map[string]bool{}
	for _, user := range v.ListRejoiningUsers(id) {
		isEvicted[user] = true
	}
	addsMember := false
	for _, change := range admission.Command.Changes {
		addsMember = addsMember || change.IsNewLeaf && !isEvicted[change.User]
		delete(isEvicted, change.User) // The commit gives that user a leaf, or cancels the rejoin.
	}
	for _, removal := range removals {
		if admission.removedByService[removal.User] && (mayRejoin(removal) || removal.IsReinstated) &&
			admission.FindChange(removal.User).GetState() == korvelv1.Membership_REMOVED {
			isEvicted[removal.User] = true
		}
	}
	count := admission.Next.Public.Tree().MemberCount() + len(isEvicted)
	if addsMember && count > korvelv1.MaxGroupMembers {
		return korvelv1.Errorf(korvelv1.Error_TOO_LARGE,
			"the group would have %d members, of which %d are evicted and may rejoin, the limit is %d",
			count, len(isEvicted), korvelv1.MaxGroupMembers)
	}
	return nil
}
