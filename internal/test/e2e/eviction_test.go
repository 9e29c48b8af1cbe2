package e2e

import (
	"slices"
	"testing"
	"time"

	"korvel.example/korvel/internal/engine"
	"korvel.example/korvel/internal/service/node"
	"korvel.example/korvel/internal/sim/fixture"
	"korvel.example/korvel/internal/sim/localcluster"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

// waitForMembership waits until the colleague sees the user in all groups, or in none.
func (s *scenario) waitForMembership(isMember bool) {
	s.t.Helper()
	for _, group := range s.groups {
		s.waitUntil("the membership changes", func() bool { return s.hasUser(group) == isMember })
	}
}

// hasUser reports whether the user has a leaf in the colleague's state of group.
func (s *scenario) hasUser(group engine.GroupID) bool {
	members, err := s.colleague.ListMembers(group)
	s.requireNoError(err)
	return slices.Contains(members, s.user)
}

func withEvictionDelay(delay time.Duration) *localcluster.Options {
	return &localcluster.Options{
		Configure: func(config *node.Config) { config.Service.EvictionDelay = node.Duration{Duration: delay} },
	}
}

func TestStaleLeafIsEvictedAndUserRejoins(t *testing.T) {
	s := newScenario(t, withEvictionDelay(time.Second))
	phone := s.linkDevice("phone")
	s.createGroups(4)
	s.requireNoError(phone.Sync(s.ctx))
	phone.Disconnect()
	s.stealLaptop()
	getStatus := s.revokeAsAdministrator(s.laptop)
	s.waitUntil("the revocation is done", func() bool {
		s.verifyDelivery(s.colleague)
		return getStatus().Done
	})
	if status := getStatus(); status.EvictedCount != 4 || status.RefreshedCount != 0 {
		t.Fatalf("status is %v, expected 4 evicted groups", status)
	}
	s.waitForMembership(false)
	removedFrom := s.groups[3]
	s.requireSuccess(s.colleague.RemoveMembers(s.ctx, removedFrom, s.user))
	s.groups = s.groups[:3]

	phone.Connect()
	s.waitForMembership(true)
	s.verifyRevocation(phone)
	_, err := phone.Send(s.ctx, removedFrom, []byte("text"))
	s.requireErrorIs(err, engine.ErrNotMember)
}

func TestDeactivationRemovesUserEverywhere(t *testing.T) {
	s := newScenario(t, nil)
	s.createGroups(4)
	ctx, admin := s.dialAdmin()
	s.requireSuccess(admin.DeactivateAccount(ctx, &korvelv1.DeactivateAccountRequest{User: s.user}))
	s.waitUntil("the account has no group", func() bool {
		s.verifyDelivery(s.colleague)
		account, err := admin.GetAccount(ctx, &korvelv1.GetAccountRequest{User: s.user})
		s.requireNoError(err)
		return account.GroupCount == 0
	})
	s.waitForMembership(false)
	_, err := engine.Recover(s.ctx, s.BuildConfig(s.user, "replacement"))
	s.requireErrorIs(err, engine.ErrDeactivated)
}

func TestLeaveAndJoinAgain(t *testing.T) {
	s := newScenario(t, nil)
	phone := s.linkDevice("phone")
	s.createGroups(1)
	s.waitForEvent(phone, engine.EventJoined)
	s.requireNoError(s.laptop.LeaveGroup(s.ctx, s.groups[0]))
	s.verifyDelivery(s.colleague)
	s.waitForEvent(phone, engine.EventRemoved)
	s.requireSuccess(s.colleague.AddMembers(s.ctx, s.groups[0], s.user))
	probe := s.verifyDelivery(s.colleague, s.laptop)
	if event := s.waitForEvent(phone, engine.EventMessage); string(event.Plaintext) != probe.Text {
		t.Fatalf("the phone read %q, which was sent while its user was no member", event.Plaintext)
	}
}

func TestMessagesThatAnEvictedUserCannotGetAreAGap(t *testing.T) {
	for _, outcome := range []string{"removed", "recovered"} {
		t.Run(outcome, func(t *testing.T) {
			s := newScenario(t, withEvictionDelay(time.Second))
			phone := s.linkDevice("phone")
			s.createGroups(1)
			s.requireNoError(phone.Sync(s.ctx))
			phone.Disconnect()
			s.revokeAsAdministrator(s.laptop)
			s.waitForMembership(false)
			missed := s.verifyDelivery(s.colleague).Positions[0].Sequence
			if outcome == "removed" {
				s.requireSuccess(s.colleague.RemoveMembers(s.ctx, s.groups[0], s.user))
				phone.Connect()
			} else {
				phone = s.startDevice(fixture.RecoverWithApproval(s.dialAdmin()), s.user, "new phone", nil)
			}
			var gap engine.Event
			for gap.LastSequence < missed {
				gap = s.waitForEvent(phone, engine.EventGap)
			}
			if gap.Sequence > missed {
				t.Fatalf("the gap is %+v, expected it to cover sequence %d", gap, missed)
			}
		})
	}
}
