package groupservice

import (
	"testing"

	"korvel.example/korvel/internal/service/group/grouptest"
	"korvel.example/korvel/internal/service/servicepb"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

// The owner, of home, adds a user and leaves. That user adds another, of the organization former, which is no partner.
func TestFormerPartnerCannotUndoAndNoThiefCanPoseAsOne(t *testing.T) {
	for name, test := range map[string]struct {
		// The colleague is a member before the theft, and so is a resident of former if hasResident is set.
		colleagueOrganization, addedOrganization string
		hasResident                              bool
		// removingDevice is the owner's device that removes the colleague, if any.
		removingDevice string
		expectedCount  uint32
	}{
		"only the former partner remains":           {"former", "former", true, "", 0},
		"a colleague remains":                       {"home", "former", true, "", 2},
		"a colleague of an earlier release remains": {"", "former", true, "", 2},
		"an earlier release has added the user":     {"former", "", true, "", 0},
		"the device has removed the colleague":      {"home", "former", true, "owner", 2},
		"a second device has removed the colleague": {"home", "former", true, "second", 2},
		"only added users remain":                   {"former", "former", false, "owner", 2},
		"no partnership has ended":                  {"former", "partner", true, "", 1},
	} {
		for _, isAdministrator := range []bool{false, true} {
			t.Run(name, func(t *testing.T) {
				runWithGroup(t, 1, func(f *fixture) {
					f.accounts.organizations = map[string]string{
						"owner": "home", "colleague": test.colleagueOrganization, "resident": "former", "added": test.addedOrganization, "later": "former",
					}
					owner, colleague, added := f.authority.NewMember("owner"), f.authority.NewMember("colleague"), f.authority.NewMember("added")
					members := []*grouptest.Member{owner, colleague}
					if test.hasResident {
						members = append(members, f.authority.NewMember("resident"))
					}
					f.addMembers(f.members[0], members...)
					f.commitProposals(colleague, f.members[0].BuildRemove())
					f.syncMembers(owner)
					if test.removingDevice != "" {
						caller := &servicepb.Caller{User: owner.User, DeviceKey: []byte(test.removingDevice)}
						request := &servicepb.DeviceRequest{Caller: caller, Request: wrapRequest(f.id, owner.BuildCommit(nil, colleague.BuildRemove()))}
						grouptest.Must(servicepb.ServeDevice.Call(f.Context(), f.cluster.Router(2), groupShard, request))
						f.syncMembers(owner)
					}
					f.addMembers(owner, added)
					f.requireSuccess(owner, &korvelv1.LeaveRequest{})
					f.commitServiceProposals(added)
					f.addMembers(added, f.authority.NewMember("later"))
					if test.addedOrganization == "partner" {
						f.requireSuccess(added, &korvelv1.LeaveRequest{})
						f.commitServiceProposals(colleague)
					}
					f.requireUndo(&servicepb.ChangeQuery{
						User: owner.User, DeviceKey: []byte(owner.User), SinceUnixMs: 1,
						IsAdministrator: isAdministrator, Organizations: []string{"home", "partner"},
						ForeignUsers: map[string]bool{"colleague": false, "added": true}, // For a row without an organization.
					}, test.expectedCount)
				})
			})
		}
	}
}
