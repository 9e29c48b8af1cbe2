package engine_test

import (
	"testing"

	"korvel.example/korvel/internal/engine"
	"korvel.example/korvel/internal/test/tier"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

// Release 0.3.0 could overfill a group so far that an evicted user's rejoin is refused.
func TestRefusedRejoinFailsNeitherSyncNorLink(t *testing.T) {
	tier.SkipIfShort(t)
	h := newHarness(t)
	p, colleague, laptop := h.startProxy(), h.enrolUser(), h.enrolUser()
	phone := h.linkDevice(laptop, p.configureDevice)
	full, other := h.createGroup(colleague, phone), h.createGroup(phone, h.enrolUser())
	phone.Disconnect()
	h.requireSuccess(laptop.Revoke(h.ctx, laptop.ID()))
	h.waitUntil("the user is evicted", func() bool {
		h.requireSuccess(colleague.Send(h.ctx, full, []byte("evicts the user")))
		members, err := colleague.ListMembers(full)
		return err == nil && len(members) == 1
	})
	p.setExchangeEditor(func(request *korvelv1.Request, response *korvelv1.Response) {
		if request.GetGetGroupInfo() != nil && engine.GroupID(request.GroupId) == full {
			response.Body = &korvelv1.Response_Error{Error: korvelv1.Errorf(korvelv1.Error_TOO_LARGE, "the group is full")}
		}
	})
	phone.Connect()
	h.requireNoError(phone.Sync(h.ctx))
	if err := phone.SyncGroup(h.ctx, full); korvelv1.GetErrorCode(err) != korvelv1.Error_TOO_LARGE {
		t.Fatalf("SyncGroup returned %v, expected TOO_LARGE", err)
	}
	h.requireDelivery(other, phone, h.linkDevice(phone))
}
