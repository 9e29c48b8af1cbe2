package deviceengine_test

import (
	"slices"
	"testing"

	"korvel.example/korvel/internal/deviceengine"
	"korvel.example/korvel/internal/fixture"
)

func TestReadersIncludeAnEvictedUserButNoLeaver(t *testing.T) {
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
	h.receiveEvent(leaver, deviceengine.EventRemoved)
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
