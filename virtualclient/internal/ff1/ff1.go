// Package ff1 implements the FF1 format-preserving cipher of NIST SP 800-38G
// for domains small enough that a numeral string fits in a uint64.
//
// A numeral string is represented by its value, most significant numeral first.
package ff1

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/subtle"
	"encoding/binary"
	"fmt"
	"math"
	"math/bits"
)

const roundCount = 10

// Cipher is a permutation of the integers below radix^length.
type Cipher struct {
	block cipher.Block
	// moduli holds radix^u and radix^v, the domain sizes of the two halves.
	moduli [2]uint64
	// halfSize is b, the size in bytes of the longer half.
	halfSize int
	// prefix is P followed by the part of Q that is equal in all rounds.
	prefix []byte
}

// New returns the permutation of numeral strings of the given radix and length
// under an AES key and a tweak. Each half of the string must fit in 32 bits.
func New(key, tweak []byte, radix uint16, length int) (*Cipher, error) {
	if radix < 2 || length < 2 || math.Pow(float64(radix), float64(length-length/2)) > 1<<32 {
		return nil, fmt.Errorf("ff1: radix %d with length %d is not supported", radix, length)
	}
	block, err := aes.NewCipher(key)
	if err != nil {
		return nil, fmt.Errorf("ff1: %w", err)
	}
	c := &Cipher{block: block, moduli: [2]uint64{1, 1}}
	for index := range length {
		c.moduli[1-index%2] *= uint64(radix)
	}
	c.halfSize = (bits.Len64(c.moduli[1]-1) + 7) / 8

	prefix := binary.BigEndian.AppendUint16([]byte{1, 2, 1, 0}, radix)
	prefix = append(prefix, roundCount, byte(length/2))
	prefix = binary.BigEndian.AppendUint32(prefix, uint32(length))
	prefix = binary.BigEndian.AppendUint32(prefix, uint32(len(tweak)))
	paddingSize := -(len(tweak) + c.halfSize + 1) & (aes.BlockSize - 1)
	c.prefix = append(append(prefix, tweak...), make([]byte, paddingSize)...)
	return c, nil
}

// Encrypt is algorithm 7 of the standard. plaintext must be below radix^length.
func (c *Cipher) Encrypt(plaintext uint64) uint64 {
	left, right := plaintext/c.moduli[1], plaintext%c.moduli[1]
	scratch := c.allocateScratch()
	for round := range roundCount {
		left, right = right, (left+c.computeRoundValue(scratch, round, right))%c.moduli[round%2]
	}
	return left*c.moduli[1] + right
}

// Decrypt is algorithm 8 of the standard, the inverse of Encrypt.
func (c *Cipher) Decrypt(ciphertext uint64) uint64 {
	left, right := ciphertext/c.moduli[1], ciphertext%c.moduli[1]
	scratch := c.allocateScratch()
	for round := roundCount - 1; round >= 0; round-- {
		modulus := c.moduli[round%2]
		left, right = (right+modulus-c.computeRoundValue(scratch, round, left))%modulus, left
	}
	return left*c.moduli[1] + right
}

func (c *Cipher) allocateScratch() []byte { return make([]byte, 0, len(c.prefix)+1+c.halfSize) }

// computeRoundValue returns y reduced by the round's modulus. With halves of at
// most four bytes d is 8, so y is the first eight bytes of the CBC-MAC.
func (c *Cipher) computeRoundValue(scratch []byte, round int, half uint64) uint64 {
	var encoded [8]byte
	binary.BigEndian.PutUint64(encoded[:], half)
	input := append(append(append(scratch, c.prefix...), byte(round)), encoded[8-c.halfSize:]...)
	mac := input[:aes.BlockSize]
	c.block.Encrypt(mac, mac)
	for offset := aes.BlockSize; offset < len(input); offset += aes.BlockSize {
		subtle.XORBytes(mac, mac, input[offset:])
		c.block.Encrypt(mac, mac)
	}
	return binary.BigEndian.Uint64(mac) % c.moduli[round%2]
}
