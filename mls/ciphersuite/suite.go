// Package ciphersuite implements the seven cipher suites of RFC 9420 and the
// labelled operations of its section 5.
//
// Keys are byte slices in their wire form. A Suite is immutable and safe for
// concurrent use. Suite 1 is the optimised one; the batch methods DeriveKeyPairs
// and EncryptBatchWithLabel are faster than the equivalent single calls.
package ciphersuite

import (
	"crypto"
	"crypto/cipher"
	"crypto/elliptic"
	"crypto/rand"
	"errors"
	"fmt"
	"slices"

	"golang.org/x/crypto/chacha20poly1305"

	"korvel.example/korvel/mls/wire"
)

// ID is a value of the MLS Cipher Suites registry.
type ID uint16

// The suites of RFC 9420 section 17.1, named after their KEM and AEAD.
const (
	X25519AES128 ID = iota + 1
	P256AES128
	X25519ChaCha20
	X448AES256
	P521AES256
	X448ChaCha20
	P384AES256
)

// Errors that the methods of Suite return, possibly wrapped.
var (
	ErrUnsupportedSuite  = errors.New("ciphersuite: unsupported cipher suite")
	ErrInvalidPublicKey  = errors.New("ciphersuite: invalid public key")
	ErrInvalidPrivateKey = errors.New("ciphersuite: invalid private key")
	ErrInvalidKeySize    = errors.New("ciphersuite: invalid AEAD key or nonce size")
	ErrInvalidSignature  = errors.New("ciphersuite: invalid signature")
	ErrDecryption        = errors.New("ciphersuite: decryption failed")
)

// KeyPair is an HPKE or signature key pair. A method that takes a KeyPair
// recomputes Public if it is nil; otherwise Public must belong to Private.
type KeyPair struct {
	Private []byte
	Public  []byte
}

// Suite is one combination of KEM, KDF, AEAD, hash and signature scheme.
type Suite struct {
	id        ID
	hash      crypto.Hash
	group     dhGroup
	aead      aeadScheme
	signature signatureScheme
	// kemDomain and hpkeDomain are "HPKE-v1" followed by the suite_id of
	// RFC 9180 sections 4.1 and 5.1.
	kemDomain  []byte
	hpkeDomain []byte
	pskIDHash  []byte
}

type aeadScheme struct {
	id      byte
	keySize int
	create  func(key []byte) (cipher.AEAD, error)
}

var (
	aes128GCM = aeadScheme{1, 16, newAESGCM}
	aes256GCM = aeadScheme{2, 32, newAESGCM}
	chaCha20  = aeadScheme{3, 32, chacha20poly1305.New}

	suites = []*Suite{
		newSuite(X25519AES128, crypto.SHA256, x25519Group{}, aes128GCM, ed25519Scheme{}),
		newSuite(P256AES128, crypto.SHA256, p256Group, aes128GCM, ecdsaScheme{p256Group, elliptic.P256(), crypto.SHA256}),
		newSuite(X25519ChaCha20, crypto.SHA256, x25519Group{}, chaCha20, ed25519Scheme{}),
		newSuite(X448AES256, crypto.SHA512, x448Group{}, aes256GCM, ed448Scheme{}),
		newSuite(P521AES256, crypto.SHA512, p521Group, aes256GCM, ecdsaScheme{p521Group, elliptic.P521(), crypto.SHA512}),
		newSuite(X448ChaCha20, crypto.SHA512, x448Group{}, chaCha20, ed448Scheme{}),
		newSuite(P384AES256, crypto.SHA384, p384Group, aes256GCM, ecdsaScheme{p384Group, elliptic.P384(), crypto.SHA384}),
	}
)

func newSuite(id ID, hash crypto.Hash, group dhGroup, aead aeadScheme, signature signatureScheme) *Suite {
	kdfID := map[crypto.Hash]byte{crypto.SHA256: 1, crypto.SHA384: 2, crypto.SHA512: 3}[hash]
	s := &Suite{
		id: id, hash: hash, group: group, aead: aead, signature: signature,
		kemDomain:  append([]byte("HPKE-v1KEM"), 0, group.kemID()),
		hpkeDomain: append([]byte("HPKE-v1HPKE"), 0, group.kemID(), 0, kdfID, 0, aead.id),
	}
	s.pskIDHash = s.appendLabeledExtract(nil, s.hpkeDomain, nil, "psk_id_hash", nil)
	return s
}

// Lookup returns the suite with the given ID, or ErrUnsupportedSuite.
func Lookup(id ID) (*Suite, error) {
	if id == 0 || int(id) > len(suites) {
		return nil, fmt.Errorf("%w: %#04x", ErrUnsupportedSuite, uint16(id))
	}
	return suites[id-1], nil
}

// Read decodes a CipherSuite field. It returns the default suite after an error, so
// that decoding can continue to its end without nil checks.
func Read(d *wire.Decoder) *Suite {
	id := d.ReadUint16()
	suite, err := Lookup(ID(id))
	if err != nil {
		d.Fail(wire.ErrUnsupported, "cipher suite %#04x", id)
		return Default()
	}
	return suite
}

// Default returns suite 1, which every MLS implementation supports.
func Default() *Suite { return suites[0] }

// All returns the supported suites in the order of their IDs.
func All() []*Suite { return slices.Clone(suites) }

// ID returns the registry value of the suite.
func (s *Suite) ID() ID { return s.id }

// HashSize returns KDF.Nh, the size of a hash and of a secret.
func (s *Suite) HashSize() int { return s.hash.Size() }

// RandomSecret returns HashSize random bytes.
func (s *Suite) RandomSecret() []byte { return generateRandomBytes(s.HashSize()) }

func generateRandomBytes(length int) []byte {
	out := make([]byte, length)
	rand.Read(out)
	return out
}
