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
