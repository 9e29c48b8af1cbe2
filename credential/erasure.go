package credential

import (
	"crypto/ed25519"
	"fmt"

	"korvel.example/korvel/mls/ciphersuite"
)

// erasureLabel is the SignWithLabel label of an erasure notice.
const erasureLabel = "Korvel erasure notice"

func encodeErasureNotice(user string, device DeviceID) []byte { return append(device[:], user...) }

// SignErasureNotice returns the issuer's statement that device of user must delete its store.
func (i *Issuer) SignErasureNotice(user string, device DeviceID) ([]byte, error) {
	key := ciphersuite.KeyPair{Private: i.key.Seed(), Public: i.PublicKey()}
	return ciphersuite.Default().SignWithLabel(key, erasureLabel, encodeErasureNotice(user, device))
}

// VerifyErasureNotice checks that one of issuerKeys has signed notice for device of user.
func VerifyErasureNotice(issuerKeys []ed25519.PublicKey, user string, device DeviceID, notice []byte) error {
	for _, key := range issuerKeys {
		if ciphersuite.Default().VerifyWithLabel(key, erasureLabel, encodeErasureNotice(user, device), notice) == nil {
			return nil
		}
	}
	return fmt.Errorf("%w: erasure notice for device %s of user %q", ErrInvalidSignature, device, user)
}
