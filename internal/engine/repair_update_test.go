package engine_test

import (
	"testing"

	"korvel.example/korvel/internal/engine"
	"korvel.example/korvel/internal/test/tier"
)

// The phone's leaf is unchanged, but it could not replay to the commit that carries its Replacement.
func TestSiblingBehindAMalformedCommitReadsTheMessagesAfterItsRefresh(t *testing.T) {
	tier.SkipIfShort(t)
	h := newHarness(t)
	g := createAttackedGroup(h, 2)
	colleague, laptop := g.members[0], g.members[1]
	phone := h.linkDevice(laptop)
	reporter := h.linkDevice(laptop, func(config *engine.Config) { config.Hooks.DisableRefresh = true })
	phone.Disconnect()
	laptop.Disconnect()
	g.acquireRepairLease()
	g.submitMalformedCommit()
	h.requireSuccess(reporter.Revoke(h.ctx, laptop.ID())) // No KeyPackage remains with which to replace the leaf.
	reporter.Disconnect()
	h.requireNoError(colleague.ResyncGroup(h.ctx, g.group))

	phone.Connect()
	h.requireSuccess(phone.WatchRevocation(h.ctx, laptop.ID(), nil))
	h.requireSuccess(colleague.Send(h.ctx, g.group, nil))
	h.receiveEvent(phone, engine.EventMessage)
}
