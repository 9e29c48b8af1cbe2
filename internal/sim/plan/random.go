package plan

import (
	"math"
	"math/rand/v2"
	"sort"

	"github.com/cespare/xxhash/v2"

	"korvel.example/korvel/internal/sim/workload"
)

// NewRandom returns the seeded generator named by purpose and index.
func (p *Plan) NewRandom(purpose string, index int) *rand.Rand {
	return rand.New(rand.NewPCG(uint64(p.Workload.Seed), xxhash.Sum64String(purpose)+uint64(index)))
}

// weightedChoice holds cumulative weights.
type weightedChoice []float64

func newWeightedChoice(count int, getWeight func(index int) float64) weightedChoice {
	cumulative, total := make(weightedChoice, count), 0.0
	for index := range cumulative {
		total += getWeight(index)
		cumulative[index] = total
	}
	return cumulative
}

func (c weightedChoice) getTotal() float64 { return c[len(c)-1] }

func (c weightedChoice) drawIndex(random *rand.Rand) int {
	target := random.Float64() * c.getTotal()
	return sort.Search(len(c)-1, func(index int) bool { return c[index] > target })
}

func drawLogUniform(random *rand.Rand, r workload.Range) int {
	return min(int(float64(r.Min)*math.Pow(float64(r.Max+1)/float64(r.Min), random.Float64())), r.Max)
}

// drawDistinct returns count distinct values of [first, end), by Floyd's algorithm.
func drawDistinct(random *rand.Rand, first, end, count int) []int32 {
	values, isTaken := make([]int32, 0, count), make(map[int]bool, count)
	for limit := end - count; limit < end; limit++ {
		value := first + random.IntN(limit+1-first)
		if isTaken[value] {
			value = limit
		}
		isTaken[value] = true
		values = append(values, int32(value))
	}
	return values
}
