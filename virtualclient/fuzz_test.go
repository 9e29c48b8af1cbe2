package virtualclient

import (
	"bytes"
	"math"
	"testing"

	"korvel.example/korvel/mls"
)

func FuzzKeyPackageUpload(f *testing.F) {
	_, phone, _ := createSiblings(f)
	f.Add(mustSucceed(phone.keyring.CreateKeyPackages(phone.reserveGeneration(), KeyPackageOptions{Count: 1, LastResort: true})).Upload)
	f.Fuzz(func(t *testing.T, data []byte) {
		if upload, err := decode("upload", data, readKeyPackageUpload); err != nil {
			requireError(t, err, ErrMalformed)
		} else if !bytes.Equal(upload.marshal(), data) {
			t.Fatalf("upload %x encodes again as %x", data, upload.marshal())
		}
	})
}

// Whatever a sibling transfers, using it must not panic, and the keyring that
// results must load again after a restart.
func FuzzTransfer(f *testing.F) {
	_, phone, _ := createSiblings(f)
	_, shared := phone.joinPeerGroup()
	mustSucceed(phone.keyring.CreateKeyPackages(phone.reserveGeneration(), KeyPackageOptions{Count: 1}))
	seed := phone.keyring.BeginTransfer()
	seed.AddGroup(shared, nil)
	seed.AddGroupID([]byte("group"), nil)
	f.Add(seed.marshal())
	f.Fuzz(func(t *testing.T, data []byte) {
		transfer, err := parseTransfer(data, math.MaxUint64)
		if err != nil {
			requireError(t, err, ErrMalformed)
			return
		}
		device := newTestDevice()
		device.keyring.ApplyTransfer(transfer)
		for _, epoch := range device.keyring.Epochs() {
			device.keyring.Consume(&Operation{EpochID: epoch.ID(), Type: OperationLeafNode, Leaf: 3, Generation: 2})
		}
		for _, transferred := range transfer.Groups {
			if group, err := device.keyring.ImportGroup(transferred, shared.Tree()); err == nil {
				mustSucceed(mls.LoadGroup(testConfig, group.MarshalState(), shared.Tree()))
				_, _, _ = group.Encrypt(nil, nil, mls.EncryptOptions{})
			}
		}
		device.saveAndReload(t)
	})
}
