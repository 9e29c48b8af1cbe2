package mls

import (
	"bytes"
	"cmp"
	"fmt"
	"time"

	"korvel.example/korvel/mls/ciphersuite"
	"korvel.example/korvel/mls/wire"
)

// KeyPackage lets a member add a client that is offline (RFC 9420 section 10).
type KeyPackage struct {
	Suite      *ciphersuite.Suite
	InitKey    []byte
	Leaf       *LeafNode
	Extensions Extensions
	Signature  []byte
}

// KeyPackageOptions describes a new KeyPackage.
type KeyPackageOptions struct {
	Leaf LeafOptions
	// InitKey defaults to a random key.
	InitKey    KeyPair
	Extensions Extensions
	// LastResort adds the last_resort_key_package component.
	LastResort bool
}

// KeyPackageSecrets holds the private keys of a KeyPackage.
type KeyPackageSecrets struct{ InitKey, EncryptionKey, SignatureKey []byte }

// NewKeyPackage creates and signs a KeyPackage.
func NewKeyPackage(suite *ciphersuite.Suite, options KeyPackageOptions) (*KeyPackage, *KeyPackageSecrets, error) {
	leaf, err := newOwnLeaf(suite, options.Leaf, LeafSourceKeyPackage)
	if err != nil {
		return nil, nil, err
	}
	if err := leaf.sign(suite, nil, 0); err != nil {
		return nil, nil, err
	}
	if options.InitKey.Private == nil {
		options.InitKey = suite.GenerateKeyPair()
	}
	initKey, err := completeKeyPair(options.InitKey, suite.DerivePublicKey)
	if err != nil {
		return nil, nil, fmt.Errorf("KeyPackageOptions.InitKey: %w", err)
	}
	keyPackage := &KeyPackage{Suite: suite, InitKey: initKey.Public, Leaf: leaf.LeafNode, Extensions: options.Extensions}
	if options.LastResort {
		keyPackage.Extensions = keyPackage.Extensions.WithComponent(ComponentLastResort, nil)
	}
	if keyPackage.Signature, err = signWithLabel(suite, leaf.signatureKeyPair, "KeyPackageTBS", keyPackage.marshalTBS()); err != nil {
		return nil, nil, err
	}
	return keyPackage, &KeyPackageSecrets{initKey.Private, leaf.encryptionKeyPair.Private, leaf.signatureKeyPair.Private}, nil
}

// Marshal returns the encoding of the KeyPackage, without an MLSMessage header.
func (k *KeyPackage) Marshal() []byte { return wire.AppendVector(k.marshalTBS(), k.Signature) }

// ParseKeyPackage decodes a KeyPackage without validating it.
func ParseKeyPackage(data []byte) (*KeyPackage, error) {
	return wire.Parse("KeyPackage", data, readKeyPackage)
}

// Ref returns the KeyPackageRef (RFC 9420 section 5.2).
func (k *KeyPackage) Ref() []byte {
	return k.Suite.RefHash("MLS 1.0 KeyPackage Reference", k.Marshal())
}

// IsLastResort reports whether the KeyPackage may be used more than once.
func (k *KeyPackage) IsLastResort() bool {
	_, found := k.Extensions.FindComponent(ComponentLastResort)
	return found
}

func (k *KeyPackage) marshalTBS() []byte { return k.appendUnsigned(make([]byte, 0, leafSizeHint+128)) }

func (k *KeyPackage) appendUnsigned(dst []byte) []byte {
	dst = wire.AppendUint16(appendProtocolVersion(dst), k.Suite.ID())
	return k.Extensions.appendTo(k.Leaf.appendTo(wire.AppendVector(dst, k.InitKey)))
}

func (k *KeyPackage) appendTo(dst []byte) []byte {
	return wire.AppendVector(k.appendUnsigned(dst), k.Signature)
}

func readKeyPackage(d *wire.Decoder) *KeyPackage {
	readProtocolVersion(d)
	return &KeyPackage{ciphersuite.Read(d), d.ReadVector(), readLeafNode(d), readExtensions(d), d.ReadVector()}
}

// VerifyKeyPackage applies every check that does not depend on a group: keys,
// signatures, capabilities, credential and lifetime.
func VerifyKeyPackage(config *Config, keyPackage *KeyPackage) error {
	validator := leafValidator{config: config.orDefault(), suite: keyPackage.Suite}
	if err := validator.validateKeyPackage(keyPackage); err != nil {
		return err
	}
	return keyPackage.checkLifetime(validator.config.readClock(), validator.config.MaxLifetime)
}

func (k *KeyPackage) checkLifetime(now time.Time, maxLifetime time.Duration) error {
	if lifetime := k.Leaf.Lifetime; !lifetime.Contains(now) {
		return fmt.Errorf("%w: time %d is outside the lifetime [%d, %d]", ErrInvalidKeyPackage,
			now.Unix(), lifetime.NotBefore, lifetime.NotAfter)
	} else if seconds := lifetime.NotAfter - lifetime.NotBefore; maxLifetime > 0 && seconds > uint64(maxLifetime/time.Second) {
		return fmt.Errorf("%w: not_after is %d s after not_before, the limit is %d s", ErrInvalidKeyPackage, seconds, maxLifetime/time.Second)
	}
	return nil
}

// validateKeyPackage applies RFC 9420 sections 10 and 10.1. It ignores unknown extensions (section 13.4).
func (v *leafValidator) validateKeyPackage(k *KeyPackage) error {
	if k.Suite != v.suite {
		return fmt.Errorf("%w: cipher suite %d, expected %d", ErrInvalidKeyPackage, k.Suite.ID(), v.suite.ID())
	}
	if bytes.Equal(k.InitKey, k.Leaf.EncryptionKey) {
		return fmt.Errorf("%w: init_key equals the leaf's encryption_key", ErrInvalidKeyPackage)
	}
	_, dictionaryErr := k.Extensions.parseDictionary()
	err := cmp.Or(dictionaryErr, k.Extensions.checkUniqueTypes(),
		checkPublicKey(v.suite, "init_key", k.InitKey),
		k.Leaf.checkSource(LeafSourceKeyPackage), v.verifyKeyPackageSignatures(k), v.validateContent(k.Leaf, nil))
	if err != nil {
		return fmt.Errorf("%w: %w", ErrInvalidKeyPackage, err)
	}
	return nil
}

func (v *leafValidator) verifyKeyPackageSignatures(k *KeyPackage) error {
	if v.config.SkipsKeyPackageSignatures {
		return nil
	}
	config, key := Config{Cache: v.config.getRecurringCache()}, k.Leaf.SignatureKey
	return cmp.Or(config.verifySignature(v.suite, key, "KeyPackageTBS", k.marshalTBS(), k.Signature),
		config.verifySignature(v.suite, key, "LeafNodeTBS", k.Leaf.marshalTBS(v.groupID, 0), k.Leaf.Signature))
}
