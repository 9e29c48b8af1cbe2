package deviceengine

import (
	"bytes"
	"slices"

	"korvel.example/korvel/internal/deviceengine/storepb"
	"korvel.example/korvel/mls"
	"korvel.example/korvel/virtualclient"
)

// A backup cannot follow a later inner commit of its own device, and siblings delete an operation secret
// after its use. So they also encrypt each new derivation epoch to the replaced leaf, and send those
// ciphertexts once the restored device has resynced (P7). See journal/store-copies.md.
const (
	// maxReplacedLeaves includes the leaf that the restored device's resync replaces.
	maxReplacedLeaves = maxSealedEpochs + 1
	// maxSealedEpochs is the number of inner commits after which a replaced leaf is deleted, unless the next is a resync.
	maxSealedEpochs   = 8
	maxSkippedUploads = 64
	maxLinkDataBytes  = 256 << 10
)

// sealEpochForBackups precedes the adoption of transition. isCertified reports that identity is its credential.
func (a *account) sealEpochForBackups(transition *virtualclient.Transition, identity []byte, isCertified bool) {
	var newlyReplaced []*storepb.ReplacedLeaf
	if a.inner != nil {
		newlyReplaced = a.updateReplacedLeaves(transition)
	}
	a.extendEpochChain(transition, newlyReplaced, identity, isCertified)
	if !isCertified {
		return
	}
	for _, replaced := range a.stored.ReplacedLeaves {
		// A sibling's unusable key must not stop the log.
		if sealed, err := transition.Epoch.SealForLeaf(replaced.EncryptionKey, identity); err == nil {
			replaced.SealedEpochs = append(replaced.SealedEpochs, sealed)
		}
	}
}

// updateReplacedLeaves also records the device's own leaf, which it passes to the devices that it links.
func (a *account) updateReplacedLeaves(transition *virtualclient.Transition) (newlyReplaced []*storepb.ReplacedLeaf) {
	stored, nextTree := a.stored, transition.Inner.Group().Tree()
	// The inner tree is wholly in memory, so reading it cannot fail.
	_ = a.inner.Group().Tree().VisitLeaves(func(index mls.LeafIndex, leaf *mls.LeafNode) error {
		switch _, next, _ := nextTree.FindLeaf(leaf.SignatureKey); {
		case next == nil || bytes.Equal(next.EncryptionKey, leaf.EncryptionKey):
		case index != a.inner.Group().OwnIndex() || !stored.InnerIsLost:
			replaced := &storepb.ReplacedLeaf{DeviceKey: leaf.SignatureKey, EncryptionKey: leaf.EncryptionKey}
			stored.ReplacedLeaves = appendBounded(stored.ReplacedLeaves, replaced, maxReplacedLeaves)
			newlyReplaced = append(newlyReplaced, replaced)
			if index == a.inner.Group().OwnIndex() {
				a.deleteLostKey()
			}
		case stored.LostPrivateKey == nil:
			key := a.inner.ExportLeafKey()
			stored.LostPrivateKey, stored.LostPublicKey = key.Private, key.Public
		default:
			key := a.inner.ExportLeafKey()
			stored.LaterLostPrivateKey, stored.LaterLostPublicKey = key.Private, key.Public
		}
		return nil
	})
	stored.ReplacedLeaves = slices.DeleteFunc(stored.ReplacedLeaves, func(replaced *storepb.ReplacedLeaf) bool {
		_, leaf, _ := nextTree.FindLeaf(replaced.DeviceKey)
		sealedCount := len(replaced.SealedEpochs)
		return leaf == nil || sealedCount > maxSealedEpochs || sealedCount == maxSealedEpochs && !stored.OwesEpochs
	})
	return newlyReplaced
}

// appendBounded appends element and keeps the last maxCount elements.
func appendBounded[T any](list []T, element T, maxCount int) []T {
	return append(slices.Delete(list, 0, max(0, len(list)+1-maxCount)), element)
}

