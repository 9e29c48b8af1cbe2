// Package wire encodes and decodes the TLS presentation language, with the
// variable-length vectors and optional values of RFC 9420 section 2.1.
package wire

import (
	"encoding/binary"
	"fmt"
	"slices"

	"golang.org/x/crypto/cryptobyte"
)

// MaxVectorLength is the largest length that a vector header can express.
const MaxVectorLength = 1<<30 - 1

// VarintSize returns the size in bytes of the header of a vector of n bytes.
func VarintSize(n int) int {
	switch {
	case n < 1<<6:
		return 1
	case n < 1<<14:
		return 2
	default:
		return 4
	}
}

// AppendVarint appends the shortest encoding of n. It panics if n is negative
// or exceeds MaxVectorLength: callers bound their input before encoding it.
func AppendVarint(dst []byte, n int) []byte {
	if n < 0 || n > MaxVectorLength {
		panic(fmt.Sprintf("wire: vector length %d is outside [0, %d]", n, MaxVectorLength))
	}
	switch VarintSize(n) {
	case 1:
		return append(dst, byte(n))
	case 2:
		return binary.BigEndian.AppendUint16(dst, 0x4000|uint16(n))
	default:
		return binary.BigEndian.AppendUint32(dst, 0x80000000|uint32(n))
	}
}

// AppendVector appends body with its length header.
func AppendVector(dst, body []byte) []byte {
	return append(AppendVarint(dst, len(body)), body...)
}

// AppendNested appends a vector whose body fill appends to its argument.
func AppendNested(dst []byte, fill func([]byte) []byte) []byte {
	start := len(dst)
	dst = fill(dst)
	var header [4]byte
	return slices.Insert(dst, start, AppendVarint(header[:0], len(dst)-start)...)
}

// AppendOptional appends the presence byte of an optional value.
func AppendOptional(dst []byte, present bool) []byte {
	if present {
		return append(dst, 1)
	}
	return append(dst, 0)
}

// AppendUint16 appends a big-endian uint16.
func AppendUint16[T ~uint16](dst []byte, value T) []byte {
	return binary.BigEndian.AppendUint16(dst, uint16(value))
}

// AppendUint32 appends a big-endian uint32.
func AppendUint32[T ~uint32](dst []byte, value T) []byte {
	return binary.BigEndian.AppendUint32(dst, uint32(value))
}

// AppendUint64 appends a big-endian uint64.
func AppendUint64(dst []byte, value uint64) []byte { return binary.BigEndian.AppendUint64(dst, value) }

// AppendList appends a vector of the encodings of elements.
func AppendList[T any](dst []byte, elements []T, appendElement func(T, []byte) []byte) []byte {
	return AppendNested(dst, func(dst []byte) []byte {
		for _, element := range elements {
			dst = appendElement(element, dst)
		}
		return dst
	})
}

// ReadVarint reads a vector header. It rejects the reserved prefix 0b11 and
// encodings that are not the shortest.
func ReadVarint(s *cryptobyte.String, n *int) bool {
	if s.Empty() {
		return false
	}
	input := *s
	size := 1 << (input[0] >> 6)
	if size > min(4, len(input)) {
		return false
	}
	value := int(input[0] & 0x3f)
	for _, next := range input[1:size] {
		value = value<<8 | int(next)
	}
	*n, *s = value, input[size:]
	return VarintSize(value) == size
}

// ReadVector reads a vector of bytes. The result aliases the input and has no
// spare capacity, so appending to it never overwrites the input.
func ReadVector(s *cryptobyte.String, out *[]byte) bool {
	var length int
	if !ReadVarint(s, &length) || !s.ReadBytes(out, length) {
		return false
	}
	*out = slices.Clip(*out)
	return true
}
