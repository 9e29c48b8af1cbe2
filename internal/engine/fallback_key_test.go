package engine_test

import (
	"sync/atomic"
	"testing"

	korvelv1 "korvel.example/korvel/proto/korvel/v1"

	"korvel.example/korvel/internal/test/tier"
)

// The sender joins after the eviction, and the phone has deleted the leaf's derivation epoch before it rejoins.
func TestDeviceWithoutTheEscrowKeyReadsByTheFallbackKey(t *testing.T) {
	tier.SkipIfShort(t)
	h := newHarness(t)
	p := h.startProxy()
	var attestationCount atomic.Int32
	p.setExchangeEditor(func(request *korvelv1.Request, response *korvelv1.Response) {
		if len(request.GetDepositEscrow().GetAttestation()) > 0 && response.GetError() == nil {
			attestationCount.Add(1)
		}
	})
	laptop, colleague, newcomer := h.enrolUser(), h.enrolUser(p.configureDevice), h.enrolUser()
	h.requireNoError(laptop.StartDerivationEpoch(h.ctx))
	h.requireSuccess(laptop.DropEarlierEpochs())
	group := h.createGroup(laptop, colleague)
	phone := h.linkWithoutEscrowKey(laptop)
	h.deleteRetiredSigningSeeds(phone, 3)
	phone = h.startDevice(openDevice, phone.User(), withStore(phone.Config.Store), withoutBackgroundCommits)
	h.evictUser(group, colleague, laptop, phone)
	h.waitUntil("the colleague has attested the eviction", func() bool { return attestationCount.Load() > 0 })
	h.requireSuccess(colleague.AddMembers(h.ctx, group, newcomer.User()))
	h.requireNoError(newcomer.Sync(h.ctx))
	position, err := newcomer.Send(h.ctx, group, nil)
	h.requireNoError(err)
	h.requireSuccess(phone.DropEarlierEpochs())
	h.requireMessageAt(h.reopenDevice(phone, phone.Config.Store), position)
}
