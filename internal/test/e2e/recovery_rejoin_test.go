package e2e

import (
	"testing"
	"time"

	"korvel.example/korvel/internal/sim/fixture"
)

func TestRecoverReturnsAfterRejoiningEvictingGroups(t *testing.T) {
	s := newScenario(t, withEvictionDelay(time.Second))
	s.createGroups(20)
	s.requireSuccess(s.laptop.Revoke(s.ctx, s.laptop.ID()))
	getStatus := s.revokeAsAdministrator(s.laptop)
	s.waitUntil("the revocation is done", func() bool { return getStatus().Done })
	phone := s.startDevice(fixture.RecoverWithApproval(s.dialAdmin()), s.user, "phone", []option{s.withLink(50*time.Millisecond, 100)})
	s.requireNoError(phone.Close())
	for _, group := range s.groups {
		s.requireNoError(s.colleague.SyncGroup(s.ctx, group))
		if !s.hasUser(group) {
			t.Fatalf("the user is still evicted from group %s, whose deposits the new device cannot open", group)
		}
	}
}
