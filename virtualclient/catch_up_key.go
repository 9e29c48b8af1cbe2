package virtualclient

import (
	"bytes"
	"crypto/ed25519"
	"fmt"

	"korvel.example/korvel/mls"
	"korvel.example/korvel/mls/wire"
)

// A device's catch-up keys are a hash ratchet. Siblings encrypt each new derivation epoch to the latest one with
// Epoch.SealForLeaf, for the case that the device cannot follow the inner commit. A device that has followed it advances
// the ratchet, which deletes the key.

const catchUpKeyLabel = "korvel catch-up key"

// CatchUpSecret is one position of the ratchet.
type CatchUpSecret []byte

// GenerateCatchUpSecret starts a ratchet.
func GenerateCatchUpSecret() CatchUpSecret { return innerSuite.RandomSecret() }

// Advance returns the secret that follows s by stepCount positions.
func (s CatchUpSecret) Advance(stepCount uint32) CatchUpSecret {
	for range stepCount {
		s = innerSuite.DeriveSecret(s, "Korvel Catch-Up Ratchet")
	}
	return s
}

// DeriveKey returns the HPKE key pair of this position.
func (s CatchUpSecret) DeriveKey() mls.KeyPair {
	return innerSuite.DeriveKeyPair(innerSuite.DeriveSecret(s, "Korvel Catch-Up Key"))
}

func encodeCatchUpKey(index uint32, publicKey []byte) []byte {
	return wire.AppendVector(wire.AppendUint32(nil, index), publicKey)
}

// SignCatchUpKey returns the signature by deviceKey of the public key at index.
func SignCatchUpKey(deviceKey ed25519.PrivateKey, index uint32, publicKey []byte) ([]byte, error) {
	return innerSuite.SignWithLabel(innerSuite.DeriveSigningKey(deviceKey.Seed()), catchUpKeyLabel, encodeCatchUpKey(index, publicKey))
}

// VerifyCatchUpKey verifies a result of SignCatchUpKey.
func VerifyCatchUpKey(deviceKey []byte, index uint32, publicKey, signature []byte) error {
	return innerSuite.VerifyWithLabel(deviceKey, catchUpKeyLabel, encodeCatchUpKey(index, publicKey), signature)
}

// OpenSealedEpoch reverses Epoch.SealForLeaf. The sender may be a stolen sibling, so the result has the caller's
// identity and inner epoch number, and no KeyPackage. The caller verifies that identity certifies it.
func OpenSealedEpoch(key mls.KeyPair, sealed, identity []byte, innerEpoch uint64) (*Epoch, error) {
	plaintext, err := openForLeaf(key, replacedLeafLabel, nil, sealed)
	if err != nil {
		return nil, err
	}
	opened, err := parseTransfer(plaintext, innerEpoch)
	if err != nil {
		return nil, err
	}
	if len(opened.epochs) != 1 || opened.epochs[0].number != innerEpoch || len(opened.epochs[0].keyPackages) > 0 {
		return nil, fmt.Errorf("%w: expected only the unused derivation epoch of inner epoch %d", ErrMalformed, innerEpoch)
	}
	opened.epochs[0].credential = bytes.Clone(identity)
	return opened.epochs[0], nil
}
