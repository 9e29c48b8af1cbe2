package ciphersuite

import (
	"crypto"
	"crypto/hmac"
	"crypto/sha256"
	"crypto/sha512"
	"encoding/binary"
	"fmt"
	"slices"

	"korvel.example/korvel/mls/wire"
)

const (
	labelPrefix = "MLS 1.0 "
	maxHashSize = sha512.Size
	// scratchSize is the capacity of the stack buffers for KDF inputs. Longer
	// inputs are appended to the heap.
	scratchSize = 256
)

// Hash returns the digest of data.
func (s *Suite) Hash(data []byte) []byte { return appendDigest(nil, s.hash, data) }

// AppendHash appends the digest of data to dst.
func (s *Suite) AppendHash(dst, data []byte) []byte { return appendDigest(dst, s.hash, data) }

// appendDigest avoids the hash.Hash interface, which would move data to the heap.
func appendDigest(dst []byte, hash crypto.Hash, data []byte) []byte {
	switch hash {
	case crypto.SHA256:
		digest := sha256.Sum256(data)
		return append(dst, digest[:]...)
	case crypto.SHA384:
		digest := sha512.Sum384(data)
		return append(dst, digest[:]...)
	default:
		digest := sha512.Sum512(data)
		return append(dst, digest[:]...)
	}
}

// MAC returns the HMAC of data.
func (s *Suite) MAC(key, data []byte) []byte { return s.appendMAC(nil, key, data) }

// VerifyMAC reports, in constant time, whether tag is the HMAC of data.
func (s *Suite) VerifyMAC(key, data, tag []byte) bool {
	var expected [maxHashSize]byte
	return hmac.Equal(s.appendMAC(expected[:0], key, data), tag)
}

// appendMAC appends the HMAC of the concatenated parts.
func (s *Suite) appendMAC(dst, key []byte, parts ...[]byte) []byte {
	if s.hash == crypto.SHA256 && len(key) <= sha256.BlockSize {
		return appendHMACSHA256(dst, key, parts)
	}
	// The copies keep the arguments from escaping in the SHA-256 case.
	mac := hmac.New(s.hash.New, slices.Concat(key))
	mac.Write(slices.Concat(parts...))
	return append(dst, mac.Sum(nil)...)
}

// appendHMACSHA256 is RFC 2104 for a key of at most one block. Unlike
// crypto/hmac it does not allocate; see journal/hpke.md.
func appendHMACSHA256(dst, key []byte, parts [][]byte) []byte {
	const innerPad, outerPad = 0x3636363636363636, 0x5c5c5c5c5c5c5c5c
	var buffer [sha256.BlockSize + sha256.Size]byte
	block := buffer[:sha256.BlockSize]
	copy(block, key)
	xorWords(block, innerPad)
	inner := sha256.New()
	inner.Write(block)
	for _, part := range parts {
		inner.Write(part)
	}
	xorWords(block, innerPad^outerPad)
	tag := sha256.Sum256(inner.Sum(block))
	return append(dst, tag[:]...)
}

func xorWords(block []byte, mask uint64) {
	for ; len(block) >= 8; block = block[8:] {
		binary.LittleEndian.PutUint64(block, binary.LittleEndian.Uint64(block)^mask)
	}
}

// Extract is KDF.Extract.
func (s *Suite) Extract(salt, ikm []byte) []byte { return s.appendMAC(nil, salt, ikm) }

// MaxExpandLength returns the largest length that Expand accepts.
func (s *Suite) MaxExpandLength() int { return 255 * s.HashSize() }

// Expand is KDF.Expand. It panics if length exceeds MaxExpandLength.
func (s *Suite) Expand(secret, info []byte, length int) []byte {
	return s.expandInto(make([]byte, length), secret, info)
}

// expandInto fills and returns out (RFC 5869 section 2.3).
func (s *Suite) expandInto(out, secret, info []byte) []byte {
	if len(out) > s.MaxExpandLength() {
		panic(fmt.Sprintf("ciphersuite: expand length %d exceeds %d", len(out), s.MaxExpandLength()))
	}
	block := make([]byte, 0, maxHashSize)
	for counter, remaining := byte(1), out; len(remaining) > 0; counter++ {
		block = s.appendMAC(block[:0], secret, block, info, []byte{counter})
		remaining = remaining[copy(remaining, block):]
	}
	return out
}

// ExpandWithLabel is defined in RFC 9420 section 8. It adds the "MLS 1.0 "
// prefix to label and panics if length exceeds MaxExpandLength.
func (s *Suite) ExpandWithLabel(secret []byte, label string, context []byte, length int) []byte {
	info := binary.BigEndian.AppendUint16(make([]byte, 0, scratchSize), uint16(length))
	return s.Expand(secret, appendLabeledContent(info, label, context), length)
}

// DeriveSecret is defined in RFC 9420 section 8.
func (s *Suite) DeriveSecret(secret []byte, label string) []byte {
	return s.ExpandWithLabel(secret, label, nil, s.HashSize())
}

// DeriveTreeSecret is defined in RFC 9420 section 9.1.
func (s *Suite) DeriveTreeSecret(secret []byte, label string, generation uint32, length int) []byte {
	var context [4]byte
	binary.BigEndian.PutUint32(context[:], generation)
	return s.ExpandWithLabel(secret, label, context[:], length)
}

// RefHash is defined in RFC 9420 section 5.2. It adds no prefix to label.
func (s *Suite) RefHash(label string, value []byte) []byte {
	input := wire.AppendVector(make([]byte, 0, 4*scratchSize), []byte(label))
	return s.Hash(wire.AppendVector(input, value))
}

// appendLabeledContent appends the two vectors that KDFLabel, SignContent and
// EncryptContext have in common.
func appendLabeledContent(dst []byte, label string, content []byte) []byte {
	dst = wire.AppendVarint(dst, len(labelPrefix)+len(label))
	dst = append(append(dst, labelPrefix...), label...)
	return wire.AppendVector(dst, content)
}

// appendLabeledExtract is LabeledExtract of RFC 9180 section 4.
func (s *Suite) appendLabeledExtract(dst, domain, salt []byte, label string, ikm []byte) []byte {
	return s.appendMAC(dst, salt, domain, []byte(label), ikm)
}

// expandLabeledInto is LabeledExpand of RFC 9180 section 4. It fills and returns out.
func (s *Suite) expandLabeledInto(out, domain, secret []byte, label string, infoParts ...[]byte) []byte {
	info := binary.BigEndian.AppendUint16(make([]byte, 0, scratchSize), uint16(len(out)))
	info = append(append(info, domain...), label...)
	for _, part := range infoParts {
		info = append(info, part...)
	}
	return s.expandInto(out, secret, info)
}
