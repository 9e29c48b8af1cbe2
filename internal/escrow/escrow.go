// Package escrow encrypts an epoch's message keys to the devices of evicted users. A device's
// recipient key is the X25519 form of its Ed25519 device key, which no sibling has ever held.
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

// EncryptDeposit returns the request that deposits messageKeys for recipients.
func EncryptDeposit(groupID []byte, epoch uint64, messageKeys []byte, recipients *korvelv1.EscrowRecipients) (
	*korvelv1.DepositEscrowRequest, error,
) {
	key, context := suite.RandomSecret()[:suite.KeySize()], buildContext(groupID, epoch)
	batch := make([]ciphersuite.Recipient, len(recipients.GetKeys()))
	for index, publicKey := range recipients.GetKeys() {
		batch[index] = ciphersuite.Recipient{PublicKey: publicKey, Plaintext: key}
	}
	ciphertexts, err := suite.EncryptBatchWithLabel(wrappingLabel, context, batch)
	if err != nil {
		return nil, err
	}
	request := &korvelv1.DepositEscrowRequest{Epoch: epoch, RecipientsVersion: recipients.GetVersion()}
	for _, ciphertext := range ciphertexts {
		request.WrappedKeys = append(request.WrappedKeys, slices.Concat(ciphertext.KEMOutput, ciphertext.Ciphertext))
	}
	// The key encrypts nothing else, so the nonce is constant.
	request.MessageKeys, err = suite.Seal(key, make([]byte, suite.NonceSize()), context, messageKeys)
	return request, err
}

// EncryptDepositForUsers is EncryptDeposit, but the wrapped keys of recipients.Users[i] are zeros unless
// isAdmitted[i] is set, as are those that belong to no user.
func EncryptDepositForUsers(
	groupID []byte, epoch uint64, messageKeys []byte, recipients *korvelv1.EscrowRecipients, isAdmitted []bool,
) (*korvelv1.DepositEscrowRequest, error) {
	request, err := EncryptDeposit(groupID, epoch, messageKeys, recipients)
	if err != nil {
		return nil, err
	}
	wrappedKeys := request.WrappedKeys
	request.WrappedKeys = slices.Repeat([][]byte{make([]byte, WrappedKeyBytes)}, len(wrappedKeys))
	start := 0
	for index, user := range recipients.GetUsers() {
		end := start + int(min(user.KeyCount, uint32(len(wrappedKeys)-start)))
		if isAdmitted[index] {
			copy(request.WrappedKeys[start:end], wrappedKeys[start:end])
		}
		start = end
	}
	return request, nil
}

// DecryptDeposit returns the message keys in deposit.
func DecryptDeposit(groupID []byte, epoch uint64, deviceKey ed25519.PrivateKey, deposit *korvelv1.GetEscrowResponse) ([]byte, error) {
	wrapped, context := deposit.GetWrappedKey(), buildContext(groupID, epoch)
	if len(wrapped) != WrappedKeyBytes {
		return nil, fmt.Errorf("escrow: wrapped_key has %d bytes, expected %d", len(wrapped), WrappedKeyBytes)
	}
	scalar := sha512.Sum512(deviceKey.Seed()) // RFC 8032 section 5.1.5. X25519 clamps it in the same way.
	ciphertext := ciphersuite.HPKECiphertext{KEMOutput: wrapped[:kemOutputBytes], Ciphertext: wrapped[kemOutputBytes:]}
	key, err := suite.DecryptWithLabel(ciphersuite.KeyPair{Private: scalar[:32]}, wrappingLabel, context, ciphertext)
	if err != nil {
		return nil, err
	}
	return suite.Open(key, make([]byte, suite.NonceSize()), context, deposit.MessageKeys)
}
