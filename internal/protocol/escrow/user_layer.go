package escrow

import (
	"bytes"
	"crypto/ed25519"
	"fmt"
	"slices"

	"filippo.io/edwards25519"

	"korvel.example/korvel/mls/ciphersuite"
)

const (
	// UserKeyBytes is the size of a prefix of the recipient's signing key and a wrapped key.
	UserKeyBytes = keyPrefixBytes + WrappedKeyBytes
	// MaxUserKeyBytes is the size for an escrow key and a fallback key.
	MaxUserKeyBytes = 2 * UserKeyBytes
	keyPrefixBytes  = 4
	userLabel       = "korvel escrow user"
)

// EncryptForUsers builds the inner layer of a deposit. It returns one of userKeys for each of signingKeys,
// which is zeros if that is nil or unusable.
func EncryptForUsers(groupID []byte, epoch uint64, messageKeys []byte, signingKeys [][]byte) (
	ciphertext []byte, userKeys [][]byte, err error,
) {
	var indexes []int
	var publicKeys [][]byte
	for index, signingKey := range signingKeys {
		if publicKey := convertPublicKey(signingKey, (*edwards25519.Point).Set); publicKey != nil {
			indexes, publicKeys = append(indexes, index), append(publicKeys, publicKey)
		}
	}
	ciphertext, wrappedKeys, err := encryptLayer(userLabel, buildContext(groupID, epoch), messageKeys, publicKeys)
	userKeys = slices.Repeat([][]byte{make([]byte, UserKeyBytes)}, len(signingKeys))
	for position, wrappedKey := range wrappedKeys {
		index := indexes[position]
		userKeys[index] = slices.Concat(signingKeys[index][:keyPrefixBytes], wrappedKey)
	}
	return ciphertext, userKeys, err
}

// DecryptForUser reverses EncryptForEvictions with whichever of signingKeys userKey is for. A deposit of
// release 0.2.0 has no inner layer and an empty userKey.
func DecryptForUser(
	groupID []byte, epoch uint64, signingKeys []ciphersuite.KeyPair, userKey, ciphertext []byte,
) ([]byte, error) {
	if len(userKey) == 0 {
		return ciphertext, nil
	}
	for part := range slices.Chunk(userKey[:min(len(userKey), MaxUserKeyBytes)], UserKeyBytes) {
		for _, key := range signingKeys {
			if wrappedKey, found := bytes.CutPrefix(part, key.Public[:keyPrefixBytes]); found {
				seed := key.Private[:ed25519.SeedSize]
				messageKeys, err := decryptLayer(userLabel, buildContext(groupID, epoch), seed, wrappedKey, ciphertext)
				if err == nil {
					return messageKeys, nil
				}
			}
		}
	}
	return nil, fmt.Errorf("escrow: none of %d signing keys decrypts the deposit of epoch %d", len(signingKeys), epoch)
}
