package virtualclient

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"korvel.example/korvel/mls"
	"korvel.example/korvel/mls/wire"
)

// MaxGenerations is the number of generations in each operation ratchet. It
// bounds the hashing and memory that one sibling can impose on the others.
const MaxGenerations = 1 << 16

// OperationType selects one of an inner leaf's operation ratchets.
type OperationType uint8

// The draft's VirtualClientOperationType values.
const (
	// OperationKeyPackage derives a KeyPackage batch or the leaf of a new group.
	OperationKeyPackage OperationType = 1
	// OperationLeafNode derives the leaf of a commit or an Update proposal.
	OperationLeafNode    OperationType = 2
	operationApplication OperationType = 3
)

// The draft's SecretTreeRatchetType values.
const (
	ratchetApplication = 1
	ratchetHandshake   = 2
	ratchetOperation   = 3
)

type ratchetID struct {
	leaf          mls.LeafIndex
	operationType OperationType
}

func compareRatchetIDs(a, b ratchetID) int {
	return cmp.Or(cmp.Compare(a.leaf, b.leaf), cmp.Compare(a.operationType, b.operationType))
}

// operationRatchet is shared by all outer groups, so its generations arrive in
// any order and there is no skip window.
type operationRatchet struct {
	nextGeneration uint32
	nextSecret     []byte
	// retained and checkpoints hold each unconsumed generation below nextGeneration.
	retained    map[uint32][]byte
	checkpoints []checkpoint
}

func deriveGenerationSecret(ratchetSecret []byte) []byte {
	return innerSuite.DeriveSecret(ratchetSecret, "VC Operation Secret")
}

func advanceRatchetSecret(ratchetSecret []byte, stepCount uint32) []byte {
	for range stepCount {
		ratchetSecret = innerSuite.DeriveSecret(ratchetSecret, "VC Operation Ratchet")
	}
	return ratchetSecret
}

// operationTree is the Virtual Client Operation Secret Tree. Secrets are never
// modified in place, so copies may share them.
type operationTree struct {
	leafCount uint32
	// nodes holds the secrets of the unexpanded subtrees.
	nodes    map[mls.NodeIndex][]byte
	ratchets map[ratchetID]*operationRatchet
}

func newOperationTree(baseSecret []byte, leafCount uint32) operationTree {
	return operationTree{
		leafCount: leafCount,
		nodes:     map[mls.NodeIndex][]byte{mls.NodeIndex(leafCount - 1): baseSecret},
		ratchets:  map[ratchetID]*operationRatchet{},
	}
}

// advanceRatchet returns ratchet id, advanced beyond generation. With usesCheckpoints it retains only that
// generation as a separate secret.
func (t *operationTree) advanceRatchet(id ratchetID, generation uint32, usesCheckpoints bool) (*operationRatchet, error) {
	if generation >= MaxGenerations {
		return nil, fmt.Errorf("%w: generation %d, limit %d", ErrGenerationLimit, generation, MaxGenerations)
	}
	if t.ratchets[id] == nil && uint32(id.leaf) < t.leafCount {
		t.expandLeaf(id.leaf)
	}
	ratchet := t.ratchets[id]
	if ratchet == nil {
		return nil, fmt.Errorf("%w: inner leaf %d of %d has no ratchet of type %d",
			ErrForeignLeaf, id.leaf, t.leafCount, id.operationType)
	}
	if usesCheckpoints {
		ratchet.skipByCheckpoints(generation)
	}
	for ; ratchet.nextGeneration <= generation; ratchet.nextGeneration++ {
		ratchet.retained[ratchet.nextGeneration] = deriveGenerationSecret(ratchet.nextSecret)
		ratchet.nextSecret = advanceRatchetSecret(ratchet.nextSecret, 1)
	}
	return ratchet, nil
}

// expandLeaf descends to leaf as in RFC 9420 section 9, deletes each secret on
// the path, and initialises the leaf's ratchets.
func (t *operationTree) expandLeaf(leaf mls.LeafIndex) {
	size := innerSuite.HashSize()
	target, node := mls.NodeIndex(2*leaf), mls.NodeIndex(t.leafCount-1)
	for distance := mls.NodeIndex(t.leafCount / 2); node != target; distance /= 2 {
		if secret, found := t.nodes[node]; found {
			t.nodes[node-distance] = innerSuite.ExpandWithLabel(secret, "tree", []byte("left"), size)
			t.nodes[node+distance] = innerSuite.ExpandWithLabel(secret, "tree", []byte("right"), size)
			delete(t.nodes, node)
		}
		if target < node {
			node -= distance
		} else {
			node += distance
		}
	}
	leafSecret, found := t.nodes[target]
	if !found {
		return
	}
	delete(t.nodes, target)
	for operationType := OperationKeyPackage; operationType <= operationApplication; operationType++ {
		t.ratchets[ratchetID{leaf, operationType}] = &operationRatchet{
			nextSecret: innerSuite.ExpandWithLabel(leafSecret, "vc operation init", []byte{byte(operationType)}, size),
			retained:   map[uint32][]byte{},
		}
	}
}

func (t *operationTree) clone() operationTree {
	copied := operationTree{t.leafCount, maps.Clone(t.nodes), make(map[ratchetID]*operationRatchet, len(t.ratchets))}
	for id, ratchet := range t.ratchets {
		copied.ratchets[id] = &operationRatchet{
			ratchet.nextGeneration, ratchet.nextSecret, maps.Clone(ratchet.retained), slices.Clone(ratchet.checkpoints),
		}
	}
	return copied
}

// appendTo appends the draft's SecretTreeState, which omits the leaf count.
func (t *operationTree) appendTo(dst []byte) []byte {
	dst = wire.AppendList(dst, slices.Sorted(maps.Keys(t.nodes)), func(node mls.NodeIndex, dst []byte) []byte {
		return wire.AppendVector(wire.AppendUint32(dst, node), t.nodes[node])
	})
	return wire.AppendList(dst, slices.SortedFunc(maps.Keys(t.ratchets), compareRatchetIDs), func(id ratchetID, dst []byte) []byte {
		ratchet := t.ratchets[id]
		dst = append(wire.AppendUint32(dst, id.leaf), ratchetOperation, byte(id.operationType))
		dst = wire.AppendVector(wire.AppendUint32(dst, ratchet.nextGeneration), ratchet.nextSecret)
		return wire.AppendList(dst, slices.Sorted(maps.Keys(ratchet.retained)), func(generation uint32, dst []byte) []byte {
			return wire.AppendVector(wire.AppendUint32(dst, generation), ratchet.retained[generation])
		})
	})
}

func readOperationTree(d *wire.Decoder) operationTree {
	t := operationTree{nodes: map[mls.NodeIndex][]byte{}, ratchets: map[ratchetID]*operationRatchet{}}
	size := innerSuite.HashSize()
	for _, node := range mls.ReadNodeSecrets(d) {
		t.nodes[node.Node] = node.Secret
	}
	d.ReadList(func() {
		leaf, ratchetType := readLeafIndex(d), d.ReadUint8()
		d.Require(ratchetType == ratchetOperation, "operation tree has a ratchet of type %d", ratchetType)
		id := ratchetID{leaf, OperationType(d.ReadUint8())}
		ratchet := &operationRatchet{d.ReadUint32(), readSecret(d, size), map[uint32][]byte{}, nil}
		d.ReadList(func() {
			generation := d.ReadUint32()
			ratchet.retained[generation] = readSecret(d, size)
		})
		t.ratchets[id] = ratchet
	})
	return t
}
