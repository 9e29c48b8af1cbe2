package account

import (
	"bytes"
	"slices"
	"time"

	"korvel.example/korvel/credential"
	"korvel.example/korvel/internal/engine/storepb"
	"korvel.example/korvel/mls"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
	"korvel.example/korvel/virtualclient"
)

// A backup cannot follow a later inner commit of its own device, and siblings delete an operation secret
// after its use. So they also encrypt each new derivation epoch to the replaced leaf, and send those
// ciphertexts once the restored device has resynced (P7). See journal/store-copies.md.
const (
	// maxReplacedLeaves includes the leaf that the restored device's resync replaces.
	maxReplacedLeaves = maxSealedEpochs + 1
	// maxSealedEpochs is the number of inner commits after which a replaced leaf is deleted, unless the next is a resync.
	maxSealedEpochs      = 8
	maxDeferredTransfers = 4
	maxMissedEpochs      = 128
	maxLinkDataBytes     = 256 << 10
	// firstLeafAdoptionFormatVersion is the first store format whose replaced leaves may come from a sibling.
	firstLeafAdoptionFormatVersion = 3
)

// sealEpochForBackups precedes the adoption of transition. issued is identity if that certifies its epoch, or nil.
func (a *Account) sealEpochForBackups(transition *virtualclient.Transition, identity []byte, issued *credential.Credential) {
	var newlyReplaced []*storepb.ReplacedLeaf
	if a.inner != nil {
		newlyReplaced = a.updateReplacedLeaves(transition)
	}
	if a.mayRemoveDevice(transition) {
		a.deleteUntrustedRecipients(transition.Inner.Group().Tree())
	}
	a.extendEpochChain(transition, newlyReplaced, identity, issued)
	if issued == nil {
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
func (a *Account) updateReplacedLeaves(transition *virtualclient.Transition) (newlyReplaced []*storepb.ReplacedLeaf) {
	stored, nextTree := a.stored, transition.Inner.Group().Tree()
	// The inner tree is wholly in memory, so reading it cannot fail.
	_ = a.inner.Group().Tree().VisitLeaves(func(index mls.LeafIndex, leaf *mls.LeafNode) error {
		switch _, next, _ := nextTree.FindLeaf(leaf.SignatureKey); {
		case next == nil || bytes.Equal(next.EncryptionKey, leaf.EncryptionKey):
		case index != a.inner.Group().OwnIndex() || !stored.InnerIsLost:
			replaced := a.buildReplacedLeaf(index, leaf)
			stored.ReplacedLeaves = appendBounded(stored.ReplacedLeaves, replaced, maxReplacedLeaves)
			newlyReplaced = append(newlyReplaced, a.buildReplacedLeaf(index, leaf)) // This copy gets no SealedEpochs.
			mayGetTransfer := time.Now().Before(a.epochsDeadline) || stored.MissedEpochSequence != 0
			if index == a.inner.Group().OwnIndex() && !mayGetTransfer {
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
		sealedCount := len(replaced.SealedEpochs)
		return sealedCount > maxSealedEpochs || sealedCount == maxSealedEpochs && !stored.OwesEpochs
	})
	return newlyReplaced
}

// buildReplacedLeaf describes the leaf at index in the current inner tree.
func (a *Account) buildReplacedLeaf(index mls.LeafIndex, leaf *mls.LeafNode) *storepb.ReplacedLeaf {
	return &storepb.ReplacedLeaf{
		DeviceKey: leaf.SignatureKey, EncryptionKey: leaf.EncryptionKey, Signature: leaf.Signature, IsObserved: true,
		SignedContent: leaf.MarshalSignedContent(a.inner.Group().Context().GroupID, index),
	}
}

// lacksValidSignature detects a sibling that passes its own key off as a leaf of another device.
func lacksValidSignature(leaf *storepb.ReplacedLeaf) bool {
	return !virtualclient.IsLeafKeySigned(leaf.DeviceKey, leaf.EncryptionKey, leaf.SignedContent, leaf.Signature)
}

// listAdoptableLeaves returns the signed ones of a sibling's leaves, none of which this device has observed.
func listAdoptableLeaves(sent []*storepb.ReplacedLeaf) (leaves []*storepb.ReplacedLeaf) {
	for _, leaf := range sent {
		if !lacksValidSignature(leaf) {
			leaf.IsObserved = false
			leaves = append(leaves, leaf)
		}
	}
	return leaves
}

// upgradeReplacedLeaves marks the leaves of an earlier format version as observed, because 0.2.0 adopts none.
func upgradeReplacedLeaves(stored *storepb.Account) {
	for _, leaf := range stored.ReplacedLeaves {
		leaf.IsObserved = leaf.IsObserved || stored.FormatVersion < firstLeafAdoptionFormatVersion
	}
}

// appendBounded appends element and keeps the last maxCount elements.
func appendBounded[T any](list []T, element T, maxCount int) []T {
	return append(slices.Delete(list, 0, max(0, len(list)+1-maxCount)), element)
}

// AdoptLinkData takes the encoded EpochTransfer of the sibling that links this device. That may be stolen, so its size
// is bounded.
func (a *Account) AdoptLinkData(encoded []byte, transfer *virtualclient.Transfer) {
	sent := &storepb.EpochTransfer{}
	if len(encoded) > maxLinkDataBytes || sent.UnmarshalVT(encoded) != nil {
		return
	}
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.adoptSigningSeeds(sent.RetiredSigningSeeds, transfer)
	a.mergeReplacedLeaves(sent.ReplacedLeaves)
	a.adoptEpochChain(sent.EpochChain)
}

// mergeReplacedLeaves adopts what a sibling has sealed for the inner commits that this device has missed.
func (a *Account) mergeReplacedLeaves(sent []*storepb.ReplacedLeaf) {
	for _, replaced := range listAdoptableLeaves(sent[:min(len(sent), maxReplacedLeaves)]) {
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
func (a *Account) buildEpochTransfer() *virtualclient.Transfer {
	transfer := a.keyring.BeginTransfer()
	sent := &storepb.EpochTransfer{ReplacedLeaves: a.stored.ReplacedLeaves, RetiredSigningSeeds: a.stored.RetiredSigningSeeds}
	sent.EpochChain = a.stored.EpochChain
	transfer.ApplicationData, _ = sent.MarshalVT() // It cannot fail.
	return transfer
}

// recordMissedEpoch follows the inner commit in record. If the device has skipped that, and a copy of its store or a
// rollback has replaced its leaf, siblings may have sealed the epoch for it.
func (a *Account) recordMissedEpoch(record *korvelv1.AccountRecord) {
	missed := a.stored.MissedEpochIds
	isLeafReplaced := len(missed) > 0 || bytes.Equal(record.DeviceKey, a.session.PublicKey()) || a.mayRollBackInnerGroup()
	if !a.stored.InnerIsLost || !isLeafReplaced {
		return
	}
	if issued, err := credential.Parse(record.Credential); err == nil {
		a.stored.MissedEpochIds = appendBounded(missed, issued.EpochID, maxMissedEpochs)
	}
}

// applyEpochTransfer adopts the epochs that open with a lost leaf. It defers the others while another sibling may
// still serve a missed epoch.
func (a *Account) applyEpochTransfer(transfer *virtualclient.Transfer) {
	keyring, sent := a.keyring, &storepb.EpochTransfer{}
	if sent.UnmarshalVT(transfer.ApplicationData) != nil {
		sent.Reset()
	}
	a.adoptSigningSeeds(sent.RetiredSigningSeeds, transfer)
	if a.stored.LostPrivateKey != nil && len(transfer.ApplicationData) <= maxLinkDataBytes {
		a.mergeReplacedLeaves(sent.ReplacedLeaves)
		a.adoptEpochChain(sent.EpochChain)
	}
	isComplete := a.stored.LostPrivateKey == nil || !transfer.HasUnknownEpoch(keyring)
	for _, lost := range []mls.KeyPair{
		{Private: a.stored.LostPrivateKey, Public: a.stored.LostPublicKey},
		{Private: a.stored.LaterLostPrivateKey, Public: a.stored.LaterLostPublicKey},
	} {
		if lost.Private == nil {
			continue
		}
		isServed := a.openEpochChain(sent.EpochChain, lost, transfer)
		for _, replaced := range sent.ReplacedLeaves[:min(len(sent.ReplacedLeaves), maxReplacedLeaves)] {
			for _, sealed := range replaced.SealedEpochs {
				if transfer.AddSealedEpoch(lost, sealed, a.inner.Group().Epoch()) != nil {
					break // The epochs are for another leaf.
				}
				isServed = true
			}
		}
		isComplete = isComplete || isServed
	}
	a.AddTransferredEpochs(transfer.TakeUnusedEpochs())
	isMissing := func(id []byte) bool { return keyring.FindEpoch(id) == nil }
	isComplete = isComplete && !slices.ContainsFunc(a.stored.MissedEpochIds, isMissing)
	if !isComplete && time.Now().Before(a.epochsDeadline) {
		// The keyring keeps the first version of an epoch, and this one lacks the used operation secrets.
		a.stored.DeferredTransfers = appendBounded(a.stored.DeferredTransfers, transfer.MarshalEpochs(), maxDeferredTransfers)
		time.AfterFunc(time.Until(a.epochsDeadline), func() { a.session.RequestMaintenance() })
		return
	}
	a.AddTransferredEpochs(transfer)
	a.finishEpochTransfer()
}

// finishEpochTransfer ends the wait for siblings, of which at least one has answered. The caller holds the mutex.
func (a *Account) finishEpochTransfer() {
	for _, encoded := range a.stored.DeferredTransfers {
		if transfer, err := virtualclient.ParseTransferEpochs(encoded, a.inner.Group().Epoch()); err == nil {
			a.AddTransferredEpochs(transfer)
		}
	}
	for _, upload := range a.stored.SkippedUploads {
		_ = a.keyring.ProcessKeyPackageUpload(upload) // Its first failure was logged.
	}
	if a.stored.LostSequence != 0 { // The transfers may have supplied the epochs of further uploads.
		a.noteMissedUpload(a.stored.LostSequence)
	}
	a.deleteLostKey()
	a.stored.DeferredTransfers, a.stored.MayLackPoolSeeds, a.epochsDeadline = nil, false, time.Time{}
	a.hasCheckedEscrowKey = false // A transfer can supply an escrow key, or epochs that have another.
	a.epochsWithoutEscrowKey.Store(nil)
}

func (a *Account) deleteLostKey() {
	a.stored.LostPrivateKey, a.stored.LostPublicKey, a.stored.SkippedUploads = nil, nil, nil
	a.stored.LaterLostPrivateKey, a.stored.LaterLostPublicKey, a.stored.MissedEpochIds = nil, nil, nil
	a.stored.LostSequence = a.stored.MissedEpochSequence
}
