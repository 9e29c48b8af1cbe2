package korvelv1

import (
	"crypto/sha256"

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
