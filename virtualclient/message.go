package virtualclient

import (
	"crypto/rand"
	"encoding/binary"
	"fmt"

	"korvel.example/korvel/mls"
	"korvel.example/korvel/mls/wire"
	"korvel.example/korvel/virtualclient/internal/ff1"
)

// Encrypted is an application message of the virtual client.
type Encrypted struct {
	*mls.Encrypted
	// GenerationID is equal for two messages exactly when siblings encrypted
	// them with the same key. A delivery service accepts only the first.
	GenerationID []byte
}

// Encrypt encrypts an application message with a reuse guard that no sibling
// can choose. Recipients, siblings included, use mls.Group.Decrypt.
//
// The returned group retains the sending key, which decrypts a sibling's
// colliding message; mls.Group.ReleaseSendingKey deletes it.
func (k *Keyring) Encrypt(group *mls.Group, plaintext, authenticatedData []byte) (*mls.Group, *Encrypted, error) {
	leaf, err := group.OwnLeaf()
	if err != nil {
		return nil, nil, err
	}
	epoch, err := k.findLeafEpoch(leaf)
	if err != nil {
		return nil, nil, err
	}
	if err := epoch.checkMembership(); err != nil {
		return nil, nil, err
	}
	next, encrypted, err := group.Encrypt(plaintext, authenticatedData,
		mls.EncryptOptions{ReuseGuard: epoch.generateReuseGuard, RetainKey: true})
	if err != nil {
		return nil, nil, err
	}
	return next, &Encrypted{encrypted, epoch.deriveGenerationID(group.Context(), encrypted.Generation)}, nil
}

// IdentifySender returns the inner leaf index, in the derivation epoch of the
// sending leaf, of the sibling that sent message. A sibling can forge it.
func (k *Keyring) IdentifySender(message *mls.Decrypted) (mls.LeafIndex, error) {
	if !message.FromOwnLeaf {
		return mls.NoLeaf, fmt.Errorf("%w: message is from leaf %d", ErrForeignLeaf, message.Sender)
	}
	epoch, err := k.findLeafEpoch(message.SenderLeaf)
	if err != nil {
		return mls.NoLeaf, err
	}
	permutation, err := epoch.newGuardPermutation(message.Nonce)
	if err != nil {
		return mls.NoLeaf, err
	}
	value := permutation.Decrypt(uint64(binary.BigEndian.Uint32(message.ReuseGuard[:])))
	return mls.LeafIndex(uint32(value) % epoch.tree.leafCount), nil
}

// newGuardPermutation returns the draft's SmallSpacePRP for one message key.
func (e *Epoch) newGuardPermutation(keyScheduleNonce []byte) (*ff1.Cipher, error) {
	const keySize, radix, numeralCount = 16, 2, 32
	return ff1.New(innerSuite.ExpandWithLabel(e.reuseGuardSecret, "reuse guard", keyScheduleNonce, keySize), nil, radix, numeralCount)
}

// generateReuseGuard permutes a random value that is congruent to the device's
// leaf index modulo the leaf count, a power of two.
func (e *Epoch) generateReuseGuard(keyScheduleNonce []byte) (guard [4]byte, err error) {
	permutation, err := e.newGuardPermutation(keyScheduleNonce)
	if err != nil {
		return guard, err
	}
	rand.Read(guard[:])
	value := binary.BigEndian.Uint32(guard[:])&^(e.tree.leafCount-1) | uint32(e.ownIndex)
	binary.BigEndian.PutUint32(guard[:], uint32(permutation.Encrypt(uint64(value))))
	return guard, nil
}

func (e *Epoch) deriveGenerationID(group *mls.GroupContext, generation uint32) []byte {
	context := wire.AppendUint64(wire.AppendVector(nil, group.GroupID), group.Epoch)
	context = append(wire.AppendUint32(context, generation), ratchetApplication)
	return innerSuite.ExpandWithLabel(e.generationIDSecret, "generation id", context, innerSuite.HashSize())
}
