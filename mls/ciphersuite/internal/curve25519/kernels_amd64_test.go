//go:build !purego

package curve25519

import (
	"math/big"
	"math/rand/v2"
	"os"
	"os/exec"
	"slices"
	"testing"
)

// TestAVX2Kernels repeats the tests with the kernels that IFMA would otherwise hide.
func TestAVX2Kernels(t *testing.T) {
	if !hasIFMA {
		t.Skip("without IFMA, the other tests cover the AVX2 kernels")
	}
	command := exec.CommandContext(t.Context(), os.Args[0], "-test.run=MatchesStandardLibrary|TestFieldKernels")
	command.Env = append(os.Environ(), "GODEBUG=cpu.avx512f=off")
	if output, err := command.CombinedOutput(); err != nil {
		t.Fatalf("%v\n%s", err, output)
	}
}

// generateBoundaryVector returns limbs near the given multiple of the largest carried value.
func generateBoundaryVector(random *rand.Rand, magnitude uint64) (v vector) {
	firstCandidate := random.IntN(7)
	for limb := range v {
		for i := range v[limb] {
			mask := getLimbMask(i)
			candidates := []uint64{0, 1, mask - 18, mask, mask, mask + 1, magnitude * (mask + carrySlack)}[firstCandidate:]
			v[limb][i] = candidates[random.IntN(len(candidates))]
		}
	}
	return v
}

// carrySlack is how far a carried limb may exceed its mask.
const carrySlack = 1 << 18

func getLimbMask(index int) uint64 {
	if hasIFMA {
		return limbMask
	}
	return 1<<(lowerHalfBits-index/avx2LaneCount) - 1
}

func convertLane(v *vector, lane int) *big.Int {
	value, limbs := new(big.Int), v.getLimbs(lane)
	for _, limb := range slices.Backward(limbs[:]) {
		value.Add(value.Lsh(value, limbBits), new(big.Int).SetUint64(limb))
	}
	return value
}

func checkKernelResult(t *testing.T, result *vector, magnitude uint64, x, y *vector, compute func(result, x, y *big.Int) *big.Int) {
	t.Helper()
	for limb := range result {
		for i, value := range result[limb] {
			if value > magnitude*(getLimbMask(i)+carrySlack) {
				t.Fatalf("limb %#x exceeds magnitude %d", value, magnitude)
			}
		}
	}
	prime := new(big.Int).Sub(new(big.Int).Lsh(big.NewInt(1), 255), big.NewInt(19))
	for lane := range laneCount {
		element, expected := result.getLane(lane), compute(new(big.Int), convertLane(x, lane), convertLane(y, lane))
		encoded := element.Bytes()
		slices.Reverse(encoded)
		if new(big.Int).SetBytes(encoded).Cmp(expected.Mod(expected, prime)) != 0 {
			t.Fatalf("operands %x and %x give %x, expected %x", convertLane(x, lane), convertLane(y, lane), encoded, expected)
		}
	}
}

// Random scalars and points almost never produce the largest limbs that a kernel must accept.
func TestFieldKernelsAtLimbBounds(t *testing.T) {
	if selected != (vectorised{}) {
		t.Skip("the processor has no AVX2")
	}
	var firstMagnitude, secondMagnitude uint64 = 4, 3
	if hasIFMA {
		firstMagnitude, secondMagnitude = 1, 1
	}
	random := rand.New(rand.NewPCG(3, 3))
	for range 5000 {
		var product, sum, difference vector
		x, y := generateBoundaryVector(random, firstMagnitude), generateBoundaryVector(random, secondMagnitude)
		multiplyVectors(&product, &x, &y)
		checkKernelResult(t, &product, 1, &x, &y, (*big.Int).Mul)
		if !hasIFMA {
			squareVectorAVX2(&product, &y)
			checkKernelResult(t, &product, 1, &y, &y, (*big.Int).Mul)
		}
		x, y = generateBoundaryVector(random, 1), generateBoundaryVector(random, 1)
		addAndSubtractVectors(&sum, &difference, &x, &y)
		checkKernelResult(t, &sum, secondMagnitude, &x, &y, (*big.Int).Add)
		checkKernelResult(t, &difference, secondMagnitude, &x, &y, (*big.Int).Sub)
	}
}
