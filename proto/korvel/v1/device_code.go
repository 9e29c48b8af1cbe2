package korvelv1

import (
	"bytes"
	"crypto/sha256"
	"encoding/base32"
	"slices"
	"strings"
)

const (
	// KeyFingerprintBytes makes substituting another device key a 2^80 search.
	KeyFingerprintBytes = 10
	codeBlockSize       = 4
)

var (
	// The alphabet and the substitutions are Crockford's.
	codeEncoding   = base32.NewEncoding("0123456789ABCDEFGHJKMNPQRSTVWXYZ")
	codeNormaliser = strings.NewReplacer("-", "", "O", "0", "I", "1", "L", "1")
)

// ComputeKeyFingerprint returns what a link code or a recovery code says of the device deviceKey of user.
func ComputeKeyFingerprint(user string, deviceKey []byte) []byte {
	digest := sha256.Sum256(slices.Concat([]byte("korvel link code v1"), deviceKey, []byte(user)))
	return digest[:KeyFingerprintBytes]
}

func insertHyphens(digits string) string {
	return string(bytes.Join(slices.Collect(slices.Chunk([]byte(digits), codeBlockSize)), []byte("-")))
}

// NormaliseCode returns a typed link code or recovery code as a device shows it.
func NormaliseCode(code string) string {
	return insertHyphens(codeNormaliser.Replace(strings.ToUpper(strings.Join(strings.Fields(code), ""))))
}

// FormatLinkCode returns keyFingerprint as four blocks of digits.
func FormatLinkCode(keyFingerprint []byte) string {
	return insertHyphens(codeEncoding.EncodeToString(keyFingerprint))
}

// FormatRecoveryCode returns the link code and a fifth block, which is a checksum of it and user.
func FormatRecoveryCode(user string, keyFingerprint []byte) string {
	checksum := sha256.Sum256(appendFields([]byte("korvel recovery code v1"), keyFingerprint, []byte(user)))
	return FormatLinkCode(keyFingerprint) + "-" + codeEncoding.EncodeToString(checksum[:])[:codeBlockSize]
}

// ParseRecoveryCode returns the key fingerprint in code. It refuses a mistyped code, and one of another user.
func ParseRecoveryCode(user, code string) ([]byte, error) {
	normalised := NormaliseCode(code)
	digits := strings.ReplaceAll(normalised, "-", "")
	if digitCount := codeEncoding.EncodedLen(KeyFingerprintBytes); len(digits) > digitCount {
		fingerprint, err := codeEncoding.DecodeString(digits[:digitCount])
		if err == nil && FormatRecoveryCode(user, fingerprint) == normalised {
			return fingerprint, nil
		}
	}
	return nil, Errorf(Error_INVALID_ARGUMENT,
		"%.64q is not a recovery code of user %q: compare its five blocks with those on the new device", code, user)
}
