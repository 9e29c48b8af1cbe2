package virtualclient

import (
	"testing"

	"korvel.example/korvel/credential"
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

func TestDistantGenerationsRetainBoundedSecrets(t *testing.T) {
	const distantEpochCount, expectedLimit = 4, 3 * MaxGenerations
	laptop, phone, _ := createSiblings(t)
	startDistantEpoch := func(revocationCount uint64) []byte {
		epoch := laptop.commitInner(t, InnerChange{}, phone).Epoch
		issued := credential.Credential{
			User: "kofi", RevocationCount: revocationCount, EpochID: epoch.ID(), SigningKey: epoch.SigningPublicKey(),
			Signature: make([]byte, 64),
		}
		requireError(t, phone.keyring.SetCredential(epoch.ID(), issued.Marshal()), nil)
		requireError(t, phone.deriveSiblingLeaf(epoch.ID(), MaxGenerations-1), nil)
		return epoch.ID()
	}
	currentID := startDistantEpoch(1)
	var staleIDs [][]byte
	for range distantEpochCount {
		staleIDs = append(staleIDs, startDistantEpoch(0))
	}
	phone.saveAndReload(t)
	if count := countRetainedSecrets(phone.keyring); count > expectedLimit {
		t.Errorf("the keyring retains %d secrets, expected at most %d", count, expectedLimit)
	}
	requireError(t, phone.deriveSiblingLeaf(currentID, MaxGenerations-2), nil)
	for _, id := range staleIDs {
		requireError(t, phone.deriveSiblingLeaf(id, 3000), nil)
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
