package e2e

import (
	"context"
	"fmt"
	"sync"
	"testing"
	"time"

	"korvel.example/korvel/internal/engine"
	"korvel.example/korvel/internal/sim/fixture"
	"korvel.example/korvel/internal/test/tier"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

// repeatInBackground calls run in a loop until the returned function is called.
func (s *scenario) repeatInBackground(run func() error) (stop func()) {
	ctx, cancel := context.WithCancel(s.ctx)
	var loop sync.WaitGroup
	loop.Go(func() {
		for ctx.Err() == nil {
			if err := run(); err != nil {
				s.t.Error(err)
				return
			}
		}
	})
	stop = func() { cancel(); loop.Wait() }
	s.t.Cleanup(stop)
	return stop
}

// revokeUntilProgress reports the laptop and returns once refreshedCount groups are refreshed.
func (s *scenario) revokeUntilProgress(reporter *fixture.Device, refreshedCount uint32) {
	s.requireSuccess(reporter.Revoke(s.ctx, s.laptop.ID()))
	getStatus := s.revokeAsAdministrator(s.laptop)
	s.waitUntil("groups are refreshed", func() bool { return getStatus().RefreshedCount >= refreshedCount })
}

func TestRevokeFounderWithNoOtherMemberOnline(t *testing.T) {
	s := newScenario(t, nil)
	phone, tablet := s.linkDevice("phone"), s.linkDevice("tablet")
	s.createGroups(20)
	s.stealLaptop()
	s.colleague.Disconnect()
	s.revokeUntilProgress(phone, 20)
	s.colleague.Connect()
	if status := s.verifyRevocation(phone, tablet); status.RefreshedCount != 20 || status.RevocationCount != 1 {
		t.Fatalf("status is %v, expected 20 groups refreshed by revocation 1", status)
	}
}

func TestRevocationSurvivesLostReplies(t *testing.T) {
	tier.SkipIfShort(t)
	s := newScenario(t, nil)
	phone := s.linkDevice("phone", s.withLink(40*time.Millisecond, 5))
	s.createGroups(30)
	s.requireNoError(phone.Sync(s.ctx))
	s.stealLaptop()
	stop := s.interruptConnections(phone)
	s.revokeUntilProgress(phone, 30)
	stop()
	if status := s.verifyRevocation(phone); status.RevocationCount != 1 {
		t.Fatalf("the revocation count is %d, expected 1", status.RevocationCount)
	}
}

func TestRevocationResumesAfterReporterStops(t *testing.T) {
	tier.SkipIfShort(t)
	for _, refreshedCount := range []uint32{0, 1, 20} {
		for _, hasSuccessor := range []bool{true, false} {
			t.Run(fmt.Sprintf("refreshed=%d/successor=%t", refreshedCount, hasSuccessor), func(t *testing.T) {
				s := newScenario(t, nil)
				phone := s.linkDevice("phone", s.withLink(20*time.Millisecond, 1))
				var successor *fixture.Device
				if hasSuccessor {
					successor = s.linkDevice("tablet")
				}
				s.createGroups(40)
				s.requireNoError(phone.Sync(s.ctx))
				s.stealLaptop()
				s.revokeUntilProgress(phone, refreshedCount)
				// The copy holds only what was durable when the connection ended, as after a crash.
				phone.Config.Client.Close()
				crashed := s.copyStore(phone)
				if !hasSuccessor {
					successor = s.openDevice("restarted phone", crashed)
				}
				s.verifyRevocation(successor)
			})
		}
	}
}

func TestOverlappingRevocations(t *testing.T) {
	tier.SkipIfShort(t)
	s := newScenario(t, nil)
	phone, tablet, desktop := s.linkDevice("phone", s.withLink(20*time.Millisecond, 1)), s.linkDevice("tablet"), s.linkDevice("desktop")
	s.createGroups(40)
	s.stealLaptop()
	s.revokeUntilProgress(phone, 1)
	s.requireSuccess(tablet.Revoke(s.ctx, phone.ID()))
	s.requireSuccess(tablet.WatchRevocation(s.ctx, phone.ID(), func(*korvelv1.RevocationStatus) {}))
	s.verifyRevocation(tablet, desktop)
	for _, group := range s.groups {
		if state, err := desktop.GetGroup(group); err != nil || state.RevocationCount != 2 {
			t.Fatalf("group state is %+v, %v, expected revocation count 2", state, err)
		}
	}
	s.requireErrorIs(phone.Sync(s.ctx), engine.ErrRevoked)
}

func TestBusyGroupCannotStarveRefresh(t *testing.T) {
	tier.SkipIfShort(t)
	s := newScenario(t, nil)
	phone := s.linkDevice("phone", s.withLink(200*time.Millisecond, 20))
	s.createGroups(1)
	s.stealLaptop()
	stop := s.repeatInBackground(func() error {
		time.Sleep(10 * time.Millisecond)
		_, err := s.colleague.UpdateLeaf(s.ctx, s.groups[0])
		return err
	})
	s.revokeUntilProgress(phone, 1)
	stop()
	s.verifyRevocation(phone)
}

func TestAdministratorRevokesUsersWhoShareGroups(t *testing.T) {
	tier.SkipIfShort(t)
	s := newScenario(t, nil)
	var laptops, phones []*fixture.Device
	var users []string
	for range 12 {
		laptop := s.enrolUser("laptop")
		laptops, users = append(laptops, laptop), append(users, laptop.User())
		phones = append(phones, s.startDevice(laptop.LinkSibling, laptop.User(), "phone", []option{s.withLink(50*time.Millisecond, 20)}))
	}
	s.createGroups(3, users...)
	var statusReaders []func() *korvelv1.RevocationStatus
	for _, laptop := range laptops {
		statusReaders = append(statusReaders, s.revokeAsAdministrator(laptop))
	}
	for _, getStatus := range statusReaders {
		s.waitUntil("the revocation is done", func() bool { return getStatus().Done })
	}
	s.verifyDelivery(s.colleague, phones...)
	s.verifyDelivery(phones[0], phones[1:]...)
}

var stolenDeviceActions = []string{
	"send", "commit", "hijack_leaf", "upload_key_packages", "create_groups",
	"race_inner_commits", "rejoin", "malformed_commit", "revoke_owner",
}

func TestStolenDeviceActions(t *testing.T) {
	tier.SkipIfShort(t)
	for _, action := range stolenDeviceActions {
		t.Run(action, func(t *testing.T) {
			s := newScenario(t, nil)
			phone, tablet := s.linkDevice("phone"), s.linkDevice("tablet")
			s.createGroups(3)
			s.waitForAgreement(phone, tablet)
			s.stealLaptop()
			before, err := s.thief.Perform(s.ctx, action)
			if err != nil || (before.AcceptedCount == 0) != (action == "revoke_owner") {
				t.Fatalf("before the report: %+v, %v", before, err)
			}
			s.requireSuccess(phone.Revoke(s.ctx, s.laptop.ID()))
			s.requireSuccess(s.thief.Perform(s.ctx, action))
			s.verifyRevocation(phone, tablet)
			if after, err := s.thief.Perform(s.ctx, action); err != nil || after.AttemptCount == 0 || after.AcceptedCount != 0 {
				t.Fatalf("after the revocation: %+v, %v", after, err)
			}
		})
	}
}

func TestAdministratorRevokesWithNoSiblingOnline(t *testing.T) {
	s := newScenario(t, nil)
	phone := s.linkDevice("phone")
	phone.Disconnect()
	s.createGroups(5)
	s.stealLaptop()
	getStatus := s.revokeAsAdministrator(s.laptop)
	s.waitUntil("the revocation is acknowledged", func() bool { return getStatus().Acknowledged })
	s.requireNoError(s.VerifyLockout(s.ctx, s.secrets, s.groups[0]))
	if status := getStatus(); status.Done || len(status.Pending) != 5 || status.Pending[0].Reason != korvelv1.PendingGroup_AWAITING_SIBLING {
		t.Fatalf("status is %v, expected 5 groups awaiting a sibling", status)
	}
	phone.Connect()
	s.verifyRevocation(phone)
}

func TestStaleSiblingRevokesAndReadsBacklog(t *testing.T) {
	s := newScenario(t, nil)
	phone := s.linkDevice("phone")
	s.createGroups(2)
	s.requireNoError(phone.Sync(s.ctx))
	s.requireNoError(phone.Close())
	s.stealLaptop()
	s.updateLeaves(s.colleague, 150)
	missed := s.verifyDelivery(s.colleague)
	phone = s.openDevice("phone", phone.Config.Store)
	s.requireSuccess(phone.Revoke(s.ctx, s.laptop.ID()))
	s.requireNoError(phone.ReceiveProbe(s.ctx, missed))
	s.verifyRevocation(phone)
}
