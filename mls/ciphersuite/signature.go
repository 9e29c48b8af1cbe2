package ciphersuite

import (
	"cmp"
	"crypto"
	"crypto/ecdsa"
	"crypto/ed25519"
	"crypto/elliptic"
	"fmt"
	"slices"

	"github.com/cloudflare/circl/sign/ed448"

	"korvel.example/korvel/mls/ciphersuite/internal/curve25519"
)

type signatureScheme interface {
	seedSize() int
	derivePublicKey(private []byte) ([]byte, error)
	validatePublicKey(public []byte) error
	sign(key KeyPair, message []byte) ([]byte, error)
	// verify requires a public key that passed validatePublicKey.
	verify(public, message, signature []byte) bool
}

// SeedSize returns the size of a signature private key.
func (s *Suite) SeedSize() int { return s.signature.seedSize() }

// GenerateSigningKey returns a random signature key pair.
func (s *Suite) GenerateSigningKey() KeyPair {
	return s.DeriveSigningKey(generateRandomBytes(s.SeedSize()))
}

// DeriveSigningKey derives a signature key pair from seed. For EdDSA a seed of
// SeedSize bytes is the RFC 8032 private key, and a seed of any other length
// passes through the KDF. For ECDSA the scalar is sampled as in DeriveKeyPair.
func (s *Suite) DeriveSigningKey(seed []byte) KeyPair {
	private := slices.Clone(seed)
	if _, isECDSA := s.signature.(ecdsaScheme); isECDSA {
		private = s.DerivePrivateKey(seed)
	} else if len(seed) != s.SeedSize() {
		private = s.ExpandWithLabel(s.Extract(nil, seed), "signing key", nil, s.SeedSize())
	}
	return KeyPair{Private: private, Public: mustSucceed(s.signature.derivePublicKey(private))}
}

// DeriveSigningPublicKey returns the signature public key of private.
func (s *Suite) DeriveSigningPublicKey(private []byte) ([]byte, error) {
	return s.signature.derivePublicKey(private)
}

// SignWithLabel is defined in RFC 9420 section 5.1.2. Signatures are
// deterministic in every suite.
func (s *Suite) SignWithLabel(key KeyPair, label string, content []byte) (signature []byte, err error) {
	if key.Public == nil {
		if key.Public, err = s.signature.derivePublicKey(key.Private); err != nil {
			return nil, err
		}
	}
	return s.signature.sign(key, encodeSignContent(label, content))
}

// VerifyWithLabel is defined in RFC 9420 section 5.1.2. Every error wraps
// ErrInvalidSignature.
func (s *Suite) VerifyWithLabel(public []byte, label string, content, signature []byte) error {
	if err := s.signature.validatePublicKey(public); err != nil {
		return fmt.Errorf("%w: %w", ErrInvalidSignature, err)
	}
	if !s.signature.verify(public, encodeSignContent(label, content), signature) {
		return fmt.Errorf("%w: label %q", ErrInvalidSignature, label)
	}
	return nil
}

// VerifyEd25519 reports whether signature is that of message, which has no label. It accepts what crypto/ed25519
// accepts, and is faster on processors with AVX2.
func VerifyEd25519(public, message, signature []byte) bool {
	return len(public) == ed25519.PublicKeySize && curve25519.Verify(public, message, signature)
}

func encodeSignContent(label string, content []byte) []byte {
	const maxHeaderBytes = 8
	return appendLabeledContent(make([]byte, 0, maxHeaderBytes+len(labelPrefix)+len(label)+len(content)), label, content)
}

func checkKeyPairSize(key KeyPair, expected int) error {
	return cmp.Or(checkKeySize(key.Private, expected, ErrInvalidPrivateKey), checkKeySize(key.Public, expected, ErrInvalidPublicKey))
}

type ed25519Scheme struct{}

func (ed25519Scheme) seedSize() int { return ed25519.SeedSize }

func (ed25519Scheme) derivePublicKey(private []byte) ([]byte, error) {
	if err := checkKeySize(private, ed25519.SeedSize, ErrInvalidPrivateKey); err != nil {
		return nil, err
	}
	return curve25519.DeriveVerificationKey(private), nil
}

func (ed25519Scheme) validatePublicKey(public []byte) error {
	return checkKeySize(public, ed25519.PublicKeySize, ErrInvalidPublicKey)
}

func (ed25519Scheme) sign(key KeyPair, message []byte) ([]byte, error) {
	if err := checkKeyPairSize(key, ed25519.SeedSize); err != nil {
		return nil, err
	}
	return curve25519.Sign(key.Private, key.Public, message), nil
}

func (ed25519Scheme) verify(public, message, signature []byte) bool {
	return curve25519.Verify(public, message, signature)
}

type ed448Scheme struct{}

func (ed448Scheme) seedSize() int { return ed448.SeedSize }

func (ed448Scheme) derivePublicKey(private []byte) ([]byte, error) {
	if err := checkKeySize(private, ed448.SeedSize, ErrInvalidPrivateKey); err != nil {
		return nil, err
	}
	return slices.Clone(ed448.NewKeyFromSeed(private)[ed448.SeedSize:]), nil
}

func (ed448Scheme) validatePublicKey(public []byte) error {
	return checkKeySize(public, ed448.PublicKeySize, ErrInvalidPublicKey)
}

func (ed448Scheme) sign(key KeyPair, message []byte) ([]byte, error) {
	if err := checkKeyPairSize(key, ed448.SeedSize); err != nil {
		return nil, err
	}
	return ed448.Sign(slices.Concat(key.Private, key.Public), message, ""), nil
}

func (ed448Scheme) verify(public, message, signature []byte) bool {
	return ed448.Verify(public, message, signature, "")
}

type ecdsaScheme struct {
	nistGroup
	signatureCurve elliptic.Curve
	hash           crypto.Hash
}

func (e ecdsaScheme) seedSize() int { return e.scalarSize }

func (e ecdsaScheme) parsePrivateKey(private []byte) (*ecdsa.PrivateKey, error) {
	key, err := ecdsa.ParseRawPrivateKey(e.signatureCurve, e.padScalar(private))
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrInvalidPrivateKey, err)
	}
	return key, nil
}

func (e ecdsaScheme) derivePublicKey(private []byte) ([]byte, error) {
	key, err := e.parsePrivateKey(private)
	if err != nil {
		return nil, err
	}
	return key.PublicKey.Bytes()
}

func (e ecdsaScheme) sign(key KeyPair, message []byte) ([]byte, error) {
	private, err := e.parsePrivateKey(key.Private)
	if err != nil {
		return nil, err
	}
	// A nil random source selects the deterministic nonces of RFC 6979.
	return private.Sign(nil, appendDigest(nil, e.hash, message), e.hash)
}

func (e ecdsaScheme) verify(public, message, signature []byte) bool {
	key, err := ecdsa.ParseUncompressedPublicKey(e.signatureCurve, public)
	return err == nil && ecdsa.VerifyASN1(key, appendDigest(nil, e.hash, message), signature)
}
