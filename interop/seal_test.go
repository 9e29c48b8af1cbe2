//go:build interop

package interop

import (
	"slices"
	"testing"

	"korvel.example/korvel/internal/engine"
)

func TestOtherImplementationsWorkInSealedGroups(t *testing.T) {
	s := startService(t)
	phone := s.closeAtCleanup(requireValue(engine.Enrol(s.ctx, s.buildDeviceConfig("kofi", "phone"))))
	ama := s.closeAtCleanup(requireValue(engine.Enrol(s.ctx, s.buildDeviceConfig("ama", "laptop"))))
	bridges := []*bridge{s.startBridge("openmls"), s.startBridge("ts-mls")}
	requireNoError(t, ama.CreateGroupWithID(s.ctx, s.groupID))
	requireValue(ama.AddMembers(s.ctx, s.groupID, "kofi"))
	for _, b := range bridges {
		b.uploadKeyPackage()
		requireValue(ama.AddMembers(s.ctx, s.groupID, b.peer.implementation))
		b.joinGroup()
	}
	revocationCount := uint64(0)
	revokeNewDevice := func() engine.ID {
		requireNoError(t, phone.SyncGroup(s.ctx, s.groupID))
		stolen := s.linkDevice(phone, s.buildDeviceConfig("kofi", "laptop"))
		phone.Disconnect()
		requireValue(stolen.Revoke(s.ctx, stolen.ID()))
		revocationCount++
		return stolen.ID()
	}
	checkDelivery := func() {
		requireValue(phone.Send(s.ctx, s.groupID, []byte("kofi")))
		for _, b := range bridges {
			if received := b.processLog(); !slices.Contains(received, "kofi") {
				t.Fatalf("%s received %q, expected Kofi's message", b.peer.implementation, received)
			}
			b.checkMembers(map[string]uint64{"kofi": revocationCount, "ama": 0, "openmls": 0, "ts-mls": 0})
		}
	}

	for _, isBehind := range []bool{false, true} {
		t.Logf("Ama commits the Replacement of a phone (behind: %t)", isBehind)
		stolen := revokeNewDevice()
		if isBehind {
			requireValue(ama.UpdateLeaf(s.ctx, s.groupID))
		}
		phone.Connect()
		if status := requireValue(phone.WatchRevocation(s.ctx, stolen, nil)); status.DelegatedCount != 1 {
			t.Fatalf("status is %v, expected one replaced group", status)
		}
		checkDelivery()
	}

	for _, b := range bridges {
		t.Logf("%s sends in the sealed group while the phone is offline", b.peer.implementation)
		ama.Disconnect() // She would race the peer, which has already merged its commit, for the eviction.
		revokeNewDevice()
		expected := []string{"before the deposit"}
		for b.sendMessage("before the deposit") == 0 { // The seal may still be on its way.
			expected = append(expected, "before the deposit")
		}
		ama.Connect()
		requireNoError(t, ama.SyncGroup(s.ctx, s.groupID))
		requireValue(ama.Send(s.ctx, s.groupID, []byte("ama")))
		b.sendMessage("after the deposit")
		phone.Connect()
		for _, text := range append(expected, "ama", "after the deposit") {
			event := requireValue(phone.Receive(s.ctx))
			for event.Kind != engine.EventMessage {
				event = requireValue(phone.Receive(s.ctx))
			}
			if string(event.Plaintext) != text {
				t.Fatalf("the phone received %q, expected %q", event.Plaintext, text)
			}
		}
		checkDelivery()
	}
}
