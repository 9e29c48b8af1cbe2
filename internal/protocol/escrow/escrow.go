// Package escrow encrypts an epoch's message keys for evicted users, and tracks who those are.
//
// A deposit has two layers, whose recipient keys are the X25519 forms of Ed25519 keys. The inner one is for the
// signing keys of the evicted leaves, which the sender has verified and the service never has. The outer one is
// for the device keys that the service lists, which a revoked sibling has never held.
//
// The inner recipients are each evicted leaf's escrow key and its fallback key, which is normally the leaf's signing
// key. The outer ones include the devices that a sibling has begun to link since the latest revocation. For that,
// ApproveLink reads every group before and after the link, and rejoins each that has evicted the user or proposes to.
package escrow

import (
	"crypto/ed25519"
	"crypto/sha512"
	"encoding/binary"
	"fmt"
	"slices"

	"filippo.io/edwards25519"

	"korvel.example/korvel/mls/ciphersuite"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

const (
	// WrappedKeyBytes is the size of an X25519 KEM output and an encrypted AES-128 key.
	WrappedKeyBytes = kemOutputBytes + 16 + 16
	kemOutputBytes  = 32
	// Each user's recipients are padded to a multiple of paddingMultiple.
	paddingMultiple = 8
	wrappingLabel   = "korvel escrow"
	paddingLabel    = "korvel escrow padding"
)

var suite = ciphersuite.Default()

// CountRecipients returns the number of recipients of a user with deviceCount devices.
func CountRecipients(deviceCount int) int {
	return (deviceCount + paddingMultiple - 1) / paddingMultiple * paddingMultiple
}

// ListRecipients returns the recipient key of each of deviceKeys, followed by padding. Like a real key,
// the padding is the same in every group and epoch. Whoever knows paddingSecret cannot decrypt for it,
// because it is hashed to the curve.
func ListRecipients(paddingSecret []byte, user string, deviceKeys [][]byte) [][]byte {
	recipients := make([][]byte, CountRecipients(len(deviceKeys)))
	for index := range recipients {
		if index < len(deviceKeys) {
			recipients[index] = convertPublicKey(deviceKeys[index], (*edwards25519.Point).Set)
		}
		// About half of all strings encode a point. An unusable device key is replaced too, so that it blocks no sender.
		for context := append([]byte(user), byte(index)); recipients[index] == nil; {
			context = suite.ExpandWithLabel(paddingSecret, paddingLabel, context, ed25519.PublicKeySize)
			recipients[index] = convertPublicKey(context, (*edwards25519.Point).MultByCofactor)
		}
	}
	return recipients
}

// ConvertDeviceKey returns the X25519 key pair whose public key ListRecipients returns for deviceKey.
func ConvertDeviceKey(deviceKey ed25519.PrivateKey) ciphersuite.KeyPair {
	publicKey := convertPublicKey(deviceKey.Public().(ed25519.PublicKey), (*edwards25519.Point).Set)
	return ciphersuite.KeyPair{Public: publicKey, Private: new(sha512.Sum512(deviceKey.Seed()))[:32]}
}

// convertPublicKey returns the X25519 form of a transformed Ed25519 point, or nil if that is not a valid key.
func convertPublicKey(encoded []byte, transform func(result, point *edwards25519.Point) *edwards25519.Point) []byte {
	point, err := new(edwards25519.Point).SetBytes(encoded)
	if err != nil {
		return nil
	}
	if key := transform(point, point).BytesMontgomery(); suite.ValidatePublicKey(key) == nil {
		return key
	}
	return nil
}

func buildContext(groupID []byte, epoch uint64) []byte {
	return binary.BigEndian.AppendUint64(slices.Clip(groupID), epoch)
}

// encryptLayer encrypts plaintext under a random key, and that key to each of publicKeys.
func encryptLayer(
	label string, context, plaintext []byte, publicKeys [][]byte,
) (ciphertext []byte, wrappedKeys [][]byte, err error) {
	key, batch := suite.RandomSecret()[:suite.KeySize()], make([]ciphersuite.Recipient, len(publicKeys))
	for index, publicKey := range publicKeys {
		batch[index] = ciphersuite.Recipient{PublicKey: publicKey, Plaintext: key}
	}
	encryptedKeys, err := suite.EncryptBatchWithLabel(label, context, batch)
	if err != nil {
		return nil, nil, err
	}
	for _, encrypted := range encryptedKeys {
		wrappedKeys = append(wrappedKeys, slices.Concat(encrypted.KEMOutput, encrypted.Ciphertext))
	}
	// The key encrypts nothing else, so the nonce is constant.
	ciphertext, err = suite.Seal(key, make([]byte, suite.NonceSize()), context, plaintext)
	return ciphertext, wrappedKeys, err
}

// decryptLayer reverses encryptLayer with the seed of an Ed25519 key.
func decryptLayer(label string, context, seed, wrappedKey, ciphertext []byte) ([]byte, error) {
	if len(wrappedKey) != WrappedKeyBytes {
		return nil, fmt.Errorf("escrow: the wrapped key has %d bytes, expected %d", len(wrappedKey), WrappedKeyBytes)
	}
	scalar := sha512.Sum512(seed) // RFC 8032 section 5.1.5. X25519 clamps it in the same way.
	encrypted := ciphersuite.HPKECiphertext{KEMOutput: wrappedKey[:kemOutputBytes], Ciphertext: wrappedKey[kemOutputBytes:]}
	key, err := suite.DecryptWithLabel(ciphersuite.KeyPair{Private: scalar[:32]}, label, context, encrypted)
	if err != nil {
		return nil, err
	}
	return suite.Open(key, make([]byte, suite.NonceSize()), context, ciphertext)
}

// EncryptDeposit adds the outer layer to the ciphertext of EncryptForUsers. The caller sets UserKeys.
func EncryptDeposit(groupID []byte, epoch uint64, innerLayer []byte, recipients *korvelv1.EscrowRecipients) (
	*korvelv1.DepositEscrowRequest, error,
) {
	ciphertext, wrappedKeys, err := encryptLayer(wrappingLabel, buildContext(groupID, epoch), innerLayer, recipients.GetKeys())
	return &korvelv1.DepositEscrowRequest{
		Epoch: epoch, RecipientsVersion: recipients.GetVersion(), MessageKeys: ciphertext, WrappedKeys: wrappedKeys,
	}, err
}

// DecryptDeposit removes the outer layer of deposit. DecryptForUser takes the result.
func DecryptDeposit(
	groupID []byte, epoch uint64, deviceKey ed25519.PrivateKey, deposit *korvelv1.GetEscrowResponse,
) ([]byte, error) {
	return decryptLayer(wrappingLabel, buildContext(groupID, epoch), deviceKey.Seed(), deposit.GetWrappedKey(), deposit.GetMessageKeys())
}
