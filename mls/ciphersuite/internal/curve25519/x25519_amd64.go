//go:build !purego

package curve25519

import "slices"

// Up to this many packed or scalar ladders take less time than one ladder in all lanes.
const (
	maxPackedLadderCount = 3
	maxScalarLadderCount = 2
)

// ladderState holds the variables of RFC 7748 section 5 for one ladder in each lane.
type ladderState struct{ x1, x2, z2, x3, z3 vector }

// runPackedLadder runs one ladder and needs IFMA. The lanes of state are (x2, z2, x3, z3), and
// those of factors are (1, 1, 1, x1).
//
//go:noescape
func runPackedLadder(state, factors *vector, swaps *[4]uint64)

func clampScalar(scalar []byte) [Size]byte {
	clamped := [Size]byte(scalar)
	clamped[0] &= 248
	clamped[Size-1] = clamped[Size-1]&127 | 64
	return clamped
}

// computeSwaps returns k XOR k>>1 for the clamped scalar k. Bit t says whether
// step t swaps the two points. k is even, so no swap follows the last step.
func computeSwaps(scalar []byte) [4]uint64 {
	clamped := clampScalar(scalar)
	k := decodeWords(clamped[:])
	return [4]uint64{k[0] ^ k[0]>>1 ^ k[1]<<63, k[1] ^ k[1]>>1 ^ k[2]<<63, k[2] ^ k[2]>>1 ^ k[3]<<63, k[3] ^ k[3]>>1}
}

func (vectorised) computeSharedSecrets(out, scalars, points [][]byte) {
	for results := range slices.Chunk(out, laneCount) {
		switch {
		case hasIFMA && len(results) <= maxPackedLadderCount:
			multiplyPointsInSequence(results, scalars, points)
		case len(results) <= maxScalarLadderCount:
			portable{}.computeSharedSecrets(results, scalars[:len(results)], points)
		default:
			multiplyPointsInLanes(results, scalars, points)
		}
		scalars, points = scalars[len(results):], points[len(results):]
	}
}

func multiplyPointsInSequence(out, scalars, points [][]byte) {
	var numerators, denominators vector
	for lane := range out {
		state, factors, swaps := vector{{1, 0, 0, 1}}, ones, computeSwaps(scalars[lane])
		state.setLane(2, points[lane])
		factors.setLane(3, points[lane])
		runPackedLadder(&state, &factors, &swaps)
		for limb := range state {
			numerators[limb][lane], denominators[limb][lane] = state[limb][0], state[limb][1]
		}
	}
	encodeQuotients(out, &numerators, &denominators)
}

func multiplyPointsInLanes(out, scalars, points [][]byte) {
	state := ladderState{x2: ones, z3: ones}
	var swaps [4][maxLaneCount]uint64
	for lane := range out {
		state.x1.setLane(lane, points[lane])
		for i, word := range computeSwaps(scalars[lane]) {
			swaps[i][lane] = word
		}
	}
	state.x3 = state.x1
	runLadders(&state, &swaps)
	encodeQuotients(out, &state.x2, &state.z2)
}

// derivePublicKeys multiplies on the equivalent Edwards curve, where a table
// applies, and maps the result to u = (1 + y) / (1 - y).
func (vectorised) derivePublicKeys(out, scalars [][]byte) {
	for results := range slices.Chunk(out, laneCount) {
		var clamped [maxLaneCount][Size]byte
		for lane := range results {
			clamped[lane] = clampScalar(scalars[lane])
		}
		products := multiplyBase(clamped[:len(results)])
		var numerator, denominator vector
		addAndSubtractVectors(&numerator, &denominator, &products.z, &products.y)
		encodeQuotients(results, &numerator, &denominator)
		scalars = scalars[len(results):]
	}
}
