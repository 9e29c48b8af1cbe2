package group

import (
	"slices"
	"time"
)

const (
	// A first turn lasts a quarter of a refresh's first reservation.
	firstTurnDivisor = 4
	// positionLifetime is the time for which a user without a request keeps its position.
	positionLifetime = 10 * time.Second
)

// CommitQueue lets the users whose ordinary commits lost an epoch of one group retry one at a time,
// in order of arrival. A user's first turn only keeps the other losers waiting, so that an unused one
// delays no new commit. Its further turns exclude all ordinary commits and double in length, up to
// maxTermDoublings times. Refreshes ignore the queue. Like [Schedule], it is soft state of the
// leader, and the caller serializes its methods.
type CommitQueue struct {
	// Version changes when a waiting request may have a new Turn.
	Version uint64

	memberCount int
	committers  []*committer
	holder      *committer
}

type committer struct {
	user string
	// requestCount is the number of the user's requests between Enter and Exit.
	requestCount, turnCount int
	// deadline ends the holder's turn, and the position of another user without a request.
	deadline time.Time
}

// Excludes reports whether an ordinary commit of user must wait for its turn.
func (q *CommitQueue) Excludes(user string, now time.Time) bool {
	q.advanceTurn(now)
	return q.holder != nil && q.holder.turnCount > 1 && q.holder.user != user
}

// IsIdle reports whether the queue holds no state that needs to be kept.
func (q *CommitQueue) IsIdle(now time.Time) bool {
	q.advanceTurn(now)
	return len(q.committers) == 0
}

// Enter queues a request, which must later call Exit.
func (q *CommitQueue) Enter(user string, memberCount int, now time.Time) {
	q.memberCount = memberCount
	q.advanceTurn(now)
	c := q.findCommitter(user)
	if c == nil {
		c = &committer{user: user}
		q.committers = append(q.committers, c)
	}
	if c.requestCount++; c == q.holder && c.turnCount == 1 {
		q.grantTurn(c, now)
	}
}

// Exit ends a request.
func (q *CommitQueue) Exit(user string, now time.Time) {
	if c := q.findCommitter(user); c != nil {
		if c.requestCount = max(0, c.requestCount-1); c != q.holder {
			c.deadline = now.Add(positionLifetime)
		}
	}
}

// Poll returns the turn of a user who has entered. It is zero once the user has left the queue.
func (q *CommitQueue) Poll(user string, now time.Time) Turn {
	switch q.advanceTurn(now); {
	case q.holder == nil || q.findCommitter(user) == nil:
		return Turn{}
	case q.holder.user == user:
		return Turn{ReservedFor: q.holder.deadline.Sub(now)}
	}
	return Turn{PollAt: q.holder.deadline}
}

// RemoveUser ends the turn and the position of a user whose commit needs no further attempt.
func (q *CommitQueue) RemoveUser(user string) {
	q.committers = slices.DeleteFunc(q.committers, func(c *committer) bool { return c.user == user })
	if q.holder != nil && q.holder.user == user {
		q.holder = nil
		q.Version++
	}
}

// advanceTurn moves a holder whose turn has expired to the end, and grants the next turn.
func (q *CommitQueue) advanceTurn(now time.Time) {
	if expired := q.holder; expired != nil {
		if now.Before(expired.deadline) {
			return
		}
		q.RemoveUser(expired.user)
		expired.deadline, q.committers = expired.deadline.Add(positionLifetime), append(q.committers, expired)
	}
	q.committers = slices.DeleteFunc(q.committers, func(c *committer) bool { return c.requestCount == 0 && !now.Before(c.deadline) })
	if index := slices.IndexFunc(q.committers, func(c *committer) bool { return c.requestCount > 0 }); index >= 0 {
		q.grantTurn(q.committers[index], now)
	}
}

func (q *CommitQueue) grantTurn(c *committer, now time.Time) {
	q.holder, c.deadline = c, now.Add(computeReservationTerm(q.memberCount, c.turnCount)/firstTurnDivisor)
	c.turnCount++
	q.Version++
}

func (q *CommitQueue) findCommitter(user string) *committer {
	if index := slices.IndexFunc(q.committers, func(c *committer) bool { return c.user == user }); index >= 0 {
		return q.committers[index]
	}
	return nil
}
