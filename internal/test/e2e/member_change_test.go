package e2e

import (
	"slices"
	"testing"
	"time"

	"korvel.example/korvel/internal/engine"
	"korvel.example/korvel/internal/sim/fixture"
)

func (s *scenario) requireChanges(receiver *fixture.Device, expected ...engine.MemberChange) {
	s.t.Helper()
	var changes []engine.MemberChange
	for len(changes) < len(expected) {
		changes = append(changes, s.waitForEvent(receiver, engine.EventMembersChanged).Changes...)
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

	eviction := engine.MemberChange{User: s.user, Kind: engine.MemberRemovedByService}
	addition := engine.MemberChange{User: newcomer.User(), Kind: engine.MemberAdded}
	s.requireChanges(s.openDevice("phone", phone.Config.Store), eviction, addition)
	s.requireChanges(s.colleague, engine.MemberChange{User: s.user, Kind: engine.MemberAdded},
		eviction, engine.MemberChange{User: s.user, Kind: engine.MemberEvicted},
		addition, engine.MemberChange{User: s.user, Kind: engine.MemberJoinedExternally})
}
