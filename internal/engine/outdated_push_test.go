package engine_test

import (
	"math"
	"testing"

	"korvel.example/korvel/internal/engine"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

// The push has a revocation that the service lacks, as after a restore while the device was disconnected.
func TestAccountPushOfAnEarlierConnectionIsDropped(t *testing.T) {
	h := newHarness(t)
	phone := h.enrolUser()
	laptop := h.linkDevice(phone)
	laptop.Disconnect()
	laptop.QueueAccountPush(&korvelv1.AccountUpdate{
		AfterMembershipVersion: math.MaxUint64, MembershipVersion: math.MaxUint64,
		Revocations: []*korvelv1.RevocationStatus{{RevocationCount: 1, DeviceKey: make([]byte, len(engine.ID{}))}},
	})
	laptop.Connect()
	h.linkDevice(phone)
	h.receiveEvent(laptop, engine.EventDeviceLinked) // The queue's earlier pushes are applied before this link.
	if laptop.HasPendingRevocation() {
		t.Error("the device has applied a status that was pushed before its disconnection")
	}
}
