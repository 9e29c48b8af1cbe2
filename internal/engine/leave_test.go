package engine_test

import (
	"errors"
	"testing"

	"korvel.example/korvel/internal/engine"
	"korvel.example/korvel/internal/sim/fixture"
)

func (h *harness) requireRemoved(group engine.GroupID, devices ...*fixture.Device) {
	h.Helper()
	for _, d := range devices {
		h.receiveEvent(d, engine.EventRemoved)
		if _, err := d.Send(h.ctx, group, nil); !errors.Is(err, engine.ErrNotMember) {
			h.Errorf("Send returned %v, expected ErrNotMember", err)
		}
		if groups := h.reopenDevice(d, d.Config.Store).ListGroups(); len(groups) != 0 {
			h.Errorf("ListGroups returned %v, expected no group", groups)
		}
	}
}

func TestLastMemberLeaves(t *testing.T) {
	h := newHarness(t)
	laptop := h.enrolUser()
	phone, tablet := h.linkDevice(laptop), h.linkDevice(laptop)
	group, err := laptop.CreateGroup(h.ctx)
	h.requireNoError(errors.Join(err, phone.SyncGroup(h.ctx, group), tablet.SyncGroup(h.ctx, group)))
	tablet.Disconnect()
	h.requireSuccess(laptop.Send(h.ctx, group, nil))
	h.requireNoError(laptop.LeaveGroup(h.ctx, group))
	if err := laptop.SyncGroup(h.ctx, group); !errors.Is(err, engine.ErrNotMember) {
		t.Fatalf("SyncGroup returned %v, expected ErrNotMember", err)
	}
	tablet.Connect()
	h.receiveEvent(tablet, engine.EventMessage)
	h.requireRemoved(group, laptop, phone, tablet)
}

func TestAllMembersLeave(t *testing.T) {
	h := newHarness(t)
	withoutMaintenance := func(config *engine.Config) { config.Hooks.DisableRefresh = true }
	first, second := h.enrolUser(withoutMaintenance), h.enrolUser(withoutMaintenance)
	group := h.createGroup(first, second)
	h.requireNoError(errors.Join(first.LeaveGroup(h.ctx, group), second.LeaveGroup(h.ctx, group), first.SyncGroup(h.ctx, group)))
	h.requireSuccess(first.UpdateLeaf(h.ctx, group))
	h.requireRemoved(group, first, second)
}
