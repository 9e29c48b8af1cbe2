package group

import "time"

// A group accepts one commit for each turnaround of a device. When more leaf updates wait, a
// commitQueue collects them as proposals for one commit.

// startCollection asks every waiting leaf update for a proposal, if next is one of them, and many
// wait or next expects others.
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
	if next.StaleLeafCount <= 1 && len(candidates) <= q.serialCount+q.memberCount/q.membersPerSerial {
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
	if q.expectedCount > 1 { // The group stays sealed until its last refresh in any case.
		return
	}
	duration := baseCollectionTime
	for _, w := range q.waiters {
		if w.owesProposal {
			duration = max(duration, baseCollectionTime<<min(w.collectionCount-1, maxCollectionDoublings))
		}
	}
	if end := now.Add(duration); end.Before(q.collectionEnd) {
		q.collectionEnd = end
		q.version++
	}
}

func (q *commitQueue) countProposals() (count int) {
	for _, w := range q.waiters {
		if w.Proposal != nil {
			count++
		}
	}
	return count
}

func (q *commitQueue) lacksProposals() bool {
	return q.countProposals() < q.expectedCount || q.findFirst(func(w *waiter) bool { return w.owesProposal }) != nil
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
