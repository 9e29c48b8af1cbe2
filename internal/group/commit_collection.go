package group

import "time"

// A group accepts one commit for each turnaround of a device. When more leaf updates wait, a
// commitQueue collects them as proposals for one commit.

// startCollection asks every waiting leaf update for a proposal, if there are many and next is one of them.
func (q *commitQueue) startCollection(next *waiter, now time.Time) {
	if !next.canJoinCollection() || next.collectionCount >= q.maxCollections {
		return
	}
	var candidates []*waiter
	for _, w := range q.waiters {
		if w.canJoinCollection() {
			candidates = append(candidates, w)
		}
	}
	if max(len(candidates), next.StaleLeafCount) <= q.serialCount+q.memberCount/q.membersPerSerial {
		return
	}
	for _, w := range candidates {
		w.requestProposal()
	}
	q.collectionEnd, q.expectedCount = now.Add(computeReservationTerm(q.memberCount, 0)), next.StaleLeafCount
	q.version++
	if q.findFirst(func(w *waiter) bool { return w.Proposal != nil }) != nil {
		q.limitCollection(now)
	}
}

func (w *waiter) requestProposal() {
	if w.Proposal == nil && !w.owesProposal {
		w.owesProposal = true
		w.collectionCount++
	}
}

// joinCollection takes a request of w that arrives during a collection.
func (q *commitQueue) joinCollection(w *waiter, now time.Time) {
	switch {
	case w.Proposal != nil:
		w.owesProposal = false
		q.limitCollection(now)
	case w.owesProposal && (w.IsCurrent || !w.CanPropose):
		w.owesProposal, w.hasDeclined = false, true
	case w.canJoinCollection():
		w.requestProposal()
	}
}

// limitCollection bounds the time for which a proposal that exists now waits for the others.
func (q *commitQueue) limitCollection(now time.Time) {
	missedCount := 0
	for _, w := range q.waiters {
		if w.owesProposal {
			missedCount = max(missedCount, w.collectionCount-1)
		}
	}
	duration := max(baseCollectionTime<<min(missedCount, maxCollectionDoublings),
		min(collectionTimePerLeaf*time.Duration(q.expectedCount), maxCollectionTime))
	if end := now.Add(duration); end.Before(q.collectionEnd) {
		q.collectionEnd = end
		q.version++
	}
}

func (q *commitQueue) lacksProposals() bool {
	proposalCount := 0
	for _, w := range q.waiters {
		if w.owesProposal {
			return true
		} else if w.Proposal != nil {
			proposalCount++
		}
	}
	return proposalCount < q.expectedCount
}

// finishCollection returns the first waiter with a proposal, or else fallback.
func (q *commitQueue) finishCollection(fallback *waiter) *waiter {
	q.collectionEnd = time.Time{}
	for _, w := range q.waiters {
		w.owesProposal = false
	}
	next := q.findFirst(func(w *waiter) bool { return w.requestCount > 0 && w.Proposal != nil })
	if next == nil {
		return fallback
	}
	next.turnCount = max(next.turnCount, q.sharedTurnCount) // Any other commit would void the proposals.
	return next
}
