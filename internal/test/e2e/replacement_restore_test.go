package e2e

import (
	"testing"
	"time"

	"korvel.example/korvel/internal/cluster/restore"
	"korvel.example/korvel/internal/engine"
	"korvel.example/korvel/internal/sim/fixture"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

// The restored account has the first theft's Replacement, whose seed the laptop can derive, or groups that have used it.
func TestRollbackRevivesNoReplacementOfAStolenDevice(t *testing.T) {
	runForEachRollback(t, func(s *restoreScenario, recordState rollbackMethod) {
		phone, watch := s.linkDevice("phone", disableHedging), s.linkDevice("watch")
		silent := s.enrolUser("silent", func(config *engine.Config) { config.DisableSharedRefresh = true })
		s.createGroups(4, silent.User())
		s.stealLaptop()
		s.requireNoError(watch.Close())
		s.requireSuccess(phone.Revoke(s.ctx, watch.ID()))
		rollBack := recordState(s)
		s.requireSuccess(phone.WatchRevocation(s.ctx, watch.ID(), nil))
		s.revokeLaptop(phone)
		rollBack()
		s.resumeShards(restore.Options{})

		s.requireSuccess(phone.WatchRevocation(s.ctx, s.laptop.ID(), nil))
		s.requireNoError(s.VerifyLockout(s.ctx, s.secrets, s.groups[0]))
		for _, group := range s.groups {
			s.verifyConvergence(group, s.colleague, phone, silent)
		}
		s.verifyRevocation(phone)
	})
}

func TestReplacementOvertakesAProposedEviction(t *testing.T) {
	s := newScenario(t, withEvictionDelay(time.Second))
	phone, tablet := s.linkDevice("phone"), s.linkDevice("tablet")
	s.createGroups(4)
	s.closeWhenCurrent(phone)
	s.closeWhenCurrent(tablet)
	s.stealLaptop()
	s.colleague.Disconnect()
	getStatus := s.revokeAsAdministrator(s.laptop)
	s.waitUntil("the evictions are proposed", func() bool {
		return getStatus().Pending[0].Reason == korvelv1.PendingGroup_EVICTION_PROPOSED
	})
	phone = s.openDevice("phone", phone.Config.Store)
	s.colleague.Connect()
	probes := []fixture.Probe{s.control, s.verifyDelivery(s.colleague)}
	tablet = s.openDevice("tablet", tablet.Config.Store)
	s.requireHistory(phone, probes)
	s.requireHistory(tablet, probes)
	s.verifyRevocation(phone, tablet)
}
