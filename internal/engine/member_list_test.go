package engine_test

import (
	"slices"
	"testing"

	"korvel.example/korvel/internal/engine"
	"korvel.example/korvel/internal/sim/fixture"
	"korvel.example/korvel/internal/test/tier"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

func TestReadersIncludeAnEvictedUserButNoLeaver(t *testing.T) {
	tier.SkipIfShort(t)
	h := newHarness(t)
	laptop, colleague, leaver, joiner := h.enrolUser(), h.enrolUser(), h.enrolUser(), h.enrolUser()
	phone := h.linkDevice(laptop)
	group := h.createGroup(colleague, phone, leaver)
	requireReaders := func(d *fixture.Device, expected ...string) {
		t.Helper()
		if users, err := d.ListReaders(group); err != nil || !slices.Equal(users, expected) {
			t.Fatalf("the readers are %q with error %v, expected %q", users, err, expected)
		}
	}
	h.requireNoError(leaver.LeaveGroup(h.ctx, group))
	h.receiveEvent(leaver, engine.EventRemoved)
	h.evictUser(group, colleague, laptop, phone)
	h.requireSuccess(colleague.AddMembers(h.ctx, group, joiner.User()))
	h.requireDelivery(group, colleague, joiner)
	colleague.Disconnect()
	for _, d := range []*fixture.Device{colleague, joiner} {
		requireReaders(d, colleague.User(), joiner.User(), phone.User())
	}
	h.requireSuccess(joiner.RemoveMembers(h.ctx, group, phone.User()))
	requireReaders(joiner, colleague.User(), joiner.User())
}

func TestReadersIncludeAUserWhoseRejoinIsNotAppliedYet(t *testing.T) {
	tier.SkipIfShort(t)
	h := newHarness(t)
	p, laptop, colleague := h.startProxy(), h.enrolUser(), h.enrolUser()
	phone, observer := h.linkDevice(laptop), h.enrolUser(p.configureDevice)
	group := h.createGroup(colleague, observer, phone)
	h.evictUser(group, colleague, laptop, phone)
	h.requireNoError(observer.SyncGroup(h.ctx, group))
	p.setFrameEditor(func(frame *korvelv1.ServerFrame) { frame.GroupUpdates = nil })
	phone.Connect()
	h.requireNoError(phone.SyncGroup(h.ctx, group))
	if users, err := observer.ListReaders(group); !slices.Contains(users, phone.User()) {
		t.Fatalf("the readers are %q with error %v, expected %q among them", users, err, phone.User())
	}
}
