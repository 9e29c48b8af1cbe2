package virtualclient

import (
	"slices"
	"testing"

	"korvel.example/korvel/mls"
	"korvel.example/korvel/mls/wire"
)

func TestTransferNeedsDistinctSortedEpochs(t *testing.T) {
	laptop, phone, _ := createSiblings(t)
	for name, edit := range map[string]func(*Transfer){
		"duplicate": func(transfer *Transfer) { transfer.epochs = append(transfer.epochs, transfer.epochs[2]) },
		"unsorted":  func(transfer *Transfer) { slices.Reverse(transfer.epochs) },
	} {
		t.Run(name, func(t *testing.T) {
			transfer := laptop.keyring.BeginTransfer()
			edit(transfer)
			_, err := phone.inner.OpenTransfer(mustSucceed(laptop.inner.SealTransfer(transfer)))
			requireError(t, err, ErrMalformed)
		})
	}
}

func TestLinkTransferEndsBeforeTheEpochOfItsWelcome(t *testing.T) {
	laptop, _, _ := createSiblings(t)
	transfer, request := laptop.keyring.BeginTransfer(), mustSucceed(CreateJoinRequest(newTestDevice().key))
	transfer.epochs[len(transfer.epochs)-1].number++
	_, _, err := request.Join(mustSucceed(laptop.inner.Commit(InnerChange{Add: request.KeyPackage, Transfer: transfer})).Welcome)
	requireError(t, err, ErrMalformed)
}

func TestWelcomeNeedsTheDerivationInfoOfItsKeyPackage(t *testing.T) {
	for name, edit := range map[string]func(*derivationInfo){
		"another index": func(info *derivationInfo) { info.keyPackageIndex++ },
		"another key": func(info *derivationInfo) {
			info.epoch = info.epoch.clone()
			info.epoch.encryptionKey = innerSuite.RandomSecret()
		},
	} {
		t.Run(name, func(t *testing.T) {
			laptop, phone, _ := createSiblings(t)
			epoch, operation, err := laptop.keyring.beginOperation(laptop.reserveGeneration(), OperationKeyPackage)
			requireError(t, err, nil)
			material := newKeyPackageMaterial(outerSuite, operation, mustSucceed(epoch.deriveOperationSecret(operation, nil)), 0)
			info := derivationInfo{epoch: epoch, operation: operation, source: mls.LeafSourceKeyPackage}
			edit(&info)
			keyPackage := mustSucceed(material.signKeyPackage(info, KeyPackageOptions{Count: 1}))
			material.ref = string(keyPackage.Ref())
			upload := keyPackageUpload{operation, []*keyPackageMaterial{material}}
			requireError(t, phone.keyring.ProcessKeyPackageUpload(upload.marshal()), nil)
			_, err = mustSucceed(phone.keyring.OpenWelcome(inviteToPeerGroup(keyPackage).Welcome)).Join(nil)
			requireError(t, err, ErrForeignLeaf)
		})
	}
}

func TestUploadActionMustNameTheCommittersLeaf(t *testing.T) {
	laptop, phone, tablet := createSiblings(t)
	upload := mustSucceed(tablet.keyring.CreateKeyPackages(tablet.reserveGeneration(), KeyPackageOptions{Count: 1})).Upload
	aad := mls.Components{{ID: ComponentID, Data: wire.AppendVector(nil, append([]byte{actionKeyPackageUpload}, upload...))}}
	commit := mustSucceed(laptop.inner.Group().Commit(mls.CommitOptions{AuthenticatedData: aad.Marshal()}))
	if uploads := mustSucceed(phone.inner.ProcessCommit(commit.Message)).Uploads; len(uploads) != 0 {
		t.Errorf("the transition has %d uploads of another device, expected none", len(uploads))
	}
}
