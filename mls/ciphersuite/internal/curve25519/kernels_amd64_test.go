//go:build !purego

package curve25519

import (
	"math/big"
	"math/rand/v2"
	"slices"
	"testing"
)

// TestAVX2Kernels repeats the tests with the kernels that IFMA would otherwise hide.
func TestAVX2Kernels(t *testing.T) {
	if !hasIFMA {
		t.Skip("without IFMA, the other tests cover the AVX2 kernels")
	}
	hasIFMA, laneCount = false, avx2LaneCount
	defer func() { hasIFMA, laneCount = true, maxLaneCount }()
	t.Run("X25519", TestX25519MatchesStandardLibrary)
	t.Run("Ed25519", TestEd25519MatchesStandardLibrary)
	t.Run("Field", TestFieldKernelsAtLimbBounds)
}

// Random scalars and points almost never produce the largest limbs that a kernel must accept.
func TestFieldKernelsAtLimbBounds(t *testing.T) {
	if selected != (vectorised{}) {
		t.Skip("the processor has no AVX2")
	}
	const maxCarriedLimb = 1<<limbBits + 1<<18 - 1
	limbs := []uint64{0, 1, 1<<26 - 1, limbMask - 18, limbMask, limbMask, limbMask + 1, maxCarriedLimb}
	prime := new(big.Int).Sub(new(big.Int).Lsh(big.NewInt(1), 255), big.NewInt(19))
	convertLane := func(v *vector, lane int) *big.Int {
		value := new(big.Int)
		for _, limb := range slices.Backward(v[:]) {
			if limb[lane] > maxCarriedLimb {
				t.Fatalf("limb %#x is not carried", limb[lane])
			}
			value.Add(value.Lsh(value, limbBits), new(big.Int).SetUint64(limb[lane]))
		}
		return value.Mod(value, prime)
	}
	random := rand.New(rand.NewPCG(3, 3))
	for range 5000 {
		var x, y, product, square, sum, difference vector
		candidates := limbs[random.IntN(len(limbs)):]
		for limb := range limbCount {
			for lane := range laneCount {
				x[limb][lane], y[limb][lane] = candidates[random.IntN(len(candidates))], limbs[random.IntN(len(limbs))]
			}
		}
		multiplyVectors(&product, &x, &y)
		squareVector(&square, &x, 1)
		addAndSubtractVectors(&sum, &difference, &y, &x)
		for lane := range laneCount {
			a, b := convertLane(&x, lane), convertLane(&y, lane)
			for result, expected := range map[*vector]*big.Int{
				&product: new(big.Int).Mul(a, b), &square: new(big.Int).Mul(a, a), &sum: new(big.Int).Add(b, a), &difference: new(big.Int).Sub(b, a), &x: a,
			} {
				element := result.getLane(lane)
				encoded := element.Bytes()
				slices.Reverse(encoded)
				if expected.Mod(expected, prime); convertLane(result, lane).Cmp(expected) != 0 || new(big.Int).SetBytes(encoded).Cmp(expected) != 0 {
					t.Fatalf("operands %x and %x give %x, expected %x", a, b, encoded, expected)
				}
			}
		}
	}
}
