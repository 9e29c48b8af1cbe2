package engine_test

import (
	"testing"

	"korvel.example/korvel/internal/sim/fixture"
)

func TestClonesConvergeAfterEachCommit(t *testing.T) {
	h := newHarness(t)
	laptop, member := h.enrolUser(), h.enrolUser()
	phone, tablet := h.linkDevice(laptop), h.linkDevice(laptop)
	group, backup := h.createGroup(phone, member), h.copyStore(phone.Config.Store)
	h.requireSuccess(phone.UpdateLeaf(h.ctx, group))
	clone := h.startDevice(openDevice, phone.User(), withStore(backup))
	h.requireSuccess(clone.Revoke(h.ctx, laptop.ID()))
	h.requireSuccess(tablet.WatchRevocation(h.ctx, laptop.ID(), nil))
	for _, committer := range []*fixture.Device{phone, clone, tablet, clone, phone} {
		h.waitUntil("the siblings agree", func() bool { return getError(fixture.VerifyAgreement(h.ctx, phone, clone, tablet)) == nil })
		h.requireDelivery(group, member, phone, clone, tablet)
		h.requireSuccess(committer.UpdateLeaf(h.ctx, group))
		h.requireDelivery(group, committer, member)
	}
}
