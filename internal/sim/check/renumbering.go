package check

import (
	"slices"

	"korvel.example/korvel/internal/sim/history"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

// renumberSequence returns the number, from 1, of the last record of the final log at or before sequence.
// isLost reports that no record has that sequence. g may be nil.
func (g *group) renumberSequence(sequence uint64) (number uint64, isLost bool) {
	if g == nil {
		return 0, true
	}
	number, end := sequence, uint64(len(g.Records))
	for _, jump := range slices.Backward(g.Jumps) {
		if sequence >= jump.Sequence {
			number = jump.Index + 1 + sequence - jump.Sequence
			break
		}
		end = jump.Index
	}
	return min(number, end), number > end
}

// renumberSpans drops the spans of which the final log has nothing.
func (g *group) renumberSpans(spans []*history.Span) []*history.Span {
	return slices.DeleteFunc(spans, func(span *history.Span) bool {
		first, isLost := g.renumberSequence(span.First)
		if isLost {
			first++
		}
		span.First = first
		span.Last, _ = g.renumberSequence(span.Last)
		return span.First > span.Last
	})
}

// renumberStreams must precede renumberEntries, because it counts the lost messages that devices observed.
func (c *checker) renumberStreams() {
	lostMessages := map[uint64][]uint64{}
	for _, o := range c.history.Observations {
		if _, isLost := c.groups[o.Group].renumberSequence(o.Sequence); isLost && o.Kind == korvelv1.Record_MESSAGE {
			lostMessages[o.Group] = append(lostMessages[o.Group], o.Sequence)
		}
	}
	for group, sequences := range lostMessages {
		slices.Sort(sequences)
		lostMessages[group] = slices.Compact(sequences)
	}
	for _, stream := range c.history.Streams {
		g, lost := c.groups[stream.Group], lostMessages[stream.Group]
		for _, run := range stream.Runs {
			start, _ := slices.BinarySearch(lost, run.First)
			end, _ := slices.BinarySearch(lost, run.Last+1)
			run.Count -= uint64(end - start)
		}
		stream.Runs, stream.Gaps = g.renumberSpans(stream.Runs), g.renumberSpans(stream.Gaps)
		stream.Sequence = g.renumberOrClear(stream.Sequence)
	}
}

// renumberOrClear returns zero for a lost sequence.
func (g *group) renumberOrClear(sequence uint64) uint64 {
	if number, isLost := g.renumberSequence(sequence); !isLost {
		return number
	}
	return 0
}

func (c *checker) renumberEntries() {
	c.history.Observations = slices.DeleteFunc(c.history.Observations, func(o *history.Observation) bool {
		g := c.groups[o.Group]
		number, isLost := g.renumberSequence(o.Sequence)
		// Only the records before a RESTORE record, or a whole group, can be lost.
		if isLost && g != nil && number == uint64(len(g.Records)) {
			return false
		}
		o.Sequence = number
		return isLost
	})
	for _, push := range c.history.Pushes {
		push.Sequence, _ = c.groups[push.Group].renumberSequence(push.Sequence)
	}
	for _, g := range c.groups {
		g.ProbeSequence = g.renumberOrClear(g.ProbeSequence)
	}
	for key, exposure := range c.exposures {
		// Only this partition uses the exposures of its groups.
		if g := c.groups[key.group]; g != nil {
			exposure.ControlSequence = g.renumberOrClear(exposure.ControlSequence)
			for index, sequence := range exposure.DecryptedSequences {
				exposure.DecryptedSequences[index] = g.renumberOrClear(sequence)
			}
		}
	}
}
