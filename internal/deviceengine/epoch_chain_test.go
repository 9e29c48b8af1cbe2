package deviceengine_test

import (
	"bytes"
	"errors"
	"testing"

	"korvel.example/korvel/internal/deviceengine/storepb"
)

func TestRestoredStoreOpensTheEpochChain(t *testing.T) {
	const commitCount = 20
	for _, siblingKind := range []string{"older", "newer", "restored"} {
		t.Run(siblingKind, func(t *testing.T) {
			h := newHarness(t)
			phone, member := h.enrolUser(), h.enrolUser()
			group, sibling := h.createGroup(phone, member), h.linkDevice(phone)
			backup := h.createStoreBackup(phone)
			for range commitCount {
				h.requireNoError(phone.StartDerivationEpoch(h.ctx))
				h.requireSuccess(phone.UpdateLeaf(h.ctx, group))
				h.requireDelivery(group, member, sibling)
			}
			switch siblingKind {
			case "newer":
				h.requireNoError(sibling.Close())
				sibling = h.linkDevice(phone)
			case "restored":
				siblingBackup := h.createStoreBackup(sibling)
				h.requireNoError(sibling.StartDerivationEpoch(h.ctx))
				h.requireSuccess(sibling.UpdateLeaf(h.ctx, group))
				sibling = h.reopenDevice(sibling, siblingBackup)
			}
			h.requireNoError(sibling.Sync(h.ctx))
			if texts := h.readMessages(h.reopenDevice(phone, backup), group); len(texts) != commitCount {
				t.Errorf("the restored device read %d messages, expected %d", len(texts), commitCount)
			}
		})
	}
}

func TestEpochChainIsBoundedAndOmitsARevokedDevice(t *testing.T) {
	const commitCount, maxBytes = 200, 128 << 10
	h := newHarness(t)
	phone := h.enrolUser()
	laptop := h.linkDevice(phone)
	for range commitCount {
		h.requireNoError(laptop.StartDerivationEpoch(h.ctx))
	}
	h.revokeDevice(phone, laptop)
	h.requireNoError(phone.Sync(h.ctx))
	var stored storepb.Account
	encoded, err := phone.Config.Store.Get("account")
	h.requireNoError(errors.Join(err, stored.UnmarshalVT(encoded)))
	byteCount, laptopID := 0, laptop.ID()
	for index, element := range stored.EpochChain {
		byteCount += element.SizeVT()
		for _, sealed := range element.SealedKeys {
			if bytes.Equal(sealed.DeviceKey, laptopID[:]) {
				t.Fatalf("element %d has a key for the revoked device", index)
			}
		}
	}
	t.Logf("the chain has %d elements", len(stored.EpochChain))
	if byteCount == 0 || byteCount > maxBytes {
		t.Errorf("the chain has %d bytes, expected 1 to %d", byteCount, maxBytes)
	}
}
