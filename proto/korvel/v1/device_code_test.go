package korvelv1

import (
	"bytes"
	"strings"
	"testing"
)

func TestParseRecoveryCode(t *testing.T) {
	fingerprint := ComputeKeyFingerprint("kofi", []byte("key"))
	code := FormatRecoveryCode("kofi", fingerprint)
	for _, typed := range []string{code, strings.NewReplacer("-", " ", "0", "o", "1", "l").Replace(strings.ToLower(code)) + "\r\n"} {
		if parsed, err := ParseRecoveryCode("kofi", typed); err != nil || !bytes.Equal(parsed, fingerprint) {
			t.Errorf("ParseRecoveryCode(%q) returned %x and %v, expected %x", typed, parsed, err, fingerprint)
		}
	}
	invalid := []string{"", code + "0", FormatLinkCode(fingerprint), FormatRecoveryCode("ama", fingerprint)}
	for index := range code {
		if code[index] != 'Z' {
			invalid = append(invalid, code[:index]+"Z"+code[index+1:])
		}
	}
	for _, typed := range invalid {
		if _, err := ParseRecoveryCode("kofi", typed); GetErrorCode(err) != Error_INVALID_ARGUMENT {
			t.Errorf("ParseRecoveryCode(%q) returned %v, expected INVALID_ARGUMENT", typed, err)
		}
	}
}
