package refresh

// A revocation takes as long as its slowest invited member. The device that has reported the theft therefore races
// them: it sends one hedged commit to each group whose log it has, the smallest first. A hedge that loses to a
// Replacement keeps its slots of windowHedge, which bounds the wasted work where the members are faster. One that loses to
// another commit gets a turn, and continues as an ordinary refresh. See journal/replacement.md and journal/lost-hedges.md.

// canHedge reports whether l, which is not due, may get a hedged commit.
func (s *Scheduler) canHedge(l *leaf) bool {
	return s.hedgeCount == s.ownCount && l.isStale(s.ownCount) && l.hedgedCount < s.ownCount &&
		l.State == StateActive && l.ReceivedSequence >= l.HeadSequence
}

// tryStartHedge is tryStartLeaf for a leaf that is not due.
func (s *Scheduler) tryStartHedge(l *leaf) bool {
	if !s.canHedge(l) {
		return true
	} else if s.windows[windowHedge]+s.lostHedgeSlots >= windowSizes[windowHedge] {
		return false
	}
	l.refresh, l.hedgedCount = refresh{targetCount: s.ownCount, isHedge: true}, s.ownCount
	s.acquireSlots(l, windowUnsent, windowHedge)
	s.startAttempt(l)
	return true
}

// endHedge continues with an ordinary attempt only if l has become due.
func (s *Scheduler) endHedge(l *leaf, outcome Outcome) {
	if outcome != OutcomeChanged {
		s.lostHedgeSlots += l.countWeightedSlots()
	}
	hasWaitingSender := l.hasWaitingSender
	s.finishRefresh(l)
	if l.isStale(s.ownCount) {
		l.hasWaitingSender = hasWaitingSender
		s.isQueueOutdated = s.isQueueOutdated || s.isDue(l)
		s.expediteLeaf(l)
	}
}
