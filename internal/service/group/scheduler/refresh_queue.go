package scheduler

import (
	"slices"
	"time"

	"korvel.example/korvel/internal/service/group/grouppb"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

const (
	// A refresh's first commit lease lasts baseTerm plus termPerMember for each member, and each further
	// one twice as long, up to maxTermDoublings times.
	baseTerm         = time.Second
	termPerMember    = 400 * time.Microsecond
	maxTermDoublings = 3
	// A resync first downloads a pruned tree, which is up to five times the size of its commit.
	resyncTermFactor = 6
	maxTerm          = 30 * time.Second

	// A user gets at most maxTurnCount turns, and more only after positionLifetime without a request in the queue.
	maxTurnCount     = 5
	positionLifetime = 30 * time.Second
)

func computeLeaseTerm(memberCount, earlierTurnCount int) time.Duration {
	return (baseTerm + termPerMember*time.Duration(memberCount)) << min(earlierTurnCount, maxTermDoublings)
}

// refreshQueue holds the users whose own refreshes have lost an epoch. It grants the epoch to one of them at a time, in
// order of arrival. That commit carries the others' Replacements. See journal/reservations.md.
type refreshQueue struct {
	version     uint64
	memberCount int
	waiters     []*waiter
	holder      *waiter
	// backlog is added to each turn.
	backlog time.Duration
	// No turn starts before suspensionEnd.
	suspensionEnd time.Time
}

// waiter is a user's position. Its Arrival is the latest.
type waiter struct {
	Arrival
	// requestCount is the number of the user's requests between Enter and Exit.
	requestCount, turnCount int
	// deadline ends the holder's turn, and the position of another user without a request.
	deadline               time.Time
	arrivalTime, turnStart time.Time
	// holdEnd is that of a hold since which the user has had no whole turn, or zero.
	holdEnd time.Time
	// isGranted is set from a turn until its epoch ends. A late commit is as good as the next holder's, and comes sooner.
	isGranted bool
	// isExclusive means that commits of Replacements also wait for the current turn.
	isExclusive bool
}

func (q *refreshQueue) findFirst(matches func(*waiter) bool) *waiter {
	if index := slices.IndexFunc(q.waiters, matches); index >= 0 {
		return q.waiters[index]
	}
	return nil
}

func (q *refreshQueue) findWaiter(user string) *waiter {
	return q.findFirst(func(w *waiter) bool { return w.User == user })
}

func (q *refreshQueue) removeWaiters(matches func(*waiter) bool) {
	q.waiters = slices.DeleteFunc(q.waiters, matches)
	if q.holder != nil && matches(q.holder) {
		q.holder = nil
		q.version++
	}
}

// endEpoch forgets the refreshes that changes make unnecessary.
func (q *refreshQueue) endEpoch(changes []*grouppb.MemberChange) {
	q.removeWaiters(func(w *waiter) bool {
		return slices.ContainsFunc(changes, func(change *grouppb.MemberChange) bool {
			return change.User == w.User &&
				(change.State != korvelv1.Membership_MEMBER || change.RevocationCount >= w.RevocationCount)
		})
	})
	for _, w := range q.waiters {
		w.isGranted = w == q.holder
	}
	q.version++
}

// suspend starts no turn before end. The holder keeps its position, and its turn does not count.
func (q *refreshQueue) suspend(end time.Time) {
	if w := q.holder; w != nil {
		q.holder, w.turnCount, w.deadline = nil, max(0, w.turnCount-1), end.Add(positionLifetime)
	}
	q.suspensionEnd = end
	q.version++
}

func (q *refreshQueue) hasExclusiveTurn(now time.Time) bool {
	return q.holder != nil && q.holder.isExclusive && now.Before(q.holder.deadline)
}

// hasHeldWaiter reports a refresh that has waited for a hold, and has not had a whole turn since.
func (q *refreshQueue) hasHeldWaiter(now time.Time) bool {
	return slices.ContainsFunc(q.waiters, func(w *waiter) bool {
		isPresent := w.requestCount > 0 || w == q.holder && now.Before(w.deadline) || now.Sub(w.holdEnd) < maxDeviceWait
		return !w.holdEnd.IsZero() && isPresent
	})
}

func (q *refreshQueue) resume(holdEnd time.Time) {
	for _, w := range q.waiters {
		w.holdEnd = holdEnd
	}
	q.suspensionEnd = time.Time{}
	q.version++
}

func (q *refreshQueue) blocks(user string) bool {
	w := q.findWaiter(user)
	return q.holder != nil && (w == nil || !w.isGranted)
}

func (q *refreshQueue) exit(user string, now time.Time) {
	if w := q.findWaiter(user); w != nil {
		w.requestCount = max(0, w.requestCount-1)
		if w != q.holder {
			w.deadline = now.Add(positionLifetime)
		}
	}
}

func (q *refreshQueue) enter(arrival Arrival, now time.Time) bool {
	w := q.findWaiter(arrival.User)
	switch {
	case w == nil:
		w = &waiter{arrivalTime: now}
		q.waiters = append(q.waiters, w)
	case arrival.RevocationCount > w.RevocationCount:
		w.turnCount = min(w.turnCount, 1)
	case w.turnCount >= maxTurnCount && w != q.holder:
		return false
	}
	w.Arrival = arrival
	w.requestCount++
	return true
}

func (q *refreshQueue) poll(user string, now time.Time) Turn {
	switch w := q.findWaiter(user); w {
	case nil:
		return Turn{}
	case q.holder:
		return Turn{CommitLease: w.deadline.Sub(now), IsExclusive: w.isExclusive}
	}
	return Turn{PollAt: q.getDeadline()}
}

// getDeadline returns the end of the turn, or zero if there is none.
func (q *refreshQueue) getDeadline() time.Time {
	if q.holder == nil {
		return time.Time{}
	}
	return q.holder.deadline
}

// advance ends what has expired, and starts the next turn.
func (q *refreshQueue) advance(now time.Time) {
	if expired := q.holder; expired != nil && !now.Before(expired.deadline) {
		expired.deadline, expired.holdEnd = expired.deadline.Add(positionLifetime), time.Time{}
		q.removeWaiters(func(w *waiter) bool { return w == expired })
		q.waiters = append(q.waiters, expired)
	}
	if q.holder != nil || now.Before(q.suspensionEnd) {
		return
	}
	q.removeWaiters(func(w *waiter) bool { return w.requestCount == 0 && !now.Before(w.deadline) })
	if next := q.findFirst(func(w *waiter) bool { return w.requestCount > 0 }); next != nil {
		q.grantTurn(next, now)
	}
}

func (q *refreshQueue) grantTurn(w *waiter, now time.Time) {
	memberCount := q.memberCount
	if w.IsExternal {
		memberCount *= resyncTermFactor
	}
	q.holder, w.deadline = w, now.Add(min(q.backlog+computeLeaseTerm(memberCount, w.turnCount), maxTerm))
	q.version++
	w.turnCount, w.turnStart, w.isGranted, w.isExclusive = w.turnCount+1, now, true, false
}
