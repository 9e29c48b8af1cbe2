//go:build !purego

package curve25519

import (
	"math/bits"
	"slices"
	"sync"

	"filippo.io/edwards25519"
	"filippo.io/edwards25519/field"
)

const (
	windowBits  = 4
	windowCount = 8 * Size / windowBits
	digitCount  = 1 << windowBits
)

// pointVector holds one Edwards point for each lane, in extended coordinates.
type pointVector struct{ x, y, z, t vector }

// addendVector holds y + x, y - x and 2*d*x*y of one affine point for each lane.
type addendVector [3]vector

// tableWindow holds the addends of digit * 16^window * B, indexed by
// coordinate, limb and digit. Without IFMA, each half of a limb takes 32 bits.
type tableWindow [3][limbCount][digitCount]uint64

// twiceD holds 2*d = -2 * 121665 / 121666 in every lane.
var twiceD = func() vector {
	d := new(field.Element).One()
	return newUniformVector(d.Negate(d.Mult32(d.Invert(d.Mult32(d, 121666)), 2*121665)))
}()

// pointTable holds the multiples of one point in 120 KiB.
type pointTable [windowCount]tableWindow

var loadBaseTable = sync.OnceValue(func() *pointTable { return buildPointTable(edwards25519.NewGeneratorPoint()) })

func buildPointTable(point *edwards25519.Point) *pointTable {
	multiples, inverses := make([]edwards25519.Point, windowCount*digitCount), make([]fraction, windowCount*digitCount)
	for window := range slices.Chunk(multiples, digitCount) {
		multiple := edwards25519.NewIdentityPoint()
		for digit := range window {
			window[digit].Set(multiple)
			multiple.Add(multiple, point)
		}
		point = multiple
	}
	for i := range multiples {
		_, _, z, _ := multiples[i].ExtendedCoordinates()
		inverses[i] = fraction{*new(field.Element).One(), *z}
	}
	divideFractions(inverses)
	table := new(pointTable)
	for i := 0; i < len(multiples); i += laneCount {
		table[i/digitCount].storePoints(i%digitCount, multiples[i:], inverses[i:])
	}
	return table
}

// storePoints stores laneCount points. The numerators of inverses hold 1 / z.
func (w *tableWindow) storePoints(firstDigit int, points []edwards25519.Point, inverses []fraction) {
	var p pointVector
	var inverse vector
	for lane := range laneCount {
		x, y, _, t := points[lane].ExtendedCoordinates()
		p.x.setLane(lane, x.Bytes())
		p.y.setLane(lane, y.Bytes())
		p.t.setLane(lane, t.Bytes())
		inverse.setLane(lane, inverses[lane].numerator.Bytes())
	}
	for coordinate, term := range p.computeAddend() {
		multiplyVectors(&term, &term, &inverse)
		for limb := range term {
			for i, half := range term[limb] {
				w[coordinate][limb][firstDigit+i%laneCount] |= half << (i / laneCount * 32)
			}
		}
	}
}

// computeAddend returns the addend of p, multiplied by p.z.
func (p *pointVector) computeAddend() (addend addendVector) {
	addAndSubtractVectors(&addend[0], &addend[1], &p.y, &p.x)
	multiplyVectors(&addend[2], &p.t, &twiceD)
	return addend
}

// multiplyBase returns scalars[i] * B in lane i, in constant time. Fewer than
// laneCount scalars are split over the idle lanes, whose sums are added at the end.
func multiplyBase(scalars [][Size]byte) pointVector {
	table, lanesPerWindow := loadBaseTable(), 1<<bits.Len(uint(len(scalars)-1))
	var digits [windowCount * maxLaneCount]byte
	for lane := range scalars {
		for i, value := range &scalars[lane] {
			digits[2*i*lanesPerWindow+lane] = value % digitCount
			digits[(2*i+1)*lanesPerWindow+lane] = value / digitCount
		}
	}
	sum, addend := new(aligned[pointVector]).getValue(), new(aligned[addendVector]).getValue()
	sum.y, sum.z = ones, ones
	for window := 0; window < windowCount; window += laneCount / lanesPerWindow {
		selectAddends(addend, table[window:], digits[window*lanesPerWindow:], lanesPerWindow)
		addPoints(sum, addend)
	}
	for distance := laneCount / 2; distance >= lanesPerWindow; distance /= 2 {
		upper := pointVector{
			sum.x.shiftLanes(distance), sum.y.shiftLanes(distance), sum.z.shiftLanes(distance),
			sum.t.shiftLanes(distance),
		}
		// The general addition differs from the affine one only in D = 2 * Z1 * Z2.
		*addend = upper.computeAddend()
		multiplyVectors(&sum.z, &sum.z, &upper.z)
		addPoints(sum, addend)
	}
	return *sum
}
