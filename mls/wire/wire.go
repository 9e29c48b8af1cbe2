// Package wire encodes and decodes the variable-length vectors and optional
// values of RFC 9420 section 2.1.
//
// The Append functions write to a byte slice, the Add functions write to a
// cryptobyte.Builder, and the Read functions consume a cryptobyte.String and
// report whether the input was well formed.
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

// AddVector adds body with its length header.
func AddVector(b *cryptobyte.Builder, body []byte) {
	if len(body) > MaxVectorLength {
		b.SetError(fmt.Errorf("wire: vector length %d exceeds %d", len(body), MaxVectorLength))
		return
	}
	var header [4]byte
	b.AddBytes(AppendVarint(header[:0], len(body)))
	b.AddBytes(body)
}

// AddNested adds a vector whose body fill writes.
func AddNested(b *cryptobyte.Builder, fill cryptobyte.BuilderContinuation) {
	var child cryptobyte.Builder
	fill(&child)
	body, err := child.Bytes()
	if err != nil {
		b.SetError(err)
		return
	}
	AddVector(b, body)
}

// AddOptional adds the presence byte of an optional value.
func AddOptional(b *cryptobyte.Builder, present bool) {
	var presence [1]byte
	b.AddBytes(AppendOptional(presence[:0], present))
}

// ReadVarint reads a vector header. It rejects the reserved prefix 0b11 and
// encodings that are not the shortest.
func ReadVarint(s *cryptobyte.String, n *int) bool {
	if s.Empty() {
		return false
	}
	size := 1 << ((*s)[0] >> 6)
	var encoded []byte
	if size > 4 || !s.ReadBytes(&encoded, size) {
		return false
	}
	value := int(encoded[0] & 0x3f)
	for _, next := range encoded[1:] {
		value = value<<8 | int(next)
	}
	*n = value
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

// ReadNested reads a vector whose body the caller decodes further.
func ReadNested(s *cryptobyte.String, out *cryptobyte.String) bool {
	return ReadVector(s, (*[]byte)(out))
}

// ReadList reads a vector and calls readElement until its body is consumed.
// Each successful call of readElement must consume at least one byte.
func ReadList(s *cryptobyte.String, readElement func(*cryptobyte.String) bool) bool {
	var body cryptobyte.String
	if !ReadNested(s, &body) {
		return false
	}
	for !body.Empty() {
		if !readElement(&body) {
			return false
		}
	}
	return true
}

// ReadOptional reads the presence byte of an optional value, which must be 0 or 1.
func ReadOptional(s *cryptobyte.String, present *bool) bool {
	var presence uint8
	if !s.ReadUint8(&presence) || presence > 1 {
		return false
	}
	*present = presence == 1
	return true
}
