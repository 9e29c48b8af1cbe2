package mls

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"
)

// pastEpoch is what a member keeps to decrypt late application messages.
type pastEpoch struct {
	messageKeys
	// replacedLeaves holds, sorted by index, the leaves that the commit at the end of
	// the epoch changed. The other leaves are found in later epochs.
	replacedLeaves []replacedLeaf
}

// replacedLeaf is the encoded leaf that index had, or empty if it was blank.
type replacedLeaf struct {
	index   LeafIndex
	content []byte
}

func (g *Group) currentMessageKeys() messageKeys {
	return messageKeys{
		g.Context(), g.getSecret(secretSenderData), g.schedule.getSecretTree(g.suite()), uint8(g.Tree().depth),
		g.ownIndex,
	}
}

// findMessageKeys falls back to the current epoch, whose keys reject the message.
func (g *Group) findMessageKeys(epoch uint64) messageKeys {
	for _, past := range g.pastEpochs {
		if past.context.Epoch == epoch {
			return past.messageKeys
		}
	}
	return g.currentMessageKeys()
}

// withMessageKeys stores keys, which came from findMessageKeys, in a copy of g.
func (g *Group) withMessageKeys(keys messageKeys) *Group {
	next := *g
	if index := slices.IndexFunc(g.pastEpochs, func(past pastEpoch) bool { return past.context == keys.context }); index >= 0 {
		next.pastEpochs = slices.Clone(g.pastEpochs)
		next.pastEpochs[index].messageKeys = keys
	} else {
		next.schedule = g.schedule.expand(g.suite())
		next.schedule.secretTree = keys.secretTree
	}
	return &next
}

// FindLeafInEpoch returns the leaf that index had in the current or a retained past epoch. A blank leaf is an error.
func (g *Group) FindLeafInEpoch(index LeafIndex, epoch uint64) (*LeafNode, error) {
	if g.findMessageKeys(epoch).context.Epoch != epoch {
		return nil, fmt.Errorf("%w: epoch %d is not retained in epoch %d", ErrWrongEpoch, epoch, g.Epoch())
	}
	return g.findLeafAtEpoch(index, epoch)
}

func (g *Group) findLeafAtEpoch(index LeafIndex, epoch uint64) (*LeafNode, error) {
	for _, past := range g.pastEpochs {
		position, found := slices.BinarySearchFunc(past.replacedLeaves, index, func(leaf replacedLeaf, index LeafIndex) int {
			return cmp.Compare(leaf.index, index)
		})
		if !found || past.context.Epoch < epoch {
			continue
		}
		if content := past.replacedLeaves[position].content; len(content) > 0 {
			return ParseLeafNode(content)
		}
		return nil, fmt.Errorf("%w: leaf %d was blank in epoch %d", ErrInvalidSender, index, epoch)
	}
	return g.Tree().requireLeaf(index, ErrInvalidSender)
}

// archiveEpoch returns the past epochs of the successor of g, oldest first.
func (g *Group) archiveEpoch(replacedLeaves []replacedLeaf) []pastEpoch {
	if g.config.MaxPastEpochs <= 0 || !g.isMember() {
		return nil
	}
	keys := g.currentMessageKeys()
	keys.senderDataSecret = bytes.Clone(keys.senderDataSecret)
	retained := g.pastEpochs[max(len(g.pastEpochs)+1-g.config.MaxPastEpochs, 0):]
	return slices.Concat(retained, []pastEpoch{{keys, replacedLeaves}})
}

// WithPastEpochsFrom returns g with the message keys of previous, the state of the
// preceding epoch. A caller that encrypted or decrypted messages while its commit
// was pending applies this to [CommitResult.Group], so that consumed keys stay deleted.
func (g *Group) WithPastEpochsFrom(previous *Group) (*Group, error) {
	if len(g.pastEpochs) == 0 {
		return g, nil
	}
	latest := g.pastEpochs[len(g.pastEpochs)-1]
	if !bytes.Equal(latest.context.Marshal(), previous.Context().Marshal()) {
		return nil, fmt.Errorf("%w: previous, at epoch %d, is not the predecessor of epoch %d",
			ErrWrongEpoch, previous.Epoch(), g.Epoch())
	}
	next := *g
	next.pastEpochs = previous.archiveEpoch(latest.replacedLeaves)
	return &next, nil
}

// DropPastEpochs returns g without the message keys of earlier epochs.
func (g *Group) DropPastEpochs() *Group {
	next := *g
	next.pastEpochs = nil
	return &next
}
