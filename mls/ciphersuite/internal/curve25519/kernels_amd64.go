//go:build !purego

package curve25519

import "golang.org/x/sys/cpu"

// vectorised is the implementation on AVX-512 IFMA or AVX2.
type vectorised struct{}

var (
	hasIFMA = cpu.X86.HasAVX512IFMA && cpu.X86.HasAVX512F && cpu.X86.HasAVX512VL && cpu.X86.HasAVX512DQ
	// laneCount is the number of lanes of a vector that the kernels compute.
	laneCount = selectLaneCount()
)

func selectLaneCount() int {
	if hasIFMA {
		return maxLaneCount
	}
	return avx2LaneCount
}

func init() {
	if cpu.X86.HasAVX2 {
		selected = vectorised{}
	}
}

// The kernels are selected by a branch, because an indirect call would move
// their arguments to the heap.

func multiplyVectors(product, x, y *vector) {
	if hasIFMA {
		multiplyVectorsIFMA(product, x, y)
	} else {
		multiplyVectorsAVX2(product, x, y)
	}
}

func addAndSubtractVectors(sum, difference, x, y *vector) {
	if hasIFMA {
		addAndSubtractVectorsIFMA(sum, difference, x, y)
	} else {
		addAndSubtractVectorsAVX2(sum, difference, x, y)
	}
}

// runLadders leaves the results in x2 and z2. swaps is indexed by word and lane.
func runLadders(state *ladderState, swaps *[4][maxLaneCount]uint64) {
	if hasIFMA {
		runLaddersIFMA(state, swaps)
	} else {
		runLaddersAVX2(state, swaps)
	}
}

// addPoints may overwrite addend.
func addPoints(sum *pointVector, addend *addendVector) {
	if hasIFMA {
		addPointsIFMA(sum, addend)
	} else {
		addPointsAVX2(sum, addend)
	}
}

// selectAddends sets lane i to entry digits[i] of windows[i/lanesPerWindow], in
// constant time. lanesPerWindow must be a power of two, at most laneCount.
func selectAddends(addend *addendVector, windows []tableWindow, digits []byte, lanesPerWindow int) {
	if hasIFMA {
		selectAddendsIFMA(addend, windows, digits, lanesPerWindow)
	} else {
		selectAddendsAVX2(addend, windows, digits, lanesPerWindow)
	}
}

// A packed point has (X, Y, Z, T) in its first four lanes, and a packed addend
// has (X + Y, X - Y, 2*Z, 2*d*T).

// doublePackedPoint doubles point count times. count must be positive.
func doublePackedPoint(point *vector, count int) {
	if hasIFMA {
		doublePackedPointIFMA(point, count)
	} else {
		doublePackedPointAVX2(point, count)
	}
}

func addPackedPoint(point, addend *vector) {
	if hasIFMA {
		addPackedPointIFMA(point, addend)
	} else {
		addPackedPointAVX2(point, addend)
	}
}

// preparePackedAddend takes the factors (1, 1, 2, 2*d).
func preparePackedAddend(addend, point, factors *vector) {
	if hasIFMA {
		preparePackedAddendIFMA(addend, point, factors)
	} else {
		preparePackedAddendAVX2(addend, point, factors)
	}
}

//go:noescape
func multiplyVectorsIFMA(product, x, y *vector)

//go:noescape
func addAndSubtractVectorsIFMA(sum, difference, x, y *vector)

//go:noescape
func runLaddersIFMA(state *ladderState, swaps *[4][maxLaneCount]uint64)

//go:noescape
func addPointsIFMA(sum *pointVector, addend *addendVector)

//go:noescape
func selectAddendsIFMA(addend *addendVector, windows []tableWindow, digits []byte, lanesPerWindow int)

//go:noescape
func doublePackedPointIFMA(point *vector, count int)

//go:noescape
func addPackedPointIFMA(point, addend *vector)

//go:noescape
func preparePackedAddendIFMA(addend, point, factors *vector)
