package mls

import (
	"bytes"
	"crypto/rand"
	"crypto/subtle"
	"fmt"

	"korvel.example/korvel/mls/ciphersuite"
	"korvel.example/korvel/mls/wire"
)

// EncryptOptions controls the encryption of a PrivateMessage.
type EncryptOptions struct {
	// ReuseGuard computes the reuse guard from the ratchet's nonce. The default is random.
	ReuseGuard func(nonce []byte) ([4]byte, error)
	// RetainKey keeps the message key until a message of that generation is decrypted
	// or Group.ReleaseSendingKey is called. Clients that share a leaf need this to
	// read each other's message when both chose the same generation.
	RetainKey bool
}

// messageKeys holds what protects the PrivateMessages of one epoch. Its methods
// replace secretTree, so callers use them on a copy.
type messageKeys struct {
	context          *GroupContext
	senderDataSecret []byte
	secretTree       *secretTree
	treeDepth        uint8
	ownIndex         LeafIndex
}

func (k *messageKeys) updateRatchet(leaf LeafIndex, contentType ContentType, update func(*ratchet) error) (err error) {
	if leaf >= 1<<k.treeDepth {
		return fmt.Errorf("%w: leaf %d is outside the tree", ErrInvalidSender, leaf)
	}
	k.secretTree, err = k.secretTree.updateRatchet(k.context.Suite, int(k.treeDepth), leaf, contentType, update)
	return err
}

// messageKey is a ratchet key together with the reuse guard of one message.
type messageKey struct {
	RetainedKey
	reuseGuard [4]byte
	// retainedCount is the number of keys that the ratchet retains after this one was taken.
	retainedCount int
}

func (k *messageKey) computeGuardedNonce() []byte {
	nonce := bytes.Clone(k.Nonce)
	subtle.XORBytes(nonce, nonce, k.reuseGuard[:])
	return nonce
}

// deriveSenderDataKey follows RFC 9420 section 6.3.2.
func deriveSenderDataKey(suite *ciphersuite.Suite, senderDataSecret, ciphertext []byte) (key, nonce []byte) {
	return deriveKeyAndNonce(suite, senderDataSecret, ciphertext[:min(len(ciphertext), suite.HashSize())])
}

func (k *messageKeys) takeSendingKey(contentType ContentType, options EncryptOptions) (key messageKey, err error) {
	err = k.updateRatchet(k.ownIndex, contentType, func(r *ratchet) (err error) {
		if key.RetainedKey, err = r.takeKey(k.context.Suite, r.generation); options.RetainKey {
			r.retainKeys(k.context.Suite, key.appendTo(make([]byte, 0, 48)))
		}
		key.retainedCount = len(r.retained) / computeRetainedKeySize(k.context.Suite)
		return err
	})
	switch {
	case err != nil:
	case options.ReuseGuard != nil:
		key.reuseGuard, err = options.ReuseGuard(key.Nonce)
	default:
		_, err = rand.Read(key.reuseGuard[:])
	}
	return key, err
}

// seal encrypts signed content under the next key of the own ratchet.
func (k *messageKeys) seal(content *authenticatedContent, options EncryptOptions) (*Encrypted, error) {
	key, err := k.takeSendingKey(content.ContentType, options)
	if err != nil {
		return nil, err
	}
	suite := k.context.Suite
	message := &PrivateMessage{
		GroupID: content.GroupID, Epoch: content.Epoch, ContentType: content.ContentType, AuthenticatedData: content.AuthenticatedData,
	}
	plaintext := content.appendAuthData(content.appendBody(make([]byte, 0, len(content.prefix)+128)))
	aadBuffer := make([]byte, 0, 128)
	message.Ciphertext, err = suite.Seal(key.Key, key.computeGuardedNonce(), message.appendContentAAD(aadBuffer), plaintext)
	if err != nil {
		return nil, fmt.Errorf("%w: message key: %w", ErrInvalidKey, err)
	}
	senderData := append(wire.AppendUint32(wire.AppendUint32(make([]byte, 0, 12), k.ownIndex), key.Generation), key.reuseGuard[:]...)
	senderKey, senderNonce := deriveSenderDataKey(suite, k.senderDataSecret, message.Ciphertext)
	message.EncryptedSenderData, err = suite.Seal(senderKey, senderNonce, message.appendSenderDataAAD(aadBuffer), senderData)
	if err != nil {
		return nil, fmt.Errorf("%w: sender data key: %w", ErrInvalidKey, err)
	}
	return &Encrypted{&Message{Private: message}, content.Epoch, key.Generation, key.retainedCount}, nil
}

// open decrypts message and consumes its key. The caller verifies the signature.
// skipBudget is that of Group.DecryptWithBudget, or nil.
func (k *messageKeys) open(message *PrivateMessage, skipBudget *uint32) (_ *authenticatedContent, key messageKey, _ error) {
	if err := k.context.checkFraming(message.GroupID, message.Epoch, message.AuthenticatedData); err != nil {
		return nil, key, err
	}
	suite, aadBuffer := k.context.Suite, make([]byte, 0, 128)
	senderKey, senderNonce := deriveSenderDataKey(suite, k.senderDataSecret, message.Ciphertext)
	senderData, err := suite.Open(senderKey, senderNonce, message.appendSenderDataAAD(aadBuffer), message.EncryptedSenderData)
	if err != nil {
		return nil, key, fmt.Errorf("%w: sender data: %w", ErrDecrypt, err)
	}
	d := wire.Decoder{Input: senderData}
	sender, generation := d.ReadUint32(), d.ReadUint32()
	copy(key.reuseGuard[:], d.ReadBytes(len(key.reuseGuard)))
	if err := d.Finish("SenderData"); err != nil {
		return nil, key, err
	}
	err = k.updateRatchet(LeafIndex(sender), message.ContentType, func(r *ratchet) (err error) {
		if skipCount := max(generation, r.generation) - r.generation; skipBudget != nil && skipCount <= MaxGenerationGap {
			if skipCount > *skipBudget {
				return fmt.Errorf("%w: %d generations are skipped, the budget is %d", ErrGenerationLimit, skipCount, *skipBudget)
			}
			*skipBudget -= skipCount
		}
		key.RetainedKey, err = r.takeKey(suite, generation)
		key.retainedCount = len(r.retained) / computeRetainedKeySize(suite)
		return err
	})
	if err != nil {
		return nil, key, err
	}
	plaintext, err := suite.Open(key.Key, key.computeGuardedNonce(), message.appendContentAAD(aadBuffer), message.Ciphertext)
	if err != nil {
		return nil, key, fmt.Errorf("%w: content from leaf %d, generation %d: %w", ErrDecrypt, sender, generation, err)
	}
	content, err := message.parseContent(sender, plaintext)
	return content, key, err
}

// parseContent decodes a PrivateMessageContent, whose padding must be zero.
func (m *PrivateMessage) parseContent(sender uint32, plaintext []byte) (*authenticatedContent, error) {
	content := &PublicMessage{FramedContent: FramedContent{
		GroupID: m.GroupID, Epoch: m.Epoch, Sender: Sender{SenderMember, sender},
		AuthenticatedData: m.AuthenticatedData, ContentType: m.ContentType,
	}}
	d := wire.Decoder{Input: plaintext}
	content.readBody(&d)
	content.readAuthData(&d)
	d.Input = bytes.TrimLeft(d.Input, "\x00")
	if err := d.Finish("PrivateMessageContent"); err != nil {
		return nil, err
	}
	return newAuthenticatedContent(wirePrivateMessage, content), nil
}
