// Package korvelv1 is the public API of the delivery service: its messages, its gRPC services and
// the few computations on which devices and nodes must agree.
package korvelv1

import (
	"crypto/sha256"
	"encoding/base64"
	"encoding/binary"
)

// DefaultOrganization holds the accounts of a cluster that configures no other organization.
const DefaultOrganization = "default"

// BuildAuthenticationMessage returns the bytes that a device key signs to open a session of user on
// the connection that sent challenge.
func BuildAuthenticationMessage(challenge []byte, user string) []byte {
	return appendFields([]byte("korvel authenticate v1"), challenge, []byte(user))
}

// BuildErasureConfirmation returns the bytes that a device key of user signs after the erasure of its store.
func BuildErasureConfirmation(user string) []byte {
	return appendFields([]byte("korvel erasure confirmation v1"), []byte(user))
}

// DirectNoncePrefix starts the nonce of an administrator's token that its client sends only to data nodes. Such a token
// needs no signatures, because no gateway sees it.
const DirectNoncePrefix = "korvel-direct-"

// ComputeAdministratorNonce returns the nonce of the token with which an administrator may send r.
func (r *RequestErasureRequest) ComputeAdministratorNonce() string {
	target := appendFields(nil, r.DeviceKey, []byte(r.User), []byte(r.Selector))
	return ComputeSignInNonce(SignIn_ERASE, target, r.SignIn.GetRevocationCount(), r.SignIn.GetSalt())
}

// ComputeSignInNonce returns the OIDC nonce that binds a token to action on the device deviceKey,
// while the account's revocation count is revocationCount.
func ComputeSignInNonce(action SignIn_Action, deviceKey []byte, revocationCount uint64, salt []byte) string {
	prefix := binary.BigEndian.AppendUint64([]byte("korvel sign-in v1"), revocationCount)
	digest := sha256.Sum256(appendFields(prefix, []byte(action.String()), deviceKey, salt))
	return base64.RawURLEncoding.EncodeToString(digest[:])
}

func appendFields(output []byte, fields ...[]byte) []byte {
	for _, field := range fields {
		output = append(binary.AppendUvarint(output, uint64(len(field))), field...)
	}
	return output
}
