package account

import (
	"bytes"
	"cmp"
	"slices"
	"time"

	"korvel.example/korvel/credential"
	"korvel.example/korvel/internal/engine/storepb"
	"korvel.example/korvel/mls"
	"korvel.example/korvel/virtualclient"
)

// The size of the replaced leaves is quadratic in maxSealedEpochs. The epoch chain serves older backups in linear
// size: a replaced leaf opens one element, and each element opens the next.
// See journal/bugs/older-backup-lost-messages.md.
const (
	maxEpochChainBytes = maxLinkDataBytes / 2
	maxEpochChainAge   = 90 * 24 * time.Hour
)

// mayRemoveDevice reports whether transition, or an inner commit that the device has not followed, removes a device.
func (a *Account) mayRemoveDevice(transition *virtualclient.Transition) bool {
	next := transition.Inner.Group()
	if a.inner == nil || a.stored.InnerIsLost || next.Epoch() != a.inner.Group().Epoch()+1 {
		return true
	}
	keys, _ := a.inner.Devices() // The inner tree is wholly in memory.
	for _, key := range keys {
		if _, leaf, _ := next.Tree().FindLeaf(key); leaf == nil {
			return true
		}
	}
	return false
}

// deleteUntrustedRecipients deletes every recipient key that a device outside tree may hold or have chosen: the chain's
// key, that device's leaves, and adopted leaves that are unsigned. It also deletes adopted leaves that are current,
// which a current store opens.
func (a *Account) deleteUntrustedRecipients(tree *mls.Tree) {
	isUntrusted := func(replaced *storepb.ReplacedLeaf) bool {
		_, leaf, _ := tree.FindLeaf(replaced.DeviceKey) // The inner tree is wholly in memory.
		return leaf == nil ||
			!replaced.IsObserved && (len(replaced.Signature) == 0 || bytes.Equal(leaf.EncryptionKey, replaced.EncryptionKey))
	}
	a.stored.EpochChainKey = nil
	a.stored.ReplacedLeaves = slices.DeleteFunc(a.stored.ReplacedLeaves, isUntrusted)
	for _, element := range a.stored.EpochChain {
		element.ReplacedLeaves = slices.DeleteFunc(element.ReplacedLeaves, isUntrusted)
		element.SealedKeys = slices.DeleteFunc(element.SealedKeys, func(sealed *storepb.SealedKey) bool {
			_, leaf, _ := tree.FindLeaf(sealed.DeviceKey)
			return len(sealed.DeviceKey) > 0 && leaf == nil
		})
	}
}

// extendEpochChain appends the epoch of transition, which has replaced the leaves in newlyReplaced.
func (a *Account) extendEpochChain(
	transition *virtualclient.Transition, newlyReplaced []*storepb.ReplacedLeaf, identity []byte, issued *credential.Credential,
) {
	now, key := a.session.Clock().ReadRetentionTime(), virtualclient.GenerateChainKey()
	chain := slices.DeleteFunc(a.stored.EpochChain, func(element *storepb.ChainedEpoch) bool {
		return now.Sub(time.UnixMilli(element.RetentionClockMs)) > maxEpochChainAge
	})
	element := &storepb.ChainedEpoch{
		PublicKey: key.Public, RetentionClockMs: now.UnixMilli(),
		ReplacedLeaves: append(newlyReplaced, a.listLeavesBeforeRollback(transition.Inner.Group().Tree())...),
	}
	if len(chain) > 0 { // adoptEpochChain sorts by time, and an element must follow the one that opens it.
		element.RetentionClockMs = max(element.RetentionClockMs, chain[len(chain)-1].RetentionClockMs)
	}
	recipients := listChainLeaves(chain)
	if len(recipients) > 0 && len(a.stored.EpochChainKey) > 0 {
		element.PreviousKey = a.stored.EpochChainKey
		recipients = []*storepb.ReplacedLeaf{{EncryptionKey: element.PreviousKey}}
	}
	element.SealedKeys = sealChainKey(key, append(recipients, element.ReplacedLeaves...))
	if issued != nil {
		element.SealedEpoch, _ = transition.Epoch.SealForLeaf(key.Public, identity) // The key is valid.
		element.CredentialEpoch = issued.Epoch
	}
	if a.stored.EpochChainKey = nil; len(element.SealedKeys) > 0 {
		chain, a.stored.EpochChainKey = append(chain, element), key.Public
	}
	a.stored.EpochChain = trimEpochChain(chain)
}

// sealChainKey encrypts key to each of recipients, and groups the ciphertexts by device.
func sealChainKey(key mls.KeyPair, recipients []*storepb.ReplacedLeaf) (sealedKeys []*storepb.SealedKey) {
	for _, recipient := range recipients {
		ciphertext, err := virtualclient.SealChainKey(recipient.EncryptionKey, key)
		if err != nil {
			continue // A sibling's unusable key must not stop the log.
		}
		index := slices.IndexFunc(sealedKeys, func(sealed *storepb.SealedKey) bool {
			return bytes.Equal(sealed.DeviceKey, recipient.DeviceKey)
		})
		if index < 0 {
			index, sealedKeys = len(sealedKeys), append(sealedKeys, &storepb.SealedKey{DeviceKey: recipient.DeviceKey})
		}
		sealedKeys[index].Ciphertexts = append(sealedKeys[index].Ciphertexts, ciphertext)
	}
	return sealedKeys
}

// listChainLeaves returns the distinct replaced leaves of chain.
func listChainLeaves(chain []*storepb.ChainedEpoch) (leaves []*storepb.ReplacedLeaf) {
	for _, element := range chain {
		for _, leaf := range element.ReplacedLeaves {
			if !containsLeaf(leaves, leaf) {
				leaves = append(leaves, leaf)
			}
		}
	}
	return leaves
}

