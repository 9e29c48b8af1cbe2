//go:build !purego

package curve25519

import "encoding/binary"

const avx2LaneCount = 4

//go:noescape
func multiplyVectorsAVX2(product, x, y *vector)

//go:noescape
func squareVectorAVX2(square, x *vector)

// addAndSubtractVectorsAVX2 does not carry, and y must be carried. It adds 1 to the
// magnitude of x for the sum and 2 for the difference.
//
//go:noescape
func addAndSubtractVectorsAVX2(sum, difference, x, y *vector)

// addA24MultipleAVX2 adds 121665 * x to sum.
//
//go:noescape
func addA24MultipleAVX2(sum, x *vector)

// copyLanesAVX2 copies the lanes whose condition has the given bit set.
//
//go:noescape
func copyLanesAVX2(destination, source *vector, conditions *[maxLaneCount]uint64, bit int)

// selectEntriesAVX2 sets lane i to the entry whose index is byte i of digits. It
// leaves the lane unchanged if that byte is not below digitCount. The upper 32 bits of
// the even halves are arbitrary, so the result is usable only as a second factor.
//
//go:noescape
func selectEntriesAVX2(addend *addendVector, window *tableWindow, digits uint32)

// laneMatrix holds at [i][j] the coefficient of input lane i in result lane j. The
// negative coefficients of one result lane must sum to at least -3.
type laneMatrix [avx2LaneCount][avx2LaneCount]int64

// combineLanesAVX2 returns carried linear combinations of the carried lanes of x.
//
//go:noescape
func combineLanesAVX2(result, x *vector, coefficients *laneMatrix)

// arrangeFactorsAVX2 takes the lanes (H, E, G, F) in first. It sets first to
// (E, G, F, E) and second to (F, H, G, H).
//
//go:noescape
func arrangeFactorsAVX2(first, second *vector)

func selectAddendsAVX2(addend *addendVector, windows []tableWindow, digits []byte, lanesPerWindow int) {
	for index := range avx2LaneCount / lanesPerWindow {
		earlierLanes := uint32(1)<<(8*index*lanesPerWindow) - 1
		selectEntriesAVX2(addend, &windows[index], binary.LittleEndian.Uint32(digits)|earlierLanes)
	}
}

// runLaddersAVX2 uses the names of RFC 7748 section 5.
func runLaddersAVX2(s *ladderState, swaps *[4][maxLaneCount]uint64) {
	v := new(aligned[[9]vector]).getValue()
	x1, x2, z2, x3, z3, a, b, c, d := &v[0], &v[1], &v[2], &v[3], &v[4], &v[5], &v[6], &v[7], &v[8]
	*x1, *x2, *z2, *x3, *z3 = s.x1, s.x2, s.z2, s.x3, s.z3
	aa, bb, cb, da, e := a, b, x2, z2, d
	for bit := 254; bit >= 0; bit-- {
		addAndSubtractVectorsAVX2(c, d, x3, z3)
		addAndSubtractVectorsAVX2(a, b, x2, z2)
		multiplyVectorsAVX2(da, a, d)
		multiplyVectorsAVX2(cb, b, c)
		// The differential addition is symmetric, so the conditional swap only has
		// to select the point that is doubled.
		copyLanesAVX2(a, c, &swaps[bit/64], bit%64)
		copyLanesAVX2(b, d, &swaps[bit/64], bit%64)
		squareVectorAVX2(aa, a)
		squareVectorAVX2(bb, b)
		addAndSubtractVectorsAVX2(x3, z3, da, cb)
		squareVectorAVX2(z3, z3)
		addAndSubtractVectorsAVX2(c, e, aa, bb) // The sum is not used.
		multiplyVectorsAVX2(x2, aa, bb)
		addA24MultipleAVX2(aa, e)
		squareVectorAVX2(x3, x3)
		multiplyVectorsAVX2(z3, z3, x1)
		multiplyVectorsAVX2(z2, aa, e)
	}
	s.x2, s.z2 = *x2, *z2
}

// addPointsAVX2 uses the names of RFC 8032 section 5.1.4. It overwrites addend.
func addPointsAVX2(sum *pointVector, addend *addendVector) {
	a, b, c, d := &addend[1], &addend[0], &addend[2], &sum.z
	addAndSubtractVectorsAVX2(&sum.y, &sum.x, &sum.y, &sum.x)
	multiplyVectorsAVX2(c, &sum.t, &addend[2])
	multiplyVectorsAVX2(b, &sum.y, &addend[0])
	multiplyVectorsAVX2(a, &sum.x, &addend[1])
	addAndSubtractVectorsAVX2(d, &sum.t, &sum.z, &sum.z) // The difference is not used.
	e, f, g, h := a, c, d, b
	addAndSubtractVectorsAVX2(g, f, d, c)
	addAndSubtractVectorsAVX2(h, e, b, a)
	// f has magnitude 4, so it must be the first factor.
	multiplyVectorsAVX2(&sum.x, f, e)
	multiplyVectorsAVX2(&sum.y, g, h)
	multiplyVectorsAVX2(&sum.t, e, h)
	multiplyVectorsAVX2(&sum.z, f, g)
}

// The matrices of the packed operations use the names of RFC 8032 section 5.1.4.
var (
	// (X, Y, Z, T) becomes (X, Y, Z, X + Y), whose squares become (H, E, G, F).
	doublingTerms   = laneMatrix{{1, 0, 0, 1}, {0, 1, 0, 1}, {0, 0, 1, 0}}
	doublingFactors = laneMatrix{{1, 1, 1, 1}, {1, 1, -1, -1}, {0, 0, 0, 2}, {0, -1, 0, 0}}
	// (X, Y, Z, T) becomes (X + Y, X - Y, Z, T), and (B, A, D, C) becomes (H, E, G, F).
	additionTerms   = laneMatrix{{1, 1, 0, 0}, {1, -1, 0, 0}, {0, 0, 1, 0}, {0, 0, 0, 1}}
	additionFactors = laneMatrix{{1, 1, 0, 0}, {1, -1, 0, 0}, {0, 0, 1, 1}, {0, 0, 1, -1}}
)

func doublePackedPointAVX2(point *vector, count int) {
	scratch := new(aligned[vector]).getValue()
	for range count {
		combineLanesAVX2(point, point, &doublingTerms)
		squareVectorAVX2(point, point)
		finishPackedPointAVX2(point, scratch, &doublingFactors)
	}
}

func preparePackedAddendAVX2(addend, point, factors *vector) {
	combineLanesAVX2(addend, point, &additionTerms)
	multiplyVectorsAVX2(addend, addend, factors)
}

func addPackedPointAVX2(point, addend *vector) {
	preparePackedAddendAVX2(point, point, addend)
	finishPackedPointAVX2(point, new(aligned[vector]).getValue(), &additionFactors)
}

func finishPackedPointAVX2(point, scratch *vector, factors *laneMatrix) {
	combineLanesAVX2(point, point, factors)
	arrangeFactorsAVX2(point, scratch)
	multiplyVectorsAVX2(point, point, scratch)
}
