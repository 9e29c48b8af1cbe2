package engine_test

import (
	"bytes"
	"slices"
	"testing"

	"korvel.example/korvel/internal/engine"
	"korvel.example/korvel/internal/engine/storepb"
	"korvel.example/korvel/mls"
	"korvel.example/korvel/mls/wire"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
	"korvel.example/korvel/virtualclient"
)

func TestTransferredSeedsDisplaceNoRetiredKey(t *testing.T) {
	h := newHarness(t)
	phone := h.enrolUser()
	escrowKey := h.exportSecrets(phone).Keyring.Current().SigningPublicKey()
	c := h.stealDevice(h.linkDevice(phone), engine.GroupID{})
	h.requireSuccess(phone.DropEarlierEpochs())
	sent := &storepb.EpochTransfer{}
	for range 2000 {
		sent.RetiredSigningSeeds = append(sent.RetiredSigningSeeds, generateSecret()...)
	}
	data, err := sent.MarshalVT()
	h.requireNoError(err)
	request := &korvelv1.InnerMessageRequest{}
	request.Message, err = c.Inner.SealTransfer(&virtualclient.Transfer{ApplicationData: data})
	h.requireNoError(err)
	h.requireSuccess(c.session.Call(h.ctx, &korvelv1.Request{Body: &korvelv1.Request_InnerMessage{InnerMessage: request}}))

	seedCount := len(h.readStoredAccount(h.createStoreBackup(phone)).RetiredSigningSeeds) / 32
	if !phone.HasSigningKey(escrowKey) || seedCount > 65 {
		t.Errorf("the device has %d seeds and the escrow key: %t, expected at most 65 with it", seedCount, phone.HasSigningKey(escrowKey))
	}
}

// A store of release 0.3.0 may have lost the key to a sibling's transfer.
func TestDeviceThatHasLostTheEscrowKeyRefreshes(t *testing.T) {
	h := newHarness(t)
	phone, colleague := h.enrolUser(), h.enrolUser()
	laptop := h.linkDevice(phone)
	h.requireSuccess(phone.DropEarlierEpochs())
	group := h.createGroup(phone, colleague)
	h.requireNoError(laptop.Close())
	h.deleteRetiredSigningSeeds(phone, 3)
	phone = h.reopenDevice(phone, phone.Config.Store)
	h.revokeDevice(phone, laptop)
	h.requireDelivery(group, phone, colleague)
}

func TestInnerCommitsDisplaceNoEndorsement(t *testing.T) {
	h := newHarness(t)
	phone := h.enrolUser()
	laptop := h.linkDevice(phone)
	group := h.createGroup(phone, h.enrolUser())
	leaf, err := h.exportSecrets(phone).Groups[group].Group.OwnLeaf()
	h.requireNoError(err)
	c := h.stealDevice(laptop, group)
	for range korvelv1.MaxEndorsements {
		c.advanceInnerEpoch()
	}
	h.requireNoError(phone.SyncAccount(h.ctx))
	keys := phone.ListEndorsingKeys()
	hasLeafKey := slices.ContainsFunc(keys, func(key mls.KeyPair) bool { return bytes.Equal(key.Public, leaf.SignatureKey) })
	if !hasLeafKey || len(keys) != korvelv1.MaxEndorsements {
		t.Errorf("the device has %d keys and the leaf's: %t, expected %d with it", len(keys), hasLeafKey, korvelv1.MaxEndorsements)
	}
}

func TestUploadActionOfAnInnerCommitIsProcessed(t *testing.T) {
	const actionKeyPackageUpload, actionNewDerivationEpoch = 1, 2
	h := newHarness(t)
	phone := h.enrolUser()
	c := h.stealDevice(h.linkDevice(phone), engine.GroupID{})
	request := c.buildValidUpload(20)
	actions := slices.Concat([]byte{actionKeyPackageUpload}, request.Upload, []byte{actionNewDerivationEpoch})
	aad := mls.Components{{ID: virtualclient.ComponentID, Data: wire.AppendVector(nil, actions)}}
	result, err := c.Inner.Group().Commit(mls.CommitOptions{AuthenticatedData: aad.Marshal()})
	h.requireNoError(err)
	c.submitInnerCommit(result.Message, result.GroupInfo, generateSecret(), c.Keyring.Current().SigningPublicKey())
	h.requireNoError(phone.SyncAccount(h.ctx))

	keyPackage, err := mls.ParseKeyPackage(request.KeyPackages[0])
	h.requireNoError(err)
	operation, err := virtualclient.ParseUploadOperation(request.Upload)
	h.requireNoError(err)
	keyring := h.exportSecrets(phone).Keyring
	keyring.Consume(operation) // Only the retained seed then yields the keys.
	if keys := keyring.DeriveKeyPackageKeys(operation); len(keys) == 0 || !bytes.Equal(keys[0].Public, keyPackage.InitKey) {
		t.Error("the sibling lacks the seed of the KeyPackage")
	}
}
