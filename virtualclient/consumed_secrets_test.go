package virtualclient

import "testing"

func TestConsumedSecretOfASiblingStaysOnlyInMemory(t *testing.T) {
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
	phone.keyring.DropConsumedSecrets()
	requireResult(epoch, sibling, ErrGenerationConsumed)
}

func TestUploadIsRetainedOnceAlthoughItsGenerationIsConsumed(t *testing.T) {
	laptop, phone, _ := createSiblings(t)
	phone.keyring.KeepConsumedSecrets()
	batch := mustSucceed(laptop.keyring.CreateKeyPackages(laptop.reserveGeneration(), KeyPackageOptions{Count: 1}))
	phone.keyring.Consume(mustSucceed(ParseUploadOperation(batch.Upload)))
	requireError(t, phone.keyring.ProcessKeyPackageUpload(batch.Upload), nil)
	invitation := inviteToPeerGroup(batch.KeyPackages[0])
	requireSameEpoch(t, invitation.Group, phone.acceptWelcome(invitation.Welcome).Group)

	requireError(t, phone.keyring.ProcessKeyPackageUpload(batch.Upload), nil)
	_, err := phone.keyring.OpenWelcome(invitation.Welcome)
	requireError(t, err, ErrUnknownKeyPackage)
}
