package mls

import (
	"bytes"
	"cmp"
	"fmt"
	"time"

	"korvel.example/korvel/mls/ciphersuite"
	"korvel.example/korvel/mls/wire"
)

// KeyPair is an HPKE or signature key pair.
type KeyPair = ciphersuite.KeyPair

// LeafSource says which structure introduced a leaf.
type LeafSource uint8

// The leaf sources of RFC 9420 section 7.2.
const (
	LeafSourceKeyPackage LeafSource = 1
	LeafSourceUpdate     LeafSource = 2
	LeafSourceCommit     LeafSource = 3
)

const (
	lifetimeClockSkew = time.Hour
	// DefaultLifetime is how long a KeyPackage is valid unless LeafOptions.Lifetime is set.
	DefaultLifetime = 83 * 24 * time.Hour
)

// Lifetime is the validity period of a KeyPackage, in seconds since the Unix epoch.
type Lifetime struct{ NotBefore, NotAfter uint64 }

// NewLifetime returns the period from one hour before now to duration after it.
func NewLifetime(now time.Time, duration time.Duration) Lifetime {
	return Lifetime{uint64(max(now.Add(-lifetimeClockSkew).Unix(), 0)), uint64(max(now.Add(duration).Unix(), 0))}
}

// Contains reports whether t is in the validity period.
func (l Lifetime) Contains(t time.Time) bool {
	seconds := uint64(max(t.Unix(), 0))
	return l.NotBefore <= seconds && seconds <= l.NotAfter
}

// LeafNode describes one member (RFC 9420 section 7.2).
type LeafNode struct {
	EncryptionKey []byte
	SignatureKey  []byte
	Credential    Credential
	Capabilities  Capabilities
	Source        LeafSource
	Lifetime      Lifetime // LeafSourceKeyPackage
	ParentHash    []byte   // LeafSourceCommit
	Extensions    Extensions
	Signature     []byte
}

// leafSizeHint is the buffer capacity that holds a typical encoded leaf.
const leafSizeHint = 640

// Marshal returns the encoding of the leaf.
func (l *LeafNode) Marshal() []byte { return l.appendTo(make([]byte, 0, leafSizeHint)) }

// ParseLeafNode decodes a leaf without validating it.
func ParseLeafNode(data []byte) (*LeafNode, error) { return wire.Parse("LeafNode", data, readLeafNode) }

func (l *LeafNode) appendUnsigned(dst []byte) []byte {
	dst = wire.AppendVector(dst, l.EncryptionKey)
	dst = wire.AppendVector(dst, l.SignatureKey)
	dst = l.Capabilities.appendTo(l.Credential.appendTo(dst))
	dst = append(dst, byte(l.Source))
	switch l.Source {
	case LeafSourceKeyPackage:
		dst = wire.AppendUint64(wire.AppendUint64(dst, l.Lifetime.NotBefore), l.Lifetime.NotAfter)
	case LeafSourceCommit:
		dst = wire.AppendVector(dst, l.ParentHash)
	case LeafSourceUpdate:
	}
	return l.Extensions.appendTo(dst)
}

func (l *LeafNode) appendTo(dst []byte) []byte {
	return wire.AppendVector(l.appendUnsigned(dst), l.Signature)
}

func readLeafNode(d *wire.Decoder) *LeafNode {
	leaf := &LeafNode{
		EncryptionKey: d.ReadVector(),
		SignatureKey:  d.ReadVector(),
		Credential:    readCredential(d),
		Capabilities:  readCapabilities(d),
		Source:        LeafSource(d.ReadUint8()),
	}
	switch leaf.Source {
	case LeafSourceKeyPackage:
		leaf.Lifetime = Lifetime{d.ReadUint64(), d.ReadUint64()}
	case LeafSourceCommit:
		leaf.ParentHash = d.ReadVector()
	case LeafSourceUpdate:
	default:
		d.Fail(ErrMalformed, "leaf_node_source %d", leaf.Source)
	}
	leaf.Extensions = readExtensions(d)
	leaf.Signature = d.ReadVector()
	return leaf
}

// marshalTBS returns LeafNodeTBS. A KeyPackage leaf ignores groupID and index.
func (l *LeafNode) marshalTBS(groupID []byte, index LeafIndex) []byte {
	content := l.appendUnsigned(make([]byte, 0, leafSizeHint))
	if l.Source == LeafSourceKeyPackage {
		return content
	}
	return wire.AppendUint32(wire.AppendVector(content, groupID), index)
}

// MarshalSignedContent returns the LeafNodeTBS that Signature covers, for the leaf at index in the group with groupID.
func (l *LeafNode) MarshalSignedContent(groupID []byte, index LeafIndex) []byte {
	return l.marshalTBS(groupID, index)
}

// LeafOptions describes a new leaf. A zero field selects the value of the own
// leaf in Group.Commit and Group.ProposeUpdate, and otherwise the stated default.
type LeafOptions struct {
	// Credential and SignatureKey have no default.
	Credential   Credential
	SignatureKey KeyPair
	// EncryptionKey is never inherited. The default is a random key.
	EncryptionKey KeyPair
	// Capabilities defaults to the result of NewCapabilities.
	Capabilities *Capabilities
	Extensions   Extensions
	// Lifetime applies to KeyPackages and to the leaf of a group's creator.
	// The default is from one hour ago to 83 days from now.
	Lifetime Lifetime
}

// ownLeaf is a leaf under construction, with its private keys.
type ownLeaf struct {
	*LeafNode
	encryptionKeyPair, signatureKeyPair KeyPair
}

