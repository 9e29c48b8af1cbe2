package virtualclient

import "testing"

// saveAndLoadKeyring applies the changes of keyring to stored, and returns the keyring of a restarted device.
func saveAndLoadKeyring(t *testing.T, keyring *Keyring, stored map[string][]byte) *Keyring {
	t.Helper()
	requireError(t, keyring.SaveChanges(func(records []Record) error {
		for _, record := range records {
			stored[string(record.Key)] = record.Value
		}
		return nil
	}), nil)
	loaded := NewKeyring(keyring.config)
	loaded.KeepConsumedSecrets()
	for _, value := range stored {
		requireError(t, loaded.Load(value), nil)
	}
	return loaded
}

func TestConsumedSecretOfASiblingStaysUntilItIsDropped(t *testing.T) {
	_, phone, _ := createSiblings(t)
	phone.keyring.KeepConsumedSecrets()
	epoch := phone.keyring.Current()
	sibling := &Operation{EpochID: epoch.ID(), Type: OperationLeafNode}
	own := &Operation{EpochID: epoch.ID(), Type: OperationLeafNode, Leaf: epoch.OwnIndex()}
	requireResult := func(source *Epoch, operation *Operation, expected error) {
		t.Helper()
		_, err := source.findGenerationSecret(operation)
		requireError(t, err, expected)
	}
	phone.keyring.Consume(sibling)
	phone.keyring.Consume(own)
	requireResult(epoch, sibling, nil)
	requireResult(epoch, own, ErrGenerationConsumed)
	requireResult(mustSucceed(parseEpoch(epoch.marshal())), sibling, ErrGenerationConsumed)
	requireResult(epoch.cloneForTransfer(), sibling, ErrGenerationConsumed)
	stored := map[string][]byte{}
	restarted := saveAndLoadKeyring(t, phone.keyring, stored)
	requireResult(restarted.Current(), sibling, nil)
	requireResult(restarted.Current(), own, ErrGenerationConsumed)
	restarted.DropConsumedSecrets()
	requireResult(restarted.Current(), sibling, ErrGenerationConsumed)
	requireResult(saveAndLoadKeyring(t, restarted, stored).Current(), sibling, ErrGenerationConsumed)
}

func TestUploadIsRetainedOnceAlthoughItsGenerationIsConsumed(t *testing.T) {
	laptop, phone, _ := createSiblings(t)
	phone.keyring.KeepConsumedSecrets()
	batch := mustSucceed(laptop.keyring.CreateKeyPackages(laptop.reserveGeneration(), KeyPackageOptions{Count: 1}))
	phone.keyring.Consume(mustSucceed(ParseUploadOperation(batch.Upload)))
	requireError(t, phone.keyring.ProcessKeyPackageUpload(batch.Upload), nil)
	invitation := inviteToPeerGroup(batch.KeyPackages[0])
	requireSameEpoch(t, invitation.Group, phone.acceptWelcome(invitation.Welcome).Group)

	for _, keyring := range []*Keyring{phone.keyring, saveAndLoadKeyring(t, phone.keyring, map[string][]byte{})} {
		requireError(t, keyring.ProcessKeyPackageUpload(batch.Upload), nil)
		_, err := keyring.OpenWelcome(invitation.Welcome)
		requireError(t, err, ErrUnknownKeyPackage)
	}
}