// adoptLinkData takes the encoded EpochTransfer of the sibling that links this device. That may be stolen, so its size
// is bounded.
func (a *account) adoptLinkData(encoded []byte) {
	sent := &storepb.EpochTransfer{}
	if len(encoded) > maxLinkDataBytes || sent.UnmarshalVT(encoded) != nil {
		return
	}
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.addRetiredSigningSeeds(sent.RetiredSigningSeeds)
	a.mergeReplacedLeaves(sent.ReplacedLeaves)
	a.adoptEpochChain(sent.EpochChain)
}

// mergeReplacedLeaves adopts what a sibling has sealed for the inner commits that this device has missed.
func (a *account) mergeReplacedLeaves(sent []*storepb.ReplacedLeaf) {
	for _, replaced := range sent[:min(len(sent), maxReplacedLeaves)] {
		others := slices.DeleteFunc(a.stored.ReplacedLeaves, func(known *storepb.ReplacedLeaf) bool {
			isSameLeaf := bytes.Equal(known.EncryptionKey, replaced.EncryptionKey)
			if isSameLeaf && len(known.SealedEpochs) > len(replaced.SealedEpochs) {
				replaced = known
			}
			return isSameLeaf
		})
		a.stored.ReplacedLeaves = appendBounded(others, replaced, maxReplacedLeaves)
	}
}

// buildEpochTransfer returns what a sibling needs after a resync or link, apart from the groups.
func (a *account) buildEpochTransfer() *virtualclient.Transfer {
	transfer := a.device.keyring.BeginTransfer()
	sent := &storepb.EpochTransfer{ReplacedLeaves: a.stored.ReplacedLeaves, RetiredSigningSeeds: a.stored.RetiredSigningSeeds}
	sent.EpochChain = a.stored.EpochChain
	transfer.ApplicationData, _ = sent.MarshalVT() // It cannot fail.
	return transfer
}

func (a *account) applyEpochTransfer(transfer *virtualclient.Transfer) {
	keyring, sent := a.device.keyring, &storepb.EpochTransfer{}
	if sent.UnmarshalVT(transfer.ApplicationData) != nil {
		sent.Reset()
	}
	a.addRetiredSigningSeeds(sent.RetiredSigningSeeds)
	if a.stored.LostPrivateKey != nil && len(transfer.ApplicationData) <= maxLinkDataBytes {
		a.mergeReplacedLeaves(sent.ReplacedLeaves)
		a.adoptEpochChain(sent.EpochChain)
	}
	for _, lost := range []mls.KeyPair{
		{Private: a.stored.LostPrivateKey, Public: a.stored.LostPublicKey},
		{Private: a.stored.LaterLostPrivateKey, Public: a.stored.LaterLostPublicKey},
	} {
		if lost.Private == nil {
			continue
		}
		a.openEpochChain(sent.EpochChain, lost, transfer)
		for _, replaced := range sent.ReplacedLeaves[:min(len(sent.ReplacedLeaves), maxReplacedLeaves)] {
			for _, sealed := range replaced.SealedEpochs {
				if transfer.AddSealedEpoch(lost, sealed, a.inner.Group().Epoch()) != nil {
					break // The epochs are for another leaf.
				}
			}
		}
	}
	a.device.addTransferredEpochs(transfer)
	for _, upload := range a.stored.SkippedUploads {
		_ = keyring.ProcessKeyPackageUpload(upload) // Its first failure was logged.
	}
	a.deleteLostKey()
}

func (a *account) deleteLostKey() {
	a.stored.LostPrivateKey, a.stored.LostPublicKey, a.stored.SkippedUploads = nil, nil, nil
	a.stored.LaterLostPrivateKey, a.stored.LaterLostPublicKey = nil, nil
}

// deferUpload keeps an unusable KeyPackage upload while its derivation epoch may still arrive.
func (a *account) deferUpload(upload []byte) {
	if a.stored.InnerIsLost || a.stored.LostPrivateKey != nil {
		a.stored.SkippedUploads = appendBounded(a.stored.SkippedUploads, upload, maxSkippedUploads)
	}
}
