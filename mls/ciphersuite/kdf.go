package ciphersuite

import (
	"crypto"
	"crypto/hmac"
	"crypto/sha256"
	"crypto/sha512"
	"encoding"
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

// appendHMACSHA256 is RFC 2104 for a key of at most one block. Unlike crypto/hmac
// it does not allocate, and it hashes a short input in one call; see journal/hpke.md.
func appendHMACSHA256(dst, key []byte, parts [][]byte) []byte {
	const innerPad, outerPad = 0x3636363636363636, 0x5c5c5c5c5c5c5c5c
	var buffer [4 * sha256.BlockSize]byte
	block := buffer[:sha256.BlockSize]
	copy(block, key)
	xorWords(block, innerPad)
	input := block
	for ; len(parts) > 0 && len(input)+len(parts[0])+minPaddingSize <= len(buffer); parts = parts[1:] {
		input = append(input, parts[0]...)
	}
	if len(parts) == 0 {
		input = appendPaddedSHA256(block, input)
	} else {
		inner := sha256.New()
		inner.Write(input)
		for _, part := range parts {
			inner.Write(part)
		}
		input = inner.Sum(block)
	}
	xorWords(block, innerPad^outerPad)
	return appendPaddedSHA256(dst, input)
}

// minPaddingSize counts the end marker and the length of FIPS 180-4 section 5.1.1.
const minPaddingSize = 9

// appendPaddedSHA256 appends the digest of input, whose spare capacity must hold
// the padding. The digest is the hash state after the padded input, which
// crypto/sha256 encodes after a four-byte identifier. hash.Hash documents that
// such encodings stay readable, and the test vectors would detect a change.
func appendPaddedSHA256(dst, input []byte) []byte {
	padded := input[:(len(input)+minPaddingSize+sha256.BlockSize-1)&^(sha256.BlockSize-1)]
	clear(padded[len(input):])
	padded[len(input)] = 0x80
	binary.BigEndian.PutUint64(padded[len(padded)-8:], 8*uint64(len(input)))
	hash := sha256.New()
	hash.Write(padded)
	state, _ := hash.(encoding.BinaryAppender).AppendBinary(make([]byte, 0, 2*sha256.BlockSize)) // Never fails.
	return append(dst, state[4:][:sha256.Size]...)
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
	// This function is inlined, so a result that does not escape is not allocated.
	return s.expandWithLabelInto(make([]byte, length), secret, label, context)
}

func (s *Suite) expandWithLabelInto(out, secret []byte, label string, context []byte) []byte {
	info := binary.BigEndian.AppendUint16(make([]byte, 0, scratchSize), uint16(len(out)))
	return s.expandInto(out, secret, appendLabeledContent(info, label, context))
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
