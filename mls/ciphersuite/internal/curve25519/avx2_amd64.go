//go:build !purego

package curve25519

import "encoding/binary"

const avx2LaneCount = 4

//go:noescape
func multiplyVectorsAVX2(product, x, y *vector)

//go:noescape
func squareVectorAVX2(power, x *vector, count int)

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
// leaves the lane unchanged if that byte is not below digitCount.
//
//go:noescape
func selectEntriesAVX2(addend *addendVector, window *tableWindow, digits uint32)

func selectAddendsAVX2(addend *addendVector, windows []tableWindow, digits []byte, lanesPerWindow int) {
	for index := range avx2LaneCount / lanesPerWindow {
		earlierLanes := uint32(1)<<(8*index*lanesPerWindow) - 1
		selectEntriesAVX2(addend, &windows[index], binary.LittleEndian.Uint32(digits)|earlierLanes)
	}
}

// runLaddersAVX2 uses the names of RFC 7748 section 5.
func runLaddersAVX2(s *ladderState, swaps *[4][maxLaneCount]uint64) {
	var a, b, c, d, e, da, cb, aa, bb vector
	for bit := 254; bit >= 0; bit-- {
		addAndSubtractVectorsAVX2(&c, &d, &s.x3, &s.z3)
		addAndSubtractVectorsAVX2(&a, &b, &s.x2, &s.z2)
		multiplyVectorsAVX2(&da, &a, &d)
		multiplyVectorsAVX2(&cb, &b, &c)
		// The differential addition is symmetric, so the conditional swap only has
		// to select the point that is doubled.
		copyLanesAVX2(&a, &c, &swaps[bit/64], bit%64)
		copyLanesAVX2(&b, &d, &swaps[bit/64], bit%64)
		addAndSubtractVectorsAVX2(&s.x3, &s.z3, &da, &cb)
		squareVectorAVX2(&aa, &a, 1)
		squareVectorAVX2(&bb, &b, 1)
		squareVectorAVX2(&s.z3, &s.z3, 1)
		addAndSubtractVectorsAVX2(&a, &e, &aa, &bb) // The sum is not used.
		multiplyVectorsAVX2(&s.x2, &aa, &bb)
		addA24MultipleAVX2(&aa, &e)
		squareVectorAVX2(&s.x3, &s.x3, 1)
		multiplyVectorsAVX2(&s.z3, &s.z3, &s.x1)
		multiplyVectorsAVX2(&s.z2, &aa, &e)
	}
}

// addPointsAVX2 uses the names of RFC 8032 section 5.1.4.
func addPointsAVX2(sum *pointVector, addend *addendVector) {
	var a, b, c, d vector
	addAndSubtractVectorsAVX2(&b, &a, &sum.y, &sum.x)
	addAndSubtractVectorsAVX2(&d, &c, &sum.z, &sum.z) // The difference is not used.
	multiplyVectorsAVX2(&b, &b, &addend[0])
	multiplyVectorsAVX2(&a, &a, &addend[1])
	multiplyVectorsAVX2(&c, &sum.t, &addend[2])
	e, f, g, h := &a, &c, &d, &b
	addAndSubtractVectorsAVX2(h, e, &b, &a)
	addAndSubtractVectorsAVX2(g, f, &d, &c)
	multiplyVectorsAVX2(&sum.t, e, h)
	multiplyVectorsAVX2(&sum.x, e, f)
	multiplyVectorsAVX2(&sum.y, g, h)
	multiplyVectorsAVX2(&sum.z, f, g)
}
