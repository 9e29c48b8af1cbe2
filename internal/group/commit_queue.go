package group

import (
	"cmp"
	"slices"
	"time"

	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

// commitQueue is one class of a CommitScheduler. It has a holder, collects proposals, is suspended or has no request.
type commitQueue struct {
	*classPolicy
	version     uint64
	memberCount int
	waiters     []*waiter
	holder      *waiter
	// held has the proposals that this epoch's turns were given.
	held HeldProposals
	// collectionEnd is not zero while the queue waits for proposals.
	collectionEnd time.Time
	// suspensionEnd is not zero while an earlier class has a turn or a collection. The queue then starts neither.
	suspensionEnd time.Time
	// expectedCount is the number of proposals for which a collection waits, even if their users are not queued.
	expectedCount int
	// backlog is added to collectionEnd and to each turn.
	backlog time.Duration
}

// waiter is a user's position. Its Arrival is the latest, but keeps a Proposal until the epoch ends.
type waiter struct {
	Arrival
	// arrivalTime is that of the first request, and startTime the start of its operation.
	arrivalTime, startTime time.Time
	// requestCount is the number of the user's requests between Enter and Exit.
	requestCount int
	// deadline ends the holder's turn, and the position of another user without a request.
	deadline                                    time.Time
	turnCount, collectionCount, delegationCount int
	// owesProposal is set while a collection waits for the user.
	owesProposal bool
	// isLate is set from the expiry of an ordinary turn until the epoch ends.
	isLate bool
	// hasDeclined is set once the user has answered a collection with a commit.
	hasDeclined bool
	// isInvitationDue is set from the start of a delegation until a request polls.
	isInvitationDue bool
}

func (w *waiter) isDelegating() bool { return w.Delegates && w.Proposal != nil }

func (w *waiter) canJoinCollection() bool {
	return w.requestCount > 0 && w.CanPropose && !w.hasDeclined
}

func (q *commitQueue) isCollecting() bool { return !q.collectionEnd.IsZero() }

func (q *commitQueue) findFirst(matches func(*waiter) bool) *waiter {
	if index := slices.IndexFunc(q.waiters, matches); index >= 0 {
		return q.waiters[index]
	}
	return nil
}

func (q *commitQueue) findWaiter(user string) *waiter {
	return q.findFirst(func(w *waiter) bool { return w.User == user })
}

func (q *commitQueue) removeWaiters(matches func(*waiter) bool) {
	q.waiters = slices.DeleteFunc(q.waiters, matches)
	if q.holder != nil && matches(q.holder) {
		q.holder = nil
		q.version++
	}
}

func (q *commitQueue) endEpoch(isDone func(*waiter) bool) {
	q.removeWaiters(isDone)
	for _, w := range q.waiters {
		w.owesProposal, w.isLate, w.Proposal = false, false, nil
	}
	q.held, q.collectionEnd = nil, time.Time{}
	q.version++
}

func (q *commitQueue) insertWaiter(arrival Arrival, now time.Time) *waiter {
	w, index := &waiter{arrivalTime: now, startTime: now.Add(-arrival.Waited)}, len(q.waiters)
	for ; arrival.Class == ClassOrdinary && index > 0; index-- {
		previous := q.waiters[index-1]
		if !w.startTime.Before(previous.startTime) || now.Sub(previous.arrivalTime) >= reorderingPeriod {
			break
		}
	}
	q.waiters = slices.Insert(q.waiters, index, w)
	return w
}

func (q *commitQueue) enter(arrival Arrival, now time.Time) bool {
	q.advance(now)
	w := q.findWaiter(arrival.User)
	switch {
	case w == nil:
		w = q.insertWaiter(arrival, now)
	case arrival.RevocationCount > w.RevocationCount:
		w.turnCount, w.delegationCount, w.Proposal = min(w.turnCount, 1), 0, nil
	case w.turnCount >= q.maxTurnCount && w != q.holder:
		return false
	}
	wasDelegating := w.isDelegating()
	if arrival.Proposal == nil {
		arrival.Proposal = w.Proposal
	}
	w.Arrival = arrival
	w.requestCount++
	if q.isCollecting() {
		q.joinCollection(w, now)
	}
	// A holder who has lost a shared turn gets an exclusive one.
	if w == q.holder && (wasDelegating != w.isDelegating() || !wasDelegating && w.turnCount <= q.sharedTurnCount) {
		q.grantTurn(w, now)
	}
	return true
}

func (q *commitQueue) poll(user string, now time.Time) Turn {
	q.advance(now)
	switch w := q.findWaiter(user); {
	case w == nil:
		return Turn{}
	case q.holder == nil && w.owesProposal:
		return Turn{SubmitProposal: true}
	case w == q.holder && !w.isDelegating():
		return Turn{ReservedFor: w.deadline.Sub(now), Proposals: q.handOverProposals(w)}
	case w == q.holder && w.isInvitationDue:
		w.isInvitationDue = false
		return Turn{InvitesMember: true, Proposals: q.handOverProposals(nil)}
	}
	return Turn{PollAt: cmp.Or(q.suspensionEnd, q.getDeadline())}
}

// getDeadline returns the end of the turn or collection, or zero if there is neither.
func (q *commitQueue) getDeadline() time.Time {
	switch {
	case q.holder != nil:
		return q.holder.deadline
	case q.isCollecting():
		return q.collectionEnd.Add(q.backlog)
	}
	return time.Time{}
}

// handOverProposals returns the proposals that committer, which may be nil, should cover.
func (q *commitQueue) handOverProposals(committer *waiter) (records []*korvelv1.Record) {
	for _, w := range q.waiters {
		if w != committer && w.Proposal != nil {
			q.held.add(w.Proposal)
			records = append(records, w.Proposal.Record)
		}
	}
	return records
}

// advance ends what has expired, and starts the next collection or turn.
func (q *commitQueue) advance(now time.Time) {
	if q.holder != nil && !now.Before(q.holder.deadline) {
		q.expireTurn(now)
	}
	if q.holder != nil || !q.suspensionEnd.IsZero() {
		return
	}
	q.removeWaiters(func(w *waiter) bool { return w.requestCount == 0 && !now.Before(w.deadline) })
	next := cmp.Or(q.findFirst(func(w *waiter) bool { return w.requestCount > 0 && !w.isLate }),
		q.findFirst(func(w *waiter) bool { return w.requestCount > 0 }))
	if next != nil && !q.isCollecting() {
		q.startCollection(next, now)
	}
	if q.isCollecting() {
		if now.Before(q.getDeadline()) && q.lacksProposals() {
			return
		}
		next = q.finishCollection(next)
	}
	if next == nil {
		return
	}
	// A waiter who commits anyway carries a delegated proposal as soon as an invited member would.
	committer := q.findFirst(func(w *waiter) bool { return w.canJoinCollection() && !w.Delegates })
	if next.isDelegating() && committer != nil {
		next = committer
	}
	q.grantTurn(next, now)
}

// expireTurn continues a delegation with its next step, and ends any other turn.
func (q *commitQueue) expireTurn(now time.Time) {
	expired := q.holder
	if expired.isDelegating() && expired.requestCount > 0 {
		q.grantTurn(expired, now)
		return
	}
	expired.deadline, expired.isLate = expired.deadline.Add(q.positionLifetime), q.lateTurnCount > 0
	q.holder = nil
	q.version++
	if expired.turnCount > q.lateTurnCount {
		q.removeWaiters(func(w *waiter) bool { return w == expired })
		q.waiters = append(q.waiters, expired)
	}
}

func (q *commitQueue) grantTurn(w *waiter, now time.Time) {
	q.holder, w.Delegates = w, w.Delegates && w.delegationCount < maxDelegations
	q.version++
	if w.isDelegating() {
		w.deadline = now.Add(q.backlog + baseDelegationTerm + delegationTermPerMember*time.Duration(q.memberCount))
		w.isInvitationDue = true
		w.delegationCount++
		return
	}
	memberCount := q.memberCount
	if w.IsResync {
		memberCount *= resyncTermFactor
	}
	w.deadline = now.Add(min(q.backlog+computeReservationTerm(memberCount, w.turnCount), maxTerm) / q.termDivisor)
	w.turnCount++
}
