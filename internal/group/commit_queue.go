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
// maxTermDoublings times. Many waiting leaf updates share one turn, as Update proposals. Refreshes
// ignore the queue. Like [Schedule], it is soft state of the leader, and the caller serializes its methods.
type CommitQueue struct {
	// Version changes when a waiting request may have a new Turn.
	Version uint64
	// Held has the proposals that this epoch's turns were given.
	Held HeldProposals

	memberCount int
	committers  []*committer
	holder      *committer
	// collectionEnd is not zero while the queue waits for invited proposals.
	collectionEnd time.Time
}

type committer struct {
	user string
	// requestCount is the number of the user's requests between Enter and Exit.
	requestCount, turnCount int
	// deadline ends the holder's turn, and the position of another user without a request.
	deadline        time.Time
	canPropose      bool
	invitationCount int
	// isInvited lasts until the user's next request. It and proposal refer to the current epoch.
	isInvited bool
	proposal  *HeldProposal
}

// Excludes reports whether an ordinary commit of user must wait for its turn.
func (q *CommitQueue) Excludes(user string, now time.Time) bool {
	q.advanceTurn(now)
	return !q.collectionEnd.IsZero() || q.holder != nil && q.holder.turnCount > 1 && q.holder.user != user
}

// IsIdle reports whether the queue holds no state that needs to be kept.
func (q *CommitQueue) IsIdle(now time.Time) bool {
	q.advanceTurn(now)
	return len(q.committers) == 0
}

// Enter queues a request, which must later call Exit. proposal is the request's Update, if it is for the
// current epoch.
func (q *CommitQueue) Enter(request *Handshake, proposal *HeldProposal, memberCount int, now time.Time) {
	q.memberCount = memberCount
	q.advanceTurn(now)
	c := q.findCommitter(request.User)
	if c == nil {
		c = &committer{user: request.User}
		q.committers = append(q.committers, c)
	}
	if c.canPropose = !request.IsCommit() || request.request.CanPropose; c.isInvited {
		q.collectProposal(c, proposal, now)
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
	q.advanceTurn(now)
	switch c := q.findCommitter(user); {
	case c == nil:
		return Turn{}
	case c == q.holder:
		return Turn{ReservedFor: c.deadline.Sub(now), Proposals: q.handOverProposals()}
	case q.holder != nil:
		return Turn{PollAt: q.holder.deadline}
	case c.isInvited:
		return Turn{SubmitProposal: true}
	}
	return Turn{PollAt: q.collectionEnd}
}

// HasUser reports whether user has a position.
func (q *CommitQueue) HasUser(user string) bool { return q.findCommitter(user) != nil }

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
	if q.advanceCollection(now) {
		return
	}
	index := slices.IndexFunc(q.committers, func(c *committer) bool { return c.requestCount > 0 })
	if index >= 0 && !q.startCollection(q.committers[index], now) {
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
