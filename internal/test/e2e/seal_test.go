package e2e

import (
	"testing"
	"time"

	"korvel.example/korvel/internal/engine"
	"korvel.example/korvel/internal/service/node"
	"korvel.example/korvel/internal/sim/fixture"
	"korvel.example/korvel/internal/sim/localcluster"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

func withSiblingTimeout(timeout time.Duration) *localcluster.Options {
	return &localcluster.Options{
		Configure: func(config *node.Config) { config.Service.SiblingTimeout = node.Duration{Duration: timeout} },
	}
}

// revokeUntilSealed is revokeAsAdministrator, and waits until every group is sealed.
func (s *scenario) revokeUntilSealed(target *fixture.Device) func() *korvelv1.RevocationStatus {
	getStatus := s.revokeAsAdministrator(target)
	s.waitUntil("every group is sealed", func() bool { return getStatus().Sealed })
	return getStatus
}

// requireHistory requires that the next messages of receiver in each group are probes, in order and with no gap.
func (s *scenario) requireHistory(receiver *fixture.Device, probes []fixture.Probe) {
	s.t.Helper()
	counts := map[engine.GroupID]int{}
	for remainingCount := len(probes) * len(s.groups); remainingCount > 0; {
		event, err := receiver.Receive(s.ctx)
		s.requireNoError(err)
		if event.Kind != engine.EventMessage && event.Kind != engine.EventGap {
			continue
		}
		if index := counts[event.Group]; index == len(probes) || string(event.Plaintext) != probes[index].Text {
			s.t.Fatalf("%s received %+v, expected probe %d", receiver.Config.Name, event, index)
		}
		counts[event.Group]++
		remainingCount--
	}
}

func TestSenderWaitsForTheSiblingsRefresh(t *testing.T) {
	s := newScenario(t, withSiblingTimeout(time.Hour))
	phone := s.linkDevice("phone")
	s.createGroups(3)
	s.requireNoError(phone.Sync(s.ctx))
	phone.Disconnect()
	s.stealLaptop()
	getStatus := s.revokeUntilSealed(s.laptop)
	if status := getStatus(); status.Done || len(status.Pending) != 3 || !status.Pending[0].Sealed {
		t.Fatalf("status is %v, expected 3 sealed and pending groups", status)
	}

	defer time.AfterFunc(500*time.Millisecond, phone.Connect).Stop()
	probe := s.verifyDelivery(s.colleague, phone)
	s.requireNoError(s.VerifySecrecy(s.ctx, s.thief, phone, s.control, probe))
	if status := s.verifyRevocation(phone); status.RefreshedCount != 3 || !status.Sealed {
		t.Fatalf("status is %v, expected 3 refreshed groups", status)
	}
}

func TestSenderEvictsAtOnceWithoutASurvivingDevice(t *testing.T) {
	s := newScenario(t, withSiblingTimeout(time.Hour))
	s.createGroups(2)
	getStatus := s.revokeUntilSealed(s.laptop)
	s.requireSuccess(s.colleague.Send(s.ctx, s.groups[0], []byte("text")))
	s.waitUntil("the eviction is reported", func() bool { return getStatus().EvictedCount == 1 })
	if s.hasUser(s.groups[0]) || !s.hasUser(s.groups[1]) {
		t.Fatal("expected an eviction only from the group with a sender")
	}
}

func TestEvictionCostsNoMessage(t *testing.T) {
	s := newScenario(t, withSiblingTimeout(200*time.Millisecond))
	phone, tablet, desktop := s.linkDevice("phone"), s.linkDevice("tablet"), s.linkDevice("desktop")
	newcomer := s.enrolUser("newcomer")
	s.createGroups(3)
	s.requireNoError(phone.Sync(s.ctx))
	s.closeWhenCurrent(phone)
	tablet.Disconnect()
	desktop.Disconnect()
	s.stealLaptop()
	getStatus := s.revokeUntilSealed(s.laptop)

	probes := []fixture.Probe{s.control, s.verifyDelivery(s.colleague), s.verifyDelivery(s.colleague)}
	s.waitUntil("every group has evicted the user", func() bool { return getStatus().EvictedCount == 3 })
	s.updateLeaves(s.colleague, 2)
	for _, group := range s.groups {
		s.requireSuccess(s.colleague.AddMembers(s.ctx, group, newcomer.User()))
	}
	probes = append(probes, s.verifyDelivery(newcomer), s.verifyDelivery(s.colleague))
	s.revokeUntilSealed(desktop)
	probes = append(probes, s.verifyDelivery(newcomer))
	if before, after := probes[4].Positions[0], probes[5].Positions[0]; after.Epoch == before.Epoch {
		t.Fatalf("a message followed the second revocation in epoch %d, whose keys were deposited for the desktop", after.Epoch)
	}

	phone = s.openDevice("phone", phone.Config.Store)
	s.waitForMembership(true)
	probes = append(probes, s.verifyDelivery(s.colleague))
	s.requireHistory(phone, probes)
	tablet.Connect()
	s.requireHistory(tablet, probes)
	s.requireNoError(s.VerifySecrecy(s.ctx, s.thief, phone, s.control, probes[1]))
	s.verifyRevocation(phone, tablet)
}
