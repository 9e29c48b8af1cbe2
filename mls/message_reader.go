package mls

import (
	"fmt"

	"korvel.example/korvel/mls/wire"
)

// ExportMessageKeys encodes the sender data secret and the unconsumed part of the secret tree of the
// current or a retained epoch. They decrypt the messages of that epoch that g can still decrypt, and
// reveal nothing about another epoch.
func (g *Group) ExportMessageKeys(epoch uint64) ([]byte, error) {
	keys := g.findMessageKeys(epoch)
	if keys.context.Epoch != epoch {
		return nil, fmt.Errorf("%w: epoch %d is not retained in epoch %d", ErrWrongEpoch, epoch, g.Epoch())
	}
	return keys.secretTree.appendTo(wire.AppendVector(nil, keys.senderDataSecret)), nil
}

// FindContext returns the GroupContext of the current epoch or a retained one, and nil for any other epoch.
func (g *Group) FindContext(epoch uint64) *GroupContext {
	if keys := g.findMessageKeys(epoch); keys.context.Epoch == epoch {
		return keys.context
	}
	return nil
}

// MessageReader decrypts the application messages of one epoch for a client that has no leaf in it.
// It is not safe for concurrent use.
type MessageReader struct {
	public *PublicGroup
	keys   messageKeys
}

// NewMessageReader takes the output of [Group.ExportMessageKeys] for the epoch of p. Wrong keys
// cannot forge a message, because signatures are verified against the tree and context of p.
func (p *PublicGroup) NewMessageReader(exportedKeys []byte) (*MessageReader, error) {
	return wire.Parse("message keys", exportedKeys, func(d *wire.Decoder) *MessageReader {
		depth := p.tree.depth
		return &MessageReader{
			p, messageKeys{p.context, d.CopyVector(), readSecretTree(d, p.context.Suite, depth), uint8(depth), NoLeaf},
		}
	})
}

// Decrypt is [Group.Decrypt]. It consumes the message's key only if checkSender accepts the signer too.
func (r *MessageReader) Decrypt(message *Message, checkSender func(*LeafNode) error) (*Decrypted, error) {
	return r.DecryptWithBudget(message, checkSender, nil)
}

// DecryptWithBudget is Decrypt with the skipBudget of [Group.DecryptWithBudget].
func (r *MessageReader) DecryptWithBudget(message *Message, checkSender func(*LeafNode) error, skipBudget *uint32) (*Decrypted, error) {
	if err := checkApplicationMessage(message); err != nil {
		return nil, err
	}
	keys := r.keys
	decrypted, err := r.public.newNonMember().openApplicationMessage(&keys, message.Private, skipBudget)
	if err != nil {
		return nil, err
	}
	if err := checkSender(decrypted.SenderLeaf); err != nil {
		return nil, err
	}
	r.keys = keys
	return decrypted, nil
}
