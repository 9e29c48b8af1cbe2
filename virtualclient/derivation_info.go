package virtualclient

import (
	"bytes"
	"fmt"

	"korvel.example/korvel/mls"
	"korvel.example/korvel/mls/wire"
)

// outerLeafExtensions advertises the component that every derived leaf carries.
var outerLeafExtensions = mls.Extensions{}.WithListedComponent(mls.ComponentAppComponents, ComponentID)

// outerCapabilities is set explicitly, so that a new leaf inherits nothing from
// one that a removed device created.
var outerCapabilities = mls.NewCapabilities(outerSuite, mls.CredentialBasic)

// derivationInfo is the draft's DerivationInfoTBE with its context.
type derivationInfo struct {
	epoch           *Epoch
	operation       *Operation
	source          mls.LeafSource
	keyPackageIndex uint32
	// initSecret is set only in the leaf of an external commit.
	initSecret []byte
}

// deriveInfoKey returns the AEAD key and nonce of a leaf's DerivationInfo.
func (e *Epoch) deriveInfoKey(leafEncryptionKey []byte) (key, nonce []byte) {
	context := wire.AppendVector(nil, leafEncryptionKey)
	return innerSuite.ExpandWithLabel(e.encryptionKey, "key", context, innerSuite.KeySize()),
		innerSuite.ExpandWithLabel(e.encryptionKey, "nonce", context, innerSuite.NonceSize())
}

// buildExtensions returns the extensions of the leaf with the given public key.
func (info derivationInfo) buildExtensions(leafEncryptionKey []byte) (mls.Extensions, error) {
	plaintext := wire.AppendUint32(wire.AppendUint32(nil, info.operation.Leaf), info.operation.Generation)
	switch info.source {
	case mls.LeafSourceKeyPackage:
		plaintext = wire.AppendUint32(plaintext, info.keyPackageIndex)
	case mls.LeafSourceCommit:
		if plaintext = wire.AppendOptional(plaintext, info.initSecret != nil); info.initSecret != nil {
			plaintext = wire.AppendVector(plaintext, info.initSecret)
		}
	}
	key, nonce := info.epoch.deriveInfoKey(leafEncryptionKey)
	ciphertext, err := innerSuite.Seal(key, nonce, info.epoch.id, plaintext)
	if err != nil {
		return nil, err
	}
	return info.epoch.addIdentityProof(outerLeafExtensions.WithComponent(ComponentID, appendVectors(nil, info.epoch.id, ciphertext)))
}

// buildLeafOptions describes a complete leaf with the given encryption key.
func (info derivationInfo) buildLeafOptions(encryptionKey mls.KeyPair) (options mls.LeafOptions, err error) {
	options = info.epoch.buildLeafIdentity(encryptionKey)
	options.Extensions, err = info.buildExtensions(encryptionKey.Public)
	return options, err
}

// buildLeafIdentity describes a leaf that has no extensions yet.
func (e *Epoch) buildLeafIdentity(encryptionKey mls.KeyPair) mls.LeafOptions {
	return mls.LeafOptions{
		Credential: mls.NewBasicCredential(e.Credential()), SignatureKey: e.signingKey, EncryptionKey: encryptionKey,
		Capabilities: &outerCapabilities,
	}
}

// encryptedDerivationInfo is the draft's DerivationInfo.
type encryptedDerivationInfo struct{ epochID, ciphertext []byte }

func findDerivationInfo(leaf *mls.LeafNode) (encryptedDerivationInfo, error) {
	data, found := leaf.Extensions.FindComponent(ComponentID)
	if !found {
		return encryptedDerivationInfo{}, fmt.Errorf("%w: DerivationInfo is absent", ErrForeignLeaf)
	}
	info, err := decode("DerivationInfo", data, func(d *wire.Decoder) encryptedDerivationInfo {
		return encryptedDerivationInfo{d.CopyVector(), d.CopyVector()}
	})
	if err != nil {
		return info, fmt.Errorf("%w: %w", ErrForeignLeaf, err)
	}
	return info, nil
}

// LeafEpochID returns the epoch_id that leaf claims to be derived from.
func LeafEpochID(leaf *mls.LeafNode) ([]byte, error) {
	info, err := findDerivationInfo(leaf)
	return info.epochID, err
}

func (k *Keyring) findLeafEpoch(leaf *mls.LeafNode) (*Epoch, error) {
	id, err := LeafEpochID(leaf)
	if err != nil {
		return nil, err
	}
	return k.requireEpoch(id)
}

// openDerivationInfo decrypts the DerivationInfo of a leaf that a sibling
// created, and checks that the leaf has the signing key of its epoch.
func (k *Keyring) openDerivationInfo(leaf *mls.LeafNode) (derivationInfo, error) {
	encrypted, err := findDerivationInfo(leaf)
	if err != nil {
		return derivationInfo{}, err
	}
	epoch, err := k.requireEpoch(encrypted.epochID)
	if err != nil {
		return derivationInfo{}, err
	}
	if !bytes.Equal(leaf.SignatureKey, epoch.signingKey.Public) {
		return derivationInfo{}, fmt.Errorf("%w: signature key is not that of inner epoch %d", ErrForeignLeaf, epoch.number)
	}
	key, nonce := epoch.deriveInfoKey(leaf.EncryptionKey)
	plaintext, err := innerSuite.Open(key, nonce, epoch.id, encrypted.ciphertext)
	if err != nil {
		return derivationInfo{}, fmt.Errorf("%w: DerivationInfo: %w", ErrForeignLeaf, err)
	}
	info, err := decode("DerivationInfoTBE", plaintext, func(d *wire.Decoder) derivationInfo {
		return readDerivationInfo(d, epoch, leaf.Source)
	})
	if err != nil {
		return info, fmt.Errorf("%w: %w", ErrForeignLeaf, err)
	}
	return info, nil
}

func readDerivationInfo(d *wire.Decoder, epoch *Epoch, source mls.LeafSource) derivationInfo {
	operation := &Operation{EpochID: epoch.id, Type: OperationLeafNode, Leaf: readLeafIndex(d), Generation: d.ReadUint32()}
	info := derivationInfo{epoch: epoch, operation: operation, source: source}
	if source == mls.LeafSourceKeyPackage {
		operation.Type, info.keyPackageIndex = OperationKeyPackage, d.ReadUint32()
	} else if source == mls.LeafSourceCommit && d.ReadOptional() {
		info.initSecret = d.CopyVector()
		d.Require(len(info.initSecret) > 0, "external_init_secret is empty")
	}
	return info
}
