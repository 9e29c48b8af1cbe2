// Package curve25519 provides X25519 and Ed25519.
//
// On processors with AVX-512 IFMA or AVX2 it uses its own vectorised scalar
// multiplications, and in the npm package WebCrypto. Elsewhere, with the purego build tag, or with
// GODEBUG=cpu.avx2=off, it calls CIRCL and the standard library. All
// implementations return the same bytes and accept the same signatures.
// journal/curve25519.md has the measurements.
package curve25519

import (
	"bytes"
	"crypto/ed25519"
	"slices"

	"github.com/cloudflare/circl/dh/x25519"
)

// Size is the size in bytes of every scalar, seed and point that this package takes.
const Size = 32

type implementation interface {
	derivePublicKeys(out, scalars [][]byte)
	matchPublicKeys(scalars, points [][]byte) bool
	computeSharedSecrets(out, scalars, points [][]byte)
	deriveVerificationKey(seed []byte) []byte
	sign(seed, public, message []byte) []byte
	verify(public, message, signature []byte) bool
}

// selected is replaced during initialisation if the processor supports it.
var selected implementation = portable{}

// DerivePublicKeys returns X25519(scalar, 9) for each scalar.
func DerivePublicKeys(scalars [][]byte) [][]byte {
	out := allocateResults(len(scalars))
	selected.derivePublicKeys(out, scalars)
	return out
}

// MatchPublicKeys reports whether points, which must be canonical, is the result of DerivePublicKeys.
func MatchPublicKeys(scalars, points [][]byte) bool { return selected.matchPublicKeys(scalars, points) }

// ComputeSharedSecrets returns X25519(scalars[i], points[i]) for each i. The
// result for a point of low order is zero.
func ComputeSharedSecrets(scalars, points [][]byte) [][]byte {
	out := allocateResults(len(scalars))
	selected.computeSharedSecrets(out, scalars, points)
	return out
}

// DeriveVerificationKey returns the Ed25519 public key of seed.
func DeriveVerificationKey(seed []byte) []byte { return selected.deriveVerificationKey(seed) }

// Sign returns the Ed25519 signature of message. public must be the key of seed.
func Sign(seed, public, message []byte) []byte { return selected.sign(seed, public, message) }

// Verify accepts exactly the signatures that crypto/ed25519.Verify accepts.
func Verify(public, message, signature []byte) bool {
	return selected.verify(public, message, signature)
}

func allocateResults(count int) [][]byte {
	return slices.AppendSeq(make([][]byte, 0, count), slices.Chunk(make([]byte, count*Size), Size))
}

type portable struct{}

func (portable) derivePublicKeys(out, scalars [][]byte) {
	for i, scalar := range scalars {
		x25519.KeyGen((*x25519.Key)(out[i]), (*x25519.Key)(scalar))
	}
}

func (p portable) matchPublicKeys(scalars, points [][]byte) bool {
	derived := allocateResults(len(scalars))
	p.derivePublicKeys(derived, scalars)
	return slices.EqualFunc(derived, points, bytes.Equal)
}

func (portable) computeSharedSecrets(out, scalars, points [][]byte) {
	for i, scalar := range scalars {
		x25519.Shared((*x25519.Key)(out[i]), (*x25519.Key)(scalar), (*x25519.Key)(points[i]))
	}
}

func (portable) deriveVerificationKey(seed []byte) []byte {
	return slices.Clone(ed25519.NewKeyFromSeed(seed)[Size:])
}

func (portable) sign(seed, public, message []byte) []byte {
	return ed25519.Sign(slices.Concat(seed, public), message)
}

func (portable) verify(public, message, signature []byte) bool {
	return ed25519.Verify(public, message, signature)
}
