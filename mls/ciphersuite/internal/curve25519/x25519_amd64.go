//go:build !purego

package curve25519

import (
	"slices"

	"filippo.io/edwards25519/field"
)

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
	results := slices.Grow(make([]fraction, 0, maxLaneCount), len(out))
	for start := 0; start < len(out); start += laneCount {
		switch batch := scalars[start:min(start+laneCount, len(out))]; {
		case hasIFMA && len(batch) <= maxPackedLadderCount:
			results = appendPackedProducts(results, batch, points[start:])
		case len(batch) <= maxScalarLadderCount:
			portable{}.computeSharedSecrets(out[start:], batch, points[start:])
		default:
			results = appendLaneProducts(results, batch, points[start:])
		}
	}
	encodeQuotients(out, results)
}

// appendPackedProducts runs one ladder after another.
func appendPackedProducts(dst []fraction, scalars, points [][]byte) []fraction {
	for i, scalar := range scalars {
		state, factors, swaps := vector{{1, 0, 0, 1}}, ones, computeSwaps(scalar)
		state.setLane(2, points[i])
		factors.setLane(3, points[i])
		runPackedLadder(&state, &factors, &swaps)
		dst = append(dst, fraction{state.getLane(0), state.getLane(1)})
	}
	return dst
}

// appendLaneProducts runs one ladder in each lane.
func appendLaneProducts(dst []fraction, scalars, points [][]byte) []fraction {
	state := ladderState{x2: ones, z3: ones}
	var swaps [4][maxLaneCount]uint64
	for lane, scalar := range scalars {
		state.x1.setLane(lane, points[lane])
		for i, word := range computeSwaps(scalar) {
			swaps[i][lane] = word
		}
	}
	state.x3 = state.x1
	runLadders(&state, &swaps)
	return appendFractions(dst, &state.x2, &state.z2, len(scalars))
}

func (vectorised) derivePublicKeys(out, scalars [][]byte) {
	encodeQuotients(out, appendBaseProducts(make([]fraction, 0, maxLaneCount), scalars))
}

// matchPublicKeys multiplies each point by the denominator, which saves the inversion.
func (vectorised) matchPublicKeys(scalars, points [][]byte) bool {
	isEqual := 1
	for i, product := range appendBaseProducts(make([]fraction, 0, maxLaneCount), scalars) {
		point, err := new(field.Element).SetBytes(points[i])
		if err != nil {
			return false
		}
		isEqual &= product.numerator.Equal(point.Multiply(point, &product.denominator))
	}
	return isEqual == 1
}

// appendBaseProducts multiplies on the equivalent Edwards curve, where a table
// applies, and maps the result to u = (1 + y) / (1 - y).
func appendBaseProducts(dst []fraction, scalars [][]byte) []fraction {
	dst = slices.Grow(dst, len(scalars))
	for batch := range slices.Chunk(scalars, laneCount) {
		var clamped [maxLaneCount][Size]byte
		for lane, scalar := range batch {
			clamped[lane] = clampScalar(scalar)
		}
		products := multiplyBase(clamped[:len(batch)])
		addAndSubtractVectors(&products.x, &products.t, &products.z, &products.y)
		dst = appendFractions(dst, &products.x, &products.t, len(batch))
	}
	return dst
}
