package ciphersuite

import (
	"bytes"
	"crypto/ecdh"
	"encoding/hex"
	"fmt"
	"slices"
	"strings"

	"github.com/cloudflare/circl/dh/x448"

	"korvel.example/korvel/mls/ciphersuite/internal/curve25519"
)

// montgomeryCurve holds the little-endian constants that validate a u-coordinate.
type montgomeryCurve struct {
	prime []byte
	// lowOrder lists the points of the curve and of its twist whose order
	// divides the cofactor. Exactly these yield the all-zero shared secret.
	lowOrder [][]byte
}

var (
	curve25519Constants = montgomeryCurve{
		prime: decodeHex("ed" + strings.Repeat("ff", 30) + "7f"),
		lowOrder: [][]byte{
			make([]byte, 32),
			decodeHex("01" + strings.Repeat("00", 31)),
			decodeHex("ec" + strings.Repeat("ff", 30) + "7f"),
			decodeHex("e0eb7a7c3b41b8ae1656e3faf19fc46ada098deb9c32b1fd866205165f49b800"),
			decodeHex("5f9c95bca3508c24b1d0b1559c83ef5b04445cc4581c8e86d8224eddd09f1157"),
		},
	}
	curve448Constants = montgomeryCurve{
		prime: decodeHex(strings.Repeat("ff", 28) + "fe" + strings.Repeat("ff", 27)),
		lowOrder: [][]byte{
			make([]byte, 56),
			decodeHex("01" + strings.Repeat("00", 55)),
			decodeHex(strings.Repeat("fe"+strings.Repeat("ff", 27), 2)),
		},
	}
)

func decodeHex(constant string) []byte { return mustSucceed(hex.DecodeString(constant)) }

// mustSucceed unwraps the result of a call whose arguments are already validated.
func mustSucceed[T any](value T, err error) T {
	if err != nil {
		panic(fmt.Sprintf("ciphersuite: validated input was rejected: %v", err))
	}
	return value
}

func checkKeySize(key []byte, expected int, cause error) error {
	if len(key) != expected {
		return fmt.Errorf("%w: got %d bytes, expected %d", cause, len(key), expected)
	}
	return nil
}

func (c *montgomeryCurve) validatePoint(point []byte) error {
	if err := checkKeySize(point, len(c.prime), ErrInvalidPublicKey); err != nil {
		return err
	}
	if !c.isReduced(point) {
		return fmt.Errorf("%w: coordinate is not reduced", ErrInvalidPublicKey)
	}
	for _, lowOrder := range c.lowOrder {
		if bytes.Equal(point, lowOrder) {
			return fmt.Errorf("%w: point has low order", ErrInvalidPublicKey)
		}
	}
	return nil
}

func (c *montgomeryCurve) isReduced(point []byte) bool {
	for i, limit := range slices.Backward(c.prime) {
		if point[i] != limit {
			return point[i] < limit
		}
	}
	return false
}

type x25519Group struct{}

func (x25519Group) kemID() byte                { return 0x20 }
func (x25519Group) privateKeySize() int        { return curve25519.Size }
func (x25519Group) generatePrivateKey() []byte { return generateRandomBytes(curve25519.Size) }

func (x25519Group) validatePrivateKey(private []byte) error {
	return checkKeySize(private, curve25519.Size, ErrInvalidPrivateKey)
}

func (x25519Group) validatePublicKey(public []byte) error {
	return curve25519Constants.validatePoint(public)
}

func (x25519Group) derivePublicKeys(privateKeys [][]byte) [][]byte {
	return curve25519.DerivePublicKeys(privateKeys)
}

func (x25519Group) computeSharedSecrets(privateKeys, publicKeys [][]byte) [][]byte {
	return curve25519.ComputeSharedSecrets(privateKeys, publicKeys)
}

type x448Group struct{}

func (x448Group) kemID() byte                { return 0x21 }
func (x448Group) privateKeySize() int        { return x448.Size }
func (x448Group) generatePrivateKey() []byte { return generateRandomBytes(x448.Size) }

func (x448Group) validatePrivateKey(private []byte) error {
	return checkKeySize(private, x448.Size, ErrInvalidPrivateKey)
}

func (x448Group) validatePublicKey(public []byte) error {
	return curve448Constants.validatePoint(public)
}

func (x448Group) derivePublicKeys(privateKeys [][]byte) (publicKeys [][]byte) {
	for _, private := range privateKeys {
		var public x448.Key
		x448.KeyGen(&public, (*x448.Key)(private))
		publicKeys = append(publicKeys, public[:])
	}
	return publicKeys
}

func (x448Group) computeSharedSecrets(privateKeys, publicKeys [][]byte) (secrets [][]byte) {
	for i, private := range privateKeys {
		var secret x448.Key
		x448.Shared(&secret, (*x448.Key)(private), (*x448.Key)(publicKeys[i]))
		secrets = append(secrets, secret[:])
	}
	return secrets
}

type nistGroup struct {
	curve      ecdh.Curve
	id         byte
	scalarSize int
	// topByteMask clears the bits of a candidate above the size of the group order.
	topByteMask byte
}

var (
	p256Group = nistGroup{ecdh.P256(), 0x10, 32, 0xff}
	p384Group = nistGroup{ecdh.P384(), 0x11, 48, 0xff}
	p521Group = nistGroup{ecdh.P521(), 0x12, 66, 0x01}
)

func (g nistGroup) kemID() byte         { return g.id }
func (g nistGroup) privateKeySize() int { return g.scalarSize }

// acceptCandidate masks candidate in place and reports whether it is a private key.
func (g nistGroup) acceptCandidate(candidate []byte) bool {
	candidate[0] &= g.topByteMask
	return g.validatePrivateKey(candidate) == nil
}

func (g nistGroup) generatePrivateKey() []byte {
	for {
		if candidate := generateRandomBytes(g.scalarSize); g.acceptCandidate(candidate) {
			return candidate
		}
	}
}

// padScalar restores the leading zero bytes that some implementations omit.
func (g nistGroup) padScalar(scalar []byte) []byte {
	return append(make([]byte, max(0, g.scalarSize-len(scalar))), scalar...)
}

func (g nistGroup) validatePrivateKey(private []byte) error {
	if _, err := g.curve.NewPrivateKey(g.padScalar(private)); err != nil {
		return fmt.Errorf("%w: %w", ErrInvalidPrivateKey, err)
	}
	return nil
}

func (g nistGroup) validatePublicKey(public []byte) error {
	if _, err := g.curve.NewPublicKey(public); err != nil {
		return fmt.Errorf("%w: %w", ErrInvalidPublicKey, err)
	}
	return nil
}

func (g nistGroup) derivePublicKeys(privateKeys [][]byte) (publicKeys [][]byte) {
	for _, private := range privateKeys {
		publicKeys = append(publicKeys, mustSucceed(g.curve.NewPrivateKey(g.padScalar(private))).PublicKey().Bytes())
	}
	return publicKeys
}

func (g nistGroup) computeSharedSecrets(privateKeys, publicKeys [][]byte) (secrets [][]byte) {
	for i, private := range privateKeys {
		key := mustSucceed(g.curve.NewPrivateKey(g.padScalar(private)))
		secrets = append(secrets, mustSucceed(key.ECDH(mustSucceed(g.curve.NewPublicKey(publicKeys[i])))))
	}
	return secrets
}
