package credential

import (
	"crypto/ed25519"
	"errors"
	"fmt"
	"slices"

	"golang.org/x/crypto/cryptobyte"

	"korvel.example/korvel/mls/ciphersuite"
)

const (
	// issuerListLabel is the SignWithLabel label of an IssuerList.
	issuerListLabel  = "Korvel issuer list"
	issuerListFormat = 1
)

// ErrUnknownRoot means that another key than the pinned root key has signed an IssuerList.
var ErrUnknownRoot = errors.New("credential: unknown root key")

// KeyState is the state of a key in an IssuerList. A key in any other state than these is unknown.
type KeyState uint8

const (
	// KeyUpcoming is trusted before it signs, so that nodes and devices may learn of a rotation in any order.
	KeyUpcoming KeyState = iota + 1
	// KeyActive signs new credentials.
	KeyActive
	// KeyRetired has signed credentials that may still be in leaves.
	KeyRetired
	// KeyDistrusted has leaked. Its signatures verify, so that old records replay, but a leaf with one needs a voucher.
	KeyDistrusted
)

// ListedKey is one issuer key of an IssuerList.
type ListedKey struct {
	Key   ed25519.PublicKey
	State KeyState
}

// IssuerList holds a deployment's public keys. The root key signs it.
type IssuerList struct {
	Version uint64
	RootKey ed25519.PublicKey
	// SenderKey signs the service's Remove proposals.
	SenderKey ed25519.PublicKey
	// Keys are in the order in which they become active.
	Keys []ListedKey
}

// Sign returns the encoded list with its signature. It ignores l.RootKey.
func (l *IssuerList) Sign(root ed25519.PrivateKey) ([]byte, error) {
	key := ciphersuite.KeyPair{Private: root.Seed(), Public: root.Public().(ed25519.PublicKey)}
	var builder cryptobyte.Builder
	builder.AddUint8(issuerListFormat)
	builder.AddUint64(l.Version)
	builder.AddBytes(key.Public)
	builder.AddBytes(l.SenderKey)
	builder.AddUint16LengthPrefixed(func(keys *cryptobyte.Builder) {
		for _, listed := range l.Keys {
			keys.AddBytes(listed.Key)
			keys.AddUint8(uint8(listed.State))
		}
	})
	message, err := builder.Bytes()
	if err != nil {
		return nil, err
	}
	signature, err := ciphersuite.Default().SignWithLabel(key, issuerListLabel, message)
	return append(message, signature...), err
}

// VerifyIssuerList parses the result of Sign and checks that rootKey has signed it. An empty rootKey accepts the
// root key that the list names. Signed bytes after the keys are ignored, so that later releases can add fields.
func VerifyIssuerList(encoded []byte, rootKey ed25519.PublicKey) (*IssuerList, error) {
	message := slices.Clone(encoded[:max(0, len(encoded)-ed25519.SignatureSize)])
	input, list := cryptobyte.String(message), &IssuerList{}
	var format uint8
	var keys cryptobyte.String
	if input.ReadUint8(&format) && format != issuerListFormat {
		return nil, fmt.Errorf("%w: issuer list has format %d, expected %d", ErrUnsupportedVersion, format, issuerListFormat)
	}
	isValid := input.ReadUint64(&list.Version) && readPublicKey(&input, &list.RootKey) &&
		readPublicKey(&input, &list.SenderKey) && input.ReadUint16LengthPrefixed(&keys)
	for isValid && !keys.Empty() {
		var listed ListedKey
		isValid = readPublicKey(&keys, &listed.Key) && keys.ReadUint8((*uint8)(&listed.State))
		list.Keys = append(list.Keys, listed)
	}
	switch {
	case !isValid:
		return nil, fmt.Errorf("%w: issuer list is truncated at %d bytes", ErrMalformed, len(encoded))
	case len(rootKey) > 0 && !rootKey.Equal(list.RootKey):
		return nil, fmt.Errorf("%w: issuer list has root key %x, expected %x", ErrUnknownRoot, list.RootKey, rootKey)
	case ciphersuite.Default().VerifyWithLabel(list.RootKey, issuerListLabel, message, encoded[len(message):]) != nil:
		return nil, fmt.Errorf("%w: issuer list version %d", ErrInvalidSignature, list.Version)
	}
	return list, nil
}

func readPublicKey(input *cryptobyte.String, key *ed25519.PublicKey) bool {
	return input.ReadBytes((*[]byte)(key), ed25519.PublicKeySize)
}

// ListKeys returns the keys that are in one of states.
func (l *IssuerList) ListKeys(states ...KeyState) (keys []ed25519.PublicKey) {
	for _, listed := range l.Keys {
		if slices.Contains(states, listed.State) {
			keys = append(keys, listed.Key)
		}
	}
	return keys
}

// ListVerifyingKeys returns the keys whose signatures verify.
func (l *IssuerList) ListVerifyingKeys() []ed25519.PublicKey {
	return l.ListKeys(KeyUpcoming, KeyActive, KeyRetired, KeyDistrusted)
}

// Replaces reports whether l is newer than previous. A list from an old copy of the root key's directory can have a
// higher version, and must not undo a distrust.
func (l *IssuerList) Replaces(previous *IssuerList) bool {
	return l.Version > previous.Version && len(l.ListKeys(KeyDistrusted)) >= len(previous.ListKeys(KeyDistrusted))
}

// BuildKeySet returns the KeySet of the listed keys.
func (l *IssuerList) BuildKeySet() (*KeySet, error) {
	set, err := NewKeySet(l.ListVerifyingKeys()...)
	if err != nil {
		return nil, err
	}
	for _, key := range l.ListKeys(KeyDistrusted) {
		set.distrusted = append(set.distrusted, ComputeKeyID(key))
	}
	return set, nil
}
