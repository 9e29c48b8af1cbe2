package group

import (
	"math"
	"time"
)

const (
	// A refresh's first reservation lasts baseTerm plus termPerMember for each member, and each further
	// one twice as long, up to maxTermDoublings times.
	baseTerm         = time.Second
	termPerMember    = 400 * time.Microsecond
	maxTermDoublings = 3
	// A resync first downloads a pruned tree, which is up to five times the size of its commit.
	resyncTermFactor = 6
	maxTerm          = 30 * time.Second

	// For reorderingPeriod after its arrival, an ordinary waiter can be passed by older operations. A new leader
	// thereby restores the previous one's order, and a device that overstates its wait cannot starve others.
	reorderingPeriod = 5 * time.Second

	// The first proposal of a collection waits baseCollectionTime for the others, and longer for a
	// user who has missed earlier collections.
	baseCollectionTime     = 250 * time.Millisecond
	maxCollectionDoublings = 2

	// Up to maxDelegations members are invited in turn to commit a delegated refresh. Each has
	// baseDelegationTerm, plus the time to compute and upload one path ciphertext for each member.
	maxDelegations          = 2
	baseDelegationTerm      = 300 * time.Millisecond
	delegationTermPerMember = 150 * time.Microsecond
)

// classPolicy holds all that differs between the classes.
type classPolicy struct {
	// termDivisor shortens the reservations.
	termDivisor time.Duration
	// A user's first sharedTurnCount turns hold back only the other waiters, so an unused one delays no new commit.
	sharedTurnCount int
	// A user keeps its position when one of its first lateTurnCount turns expires, and may still commit in that
	// epoch. Those terms can be shorter than its round trip. See journal/contended-groups.md.
	lateTurnCount int
	// A user gets at most maxTurnCount turns, and more only after positionLifetime without a request in the queue.
	maxTurnCount     int
	positionLifetime time.Duration
	// Up to serialCount waiting updates, plus one for every membersPerSerial members, commit one after another.
	serialCount, membersPerSerial int
	// A user who has missed maxCollections collections starts no other, and gets a turn of its own.
	maxCollections int
}

var classPolicies = [classCount]classPolicy{
	// Two serial commits are as fast as a collection.
	ClassRefresh: {
		termDivisor: 1, maxTurnCount: 5, positionLifetime: 30 * time.Second,
		serialCount: 2, membersPerSerial: math.MaxInt, maxCollections: 8,
	},
	// An Update proposal blanks its path, which makes later commits larger, the more so in a large group.
	ClassOrdinary: {
		termDivisor: 4, sharedTurnCount: 1, lateTurnCount: maxTermDoublings + 1,
		maxTurnCount: math.MaxInt, positionLifetime: 10 * time.Second,
		serialCount: 4, membersPerSerial: 64, maxCollections: 2,
	},
}

func computeReservationTerm(memberCount, earlierTurnCount int) time.Duration {
	return (baseTerm + termPerMember*time.Duration(memberCount)) << min(earlierTurnCount, maxTermDoublings)
}
