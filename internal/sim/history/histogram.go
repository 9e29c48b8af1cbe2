package history

import (
	"maps"
	"math"
	"math/bits"
	"slices"
	"time"
)

// precisionBits is the number of leading bits that select a bucket: the error is at most 1/32.
const precisionBits = 6

// Add counts one duration.
func (h *Histogram) Add(duration time.Duration) {
	microseconds := max(duration.Microseconds(), 0)
	shift := max(bits.Len64(uint64(microseconds))-precisionBits, 0)
	h.addCount(int32(shift<<precisionBits)|int32(microseconds>>shift), 1)
	h.MaxMicroseconds = max(h.MaxMicroseconds, microseconds)
}

func (h *Histogram) addCount(bucket int32, count uint64) {
	if h.Counts == nil {
		h.Counts = map[int32]uint64{}
	}
	h.Counts[bucket] += count
}

// Merge adds the samples of other, which may be nil.
func (h *Histogram) Merge(other *Histogram) {
	for bucket, count := range other.GetCounts() {
		h.addCount(bucket, count)
	}
	h.MaxMicroseconds = max(h.MaxMicroseconds, other.GetMaxMicroseconds())
}

// CountSamples returns the number of durations added.
func (h *Histogram) CountSamples() (total uint64) {
	for _, count := range h.GetCounts() {
		total += count
	}
	return total
}

// CountAbove returns the number of samples whose bucket extends beyond limit.
func (h *Histogram) CountAbove(limit time.Duration) (total uint64) {
	for bucket, count := range h.GetCounts() {
		if h.computeUpperBound(bucket) > limit {
			total += count
		}
	}
	return total
}

func (h *Histogram) computeUpperBound(bucket int32) time.Duration {
	upperBound := int64(bucket&(1<<precisionBits-1)+1)<<(bucket>>precisionBits) - 1
	return time.Duration(min(upperBound, h.MaxMicroseconds)) * time.Microsecond
}

// ComputeQuantile returns an upper bound of the quantile at fraction, or 0 without samples.
func (h *Histogram) ComputeQuantile(fraction float64) time.Duration {
	remaining := int64(math.Ceil(fraction * float64(h.CountSamples())))
	for _, bucket := range slices.Sorted(maps.Keys(h.GetCounts())) {
		if remaining -= int64(h.Counts[bucket]); remaining <= 0 {
			return h.computeUpperBound(bucket)
		}
	}
	return 0
}

// NewSecond returns a Second without samples.
func NewSecond() *Second { return &Second{Acknowledgements: &Histogram{}, Deliveries: &Histogram{}} }

// NewSeconds returns one Second for each started second of duration.
func NewSeconds(duration time.Duration) (seconds []*Second) {
	for range (duration + time.Second - 1) / time.Second {
		seconds = append(seconds, NewSecond())
	}
	return seconds
}

// Merge adds the samples of other.
func (s *Second) Merge(other *Second) {
	s.Acknowledgements.Merge(other.Acknowledgements)
	s.Deliveries.Merge(other.Deliveries)
	for name, count := range other.ConnectionEvents {
		s.AddConnectionEvents(name, count)
	}
}

// AddConnectionEvents adds count to the counter of name.
func (s *Second) AddConnectionEvents(name string, count uint64) {
	if s.ConnectionEvents == nil {
		s.ConnectionEvents = map[string]uint64{}
	}
	s.ConnectionEvents[name] += count
}
