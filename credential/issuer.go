package credential

import (
	"bytes"
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"slices"

	lru "github.com/hashicorp/golang-lru/v2"

	"korvel.example/korvel/mls/ciphersuite"
)

const (
	// signatureLabel is the SignWithLabel label (RFC 9420 section 5.1.2), in cipher suite 1.
	signatureLabel = "Korvel credential"
	// verifiedCacheSize bounds a KeySet's cache to about 10 MB. The cache grows on demand.
	verifiedCacheSize = 1 << 16
)

// KeyID selects one of the issuer keys in a KeySet, so that keys can rotate.
type KeyID uint32

// ComputeKeyID returns the first four bytes of the SHA-256 digest of key.
func ComputeKeyID(key ed25519.PublicKey) KeyID {
	digest := sha256.Sum256(key)
	return KeyID(binary.BigEndian.Uint32(digest[:]))
}

// Issuer signs credentials. It is safe for concurrent use.
type Issuer struct {
	key   ed25519.PrivateKey
	keyID KeyID
}

// NewIssuer returns an Issuer that signs with key.
func NewIssuer(key ed25519.PrivateKey) (*Issuer, error) {
	if len(key) != ed25519.PrivateKeySize {
		return nil, fmt.Errorf("%w: issuer private key has %d bytes, expected %d", ErrMalformed, len(key), ed25519.PrivateKeySize)
	}
	issuer := &Issuer{key: slices.Clone(key)}
	issuer.keyID = ComputeKeyID(issuer.PublicKey())
	return issuer, nil
}

// PublicKey returns the key that verifies the issuer's credentials.
func (i *Issuer) PublicKey() ed25519.PublicKey {
	return ed25519.PublicKey(slices.Clone(i.key[ed25519.SeedSize:]))
}

// Issue returns c with IssuerKeyID and Signature set. It is deterministic, so
// every replica issues the same bytes. The caller enforces I1.
func (i *Issuer) Issue(c Credential) (*Credential, error) {
	if err := c.validateFields(); err != nil {
		return nil, err
	}
	c.IssuerKeyID = i.keyID
	key := ciphersuite.KeyPair{Private: i.key.Seed(), Public: i.PublicKey()}
	signature, err := ciphersuite.Default().SignWithLabel(key, signatureLabel, c.encodeSignedMessage())
	if err != nil {
		return nil, err
	}
	c.Signature = signature
	return &c, nil
}

func (c *Credential) encodeSignedMessage() []byte {
	return c.appendSignedFields(make([]byte, 0, 256))
}

// KeySet holds the trusted issuer keys. It is safe for concurrent use.
//
// One credential appears in every group of its user, so a KeySet caches
// successful verifications: share one KeySet within a process.
type KeySet struct {
	keys     map[KeyID]ed25519.PublicKey
	verified *lru.Cache[[sha256.Size]byte, struct{}]
	// distrusted is a subset of keys.
	distrusted []KeyID
}

// NewKeySet returns a KeySet that trusts keys. To rotate, add the new key
// before issuing with it, and keep the old key while any leaf refers to it.
func NewKeySet(keys ...ed25519.PublicKey) (*KeySet, error) {
	if len(keys) == 0 {
		return nil, fmt.Errorf("%w: key set has no issuer key", ErrMalformed)
	}
	verified, err := lru.New[[sha256.Size]byte, struct{}](verifiedCacheSize)
	if err != nil {
		return nil, err
	}
	set := &KeySet{keys: make(map[KeyID]ed25519.PublicKey, len(keys)), verified: verified}
	for index, key := range keys {
		if len(key) != ed25519.PublicKeySize {
			return nil, fmt.Errorf("%w: issuer key %d has %d bytes, expected %d",
				ErrMalformed, index, len(key), ed25519.PublicKeySize)
		}
		id := ComputeKeyID(key)
		if existing, found := set.keys[id]; found && !existing.Equal(key) {
			return nil, fmt.Errorf("%w: two issuer keys have ID %08x", ErrMalformed, id)
		}
		set.keys[id] = slices.Clone(key)
	}
	return set, nil
}

// Verify checks that a key of the set signed c. That proves nothing if IsDistrusted holds.
func (k *KeySet) Verify(c *Credential) error {
	if err := c.validateFields(); err != nil {
		return err
	}
	key, found := k.keys[c.IssuerKeyID]
	if !found {
		return fmt.Errorf("%w: ID %08x", ErrUnknownIssuer, c.IssuerKeyID)
	}
	message := c.encodeSignedMessage()
	digest := sha256.Sum256(append(message, c.Signature...))
	// Contains takes only the read lock, at the cost of evicting in insertion order.
	if k.verified.Contains(digest) {
		return nil
	}
	if ciphersuite.Default().VerifyWithLabel(key, signatureLabel, message, c.Signature) != nil {
		return fmt.Errorf("%w: user %q, credential epoch %d", ErrInvalidSignature, c.User, c.Epoch)
	}
	k.verified.Add(digest, struct{}{})
	return nil
}

// VerifyLeaf parses and verifies the identity of an outer leaf, and checks that
// it certifies leafSignatureKey.
func (k *KeySet) VerifyLeaf(identity, leafSignatureKey []byte) (*Credential, error) {
	c, err := Parse(identity)
	if err != nil {
		return nil, err
	}
	if !bytes.Equal(c.SigningKey, leafSignatureKey) {
		return nil, fmt.Errorf("%w: user %q", ErrKeyMismatch, c.User)
	}
	if err := k.Verify(c); err != nil {
		return nil, err
	}
	return c, nil
}
