package mls

import (
	"encoding/binary"
	"fmt"
	"math"
	"slices"

	"korvel.example/korvel/mls/ciphersuite"
	"korvel.example/korvel/mls/wire"
)

const (
	// MaxGenerationGap is how far one message may advance the ratchet of its sender.
	MaxGenerationGap = 1 << 14
	// MaxRetainedKeys is the number of skipped or unacknowledged message keys that
	// one ratchet keeps. The oldest are deleted first.
	MaxRetainedKeys = 1 << 10
)

type ratchetKind int

const (
	applicationRatchet ratchetKind = iota
	handshakeRatchet
	ratchetKindCount
)

var ratchetLabels = [ratchetKindCount]string{"application", "handshake"}

func selectRatchetKind(isHandshake bool) ratchetKind {
	if isHandshake {
		return handshakeRatchet
	}
	return applicationRatchet
}

// leafRatchets holds the ratchets of one sender by ratchetKind.
type leafRatchets [ratchetKindCount]ratchet

func (l *leafRatchets) encodeNode() secretNode {
	content := make([]byte, 0, 112)
	for _, r := range l {
		content = wire.AppendVector(wire.AppendVector(wire.AppendUint32(content, r.generation), r.secret), r.retained)
	}
	return secretNode{secretTagRatchets, content}
}

func readLeafRatchets(d *wire.Decoder) (ratchets leafRatchets) {
	for kind := range ratchets {
		ratchets[kind] = ratchet{d.ReadUint32(), d.ReadVector(), d.ReadVector()}
	}
	return ratchets
}

// RetainedKey is the AEAD key and nonce of one generation of a ratchet.
type RetainedKey struct {
	Generation uint32
	Key, Nonce []byte
}

func computeRetainedKeySize(suite *ciphersuite.Suite) int {
	return 4 + suite.KeySize() + suite.NonceSize()
}

func (k RetainedKey) appendTo(dst []byte) []byte {
	return append(append(wire.AppendUint32(dst, k.Generation), k.Key...), k.Nonce...)
}

func decodeRetainedKey(suite *ciphersuite.Suite, encoding []byte) RetainedKey {
	d := wire.Decoder{Input: encoding}
	return RetainedKey{d.ReadUint32(), d.ReadBytes(suite.KeySize()), d.ReadBytes(suite.NonceSize())}
}

// ratchet is a sender ratchet. Its slices alias an immutable secretTree, so methods
// replace them instead of modifying them.
type ratchet struct {
	generation uint32
	// secret is empty if a transferred state omitted the ratchet.
	secret []byte
	// retained is the concatenation of the encoded RetainedKeys, oldest first.
	retained []byte
}

func (r *ratchet) advance(suite *ciphersuite.Suite) {
	r.secret = suite.DeriveTreeSecret(r.secret, "secret", r.generation, suite.HashSize())
	r.generation++
}

func (r *ratchet) deriveNextKey(suite *ciphersuite.Suite) RetainedKey {
	key := RetainedKey{
		Generation: r.generation,
		Key:        suite.DeriveTreeSecret(r.secret, "key", r.generation, suite.KeySize()),
		Nonce:      suite.DeriveTreeSecret(r.secret, "nonce", r.generation, suite.NonceSize()),
	}
	r.advance(suite)
	return key
}

func (r *ratchet) retainKeys(suite *ciphersuite.Suite, encodedKeys []byte) {
	if len(encodedKeys) > 0 {
		excessSize := len(r.retained) + len(encodedKeys) - MaxRetainedKeys*computeRetainedKeySize(suite)
		r.retained = slices.Concat(r.retained[max(excessSize, 0):], encodedKeys)
	}
}

func (r *ratchet) takeRetainedKey(suite *ciphersuite.Suite, generation uint32) (RetainedKey, error) {
	for offset, size := 0, computeRetainedKeySize(suite); offset < len(r.retained); offset += size {
		if encoding := r.retained[offset:]; binary.BigEndian.Uint32(encoding) == generation {
			r.retained = slices.Concat(r.retained[:offset], encoding[size:])
			return decodeRetainedKey(suite, encoding), nil
		}
	}
	return RetainedKey{}, fmt.Errorf("%w: message key of generation %d", ErrKeyConsumed, generation)
}

// takeKey returns the key of generation and deletes it from r (RFC 9420 section 9.2).
func (r *ratchet) takeKey(suite *ciphersuite.Suite, generation uint32) (RetainedKey, error) {
	if generation < r.generation || len(r.secret) == 0 {
		return r.takeRetainedKey(suite, generation)
	}
	if generation-r.generation > MaxGenerationGap || generation == math.MaxUint32 {
		return RetainedKey{}, fmt.Errorf("%w: generation %d, ratchet at %d", ErrGenerationLimit, generation, r.generation)
	}
	for generation-r.generation > MaxRetainedKeys {
		r.advance(suite)
	}
	var skipped []byte
	for r.generation < generation {
		skipped = r.deriveNextKey(suite).appendTo(skipped)
	}
	r.retainKeys(suite, skipped)
	return r.deriveNextKey(suite), nil
}
