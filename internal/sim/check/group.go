package check

import (
	"slices"

	"korvel.example/korvel/internal/sim/history"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

// group is a final log with its indexes.
type group struct {
	*history.GroupLog
	messageSequences []uint64
	commitSequences  []uint64
	leavesByUser     map[uint32][]*history.LeafChange
	attemptsByDigest map[uint64][]*history.Attempt
	authenticators   map[uint64]uint64  // by epoch
	earliestAppends  map[uint32][]int64 // by worker, then by record index
}

func newGroup(log *history.GroupLog) *group {
	g := &group{
		GroupLog: log, leavesByUser: map[uint32][]*history.LeafChange{}, attemptsByDigest: map[uint64][]*history.Attempt{},
		authenticators: map[uint64]uint64{}, earliestAppends: map[uint32][]int64{},
	}
	for index, record := range log.Records {
		switch record.Kind {
		case korvelv1.Record_MESSAGE:
			g.messageSequences = append(g.messageSequences, uint64(index+1))
		case korvelv1.Record_COMMIT:
			g.commitSequences = append(g.commitSequences, uint64(index+1))
		}
	}
	for _, leaf := range log.Leaves {
		g.leavesByUser[leaf.User] = append(g.leavesByUser[leaf.User], leaf)
	}
	return g
}

// getRecord returns nil if g is nil or has no record at sequence.
func (g *group) getRecord(sequence uint64) *history.Record {
	if g == nil || sequence == 0 || sequence > uint64(len(g.Records)) {
		return nil
	}
	return g.Records[sequence-1]
}

// listMessages returns the sequences of the messages in [first, last].
func (g *group) listMessages(first, last uint64) []uint64 {
	if g == nil {
		return nil
	}
	start, _ := slices.BinarySearch(g.messageSequences, first)
	end, found := slices.BinarySearch(g.messageSequences, last)
	if found {
		end++
	}
	return g.messageSequences[start:max(start, end)]
}

// listMemberships returns the spans from each join of user to its removal or the head of the log. An
// eviction ends no span, because P7 covers evicted users.
func (g *group) listMemberships(user uint32) (spans []*history.Span) {
	isMember := false
	for _, leaf := range g.leavesByUser[user] {
		if leaf.Cause == history.LeafChange_EVICTION {
			continue
		} else if leaf.Removed && isMember {
			spans[len(spans)-1].Last = leaf.Sequence
		} else if !leaf.Removed && !isMember {
			spans = append(spans, &history.Span{First: leaf.Sequence, Last: uint64(len(g.Records))})
		}
		isMember = !leaf.Removed
	}
	return spans
}

func (g *group) isMember(user uint32) bool {
	leaves := g.leavesByUser[user]
	return len(leaves) > 0 && !leaves[len(leaves)-1].Removed
}

// isAddedAt reports whether the commit at sequence has an Add of user.
func (g *group) isAddedAt(user uint32, sequence uint64) bool {
	return slices.ContainsFunc(g.leavesByUser[user], func(leaf *history.LeafChange) bool {
		return leaf.Sequence == sequence && leaf.Cause == history.LeafChange_ADD
	})
}

// getEarliestAppend returns a time on worker's clock before which the record at sequence cannot
// have been in the log: the latest first transmission of it or of any record before it.
func (c *checker) getEarliestAppend(g *group, sequence uint64, worker uint32) int64 {
	if g.getRecord(sequence) == nil {
		return 0
	}
	if g.earliestAppends[worker] == nil {
		var bound int64
		for _, record := range g.Records {
			var firstStart int64
			for _, attempt := range g.attemptsByDigest[record.Digest] {
				if start := c.getEarliestStart(attempt, worker); firstStart == 0 || start < firstStart {
					firstStart = start
				}
			}
			bound = max(bound, firstStart)
			g.earliestAppends[worker] = append(g.earliestAppends[worker], bound)
		}
	}
	return g.earliestAppends[worker][sequence-1]
}
