package deviceengine_test

import (
	"slices"
	"testing"

	"korvel.example/korvel/internal/deviceengine"
)

func TestAdditionBeforeTheFirstMessageOfAnEvictionIsReported(t *testing.T) {
	h := newHarness(t)
	withoutMaintenance := func(config *deviceengine.Config) { config.Hooks.DisableRefresh = true }
	laptop, colleague, joiner := h.enrolUser(), h.enrolUser(withoutMaintenance), h.enrolUser()
	phone := h.linkDevice(laptop)
	group := h.createGroup(colleague, phone)
	h.receiveEvent(phone, deviceengine.EventJoined)
	phone.Disconnect()
	h.requireNoError(laptop.LeaveGroup(h.ctx, group))
	h.requireSuccess(laptop.Revoke(h.ctx, laptop.ID())) // The leave becomes an eviction.
	h.requireNoError(colleague.SyncGroup(h.ctx, group))
	h.requireSuccess(colleague.UpdateLeaf(h.ctx, group))
	h.requireSuccess(colleague.AddMembers(h.ctx, group, joiner.User()))
	phone.Connect()
	for {
		event, err := phone.Receive(h.ctx)
		h.requireNoError(err)
		if slices.Contains(event.Changes, deviceengine.MemberChange{User: joiner.User(), Kind: deviceengine.MemberAdded}) {
			return
		} else if event.Kind == deviceengine.EventJoined {
			t.Fatal("the device has rejoined without reporting the addition")
		}
	}
}
