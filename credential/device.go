package credential

import (
	"bytes"
	"crypto/ed25519"
	"encoding/hex"
	"fmt"
)

// DeviceID is a device's Ed25519 public key. The same bytes are the signature
// key and the basic credential identity of the device's inner leaf.
type DeviceID [ed25519.PublicKeySize]byte

// ParseDeviceID checks the size of key and converts it.
func ParseDeviceID(key []byte) (DeviceID, error) {
	if len(key) != ed25519.PublicKeySize {
		return DeviceID{}, fmt.Errorf("%w: device key has %d bytes, expected %d", ErrMalformed, len(key), ed25519.PublicKeySize)
	}
	return DeviceID(key), nil
}

// String returns the key in hexadecimal.
func (id DeviceID) String() string { return hex.EncodeToString(id[:]) }

// VerifyInnerLeaf returns the device that owns an inner leaf. The leaf's
// identity must be its signature key (I1).
func VerifyInnerLeaf(identity, leafSignatureKey []byte) (DeviceID, error) {
	id, err := ParseDeviceID(identity)
	if err == nil && !bytes.Equal(identity, leafSignatureKey) {
		return DeviceID{}, fmt.Errorf("%w: inner leaf of device %s", ErrKeyMismatch, id)
	}
	return id, err
}
