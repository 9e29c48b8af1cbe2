package korvelv1

import (
	"crypto/ed25519"
	"crypto/sha256"
	"slices"

	"google.golang.org/protobuf/encoding/protowire"
)

// CredentialRequestExtension is the type of an inner GroupInfo's extension that holds CredentialRequest.ComputeDigest.
// The device signs the GroupInfo, so a gateway can neither change the request nor remove the extension.
const CredentialRequestExtension = 0xf4c1

// ComputeDigest returns the SHA-256 digest of epoch_id, signing_key and escrow_key, each after its length as a varint.
func (x *CredentialRequest) ComputeDigest() []byte {
	var encoded []byte
	for _, field := range [][]byte{x.GetEpochId(), x.GetSigningKey(), x.GetEscrowKey()} {
		encoded = protowire.AppendBytes(encoded, field)
	}
	digest := sha256.Sum256(encoded)
	return digest[:]
}

func encodeKeyClaim(key []byte) []byte {
	return append([]byte("korvel escrow key of this device "), key...)
}

// EndorseKey returns an escrow_key_endorsement: key and its signature by deviceKey.
func EndorseKey(deviceKey ed25519.PrivateKey, key []byte) []byte {
	return slices.Concat(key, ed25519.Sign(deviceKey, encodeKeyClaim(key)))
}

// VerifyKeyEndorsement returns the key that deviceKey has endorsed, or nil.
func VerifyKeyEndorsement(deviceKey ed25519.PublicKey, endorsement []byte) []byte {
	if len(endorsement) != EscrowKeyEndorsementBytes || len(deviceKey) != ed25519.PublicKeySize {
		return nil
	}
	key, signature := endorsement[:ed25519.PublicKeySize], endorsement[ed25519.PublicKeySize:]
	if !ed25519.Verify(deviceKey, encodeKeyClaim(key), signature) {
		return nil
	}
	return key
}
