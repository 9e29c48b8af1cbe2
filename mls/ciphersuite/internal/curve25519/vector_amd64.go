//go:build !purego

package curve25519

import (
	"encoding/binary"

	"filippo.io/edwards25519/field"
)

const (
	maxLaneCount = 8
	limbCount    = 5
	limbBits     = 51
	limbMask     = 1<<limbBits - 1
)

// vector holds one field element in each lane, indexed by limb and then by lane.
// Every kernel takes and returns carried limbs (see field_amd64.h), and permits
// its result to alias an argument.
type vector [limbCount][maxLaneCount]uint64

var ones = vector{{1, 1, 1, 1, 1, 1, 1, 1}}

func decodeWords(encoded []byte) (words [4]uint64) {
	for i := range words {
		words[i] = binary.LittleEndian.Uint64(encoded[8*i:])
	}
	return words
}

// setLane stores the low 255 bits of a little-endian integer.
func (v *vector) setLane(lane int, encoded []byte) {
	words := decodeWords(encoded)
	v[0][lane] = words[0] & limbMask
	v[1][lane] = (words[0]>>51 | words[1]<<13) & limbMask
	v[2][lane] = (words[1]>>38 | words[2]<<26) & limbMask
	v[3][lane] = (words[2]>>25 | words[3]<<39) & limbMask
	v[4][lane] = words[3] >> 12 & limbMask
}

func (v *vector) getLane(lane int) (element field.Element) {
	limbs := [limbCount]uint64{v[0][lane], v[1][lane], v[2][lane], v[3][lane], v[4][lane]}
	// The second pass carries out of the top limb only if all limbs become small,
	// so afterwards every limb is below 2^51.
	for range 2 {
		var carry uint64
		for i := range limbs {
			limbs[i], carry = (limbs[i]+carry)&limbMask, (limbs[i]+carry)>>limbBits
		}
		limbs[0] += 19 * carry
	}
	var encoded [Size]byte
	binary.LittleEndian.PutUint64(encoded[0:], limbs[0]|limbs[1]<<51)
	binary.LittleEndian.PutUint64(encoded[8:], limbs[1]>>13|limbs[2]<<38)
	binary.LittleEndian.PutUint64(encoded[16:], limbs[2]>>26|limbs[3]<<25)
	binary.LittleEndian.PutUint64(encoded[24:], limbs[3]>>39|limbs[4]<<12)
	_, _ = element.SetBytes(encoded[:]) // Fails only for another length.
	return element
}

// fraction is a field element whose division is deferred.
type fraction struct{ numerator, denominator field.Element }

// appendFractions appends the fractions in the first count lanes.
func appendFractions(dst []fraction, numerators, denominators *vector, count int) []fraction {
	for lane := range count {
		dst = append(dst, fraction{numerators.getLane(lane), denominators.getLane(lane)})
	}
	return dst
}

// divideFractions replaces each numerator with the quotient, or with zero if the
// denominator is zero. All fractions share one inversion (Montgomery's trick).
func divideFractions(fractions []fraction) {
	if len(fractions) == 0 {
		return
	}
	one, product := new(field.Element).One(), new(field.Element).One()
	for i := range fractions {
		f := &fractions[i]
		isZero := f.denominator.Equal(new(field.Element))
		f.numerator.Select(&f.denominator, f.numerator.Multiply(&f.numerator, product), isZero)
		product.Multiply(product, f.denominator.Select(one, &f.denominator, isZero))
	}
	inverse := product.Invert(product)
	for i := len(fractions) - 1; i >= 0; i-- {
		fractions[i].numerator.Multiply(&fractions[i].numerator, inverse)
		inverse.Multiply(inverse, &fractions[i].denominator)
	}
}

// encodeQuotients writes the canonical encoding of fractions[i] to out[i].
func encodeQuotients(out [][]byte, fractions []fraction) {
	divideFractions(fractions)
	for i := range fractions {
		copy(out[i], fractions[i].numerator.Bytes())
	}
}

// shiftLanes returns the vector whose lane i is lane i + distance of v.
func (v *vector) shiftLanes(distance int) (shifted vector) {
	for limb := range v {
		copy(shifted[limb][:], v[limb][distance:])
	}
	return shifted
}
