package mls

import (
	"bytes"
	"fmt"

	"korvel.example/korvel/mls/ciphersuite"
	"korvel.example/korvel/mls/wire"
)

const groupStateFormatVersion = 0x52

// MarshalState encodes everything but the tree, for trusted and confidential
// storage. The size is O(log n) plus a constant for each sender seen in a
// retained epoch. Consumed secrets are not included.
func (g *Group) MarshalState() []byte {
	dst := g.public.appendState(append(make([]byte, 0, 1024+384*len(g.pastEpochs)), groupStateFormatVersion))
	dst = wire.AppendVector(wire.AppendVector(wire.AppendUint32(dst, g.ownIndex), g.signatureKey.Private), g.signatureKey.Public)
	dst = g.schedule.appendTo(AppendNodeSecrets(dst, g.privateKeys))
	return wire.AppendList(dst, g.pastEpochs, pastEpoch.appendTo)
}

// LoadGroup decodes the output of [Group.MarshalState]. It checks that tree has the
// stored tree hash, but performs no cryptographic operation and loads no subtree.
func LoadGroup(config *Config, state []byte, tree *Tree) (*Group, error) {
	return wire.Parse("group state", state, func(d *wire.Decoder) *Group {
		d.ReadFormatVersion(groupStateFormatVersion)
		g := readPublicState(d, config, tree).newNonMember()
		if d.Err() != nil {
			return nil
		}
		g.ownIndex = LeafIndex(d.ReadUint32())
		g.signatureKey = KeyPair{Private: d.CopyVector(), Public: d.CopyVector()}
		g.privateKeys = ReadNodeSecrets(d)
		g.schedule = readKeySchedule(d, g.suite(), tree.depth)
		d.ReadList(func() { g.pastEpochs = append(g.pastEpochs, readPastEpoch(d)) })
		if err := g.checkPrivateKeyNodes(); err != nil {
			d.SetError(err)
		}
		return g
	})
}

// checkPrivateKeyNodes checks the order that Group.privateKeys documents.
func (g *Group) checkPrivateKeyNodes() error {
	if uint32(g.ownIndex) >= g.Tree().LeafCount() || len(g.privateKeys) == 0 || g.privateKeys[0].Node.level() != 0 {
		return fmt.Errorf("%w: own leaf %d is outside the tree or has no private key", ErrMalformed, g.ownIndex)
	}
	previousLevel := -1
	for _, key := range g.privateKeys {
		level := key.Node.level()
		if level <= previousLevel || level > g.Tree().depth || key.Node != g.ownIndex.ancestor(level) {
			return fmt.Errorf("%w: private key of node %d is repeated or not above leaf %d", ErrMalformed, key.Node, g.ownIndex)
		}
		previousLevel = level
	}
	return nil
}

func (k *keySchedule) appendTo(dst []byte) []byte {
	if dst = append(wire.AppendOptional(dst, k.isExpanded()), k.secrets...); !k.isExpanded() {
		return dst
	}
	return k.exporterTree.appendTo(k.secretTree.appendTo(dst))
}

func readKeySchedule(d *wire.Decoder, suite *ciphersuite.Suite, depth int) keySchedule {
	if isExpanded := d.ReadOptional(); !isExpanded {
		return keySchedule{secrets: bytes.Clone(d.ReadBytes(suite.HashSize()))}
	}
	secrets := bytes.Clone(d.ReadBytes(int(secretKindCount) * suite.HashSize()))
	return keySchedule{secrets, readSecretTree(d, suite, depth), readSecretTree(d, suite, exporterTreeDepth)}
}

func (p pastEpoch) appendTo(dst []byte) []byte {
	dst = wire.AppendUint32(wire.AppendVector(p.context.appendTo(dst), p.senderDataSecret), p.ownIndex)
	dst = p.secretTree.appendTo(append(dst, p.treeDepth))
	return wire.AppendList(dst, p.replacedLeaves, func(leaf replacedLeaf, dst []byte) []byte {
		return wire.AppendVector(wire.AppendUint32(dst, leaf.index), leaf.content)
	})
}

func readPastEpoch(d *wire.Decoder) (past pastEpoch) {
	context := readGroupContext(d)
	past.context, past.senderDataSecret, past.ownIndex = context.clone(), d.CopyVector(), LeafIndex(d.ReadUint32())
	depth := readDepth(d)
	past.treeDepth, past.secretTree = uint8(depth), readSecretTree(d, context.Suite, depth)
	d.ReadList(func() {
		past.replacedLeaves = append(past.replacedLeaves, replacedLeaf{LeafIndex(d.ReadUint32()), bytes.Clone(d.ReadVector())})
	})
	return past
}
