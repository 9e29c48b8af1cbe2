package engine_test

import (
	"testing"

	"korvel.example/korvel/internal/engine"
	"korvel.example/korvel/internal/test/tier"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

// The commit that ends the seal first checks for a rebuild, which excludes a repair of the same group.
func TestRepairOfARestoredGroupCommitsTheEvictionOfAStaleLeaf(t *testing.T) {
	tier.SkipIfShort(t)
	h := newHarness(t)
	p := h.startProxy()
	attacker := h.enrolUser()
	sender, laptop := h.enrolUser(p.configureDevice, withoutBackgroundCommits), h.enrolUser(withoutBackgroundCommits)
	g := &attackedGroup{compromisedDevice: h.stealDevice(attacker, h.createGroup(attacker, sender, laptop))}
	phone := h.linkDevice(laptop)
	phone.Disconnect()
	g.submitMalformedCommit()
	g.receiveEvent(sender, engine.EventMalformedCommit)
	h.requireNoError(sender.SyncGroup(h.ctx, g.group))
	p.setFrameEditor(func(frame *korvelv1.ServerFrame) {
		for _, response := range frame.Responses {
			if response.GetKeyPackage() != nil {
				response.Body = &korvelv1.Response_Error{Error: korvelv1.Errorf(korvelv1.Error_NOT_FOUND, "injected")}
			}
		}
	})
	h.requireSuccess(laptop.Revoke(h.ctx, laptop.ID()))
	sender.ReportRestore(g.group)
	h.requireOfflineDelivery(g.group, sender, phone)
}
