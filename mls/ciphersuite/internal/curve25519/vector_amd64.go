//go:build !purego

package curve25519

import (
	"encoding/binary"
	"unsafe"

	"filippo.io/edwards25519/field"
)

const (
	maxLaneCount  = 8
	limbCount     = 5
	limbBits      = 51
	lowerHalfBits = 26
	limbMask      = 1<<limbBits - 1
)

// vector holds one field element in each lane, indexed by limb and then by lane.
// Without IFMA there are four lanes, and index lane + 4 holds the upper half of the
// limb. field_amd64.h and avx2_amd64.s state the bounds. Every kernel permits its
// result to alias an argument.
type vector [limbCount][maxLaneCount]uint64

// aligned is the memory for a T that starts at a cache line. Go aligns variables to
// 8 bytes only, and a vector access that crosses a line costs twice as much.
type aligned[T any] struct {
	_ T
	_ [cacheLineSize]byte
}

const cacheLineSize = 64

// getValue requires T to contain no pointer.
func (a *aligned[T]) getValue() *T {
	return (*T)(unsafe.Add(unsafe.Pointer(a), -uintptr(unsafe.Pointer(a))%cacheLineSize))
}

var ones = newUniformVector(new(field.Element).One())

func newUniformVector(element *field.Element) (v vector) {
	for lane := range laneCount {
		v.setLane(lane, element.Bytes())
	}
	return v
}

func (v *vector) setLimbs(lane int, limbs [limbCount]uint64) {
	for i, limb := range limbs {
		if hasIFMA {
			v[i][lane] = limb
		} else {
			v[i][lane], v[i][lane+avx2LaneCount] = limb&(1<<lowerHalfBits-1), limb>>lowerHalfBits
		}
	}
}

func (v *vector) getLimbs(lane int) (limbs [limbCount]uint64) {
	for i := range limbs {
		if limbs[i] = v[i][lane]; !hasIFMA {
			limbs[i] += v[i][lane+avx2LaneCount] << lowerHalfBits
		}
	}
	return limbs
}

func decodeWords(encoded []byte) (words [4]uint64) {
	for i := range words {
		words[i] = binary.LittleEndian.Uint64(encoded[8*i:])
	}
	return words
}

// setLane stores the low 255 bits of a little-endian integer.
func (v *vector) setLane(lane int, encoded []byte) {
	words := decodeWords(encoded)
	v.setLimbs(lane, [...]uint64{
		words[0] & limbMask,
		(words[0]>>51 | words[1]<<13) & limbMask,
		(words[1]>>38 | words[2]<<26) & limbMask,
		(words[2]>>25 | words[3]<<39) & limbMask,
		words[3] >> 12 & limbMask,
	})
}

func (v *vector) getLane(lane int) (element field.Element) {
	limbs := v.getLimbs(lane)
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

// shiftLanes returns the vector whose lane i is lane i + distance of v. The last
// distance lanes are unspecified.
func (v *vector) shiftLanes(distance int) (shifted vector) {
	for limb := range v {
		copy(shifted[limb][:], v[limb][distance:])
	}
	return shifted
}
