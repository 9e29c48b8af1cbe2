package deviceengine

import (
	"slices"
	"time"

	"korvel.example/korvel/internal/deviceengine/storepb"
	"korvel.example/korvel/mls"
	"korvel.example/korvel/virtualclient"
)

// The size of the replaced leaves is quadratic in maxSealedEpochs. The epoch chain serves older backups in linear
// size: a replaced leaf opens one element, and each element opens the next.
// See journal/bug-older-backup-lost-messages.md.
const (
	maxEpochChainBytes = maxLinkDataBytes / 2
	maxEpochChainAge   = 90 * 24 * time.Hour
)

// extendEpochChain appends the epoch of transition, which has replaced the leaves in newlyReplaced.
func (a *account) extendEpochChain(
	transition *virtualclient.Transition, newlyReplaced []*storepb.ReplacedLeaf, identity []byte, isCertified bool,
) {
	now, tree := a.device.clock.readRetentionTime(), transition.Inner.Group().Tree()
	chain := slices.DeleteFunc(a.stored.EpochChain, func(element *storepb.ChainedEpoch) bool {
		return now.Sub(time.UnixMilli(element.RetentionClockMs)) > maxEpochChainAge
	})
	for _, element := range chain {
		element.SealedKeys = slices.DeleteFunc(element.SealedKeys, func(sealed *storepb.SealedKey) bool {
			_, leaf, _ := tree.FindLeaf(sealed.DeviceKey) // The inner tree is wholly in memory.
			return len(sealed.DeviceKey) > 0 && leaf == nil
		})
	}
	recipients := append(newlyReplaced, a.listLeavesBeforeRollback(tree)...)
	if len(chain) > 0 {
		recipients = append(recipients, &storepb.ReplacedLeaf{EncryptionKey: chain[len(chain)-1].PublicKey})
	}
	if len(recipients) > 0 {
		key := virtualclient.GenerateChainKey()
		element := &storepb.ChainedEpoch{PublicKey: key.Public, RetentionClockMs: now.UnixMilli()}
		if isCertified {
			element.SealedEpoch, _ = transition.Epoch.SealForLeaf(key.Public, identity) // The key is valid.
		}
		for _, recipient := range recipients {
			// A sibling's unusable key must not stop the log.
			if ciphertext, err := virtualclient.SealChainKey(recipient.EncryptionKey, key); err == nil {
				element.SealedKeys = append(element.SealedKeys, &storepb.SealedKey{DeviceKey: recipient.DeviceKey, Ciphertext: ciphertext})
			}
		}
		chain = append(chain, element)
	}
	a.stored.EpochChain = trimEpochChain(chain)
}

// listLeavesBeforeRollback returns the siblings' leaves if the device's resync of a rolled-back inner group has led to
// nextTree. Siblings that are in the lost history cannot follow that commit, just like a backup.
func (a *account) listLeavesBeforeRollback(nextTree *mls.Tree) (leaves []*storepb.ReplacedLeaf) {
	if !a.mayRollBackInnerGroup() || len(a.stored.ExpectedInnerGroupId) > 0 {
		return nil
	}
	_ = a.inner.Group().Tree().VisitLeaves(func(index mls.LeafIndex, leaf *mls.LeafNode) error {
		if _, next, _ := nextTree.FindLeaf(leaf.SignatureKey); next != nil && index != a.inner.Group().OwnIndex() {
			leaves = append(leaves, &storepb.ReplacedLeaf{DeviceKey: leaf.SignatureKey, EncryptionKey: leaf.EncryptionKey})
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

// adoptEpochChain takes the chain of a sibling that has followed the inner commits that this device has missed.
func (a *account) adoptEpochChain(sent []*storepb.ChainedEpoch) {
	if len(sent) > 0 {
		a.stored.EpochChain = trimEpochChain(sent)
	}
}

// openEpochChain adds the epochs that follow the replacement of the leaf with key to transfer.
func (a *account) openEpochChain(chain []*storepb.ChainedEpoch, key mls.KeyPair, transfer *virtualclient.Transfer) {
	for _, element := range trimEpochChain(chain) {
		for _, sealed := range element.SealedKeys {
			if next, err := virtualclient.OpenChainKey(key, element.PublicKey, sealed.Ciphertext); err == nil {
				key = next
				_ = transfer.AddSealedEpoch(key, element.SealedEpoch, a.inner.Group().Epoch()) // It may be empty.
				break
			}
		}
	}
}
