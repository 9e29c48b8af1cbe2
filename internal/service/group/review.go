package group

import (
	"bytes"
	"maps"
	"slices"

	"korvel.example/korvel/internal/service/servicepb"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

// listPresentAdditions is [View.ListChanges] for a review: it lists the members who have entered through the device.
func (v *View) listPresentAdditions(query *servicepb.ChangeQuery) *korvelv1.ListMembershipChangesResponse {
	page := &korvelv1.ListMembershipChangesResponse{}
	firstGroupID := query.Cursor[:min(len(query.Cursor), len(ID{}))]
	for len(page.Changes) < int(query.AdditionLimit) {
		row, found := v.findFirstChange(query, firstGroupID)
		if !found {
			break
		}
		trace := v.replayChanges(query, row)
		trace.compareWithMembers(v)
		changes := slices.AppendSeq(trace.foreignChanges, maps.Values(trace.changes))
		slices.SortFunc(changes, servicepb.CompareChanges)
		for _, change := range changes {
			isPresent := change.State == korvelv1.MembershipChange_UNDOABLE || change.State == korvelv1.MembershipChange_NEEDS_ADMINISTRATOR
			if change.Kind != korvelv1.MembershipChange_ADDED || !isPresent {
				continue
			}
			delete(trace.addedUsers, change.User)
			if change.DeviceKey = query.DeviceKey; bytes.Compare(servicepb.BuildChangeCursor(change), query.Cursor) > 0 {
				page.Changes = append(page.Changes, change)
			}
		}
		for user := range trace.addedUsers { // The owner sees no change after an exclusion, which a thief can cause.
			page.NeedsAdministrator = page.NeedsAdministrator || !query.IsAdministrator && hasMembership(v.GetMember(row.id, user))
		}
		firstGroupID = append(row.id[:], 0xff)
	}
	page.Changes = page.Changes[:min(len(page.Changes), int(query.AdditionLimit))]
	return page
}
