//go:build !purego

package curve25519

import (
	"crypto/sha512"
	"slices"
	"sync"

	"filippo.io/edwards25519"
	"filippo.io/edwards25519/field"
)

// Sliding window sizes in bits for verification.
const (
	keyWindowBits  = 4
	baseWindowBits = 7
)

var loadBaseMultiples = sync.OnceValue(func() []vector {
	multiples := make([]vector, 1<<(baseWindowBits-1))
	computeOddMultiples(multiples, edwards25519.NewGeneratorPoint())
	return multiples
})

// computeOddMultiples sets addends[i] to the packed addend of (2*i + 1) * point.
func computeOddMultiples(addends []vector, point *edwards25519.Point) {
	multiple, factors := vector{}, vector{{1, 1, 2}}
	factors.setLimbs(3, twiceD.getLimbs(3))
	x, y, z, t := point.ExtendedCoordinates()
	for lane, coordinate := range [...]*field.Element{x, y, z, t} {
		multiple.setLane(lane, coordinate.Bytes())
	}
	step := multiple
	doublePackedPoint(&step, 1)
	preparePackedAddend(&step, &step, &factors)
	for i := range addends {
		preparePackedAddend(&addends[i], &multiple, &factors)
		addPackedPoint(&multiple, &step)
	}
}

// computeOddDigits returns digits, each zero or odd and below 2^width, such
// that scalar is the sum of digits[i] * 2^i. It is not constant time.
func computeOddDigits(scalar *edwards25519.Scalar, width int) (digits [8 * Size]byte) {
	var padded [Size + 1]byte
	copy(padded[:], scalar.Bytes())
	for position := 0; position < len(digits); position++ {
		window := (uint(padded[position/8]) | uint(padded[position/8+1])<<8) >> (position % 8)
		if window&1 == 1 {
			digits[position] = byte(window & (1<<width - 1))
			position += width - 1
		}
	}
	return digits
}

// encodeLinearCombination returns the encoding of a*point + b*B. Its duration
// depends on its arguments, which must be public.
func encodeLinearCombination(a *edwards25519.Scalar, point *edwards25519.Point, b *edwards25519.Scalar) [Size]byte {
	pointMultiples := new(aligned[[1 << (keyWindowBits - 1)]vector]).getValue()
	computeOddMultiples(pointMultiples[:], point)
	baseMultiples := loadBaseMultiples()
	pointDigits, baseDigits := computeOddDigits(a, keyWindowBits), computeOddDigits(b, baseWindowBits)
	sum, previousPosition := new(aligned[vector]).getValue(), len(pointDigits)
	*sum = vector{{0, 1, 1, 0}}
	for position, pointDigit := range slices.Backward(pointDigits[:]) {
		baseDigit := baseDigits[position]
		if pointDigit|baseDigit == 0 && position > 0 {
			continue
		}
		doublePackedPoint(sum, previousPosition-position)
		previousPosition = position
		if pointDigit != 0 {
			addPackedPoint(sum, &pointMultiples[pointDigit/2])
		}
		if baseDigit != 0 {
			addPackedPoint(sum, &baseMultiples[baseDigit/2])
		}
	}
	return encodePoint(sum.getLane(0), sum.getLane(1), sum.getLane(2))
}

// encodePoint follows RFC 8032 section 5.1.2.
func encodePoint(x, y, z field.Element) [Size]byte {
	z.Invert(&z)
	encoded := [Size]byte(y.Multiply(&y, &z).Bytes())
	encoded[Size-1] |= byte(x.Multiply(&x, &z).IsNegative() << 7)
	return encoded
}

func encodeBaseMultiple(scalar *edwards25519.Scalar) []byte {
	product := multiplyBase([][Size]byte{[Size]byte(scalar.Bytes())})
	encoded := encodePoint(product.x.getLane(0), product.y.getLane(0), product.z.getLane(0))
	return encoded[:]
}

func hashToScalar(parts ...[]byte) (scalar edwards25519.Scalar) {
	hash := sha512.New()
	for _, part := range parts {
		hash.Write(part)
	}
	_, _ = scalar.SetUniformBytes(hash.Sum(make([]byte, 0, sha512.Size))) // Fails only for another length.
	return scalar
}

// expandSeed follows RFC 8032 section 5.1.5.
func expandSeed(seed []byte) (secret edwards25519.Scalar, prefix [Size]byte) {
	digest := sha512.Sum512(seed)
	_, _ = secret.SetBytesWithClamping(digest[:Size]) // Fails only for another length.
	return secret, [Size]byte(digest[Size:])
}

func (vectorised) deriveVerificationKey(seed []byte) []byte {
	secret, _ := expandSeed(seed)
	return encodeBaseMultiple(&secret)
}

// sign follows RFC 8032 section 5.1.6.
func (vectorised) sign(seed, public, message []byte) []byte {
	secret, prefix := expandSeed(seed)
	nonce := hashToScalar(prefix[:], message)
	commitment := encodeBaseMultiple(&nonce)
	challenge := hashToScalar(commitment, public, message)
	return slices.Concat(commitment, challenge.MultiplyAdd(&challenge, &secret, &nonce).Bytes())
}

// verify makes the checks of crypto/ed25519: S is canonical, the public key need
// not be, and R equals the encoding of S*B - k*A, without the cofactor.
func (vectorised) verify(public, message, signature []byte) bool {
	if len(signature) != 2*Size {
		return false
	}
	key, err := new(edwards25519.Point).SetBytes(public)
	if err != nil {
		return false
	}
	response, err := edwards25519.NewScalar().SetCanonicalBytes(signature[Size:])
	if err != nil {
		return false
	}
	challenge := hashToScalar(signature[:Size], public, message)
	return encodeLinearCombination(&challenge, key.Negate(key), response) == [Size]byte(signature)
}
