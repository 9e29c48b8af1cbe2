package korvelv1

import "crypto/ed25519"

// selfRevocationClaim needs no nonce: a revocation is permanent, so a replay has no further effect.
const selfRevocationClaim = "korvel revocation of this device"

// SignSelfRevocation returns RevokeRequest.signature.
func SignSelfRevocation(deviceKey ed25519.PrivateKey) []byte {
	return ed25519.Sign(deviceKey, []byte(selfRevocationClaim))
}

// IsSigned reports whether the device to be revoked has signed the request.
func (x *RevokeRequest) IsSigned() bool {
	return len(x.GetDeviceKey()) == ed25519.PublicKeySize && ed25519.Verify(x.DeviceKey, []byte(selfRevocationClaim), x.Signature)
}
