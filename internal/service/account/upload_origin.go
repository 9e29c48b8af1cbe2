package account

import (
	"bytes"

	"korvel.example/korvel/internal/cluster/shard"
	"korvel.example/korvel/mls"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
	"korvel.example/korvel/virtualclient"
)

// HasUploadRecord reports whether the log of user holds the KeyPackageUpload upload.
func HasUploadRecord(reader shard.Reader, user string, upload []byte) bool {
	digest := computeDigest([]byte{byte(korvelv1.AccountRecord_KEY_PACKAGE_UPLOAD)}, upload)
	_, found := reader.Get(tableReceipt.buildUserKey(user, digest))
	return found
}

// CheckUploadOrigin requires that the KeyPackageUpload upload names the caller's inner leaf in the newest derivation
// epoch, because siblings delete the secret that it names. An epoch's leaves never change, so Apply repeats nothing.
func (s *InnerSnapshot) CheckUploadOrigin(upload []byte) error {
	operation, err := virtualclient.ParseUploadOperation(upload)
	if err != nil {
		return newInvalidError("upload: %v", err)
	} else if !bytes.Equal(operation.EpochID, s.account.GetEpochId()) {
		return korvelv1.Errorf(korvelv1.Error_STALE_CREDENTIAL, "upload has epoch_id %.32x, expected %x",
			operation.EpochID, s.account.GetEpochId())
	}
	tree, err := mls.LoadTree(innerConfig, s.group.GetTreeSnapshot())
	ownIndex := mls.NoLeaf
	if err == nil {
		ownIndex, _, err = tree.FindLeaf(s.caller.DeviceKey)
	}
	if err != nil {
		return korvelv1.Errorf(korvelv1.Error_INTERNAL, "load inner group: %v", err)
	} else if operation.Leaf != ownIndex {
		return korvelv1.Errorf(korvelv1.Error_PERMISSION_DENIED, "upload names inner leaf %d, but the caller has leaf %d",
			operation.Leaf, ownIndex)
	}
	return nil
}
