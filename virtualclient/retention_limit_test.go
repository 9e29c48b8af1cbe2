package virtualclient

import (
	"bytes"
	"math/rand/v2"
	"testing"

	"korvel.example/korvel/mls"
)

func countRetainedSecrets(keyring *Keyring) (count int) {
	for _, epoch := range keyring.Epochs() {
		for _, ratchet := range epoch.tree.ratchets {
			count += len(ratchet.retained)
		}
	}
	return count
}

func (d *testDevice) deriveSiblingLeaf(epochID []byte, generation uint32) error {
	operation := &Operation{EpochID: epochID, Type: OperationLeafNode, Generation: generation}
	_, err := d.keyring.DeriveLeafSecrets(operation, &mls.GroupContext{Suite: outerSuite})
	return err
}

// startDistantEpochs makes phone derive the last generation of epochCount new derivation epochs.
func startDistantEpochs(t *testing.T, laptop, phone *testDevice, epochCount int) (ids [][]byte) {
	for range epochCount {
		id := laptop.commitInner(t, InnerChange{}, phone).Epoch.ID()
		requireError(t, phone.deriveSiblingLeaf(id, MaxGenerations-1), nil)
		phone.keyring.Consume(&Operation{EpochID: id, Type: OperationLeafNode, Generation: MaxGenerations - 1})
		ids = append(ids, id)
	}
	return ids
}

func TestDistantGenerationsRetainBoundedSecrets(t *testing.T) {
	const expectedLimit = 3 * MaxGenerations
	laptop, phone, _ := createSiblings(t)
	ids := startDistantEpochs(t, laptop, phone, 5)
	phone.saveAndReload(t)
	if count := countRetainedSecrets(phone.keyring); count > expectedLimit {
		t.Errorf("the keyring retains %d secrets, expected at most %d", count, expectedLimit)
	}
	for _, id := range ids {
		for _, generation := range []uint32{3000, MaxGenerations - 2} {
			requireError(t, phone.deriveSiblingLeaf(id, generation), nil)
		}
	}
}

func TestCheckpointYieldsEachSecretOnceAndIsDeleted(t *testing.T) {
	const skippedCount = 2*maxCheckpointGenerations + 10
	laptop, phone, _ := createSiblings(t)
	startDistantEpochs(t, laptop, phone, 3)
	id := laptop.commitInner(t, InnerChange{}, phone).Epoch.ID()
	requireError(t, phone.deriveSiblingLeaf(id, skippedCount), nil)
	getRatchet := func() *operationRatchet {
		return phone.keyring.FindEpoch(id).tree.ratchets[ratchetID{0, OperationLeafNode}]
	}
	if count := len(getRatchet().checkpoints); count != 3 {
		t.Fatalf("the ratchet has %d checkpoints, expected 3", count)
	}
	for index, generation := range rand.New(rand.NewPCG(1, 2)).Perm(skippedCount) {
		if index == skippedCount/2 {
			phone.saveAndReload(t)
		}
		operation := &Operation{EpochID: id, Type: OperationLeafNode, Generation: uint32(generation)}
		expected := mustSucceed(laptop.keyring.FindEpoch(id).findGenerationSecret(operation))
		if !bytes.Equal(mustSucceed(phone.keyring.FindEpoch(id).findGenerationSecret(operation)), expected) {
			t.Fatalf("the checkpoint yields another secret for generation %d", generation)
		}
		phone.keyring.Consume(operation)
		requireError(t, phone.deriveSiblingLeaf(id, operation.Generation), ErrGenerationConsumed)
	}
	if count := len(getRatchet().checkpoints); count != 0 {
		t.Errorf("the ratchet has %d checkpoints, expected none", count)
	}
}

func TestTransferDisplacesNoRetainedSecret(t *testing.T) {
	laptop, phone, _ := createSiblings(t)
	ids := startDistantEpochs(t, laptop, phone, 3)
	requireError(t, laptop.deriveSiblingLeaf(laptop.commitInner(t, InnerChange{}).Epoch.ID(), MaxGenerations-1), nil)
	phone.keyring.ApplyTransfer(laptop.keyring.BeginTransfer())
	if count := countRetainedSecrets(phone.keyring); count > maxRetainedSecrets {
		t.Errorf("the keyring retains %d secrets, expected at most %d", count, maxRetainedSecrets)
	}
	for _, id := range ids {
		requireError(t, phone.deriveSiblingLeaf(id, MaxGenerations-2), nil)
	}
}

func TestDistantUploadIsDerivedOnFirstUse(t *testing.T) {
	laptop, phone, tablet := createSiblings(t)
	generation := Generation{laptop.keyring.Current().ID(), 5000}
	batch := mustSucceed(laptop.keyring.CreateKeyPackages(generation, KeyPackageOptions{Count: 2}))
	requireError(t, phone.keyring.ProcessKeyPackageUpload(batch.Upload), nil)
	if count := countRetainedSecrets(phone.keyring); count != 0 {
		t.Fatalf("the upload derived %d secrets, expected none", count)
	}
	linked, _ := phone.linkDevice(t, phone.keyring.Clone().BeginTransfer(), laptop, tablet)
	for _, keyPackage := range batch.KeyPackages {
		invitation := inviteToPeerGroup(keyPackage)
		for _, sibling := range []*testDevice{phone, linked} {
			sibling.saveAndReload(t)
			requireSameEpoch(t, invitation.Group, sibling.acceptWelcome(invitation.Welcome).Group)
			requireError(t, sibling.keyring.ProcessKeyPackageUpload(batch.Upload), nil)
			_, err := sibling.keyring.OpenWelcome(invitation.Welcome)
			requireError(t, err, ErrUnknownKeyPackage)
		}
	}
}
