//go:build interop

package interop

import (
	"bytes"
	"maps"
	"slices"
	"testing"

	"korvel.example/korvel/credential"
	"korvel.example/korvel/internal/engine"
)

func (s *testService) buildDeviceConfig(user, name string) engine.Config {
	// A background self-update would take the epoch of a commit that a peer has already merged.
	return engine.Config{User: user, Name: name, Client: s.client, SignIn: s.cluster.SignIn(user), SelfUpdateInterval: -1}
}

func (s *testService) closeAtCleanup(d *engine.Device) *engine.Device {
	s.t.Cleanup(func() { requireNoError(s.t, d.Close()) })
	return d
}

func (s *testService) linkDevice(approver *engine.Device, config engine.Config) *engine.Device {
	link := requireValue(engine.BeginLink(s.ctx, config))
	requireValue(approver.ApproveLink(s.ctx, link.Code()))
	return s.closeAtCleanup(requireValue(link.Wait(s.ctx)))
}

func (s *testService) receiveMessage(d *engine.Device) string {
	for {
		event := requireValue(d.Receive(s.ctx))
		requireNoError(s.t, d.Acknowledge(event))
		if event.Kind == engine.EventMessage {
			return string(event.Plaintext)
		}
		if event.Kind != engine.EventJoined && event.Kind != engine.EventMembersChanged && event.Device == nil {
			s.t.Fatalf("unexpected event %+v", event)
		}
	}
}

// checkMembers checks that the peer sees one leaf for each user in expected, with
// that revocation count. It returns the peer's epoch authenticator.
func (b *bridge) checkMembers(expected map[string]uint64) []byte {
	b.t.Helper()
	description, actual := b.peer.runOperation("describe_group", payload{}), map[string]uint64{}
	for _, identity := range description.Members {
		member := requireValue(credential.Parse(identity))
		actual[member.User] = member.RevocationCount
	}
	if len(description.Members) != len(expected) || !maps.Equal(actual, expected) {
		b.t.Fatalf("%s sees %d leaves, %v; expected %v", b.peer.implementation, len(description.Members), actual, expected)
	}
	return description.Data
}

// checkEpoch checks that all members agree and can read each other's messages.
func (s *testService) checkEpoch(kofi *engine.Device, revocationCount uint64, bridges []*bridge) {
	s.t.Helper()
	checkDelivery := func(sender string) {
		for _, b := range bridges {
			if received := b.processLog(); b.peer.implementation != sender && !slices.Equal(received, []string{sender}) {
				s.t.Fatalf("%s received %q, expected %q", b.peer.implementation, received, sender)
			}
		}
	}
	requireNoError(s.t, kofi.SyncGroup(s.ctx, s.groupID))
	requireValue(kofi.Send(s.ctx, s.groupID, []byte("kofi")))
	checkDelivery("kofi")
	for _, b := range bridges {
		authenticator := b.checkMembers(map[string]uint64{"kofi": revocationCount, "openmls": 0, "ts-mls": 0})
		if !bytes.Equal(authenticator, requireValue(kofi.GetGroup(s.groupID)).EpochAuthenticator) {
			s.t.Fatalf("%s has another epoch authenticator", b.peer.implementation)
		}
		b.sendMessage(b.peer.implementation)
		checkDelivery(b.peer.implementation)
		if received := s.receiveMessage(kofi); received != b.peer.implementation {
			s.t.Fatalf("kofi received %q, expected %q", received, b.peer.implementation)
		}
	}
}

func TestOtherImplementationsAreMembers(t *testing.T) {
	s := startService(t)
	laptop := s.closeAtCleanup(requireValue(engine.Enrol(s.ctx, s.buildDeviceConfig("kofi", "laptop"))))
	phone := s.linkDevice(laptop, s.buildDeviceConfig("kofi", "phone"))
	openMLS, tsMLS := s.startBridge("openmls"), s.startBridge("ts-mls")
	bridges := []*bridge{openMLS, tsMLS}

	t.Log("OpenMLS creates the group and adds ts-mls and Kofi")
	openMLS.createGroup()
	tsMLS.uploadKeyPackage()
	openMLS.addMember("ts-mls")
	tsMLS.joinGroup()
	openMLS.addMember("kofi")
	s.checkEpoch(phone, 0, bridges)

	t.Log("each member commits")
	for _, b := range bridges {
		b.submitCommit(payload{})
	}
	requireValue(laptop.UpdateLeaf(s.ctx, s.groupID))
	s.checkEpoch(phone, 0, bridges)

	t.Log("the phone revokes the laptop and refreshes the leaf")
	requireValue(phone.Revoke(s.ctx, laptop.ID()))
	requireValue(phone.WatchRevocation(s.ctx, laptop.ID(), nil))

	t.Log("the phone replaces the other members' leaves, as a repair does")
	for _, b := range bridges {
		b.uploadKeyPackage()
	}
	requireValue(phone.ReplaceMembers(s.ctx, s.groupID, "openmls", "ts-mls"))
	requireValue(phone.Send(s.ctx, s.groupID, []byte("repaired")))
	for _, b := range bridges {
		b.joinGroup()
		if received := b.processLog(); !slices.Equal(received, []string{"repaired"}) {
			t.Fatalf("%s received %q after its Welcome, expected the message", b.peer.implementation, received)
		}
	}
	s.checkEpoch(phone, 1, bridges)

	t.Log("the phone resyncs by external commit")
	requireNoError(t, phone.ResyncGroup(s.ctx, s.groupID))
	s.checkEpoch(phone, 1, bridges)

	for _, b := range bridges {
		t.Logf("Kofi leaves; %s commits the service's proposal and adds him again", b.peer.implementation)
		requireNoError(t, phone.LeaveGroup(s.ctx, s.groupID))
		b.submitCommit(payload{})
		b.checkMembers(map[string]uint64{"openmls": 0, "ts-mls": 0})
		b.addMember("kofi")
		for requireValue(phone.Receive(s.ctx)).Kind != engine.EventJoined {
			continue
		}
		s.checkEpoch(phone, 1, bridges)
	}

	t.Log("Kofi removes ts-mls and welcomes it again")
	requireValue(phone.RemoveMembers(s.ctx, s.groupID, "ts-mls"))
	tsMLS.uploadKeyPackage()
	requireValue(phone.AddMembers(s.ctx, s.groupID, "ts-mls"))
	tsMLS.joinGroup()
	s.checkEpoch(phone, 1, bridges)
}