func containsLeaf(leaves []*storepb.ReplacedLeaf, leaf *storepb.ReplacedLeaf) bool {
	return slices.ContainsFunc(leaves, func(other *storepb.ReplacedLeaf) bool {
		return bytes.Equal(other.EncryptionKey, leaf.EncryptionKey) && bytes.Equal(other.DeviceKey, leaf.DeviceKey)
	})
}

// listLeavesBeforeRollback returns the siblings' leaves if the device's resync of a rolled-back inner group has led to
// nextTree. Siblings that are in the lost history cannot follow that commit, just like a backup.
func (a *Account) listLeavesBeforeRollback(nextTree *mls.Tree) (leaves []*storepb.ReplacedLeaf) {
	if !a.mayRollBackInnerGroup() || len(a.stored.ExpectedInnerGroupId) > 0 {
		return nil
	}
	_ = a.inner.Group().Tree().VisitLeaves(func(index mls.LeafIndex, leaf *mls.LeafNode) error {
		if _, next, _ := nextTree.FindLeaf(leaf.SignatureKey); next != nil && index != a.inner.Group().OwnIndex() {
			leaves = append(leaves, a.buildReplacedLeaf(index, leaf))
		}
		return nil
	})
	return leaves
}

// trimEpochChain returns the longest suffix of chain that has at most maxEpochChainBytes.
func trimEpochChain(chain []*storepb.ChainedEpoch) []*storepb.ChainedEpoch {
	const elementOverheadBytes = 4
	byteCount := 0
	for index, element := range slices.Backward(chain) {
		byteCount += element.SizeVT() + elementOverheadBytes
		if byteCount > maxEpochChainBytes {
			return slices.Clone(chain[index+1:])
		}
	}
	return chain
}

// adoptEpochChain merges the chain of a sibling, which may be stolen. The device never encrypts to the key of an
// adopted element, only to its signed leaves.
func (a *Account) adoptEpochChain(sent []*storepb.ChainedEpoch) {
	chain, nowMs := a.stored.EpochChain, a.session.Clock().ReadRetentionTime().UnixMilli()
	for _, element := range trimEpochChain(sent) {
		if !slices.ContainsFunc(chain, func(known *storepb.ChainedEpoch) bool { return bytes.Equal(known.PublicKey, element.PublicKey) }) {
			element.RetentionClockMs = max(0, min(element.RetentionClockMs, nowMs))
			element.ReplacedLeaves = listAdoptableLeaves(element.ReplacedLeaves)
			chain, a.stored.EpochChainKey = append(chain, element), nil
		}
	}
	slices.SortStableFunc(chain, func(left, right *storepb.ChainedEpoch) int {
		return cmp.Compare(left.RetentionClockMs, right.RetentionClockMs)
	})
	a.stored.EpochChain = trimEpochChain(chain)
}

// holdsOmittedLeaf reports whether the device has sealed an epoch for a leaf of the resynced device, and transfer omits
// that leaf or that epoch.
func (a *Account) holdsOmittedLeaf(transfer *virtualclient.Transfer) bool {
	sent := &storepb.EpochTransfer{}
	_ = sent.UnmarshalVT(transfer.ApplicationData) // Invalid data has no leaves.
	sentChain := trimEpochChain(sent.EpochChain)
	served := append(listChainLeaves(sentChain), sent.ReplacedLeaves...)
	held := append(listChainLeaves(a.stored.EpochChain), a.stored.ReplacedLeaves...)
	return slices.ContainsFunc(held, func(leaf *storepb.ReplacedLeaf) bool {
		if !bytes.Equal(leaf.DeviceKey, a.stored.ResyncedDeviceKey) {
			return false
		}
		sentEpochs := listServedEpochs(sentChain, leaf)
		isOmitted := func(epoch uint64) bool { return !slices.Contains(sentEpochs, epoch) }
		return !containsLeaf(served, leaf) || slices.ContainsFunc(listServedEpochs(a.stored.EpochChain, leaf), isOmitted)
	})
}

// listServedEpochs returns the credential epochs of chain from the first element that has leaf.
func listServedEpochs(chain []*storepb.ChainedEpoch, leaf *storepb.ReplacedLeaf) (credentialEpochs []uint64) {
	isServed := false
	for _, element := range chain {
		isServed = isServed || containsLeaf(element.ReplacedLeaves, leaf)
		if isServed && element.CredentialEpoch != 0 {
			credentialEpochs = append(credentialEpochs, element.CredentialEpoch)
		}
	}
	return credentialEpochs
}

// openEpochChain adds the epochs that follow the replacement of the leaf with leafKey to transfer, and reports whether
// chain serves that leaf.
func (a *Account) openEpochChain(chain []*storepb.ChainedEpoch, leafKey mls.KeyPair, transfer *virtualclient.Transfer) bool {
	openedKeys := map[string]mls.KeyPair{}
	for _, element := range trimEpochChain(chain) {
		for _, sealed := range element.SealedKeys {
			key, hasKey := leafKey, bytes.Equal(sealed.DeviceKey, a.session.PublicKey())
			if len(sealed.DeviceKey) == 0 {
				key, hasKey = openedKeys[string(element.PreviousKey)]
			}
			if !hasKey {
				continue
			}
			for _, ciphertext := range sealed.Ciphertexts {
				if next, err := virtualclient.OpenChainKey(key, element.PublicKey, ciphertext); err == nil {
					openedKeys[string(element.PublicKey)] = next
					_ = transfer.AddSealedEpoch(next, element.SealedEpoch, a.inner.Group().Epoch()) // It may be empty.
					break
				}
			}
		}
	}
	return len(openedKeys) > 0
}
