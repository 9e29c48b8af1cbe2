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

// invert raises each lane to p - 2 = (2^250 - 1) * 2^5 + 11. Zero stays zero.
func (v *vector) invert() {
	// extend returns x^(2^count) * y. The variable onesN holds v^(2^N - 1).
	extend := func(x *vector, count int, y *vector) (result vector) {
		squareVector(&result, x, count)
		multiplyVectors(&result, &result, y)
		return result
	}
	power9 := extend(v, 3, v)
	power11 := extend(v, 1, &power9)
	ones5 := extend(&power11, 1, &power9)
	ones10 := extend(&ones5, 5, &ones5)
	ones20 := extend(&ones10, 10, &ones10)
	ones40 := extend(&ones20, 20, &ones20)
	ones50 := extend(&ones40, 10, &ones10)
	ones100 := extend(&ones50, 50, &ones50)
	ones200 := extend(&ones100, 100, &ones100)
	ones250 := extend(&ones200, 50, &ones50)
	*v = extend(&ones250, 5, &power11)
}

// encodeQuotients writes the canonical encoding of numerator / denominator in
// lane i to out[i]. It overwrites denominator.
func encodeQuotients(out [][]byte, numerator, denominator *vector) {
	denominator.invert()
	multiplyVectors(denominator, denominator, numerator)
	for lane := range out {
		quotient := denominator.getLane(lane)
		copy(out[lane], quotient.Bytes())
	}
}

// shiftLanes returns the vector whose lane i is lane i + distance of v.
func (v *vector) shiftLanes(distance int) (shifted vector) {
	for limb := range v {
		copy(shifted[limb][:], v[limb][distance:])
	}
	return shifted
}
