package mls

import (
	"fmt"
	"math"
	"slices"

	"korvel.example/korvel/mls/ciphersuite"
)

const (
	// MaxGenerationGap is how far one message may advance the ratchet of its sender.
	MaxGenerationGap = 1 << 14
	// MaxRetainedKeys is the number of skipped or unacknowledged message keys that
	// one ratchet keeps. The oldest are deleted first.
	MaxRetainedKeys = 1 << 10
)

var childSecretContexts = [2][]byte{[]byte("left"), []byte("right")}

// secretNode is an immutable node of a secret tree (RFC 9420 section 9). It has a
// secret until it is expanded, and then has children or, as a leaf, ratchets.
// A nil *secretNode has been consumed.
type secretNode struct {
	secret   []byte
	children [2]*secretNode
	ratchets *[ratchetKindCount]ratchet
}

// updateLeaf returns the tree in which the result of update replaces leaf. The
// secrets above leaf are expanded and absent from the result.
func (n *secretNode) updateLeaf(suite *ciphersuite.Suite, level int, leaf LeafIndex, update func(*secretNode) (*secretNode, error)) (_ *secretNode, err error) {
	if n == nil {
		return nil, fmt.Errorf("%w: secret of leaf %d", ErrKeyConsumed, leaf)
	}
	if level == 0 {
		return update(n)
	}
	next := &secretNode{children: n.children}
	if n.secret != nil {
		for side, context := range childSecretContexts {
			next.children[side] = &secretNode{secret: suite.ExpandWithLabel(n.secret, "tree", context, suite.HashSize())}
		}
	}
	side := leaf.side(level)
	next.children[side], err = next.children[side].updateLeaf(suite, level-1, leaf, update)
	return next, err
}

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

// updateRatchet returns the tree in which update has modified one ratchet of leaf.
func (n *secretNode) updateRatchet(suite *ciphersuite.Suite, depth int, leaf LeafIndex, contentType ContentType, update func(*ratchet) error) (*secretNode, error) {
	return n.updateLeaf(suite, depth, leaf, func(n *secretNode) (*secretNode, error) {
		var ratchets [ratchetKindCount]ratchet
		if n.ratchets != nil {
			ratchets = *n.ratchets
		} else {
			for kind, label := range ratchetLabels {
				ratchets[kind].secret = suite.DeriveSecret(n.secret, label)
			}
		}
		return &secretNode{ratchets: &ratchets}, update(&ratchets[selectRatchetKind(contentType != ContentApplication)])
	})
}

// RetainedKey is the AEAD key and nonce of one generation of a ratchet.
type RetainedKey struct {
	Generation uint32
	Key, Nonce []byte
}

// ratchet is a sender ratchet. The backing array of retained is shared between
// copies, so methods replace the slice instead of modifying it.
type ratchet struct {
	generation uint32
	secret     []byte
	retained   []RetainedKey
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

func (r *ratchet) retainKeys(keys ...RetainedKey) {
	if len(keys) > 0 {
		r.retained = slices.Concat(r.retained[max(len(r.retained)+len(keys)-MaxRetainedKeys, 0):], keys)
	}
}

func (r *ratchet) takeRetainedKey(generation uint32) (RetainedKey, error) {
	index := slices.IndexFunc(r.retained, func(key RetainedKey) bool { return key.Generation == generation })
	if index < 0 {
		return RetainedKey{}, fmt.Errorf("%w: message key of generation %d", ErrKeyConsumed, generation)
	}
	key := r.retained[index]
	r.retained = slices.Concat(r.retained[:index], r.retained[index+1:])
	return key, nil
}

// takeKey returns the key of generation and deletes it from r (RFC 9420 section 9.2).
func (r *ratchet) takeKey(suite *ciphersuite.Suite, generation uint32) (RetainedKey, error) {
	if generation < r.generation || len(r.secret) == 0 {
		return r.takeRetainedKey(generation)
	}
	if generation-r.generation > MaxGenerationGap || generation == math.MaxUint32 {
		return RetainedKey{}, fmt.Errorf("%w: generation %d, ratchet at %d", ErrGenerationLimit, generation, r.generation)
	}
	for generation-r.generation > MaxRetainedKeys {
		r.advance(suite)
	}
	var skipped []RetainedKey
	for r.generation < generation {
		skipped = append(skipped, r.deriveNextKey(suite))
	}
	r.retainKeys(skipped...)
	return r.deriveNextKey(suite), nil
}
