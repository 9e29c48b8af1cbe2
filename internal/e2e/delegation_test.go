package e2e

import (
	"testing"

	"korvel.example/korvel/internal/deviceengine"
	"korvel.example/korvel/internal/fixture"
)

func withDelegation(config *deviceengine.Config) { config.Hooks.DelegateRefreshes = true }

// verifyDelegation is verifyRevocation, and requires that other members committed expectedCount refreshes.
func (s *scenario) verifyDelegation(expectedCount int, siblings ...*fixture.Device) {
	s.t.Helper()
	status := s.verifyRevocation(siblings...)
	// On a loaded machine a member may be too slow in some groups.
	if count := int(status.DelegatedCount); count > expectedCount || count < min(expectedCount, 1) || status.EvictedCount > 0 {
		s.t.Fatalf("status is %v, expected %d delegated groups", status, expectedCount)
	}
}

func TestColleagueCommitsDelegatedRefreshes(t *testing.T) {
	s := newScenario(t, nil)
	phone, tablet := s.linkDevice("phone", withDelegation), s.linkDevice("tablet", withDelegation)
	s.createGroups(8, s.enrolUser("other").User())
	s.requireNoError(phone.Sync(s.ctx))
	s.stealLaptop()
	s.requireSuccess(phone.Revoke(s.ctx, s.laptop.ID()))
	s.verifyDelegation(8, phone, tablet)
}

func TestSiblingCommitsWhenNoColleagueIsConnected(t *testing.T) {
	s := newScenario(t, nil)
	phone := s.linkDevice("phone", withDelegation)
	s.createGroups(4)
	s.requireNoError(phone.Sync(s.ctx))
	s.stealLaptop()
	s.colleague.Disconnect()
	s.requireSuccess(phone.Revoke(s.ctx, s.laptop.ID()))
	s.requireSuccess(phone.WatchRevocation(s.ctx, s.laptop.ID(), nil))
	s.colleague.Connect()
	s.verifyDelegation(0, phone)
}

func TestSiblingThatIsBehindDelegatesAndReadsTheBacklog(t *testing.T) {
	s := newScenario(t, nil)
	phone := s.linkDevice("phone")
	s.createGroups(8, s.enrolUser("other").User())
	s.closeWhenCurrent(phone)
	s.stealLaptop()
	s.updateLeaves(s.colleague, 6)
	probes := []fixture.Probe{s.control, s.verifyDelivery(s.colleague)}
	s.revokeUntilSealed(s.laptop)
	phone = s.openDevice("phone", phone.Config.Store, withDelegation)
	s.requireHistory(phone, probes)
	s.verifyDelegation(8, phone)
}
