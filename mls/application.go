package mls

import (
	"fmt"
)

// Encrypted is an encrypted message and the position of its key.
type Encrypted struct {
	Message    *Message
	Epoch      uint64
	Generation uint32
	// RetainedKeyCount is the number of skipped or retained keys in the own ratchet. If
	// the sender retains each key until its message is delivered, no receiver needs more.
	RetainedKeyCount int
}

// Decrypted is an authenticated application message.
type Decrypted struct {
	Plaintext         []byte
	AuthenticatedData []byte
	Epoch             uint64
	Sender            LeafIndex
	// SenderLeaf is the leaf that the sender had in Epoch.
	SenderLeaf  *LeafNode
	FromOwnLeaf bool
	Generation  uint32
	ReuseGuard  [4]byte
	// Nonce is the ratchet's nonce, before the reuse guard is applied.
	Nonce []byte
	// RetainedKeyCount is the number of skipped or retained keys that remain in the sender's ratchet.
	RetainedKeyCount int
}

// Encrypt encrypts an application message. The returned group has consumed the
// message key: the caller stores it, in place of g, before it sends the message.
func (g *Group) Encrypt(plaintext, authenticatedData []byte, options EncryptOptions) (*Group, *Encrypted, error) {
	if err := g.public.checkActive(); err != nil {
		return nil, nil, err
	}
	if err := g.public.checkCompleteTree(); err != nil {
		return nil, nil, err
	}
	content, err := g.signContent(FramedContent{
		AuthenticatedData: authenticatedData, ContentType: ContentApplication, Application: plaintext,
	}, &options)
	if err != nil {
		return nil, nil, err
	}
	defer content.releaseBuffer()
	keys := g.currentMessageKeys()
	encrypted, err := keys.seal(content, options)
	if err != nil {
		return nil, nil, err
	}
	return g.withMessageKeys(keys), encrypted, nil
}

// Decrypt decrypts and authenticates an application message of the current epoch
// or a retained past epoch. The returned group cannot decrypt it again.
func (g *Group) Decrypt(message *Message) (*Group, *Decrypted, error) {
	return g.DecryptWithBudget(message, nil)
}

// DecryptWithBudget is Decrypt with bounded work over many messages. It subtracts the generations that it skips
// from *skipBudget, also if it then fails, and returns ErrGenerationLimit if they exceed it.
func (g *Group) DecryptWithBudget(message *Message, skipBudget *uint32) (*Group, *Decrypted, error) {
	if err := checkApplicationMessage(message); err != nil {
		return nil, nil, err
	}
	keys := g.findMessageKeys(message.Private.Epoch)
	decrypted, err := g.openApplicationMessage(&keys, message.Private, skipBudget)
	if err != nil {
		return nil, nil, err
	}
	return g.withMessageKeys(keys), decrypted, nil
}

func checkApplicationMessage(message *Message) error {
	if message == nil || message.Private == nil || message.Private.ContentType != ContentApplication {
		return fmt.Errorf("%w: message is not a PrivateMessage with application content", ErrMalformed)
	}
	return nil
}

// openApplicationMessage consumes the message's key in keys, and verifies its signature.
func (g *Group) openApplicationMessage(keys *messageKeys, message *PrivateMessage, skipBudget *uint32) (*Decrypted, error) {
	if err := g.public.checkCompleteTree(); err != nil {
		return nil, err
	}
	content, key, err := keys.open(message, skipBudget)
	if err != nil {
		return nil, err
	}
	defer content.releaseBuffer()
	sender := LeafIndex(content.Sender.Index)
	leaf, err := g.findLeafAtEpoch(sender, content.Epoch)
	if err != nil {
		return nil, err
	}
	if err := content.verifySignature(g.config, keys.context, leaf.SignatureKey); err != nil {
		return nil, err
	}
	return &Decrypted{
		Plaintext: content.Application, AuthenticatedData: content.AuthenticatedData, Epoch: content.Epoch,
		Sender: sender, SenderLeaf: leaf, FromOwnLeaf: sender == keys.ownIndex,
		Generation: key.Generation, ReuseGuard: key.reuseGuard, Nonce: key.Nonce, RetainedKeyCount: key.retainedCount,
	}, nil
}

// ReleaseSendingKey deletes an application key kept by [EncryptOptions.RetainKey].
// It returns g if that key is already deleted.
func (g *Group) ReleaseSendingKey(epoch uint64, generation uint32) *Group {
	keys := g.findMessageKeys(epoch)
	err := keys.updateRatchet(keys.ownIndex, ContentApplication, func(r *ratchet) error {
		_, err := r.takeRetainedKey(g.suite(), generation)
		return err
	})
	if err != nil || keys.context.Epoch != epoch {
		return g
	}
	return g.withMessageKeys(keys)
}