// newOwnLeaf returns the unsigned leaf that options describes.
func newOwnLeaf(suite *ciphersuite.Suite, options LeafOptions, source LeafSource) (*ownLeaf, error) {
	if suite == nil {
		return nil, fmt.Errorf("%w: cipher suite is nil", ErrUnsupported)
	}
	if newCredentialSet(options.Credential.Type) == 0 {
		return nil, fmt.Errorf("%w: LeafOptions.Credential has type %#04x", ErrUnsupported, options.Credential.Type)
	}
	if options.EncryptionKey.Private == nil {
		options.EncryptionKey = suite.GenerateKeyPair()
	}
	encryptionKey, err := completeKeyPair(options.EncryptionKey, suite.DerivePublicKey)
	if err != nil {
		return nil, fmt.Errorf("LeafOptions.EncryptionKey: %w", err)
	}
	signatureKey, err := completeKeyPair(options.SignatureKey, suite.DeriveSigningPublicKey)
	if err != nil {
		return nil, fmt.Errorf("LeafOptions.SignatureKey: %w", err)
	}
	leaf := &LeafNode{
		EncryptionKey: encryptionKey.Public,
		SignatureKey:  signatureKey.Public,
		Credential:    options.Credential,
		Source:        source,
		Extensions:    options.Extensions,
	}
	if options.Capabilities != nil {
		leaf.Capabilities = *options.Capabilities
	} else {
		leaf.Capabilities = NewCapabilities(suite, options.Credential.Type)
	}
	if source == LeafSourceKeyPackage {
		if leaf.Lifetime = options.Lifetime; leaf.Lifetime == (Lifetime{}) {
			leaf.Lifetime = NewLifetime(time.Now(), DefaultLifetime)
		}
	}
	return &ownLeaf{leaf, encryptionKey, signatureKey}, nil
}

// completeKeyPair derives key.Public if it is absent.
func completeKeyPair(key KeyPair, derivePublicKey func([]byte) ([]byte, error)) (_ KeyPair, err error) {
	if key.Public == nil {
		if key.Public, err = derivePublicKey(key.Private); err != nil {
			return key, fmt.Errorf("%w: %w", ErrInvalidKey, err)
		}
	}
	return key, nil
}

func (l *ownLeaf) sign(suite *ciphersuite.Suite, groupID []byte, index LeafIndex) (err error) {
	l.Signature, err = signWithLabel(suite, l.signatureKeyPair, "LeafNodeTBS", l.marshalTBS(groupID, index))
	return err
}

func signWithLabel(suite *ciphersuite.Suite, key KeyPair, label string, content []byte) ([]byte, error) {
	signature, err := suite.SignWithLabel(key, label, content)
	if err != nil {
		return nil, fmt.Errorf("%w: signing %s: %w", ErrInvalidKey, label, err)
	}
	return signature, nil
}

func checkPublicKey(suite *ciphersuite.Suite, fieldName string, key []byte) error {
	if err := suite.ValidatePublicKey(key); err != nil {
		return fmt.Errorf("%w: %s: %w", ErrInvalidKey, fieldName, err)
	}
	return nil
}

// leafValidator applies RFC 9420 section 7.3, except for the checks that compare
// leaves with each other, which belong to the tree.
type leafValidator struct {
	config   *Config
	suite    *ciphersuite.Suite
	groupID  []byte
	required requirements
}

func newLeafValidator(config *Config, context *GroupContext) (*leafValidator, error) {
	required, err := parseRequirements(context.Extensions)
	if err != nil {
		return nil, fmt.Errorf("GroupContext extensions: %w", err)
	}
	return &leafValidator{config, context.Suite, context.GroupID, required}, nil
}

// validateLeaf validates leaf at index. previous is the leaf that it replaces, or nil.
func (v *leafValidator) validateLeaf(leaf, previous *LeafNode, index LeafIndex, expectedSource LeafSource) error {
	if err := cmp.Or(leaf.checkSource(expectedSource), v.verifyLeafSignature(leaf, index)); err != nil {
		return err
	}
	return v.validateContent(leaf, previous)
}

func (l *LeafNode) checkSource(expected LeafSource) error {
	if l.Source != expected {
		return fmt.Errorf("%w: leaf_node_source %d, expected %d", ErrInvalidLeaf, l.Source, expected)
	}
	return nil
}

func (v *leafValidator) verifyLeafSignature(leaf *LeafNode, index LeafIndex) error {
	return v.config.verifySignature(v.suite, leaf.SignatureKey, "LeafNodeTBS", leaf.marshalTBS(v.groupID, index), leaf.Signature)
}

// validateContent is validateLeaf for a leaf that this process has just built.
func (v *leafValidator) validateContent(leaf, previous *LeafNode) error {
	if err := checkPublicKey(v.suite, "leaf encryption_key", leaf.EncryptionKey); err != nil {
		return err
	}
	if err := v.required.checkLeaf(leaf); err != nil {
		return err
	}
	if v.config.ValidateCredential != nil {
		if err := v.config.ValidateCredential(leaf, previous); err != nil {
			return fmt.Errorf("%w: %w", ErrCredential, err)
		}
	}
	if previous == nil {
		return nil
	}
	if identity := v.config.Identity; identity != nil && !bytes.Equal(identity(leaf.Credential), identity(previous.Credential)) {
		return fmt.Errorf("%w: new leaf has another identity than the leaf that it replaces", ErrCredential)
	}
	if bytes.Equal(leaf.EncryptionKey, previous.EncryptionKey) {
		return fmt.Errorf("%w: new leaf keeps the encryption_key of the leaf that it replaces", ErrDuplicateKey)
	}
	return nil
}
