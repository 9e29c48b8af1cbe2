package engine_test

import (
	"bytes"
	"errors"
	"math"
	"slices"
	"sync/atomic"
	"testing"

	"korvel.example/korvel/device/store"
	"korvel.example/korvel/internal/engine"
	"korvel.example/korvel/internal/engine/storepb"
	"korvel.example/korvel/internal/sim/fixture"
	"korvel.example/korvel/internal/test/tier"
	"korvel.example/korvel/mls"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
	"korvel.example/korvel/virtualclient"
)

func TestRestoredStoreOpensTheEpochChain(t *testing.T) {
	tier.SkipIfShort(t)
	const commitCount = 20
	for _, siblingKind := range []string{"older", "newer", "restored"} {
		t.Run(siblingKind, func(t *testing.T) {
			h := newHarness(t)
			phone, member := h.enrolUser(), h.enrolUser()
			group, sibling := h.createGroup(phone, member), h.linkDevice(phone)
			backup := h.createBackupWithoutCatchUpKey(phone)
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
				siblingBackup := h.createBackupWithoutCatchUpKey(sibling)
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
	tier.SkipIfShort(t)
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

// reopenWithAccount restarts d with the changes that modify makes to its stored account.
func (h *harness) reopenWithAccount(d *fixture.Device, modify func(*storepb.Account)) *fixture.Device {
	h.Helper()
	copied := h.createStoreBackup(d)
	stored := h.readStoredAccount(copied)
	modify(stored)
	encoded, err := stored.MarshalVT()
	h.requireNoError(errors.Join(err, copied.Write([]store.Change{{Key: "account", Value: encoded}})))
	return h.reopenDevice(d, copied)
}

// A stolen laptop links the tablet, and supplies its own key as a chain key and as a leaf of the phone.
func TestNoEpochIsSealedToAKeyFromARevokedDevice(t *testing.T) {
	h := newHarness(t)
	phone := h.enrolUser()
	laptop, thiefKey := h.linkDevice(phone), virtualclient.GenerateChainKey()
	h.requireNoError(phone.StartDerivationEpoch(h.ctx))
	laptop = h.reopenWithAccount(laptop, func(stored *storepb.Account) {
		element := stored.EpochChain[len(stored.EpochChain)-1]
		element.PublicKey, element.RetentionClockMs = thiefKey.Public, math.MaxInt64/2
		encoded, err := stored.MarshalVT()
		h.requireNoError(err)
		var forged storepb.Account
		leafKey := stored.ReplacedLeaves[len(stored.ReplacedLeaves)-1].EncryptionKey
		h.requireNoError(forged.UnmarshalVT(bytes.ReplaceAll(encoded, leafKey, thiefKey.Public)))
		stored.EpochChain, stored.ReplacedLeaves = forged.EpochChain, forged.ReplacedLeaves
	})
	tablet := h.linkDevice(laptop)
	before := h.readStoredAccount(h.createStoreBackup(tablet))
	h.revokeDevice(phone, laptop)
	h.requireNoError(phone.StartDerivationEpoch(h.ctx))
	after := h.readStoredAccount(h.createStoreBackup(tablet))

	for _, leaf := range after.ReplacedLeaves {
		if bytes.Equal(leaf.EncryptionKey, thiefKey.Public) {
			t.Errorf("%d epochs are sealed to the forged leaf", len(leaf.SealedEpochs))
		}
	}
	if len(after.EpochChain) < len(before.EpochChain)+2 {
		t.Fatalf("the chain grew from %d to %d elements, expected two more", len(before.EpochChain), len(after.EpochChain))
	}
	keys := []mls.KeyPair{thiefKey}
	for index, element := range after.EpochChain {
		if element.RetentionClockMs == math.MaxInt64/2 {
			t.Errorf("element %d never expires", index)
		}
		if key, isOpened := openChainElement(element, keys); isOpened {
			if keys = append(keys, key); index >= len(before.EpochChain) {
				t.Errorf("the revoked device's key opens element %d", index)
			}
		}
	}
}

func openChainElement(element *storepb.ChainedEpoch, keys []mls.KeyPair) (mls.KeyPair, bool) {
	for _, sealed := range element.SealedKeys {
		for _, ciphertext := range sealed.Ciphertexts {
			for _, key := range keys {
				if next, err := virtualclient.OpenChainKey(key, element.PublicKey, ciphertext); err == nil {
					return next, true
				}
			}
		}
	}
	return mls.KeyPair{}, false
}

func TestLeafOfARevokedDeviceOpensNoLaterEpoch(t *testing.T) {
	h := newHarness(t)
	phone := h.enrolUser()
	laptop := h.linkDevice(phone)
	secrets, err := engine.ReadSecrets(h.createStoreBackup(laptop))
	h.requireNoError(errors.Join(err, laptop.StartDerivationEpoch(h.ctx)))
	earlier := h.readStoredAccount(h.createStoreBackup(phone)).EpochChain
	h.revokeDevice(phone, laptop)
	keys := []mls.KeyPair{secrets.Inner.ExportLeafKey()}
	for index, element := range slices.Concat(earlier, h.readStoredAccount(h.createStoreBackup(phone)).EpochChain[len(earlier):]) {
		if key, isOpened := openChainElement(element, keys); isOpened {
			if keys = append(keys, key); index >= len(earlier) {
				t.Errorf("the revoked device's leaf opens element %d", index)
			}
		}
	}
	if len(keys) == 1 {
		t.Error("the leaf opens no element from before the revocation")
	}
}

// The first sibling to answer has nothing for the backup, like one of 0.2.0 after nine inner commits.
func TestRestoredStoreWaitsForASiblingWithAChain(t *testing.T) {
	tier.SkipIfShort(t)
	for name, hasSecondAnswer := range map[string]bool{"second answer": true, "timeout": false} {
		t.Run(name, func(t *testing.T) {
			h := newHarness(t)
			phone, member := h.enrolUser(), h.enrolUser()
			group, older, newer := h.createGroup(phone, member), h.linkDevice(phone), h.linkDevice(phone)
			backup := h.createBackupWithoutCatchUpKey(phone)
			h.requireNoError(phone.StartDerivationEpoch(h.ctx))
			h.requireSuccess(phone.UpdateLeaf(h.ctx, group))
			h.requireDelivery(group, member, older, newer)
			secrets, err := engine.ReadSecrets(h.createStoreBackup(phone))
			newerStore := h.createStoreBackup(newer)
			h.requireNoError(errors.Join(err, newer.Close()))
			h.reopenWithAccount(older, func(stored *storepb.Account) { stored.EpochChain, stored.ReplacedLeaves = nil, nil })

			phone = h.reopenDevice(phone, backup)
			h.waitUntil("the first transfer", func() bool {
				return phone.CountReplacedLeaves() > 0
			})
			if hasSecondAnswer {
				h.startDevice(openDevice, newer.User(), withStore(newerStore))
				if texts := h.readMessages(phone, group); len(texts) != 1 {
					t.Errorf("the restored device read %d messages, expected 1", len(texts))
				}
				return
			}
			epochs := secrets.Keyring.Epochs()
			h.waitUntil("the missed epoch's signing key", func() bool {
				return phone.HasSigningKey(epochs[len(epochs)-1].ExportSigningKey().Public)
			})
		})
	}
}

// Format version 3 has adopted unsigned leaves before, and version 2 has only observed them.
func TestRemovalKeepsOnlyTheUnsignedLeavesOfFormatVersion2(t *testing.T) {
	h := newHarness(t)
	for formatVersion, expectedCount := range map[uint32]int{2: 1, 3: 0} {
		phone := h.enrolUser()
		tablet, laptop := h.linkDevice(phone), h.linkDevice(phone)
		h.requireNoError(phone.StartDerivationEpoch(h.ctx))
		tablet = h.reopenWithAccount(tablet, func(stored *storepb.Account) {
			stored.FormatVersion, stored.EpochChain, stored.EpochChainKey = formatVersion, nil, nil
			leaf := stored.ReplacedLeaves[0]
			leaf.SignedContent, leaf.Signature, leaf.IsObserved = nil, nil, false
		})
		h.revokeDevice(phone, laptop)
		leaves := h.readStoredAccount(h.createStoreBackup(tablet)).ReplacedLeaves
		leaves = slices.DeleteFunc(leaves, func(leaf *storepb.ReplacedLeaf) bool { return len(leaf.Signature) > 0 })
		if len(leaves) != expectedCount {
			t.Errorf("format version %d: %d unsigned leaves remain, expected %d", formatVersion, len(leaves), expectedCount)
		}
	}
}

// A stolen laptop links the tablet, and claims that the phone's current leaf is replaced and observed.
func TestLinkDeletesAnAdoptedCurrentLeaf(t *testing.T) {
	h := newHarness(t)
	phone := h.enrolUser()
	laptop := h.linkDevice(phone)
	h.requireNoError(laptop.StartDerivationEpoch(h.ctx))
	secrets, err := engine.ReadSecrets(h.createStoreBackup(phone))
	h.requireNoError(err)
	inner := secrets.Inner.Group()
	leaf, err := inner.OwnLeaf()
	h.requireNoError(err)
	current := &storepb.ReplacedLeaf{
		DeviceKey: leaf.SignatureKey, EncryptionKey: leaf.EncryptionKey, Signature: leaf.Signature, IsObserved: true,
		SignedContent: leaf.MarshalSignedContent(inner.Context().GroupID, inner.OwnIndex()),
	}
	laptop = h.reopenWithAccount(laptop, func(stored *storepb.Account) {
		stored.ReplacedLeaves = append(stored.ReplacedLeaves, current)
		stored.EpochChain[0].ReplacedLeaves = append(stored.EpochChain[0].ReplacedLeaves, current)
	})
	stored := h.readStoredAccount(h.createStoreBackup(h.linkDevice(laptop)))
	for _, adopted := range slices.Concat(stored.ReplacedLeaves, stored.EpochChain[0].ReplacedLeaves) {
		if bytes.Equal(adopted.EncryptionKey, leaf.EncryptionKey) {
			t.Error("the phone's current leaf is a recipient of the linked device")
		}
	}
}

// The restored phone removes a revoked laptop before the tablet has answered its resync.
func TestRemovalDuringTheWaitForATransferKeepsTheLostKey(t *testing.T) {
	h := newHarness(t)
	phone, member := h.enrolUser(), h.enrolUser()
	group, tablet, laptop := h.createGroup(phone, member), h.linkDevice(phone), h.linkDevice(phone)
	backup := h.createBackupWithoutCatchUpKey(phone)
	h.requireNoError(phone.StartDerivationEpoch(h.ctx))
	h.requireSuccess(phone.UpdateLeaf(h.ctx, group))
	position, err := member.Send(h.ctx, group, nil)
	h.requireNoError(err)
	h.requireMessageAt(tablet, position)
	tablet.Disconnect()
	h.requireNoError(phone.Close())
	h.requireSuccess(laptop.Revoke(h.ctx, laptop.ID()))

	p := h.startProxy()
	var commitCount atomic.Int32
	p.observeRequest.Store(new(func(request *korvelv1.Request) {
		if request.GetInnerCommit() != nil {
			commitCount.Add(1)
		}
	}))
	phone = h.startDevice(openDevice, phone.User(), withStore(backup), p.configureDevice)
	h.waitUntil("the resync and the removal", func() bool { return commitCount.Load() >= 2 })
	tablet.Connect()
	h.requireMessageAt(phone, position)
}
