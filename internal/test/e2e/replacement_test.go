package e2e

import (
	"testing"
	"time"

	"korvel.example/korvel/internal/engine"
	"korvel.example/korvel/internal/sim/fixture"
	"korvel.example/korvel/internal/test/tier"
)

// verifyReplacement is verifyRevocation, and requires that other members committed expectedCount refreshes.
func (s *scenario) verifyReplacement(expectedCount int, siblings ...*fixture.Device) {
	s.t.Helper()
	status := s.verifyRevocation(siblings...)
	if int(status.DelegatedCount) != expectedCount || status.EvictedCount > 0 {
		s.t.Fatalf("status is %v, expected %d replaced groups", status, expectedCount)
	}
}

func disableHedging(config *engine.Config) { config.Hooks.DisableHedging = true }

// disableOwnCommits makes every refresh a Replacement, however slow the machine is.
func disableOwnCommits(config *engine.Config) {
	config.Hooks.DisableHedging, config.Hooks.IgnoreUnattendedGroups, config.TakeoverTimeout = true, true, time.Hour
}

func TestColleagueCommitsReplacements(t *testing.T) {
	tier.SkipIfShort(t)
	s := newScenario(t, nil)
	phone, tablet := s.linkDevice("phone", disableOwnCommits), s.linkDevice("tablet", disableOwnCommits)
	s.createGroups(8, s.enrolUser("other").User())
	s.requireNoError(phone.Sync(s.ctx))
	s.stealLaptop()
	s.requireSuccess(phone.Revoke(s.ctx, s.laptop.ID()))
	s.verifyReplacement(8, phone, tablet)
}

func TestReporterAndColleaguesRaceInEveryGroup(t *testing.T) {
	tier.SkipIfShort(t)
	s := newScenario(t, nil)
	phone, tablet := s.linkDevice("phone"), s.linkDevice("tablet")
	s.createGroups(48, s.enrolUser("other").User())
	s.requireNoError(phone.Sync(s.ctx))
	s.stealLaptop()
	s.requireSuccess(phone.Revoke(s.ctx, s.laptop.ID()))
	if status := s.verifyRevocation(phone, tablet); status.EvictedCount > 0 {
		t.Fatalf("status is %v, expected no eviction", status)
	}
}

func TestSiblingCommitsWhenNoColleagueIsConnected(t *testing.T) {
	s := newScenario(t, nil)
	phone := s.linkDevice("phone", disableHedging)
	s.createGroups(4)
	s.requireNoError(phone.Sync(s.ctx))
	s.stealLaptop()
	s.colleague.Disconnect()
	s.requireSuccess(phone.Revoke(s.ctx, s.laptop.ID()))
	s.requireSuccess(phone.WatchRevocation(s.ctx, s.laptop.ID(), nil))
	s.colleague.Connect()
	s.verifyReplacement(0, phone)
}

func TestSiblingThatIsBehindIsReplacedAndReadsTheBacklog(t *testing.T) {
	s := newScenario(t, nil)
	phone := s.linkDevice("phone")
	s.createGroups(8, s.enrolUser("other").User())
	s.closeWhenCurrent(phone)
	s.stealLaptop()
	s.updateLeaves(s.colleague, 6)
	probes := []fixture.Probe{s.control, s.verifyDelivery(s.colleague)}
	s.revokeUntilSealed(s.laptop)
	phone = s.openDevice("phone", phone.Config.Store, disableOwnCommits)
	s.requireHistory(phone, probes)
	s.verifyReplacement(8, phone)
}
