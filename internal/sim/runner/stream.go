package runner

import "korvel.example/korvel/internal/sim/history"

// stream records what one device's application has received of one group. A worker has millions, so a stream
// with a single run is one small object.
type stream struct {
	// first, last and count describe the open run.
	first, last, count uint64
	// entry is nil until a run has ended.
	entry *history.Stream
}

func (s *stream) addDelivery(sequence uint64) {
	if s.count > 0 && sequence <= s.last {
		s.endRun()
	}
	if s.count == 0 {
		s.first = sequence
	}
	s.last = sequence
	s.count++
}

// endRun returns the history entry with all runs. The messages before the next delivery are not claimed as delivered.
func (s *stream) endRun() *history.Stream {
	if s.entry == nil {
		s.entry = &history.Stream{}
	}
	if s.count > 0 {
		s.entry.Runs = append(s.entry.Runs, &history.Span{First: s.first, Last: s.last, Count: s.count})
		s.count = 0
	}
	return s.entry
}

// countDeliveries accepts a nil stream.
func (s *stream) countDeliveries() uint64 {
	if s == nil {
		return 0
	}
	count := s.count
	for _, run := range s.entry.GetRuns() {
		count += run.Count
	}
	return count
}
