package wire

import (
	"bytes"
	"encoding/hex"
	"errors"
	"testing"

	"golang.org/x/crypto/cryptobyte"
)

func TestVarintEncoding(t *testing.T) {
	for value, expected := range map[int]string{
		0: "00", 63: "3f", 64: "4040", 16383: "7fff", 16384: "80004000", MaxVectorLength: "bfffffff",
	} {
		encoded := cryptobyte.String(AppendVarint(nil, value))
		if actual := hex.EncodeToString(encoded); actual != expected {
			t.Errorf("AppendVarint(%d) = %s, expected %s", value, actual, expected)
		}
		var decoded int
		if !ReadVarint(&encoded, &decoded) || decoded != value || !encoded.Empty() {
			t.Errorf("ReadVarint(%s) = %d, expected %d", expected, decoded, value)
		}
	}
}

func TestReadVectorRejectsMalformedInput(t *testing.T) {
	for _, input := range []cryptobyte.String{{}, {1}, {0x40}, {0x40, 0}, {0x80, 0, 0, 0}, {0xc0, 0, 0, 0, 0, 0, 0, 0}, {0xbf, 0xff, 0xff, 0xff}} {
		if remaining := input; ReadVector(&remaining, new([]byte)) {
			t.Errorf("ReadVector accepted %x", input)
		}
	}
	if _, err := Parse("optional", []byte{2}, (*Decoder).ReadOptional); !errors.Is(err, ErrMalformed) {
		t.Error("ReadOptional accepted presence byte 2")
	}
}

func TestAppendNestedMatchesAppendVector(t *testing.T) {
	for _, length := range []int{0, 63, 64, 16383, 16384} {
		body := bytes.Repeat([]byte{7}, length)
		actual := AppendNested(AppendOptional(nil, true), func(dst []byte) []byte { return append(dst, body...) })
		if expected := AppendVector([]byte{1}, body); !bytes.Equal(actual, expected) {
			t.Errorf("encodings of %d bytes differ", length)
		}
	}
}

func FuzzVectorEncodingIsCanonical(f *testing.F) {
	f.Add([]byte{2, 1, 2, 3})
	f.Add(AppendVector(nil, make([]byte, 64)))
	f.Fuzz(func(t *testing.T, data []byte) {
		var body []byte
		if remaining := cryptobyte.String(data); ReadVector(&remaining, &body) {
			if cap(body) != len(body) || !bytes.Equal(append(AppendVector(nil, body), remaining...), data) {
				t.Fatalf("input %x decodes to %x with capacity %d", data, body, cap(body))
			}
		}
	})
}
