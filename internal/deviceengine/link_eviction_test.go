package deviceengine_test

import (
	"sync"
	"testing"

	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

// The message follows the export of the groups and precedes the link. With a stale leaf, it would evict the user, and
// its deposit would lack the new device.
func TestMessageSentDuringALinkReachesTheNewDevice(t *testing.T) {
	h := newHarness(t)
	p, laptop, colleague := h.startProxy(), h.enrolUser(), h.enrolUser()
	phone := h.linkDevice(laptop, p.configureDevice, withoutBackgroundCommits)
	group := h.createGroup(colleague, phone)
	h.requireSuccess(phone.Revoke(h.ctx, laptop.ID()))
	send := sync.OnceFunc(func() {
		if _, err := colleague.Send(h.ctx, group, []byte("text")); err != nil {
			t.Error(err)
		}
	})
	p.observeRequest.Store(new(func(request *korvelv1.Request) {
		if len(request.GetInnerCommit().GetWelcome()) > 0 {
			send()
		}
	}))
	h.requireTexts(h.linkDevice(phone), group, "text")
}
