package ff1

import (
	"encoding/hex"
	"testing"
)

func newTestCipher(t *testing.T, keyHex, tweakHex string, radix uint16, length int) *Cipher {
	t.Helper()
	key, _ := hex.DecodeString(keyHex)
	tweak, _ := hex.DecodeString(tweakHex)
	c, err := New(key, tweak, radix, length)
	if err != nil {
		t.Fatal(err)
	}
	return c
}

// NIST samples 3, 6 and 9 have a 99-bit domain, which this package does not support.
func TestKnownAnswers(t *testing.T) {
	const (
		key128 = "2b7e151628aed2a6abf7158809cf4f3c"
		key192 = key128 + "ef4359d8d580aa4f"
		key256 = key192 + "7f036d6f04fc6a94"
		tweak  = "39383736353433323130"
	)
	for _, sample := range []struct {
		name, key, tweak      string
		radix                 uint16
		length                int
		plaintext, ciphertext uint64
	}{
		{"NIST sample 1", key128, "", 10, 10, 123456789, 2433477484},
		{"NIST sample 2", key128, tweak, 10, 10, 123456789, 6124200773},
		{"NIST sample 4", key192, "", 10, 10, 123456789, 2830668132},
		{"NIST sample 5", key192, tweak, 10, 10, 123456789, 2496655549},
		{"NIST sample 7", key256, "", 10, 10, 123456789, 6657667009},
		{"NIST sample 8", key256, tweak, 10, 10, 123456789, 1001623463},
		{"reuse guard parameters", "000102030405060708090a0b0c0d0e0f", "", 2, 32, 0x01234567, 0x2a83f21d},
	} {
		c := newTestCipher(t, sample.key, sample.tweak, sample.radix, sample.length)
		if actual := c.Encrypt(sample.plaintext); actual != sample.ciphertext {
			t.Errorf("%s: Encrypt = %d, expected %d", sample.name, actual, sample.ciphertext)
		}
		if actual := c.Decrypt(sample.ciphertext); actual != sample.plaintext {
			t.Errorf("%s: Decrypt = %d, expected %d", sample.name, actual, sample.plaintext)
		}
	}
}

func TestOddLengthIsPermutation(t *testing.T) {
	const domainSize = 3 * 3 * 3 * 3 * 3 * 3 * 3
	c := newTestCipher(t, "000102030405060708090a0b0c0d0e0f", "01", 3, 7)
	for plaintext := range uint64(domainSize) {
		if ciphertext := c.Encrypt(plaintext); ciphertext >= domainSize || c.Decrypt(ciphertext) != plaintext {
			t.Fatalf("plaintext %d encrypts to %d, which decrypts to %d", plaintext, ciphertext, c.Decrypt(ciphertext))
		}
	}
}

func TestNewRejectsUnsupportedParameters(t *testing.T) {
	for _, parameters := range []struct {
		keySize int
		radix   uint16
		length  int
	}{{15, 2, 32}, {16, 1, 32}, {16, 2, 1}, {16, 2, 65}, {16, 36, 19}} {
		if _, err := New(make([]byte, parameters.keySize), nil, parameters.radix, parameters.length); err == nil {
			t.Errorf("New accepted %+v", parameters)
		}
	}
}
