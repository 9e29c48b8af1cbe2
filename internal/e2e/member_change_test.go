package e2e

import (
	"slices"
	"testing"
	"time"

	"korvel.example/korvel/internal/deviceengine"
	"korvel.example/korvel/internal/fixture"
)

func (s *scenario) requireChanges(receiver *fixture.Device, expected ...deviceengine.MemberChange) {
	s.t.Helper()
	var changes []deviceengine.MemberChange
	for len(changes) < len(expected) {
		changes = append(changes, s.waitForEvent(receiver, deviceengine.EventMembersChanged).Changes...)
	}
	if !slices.Equal(changes, expected) {
		s.t.Fatalf("%s received the changes %v, expected %v", receiver.Config.Name, changes, expected)
	}
}

func TestMembershipChangesAreReportedAcrossAnEviction(t *testing.T) {
	s := newScenario(t, withSiblingTimeout(200*time.Millisecond))
	phone, newcomer := s.linkDevice("phone"), s.enrolUser("newcomer")
	s.createGroups(1)
	s.closeWhenCurrent(phone)
	s.stealLaptop()
	s.revokeUntilSealed(s.laptop)
	s.verifyDelivery(s.colleague)
	s.requireSuccess(s.colleague.AddMembers(s.ctx, s.groups[0], newcomer.User()))

	eviction := deviceengine.MemberChange{User: s.user, Kind: deviceengine.MemberRemovedByService}
	addition := deviceengine.MemberChange{User: newcomer.User(), Kind: deviceengine.MemberAdded}
	s.requireChanges(s.openDevice("phone", phone.Config.Store), eviction, addition)
	s.requireChanges(s.colleague, deviceengine.MemberChange{User: s.user, Kind: deviceengine.MemberAdded},
		eviction, deviceengine.MemberChange{User: s.user, Kind: deviceengine.MemberEvicted},
		addition, deviceengine.MemberChange{User: s.user, Kind: deviceengine.MemberJoinedExternally})
}
