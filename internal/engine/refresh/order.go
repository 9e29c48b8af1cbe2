package refresh

import (
	"bytes"
	"cmp"
	"slices"
)

// buildQueue lists the leaves that this device will start. Within a rank the order is by ID, which mixes sizes and
// methods, so that downloads overlap uploads. See journal/quotas.md. The hedges follow.
func (s *Scheduler) buildQueue() {
	s.queue, s.isQueueOutdated = nil, false
	var hedges []*leaf
	for id, l := range s.leaves {
		switch {
		case s.running[id] != nil:
		case s.isDue(l):
			s.queue = append(s.queue, l)
		case s.canHedge(l):
			hedges = append(hedges, l)
		}
	}
	slices.SortFunc(s.queue, func(a, b *leaf) int {
		return cmp.Or(cmp.Compare(s.getRank(a), s.getRank(b)), bytes.Compare(a.ID[:], b.ID[:]))
	})
	slices.SortFunc(hedges, func(a, b *leaf) int {
		return cmp.Or(cmp.Compare(a.MemberCount, b.MemberCount), bytes.Compare(a.ID[:], b.ID[:]))
	})
	s.queue = append(s.queue, hedges...)
}

// isDue reports whether this device should refresh l itself.
func (s *Scheduler) isDue(l *leaf) bool {
	return l.isStale(s.ownCount) && (l.isAssigned || l.MemberCount == 1 || s.hasTakenOver || s.Config.DisableReplacement)
}

// getRank puts a group with a waiting sender first. A thief can create groups at will, so those of a revoked device
// come last.
func (s *Scheduler) getRank(l *leaf) int {
	switch {
	case l.hasWaitingSender:
		return 0
	case slices.Contains(s.revokedTags, l.CreatorTag):
		return 2
	}
	return 1
}
