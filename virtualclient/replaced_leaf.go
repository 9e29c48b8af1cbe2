package virtualclient

import (
	"bytes"
	"fmt"
	"slices"

	"korvel.example/korvel/mls"
	"korvel.example/korvel/mls/ciphersuite"
	"korvel.example/korvel/mls/wire"
)

const (
	replacedLeafLabel = "korvel epoch for a replaced leaf"
	chainKeyLabel     = "korvel key of a chained epoch"
)

// ExportLeafKey returns the encryption key pair of the device's leaf.
func (g *InnerGroup) ExportLeafKey() mls.KeyPair {
	own, _ := g.group.OwnLeaf() // The inner tree is wholly in memory.
	return mls.KeyPair{Private: g.group.ExportSecrets().EncryptionKey, Public: own.EncryptionKey}
}

// SealForLeaf encrypts e, with its credential identity, to the encryption key of an inner leaf. If that
// leaf has been replaced, only an earlier copy of its device's state can decrypt the result.
func (e *Epoch) SealForLeaf(encryptionKey, identity []byte) ([]byte, error) {
	copied := e.cloneForTransfer()
	copied.credential = identity
	return sealForLeaf(encryptionKey, replacedLeafLabel, nil, (&Transfer{epochs: []*Epoch{copied}}).marshal())
}

// AddSealedEpoch reverses Epoch.SealForLeaf with leafKey, and puts the epoch's operation
// secrets into t. It refuses an epoch after innerEpoch. The caller has authenticated sealed.
func (t *Transfer) AddSealedEpoch(leafKey mls.KeyPair, sealed []byte, innerEpoch uint64) error {
	plaintext, err := openForLeaf(leafKey, replacedLeafLabel, nil, sealed)
	if err != nil {
		return err
	}
	opened, err := parseTransfer(plaintext, innerEpoch)
	if err != nil {
		return err
	}
	for _, unused := range opened.epochs {
		t.unusedIDs = append(t.unusedIDs, unused.id)
		index := slices.IndexFunc(t.epochs, func(epoch *Epoch) bool { return bytes.Equal(epoch.id, unused.id) })
		if index < 0 {
			t.epochs = append(t.epochs, unused)
		} else {
			t.epochs[index].tree = unused.tree
		}
	}
	return nil
}

// TakeUnusedEpochs moves the epochs that AddSealedEpoch has supplied to a new Transfer.
func (t *Transfer) TakeUnusedEpochs() *Transfer {
	unused := &Transfer{}
	t.DeleteEpochs(func(epoch *Epoch) bool {
		isUnused := slices.ContainsFunc(t.unusedIDs, func(id []byte) bool { return bytes.Equal(id, epoch.id) })
		if isUnused {
			unused.epochs = append(unused.epochs, epoch)
		}
		return isUnused
	})
	return unused
}

// MarshalEpochs returns the epochs of t in plaintext, for a device's store.
func (t *Transfer) MarshalEpochs() []byte { return (&Transfer{epochs: t.epochs}).marshal() }

// MarshalWithoutGroups is MarshalEpochs with the ApplicationData.
func (t *Transfer) MarshalWithoutGroups() []byte {
	return (&Transfer{epochs: t.epochs, ApplicationData: t.ApplicationData}).marshal()
}

// ParseTransferEpochs reverses Transfer.MarshalEpochs and Transfer.MarshalWithoutGroups. It refuses an epoch after innerEpoch.
func ParseTransferEpochs(data []byte, innerEpoch uint64) (*Transfer, error) {
	return parseTransfer(data, innerEpoch)
}

// HasUnknownEpoch reports whether t has an epoch that keyring lacks.
func (t *Transfer) HasUnknownEpoch(keyring *Keyring) bool {
	return slices.ContainsFunc(t.epochs, func(epoch *Epoch) bool { return keyring.FindEpoch(epoch.id) == nil })
}

// IsLeafKeySigned reports whether signedContent is a LeafNodeTBS with encryptionKey that deviceKey has signed.
func IsLeafKeySigned(deviceKey, encryptionKey, signedContent, signature []byte) bool {
	return bytes.HasPrefix(signedContent, wire.AppendVector(nil, encryptionKey)) &&
		innerSuite.VerifyWithLabel(deviceKey, "LeafNodeTBS", signedContent, signature) == nil
}

// GenerateChainKey returns a key pair that can stand for several replaced leaves in SealForLeaf.
func GenerateChainKey() mls.KeyPair { return innerSuite.GenerateKeyPair() }

// SealChainKey encrypts the private key of key to encryptionKey, which is a leaf's or another chain key's.
func SealChainKey(encryptionKey []byte, key mls.KeyPair) ([]byte, error) {
	return sealForLeaf(encryptionKey, chainKeyLabel, key.Public, key.Private)
}

// OpenChainKey reverses SealChainKey for the key pair with publicKey.
func OpenChainKey(recipient mls.KeyPair, publicKey, sealed []byte) (mls.KeyPair, error) {
	privateKey, err := openForLeaf(recipient, chainKeyLabel, publicKey, sealed)
	return mls.KeyPair{Private: privateKey, Public: publicKey}, err
}

// sealForLeaf returns an encoded HPKECiphertext.
func sealForLeaf(encryptionKey []byte, label string, context, plaintext []byte) ([]byte, error) {
	sealed, err := innerSuite.EncryptWithLabel(encryptionKey, label, context, plaintext)
	return appendVectors(nil, sealed.KEMOutput, sealed.Ciphertext), err
}

func openForLeaf(key mls.KeyPair, label string, context, data []byte) ([]byte, error) {
	sealed, err := decode(label, data, func(d *wire.Decoder) ciphersuite.HPKECiphertext {
		return ciphersuite.HPKECiphertext{KEMOutput: d.CopyVector(), Ciphertext: d.CopyVector()}
	})
	if err != nil {
		return nil, err
	}
	plaintext, err := innerSuite.DecryptWithLabel(key, label, context, sealed)
	if err != nil {
		return nil, fmt.Errorf("%w: %s: %w", mls.ErrDecrypt, label, err)
	}
	return plaintext, nil
}
