package group

import (
	"maps"
	"slices"
	"time"

	"korvel.example/korvel/internal/group/grouppb"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

const (
	// A first reservation lasts baseTerm plus termPerMember for each member, and each further one
	// twice as long, up to maxTermDoublings times.
	baseTerm         = time.Second
	termPerMember    = 400 * time.Microsecond
	maxTermDoublings = 3
	// A resync first downloads a pruned tree, which is up to five times the size of its commit.
	resyncTermFactor = 6
	maxTerm          = 30 * time.Second
	// A refresher gets reservationQuota turns, and more only after quotaResetDelay without one.
	reservationQuota = 5
	quotaResetDelay  = 30 * time.Second
	// Up to maxDirectWaiters commit one after another, which is as fast as collecting proposals.
	maxDirectWaiters = 2
	// The first proposal of an epoch waits baseCollectionTime for the others, and longer for a
	// waiter that has missed earlier collections.
	baseCollectionTime     = 250 * time.Millisecond
	maxCollectionDoublings = 2
)

// Refresher is a user who must raise a leaf to RevocationCount.
type Refresher struct {
	User            string
	RevocationCount uint64
}

// Arrival is a request of a refresher that cannot be applied now.
type Arrival struct {
	Refresher
	// Proposal is the request's Update, if it is for the current epoch.
	Proposal *HeldProposal
	// IsCurrentCommit marks a commit of the current epoch.
	IsCurrentCommit bool
	// IsExternal marks a resync, which cannot be combined with other refreshes.
	IsExternal bool
}

// Turn tells a waiting request what to do.
type Turn struct {
	// ReservedFor is positive when the user holds the epoch. Its commit should cover Proposals.
	ReservedFor time.Duration
	Proposals   []*korvelv1.Record
	// SubmitProposal invites an Update proposal for the epoch.
	SubmitProposal bool
	// PollAt is set when the request must keep waiting: until then, or until Version changes.
	PollAt time.Time
}

type waiter struct {
	Refresher
	// requestCount is the number of the user's requests between Enter and Exit. While it is zero,
	// the waiter keeps its position until deadline.
	requestCount            int
	deadline                time.Time
	isResync, needsOwnEpoch bool
	invitationCount         int
	// isInvited and proposal refer to the current epoch.
	isInvited bool
	proposal  *HeldProposal
}

func (w *waiter) isReady() bool { return w.proposal != nil || w.needsOwnEpoch }

type quotaUsage struct {
	turnCount int
	resetAt   time.Time
}

// Schedule decides who commits next in one group when refreshes lose epoch races. It is soft
// state of the leader: losing it costs time and never safety. The caller serializes its methods.
type Schedule struct {
	// Version changes when a waiting request may have a new Turn.
	Version uint64
	// Held has the proposals that this epoch's reservations were given.
	Held HeldProposals

	memberCount     int
	queue           []*waiter
	holder          *waiter
	collectionStart time.Time
	usage           map[Refresher]quotaUsage
}

// EndEpoch releases the reservation and forgets the waiters that changes refreshed or removed.
func (s *Schedule) EndEpoch(changes []*grouppb.MemberChange) {
	s.Version++
	s.holder, s.Held, s.collectionStart = nil, nil, time.Time{}
	s.queue = slices.DeleteFunc(s.queue, func(w *waiter) bool {
		w.isInvited, w.proposal = false, nil
		isDone := slices.ContainsFunc(changes, func(change *grouppb.MemberChange) bool {
			return change.User == w.User && (change.State != korvelv1.Membership_MEMBER || change.RevocationCount >= w.RevocationCount)
		})
		if isDone {
			delete(s.usage, w.Refresher)
		}
		return isDone
	})
}

// Blocks reports whether a commit of user must yield to a refresh.
func (s *Schedule) Blocks(user string, now time.Time) bool {
	s.advance(now)
	if s.holder != nil {
		return s.holder.User != user
	}
	return len(s.queue) > 0 && s.queue[0].User != user
}

// IsIdle reports whether the schedule holds no state that needs to be kept.
func (s *Schedule) IsIdle(now time.Time) bool {
	s.advance(now)
	maps.DeleteFunc(s.usage, func(_ Refresher, usage quotaUsage) bool { return !now.Before(usage.resetAt) })
	return len(s.queue) == 0 && len(s.usage) == 0
}

// Enter queues a request, which must later call Exit. It returns false if the quota is used up.
func (s *Schedule) Enter(arrival Arrival, memberCount int, now time.Time) bool {
	s.memberCount = memberCount
	s.advance(now)
	w := s.findWaiter(arrival.User)
	if w == nil {
		if s.countTurns(arrival.Refresher, now) >= reservationQuota {
			return false
		}
		w = &waiter{}
		s.queue = append(s.queue, w)
	}
	w.Refresher, w.isResync = arrival.Refresher, arrival.IsExternal
	w.requestCount++
	if arrival.Proposal != nil {
		w.proposal = arrival.Proposal
	}
	w.needsOwnEpoch = arrival.IsExternal || arrival.IsCurrentCommit && w.isInvited && w.proposal == nil
	return true
}

// Exit ends a request. The user keeps its position for as long as a reservation would last.
func (s *Schedule) Exit(user string, now time.Time) {
	if w := s.findWaiter(user); w != nil {
		if w.requestCount = max(0, w.requestCount-1); w != s.holder {
			w.deadline = now.Add(s.computeTerm(w, now))
		}
	}
}

// Poll returns the turn of a user who has entered. It is zero once the user has left the queue.
func (s *Schedule) Poll(user string, now time.Time) Turn {
	pollAt := s.advance(now)
	switch w := s.findWaiter(user); {
	case w == nil:
		return Turn{}
	case w == s.holder:
		return Turn{ReservedFor: w.deadline.Sub(now), Proposals: s.handOverProposals()}
	case s.holder == nil && !w.isReady():
		if !w.isInvited {
			w.invitationCount++
		}
		w.isInvited = true
		return Turn{SubmitProposal: true}
	}
	return Turn{PollAt: pollAt}
}

func (s *Schedule) handOverProposals() (records []*korvelv1.Record) {
	for _, w := range s.queue {
		if w != s.holder && w.proposal != nil {
			s.Held.add(w.proposal)
			records = append(records, w.proposal.Record)
		}
	}
	return records
}

// advance drops expired waiters and grants the epoch if it can. If a request is left waiting, it
// returns the time at which that may change.
func (s *Schedule) advance(now time.Time) time.Time {
	s.dropExpiredWaiters(now)
	if s.holder != nil {
		return s.holder.deadline
	}
	isCollecting := len(s.queue) > maxDirectWaiters && !s.queue[0].needsOwnEpoch
	index := slices.IndexFunc(s.queue, func(w *waiter) bool { return w.requestCount > 0 && (w.isReady() || !isCollecting) })
	if index < 0 {
		return time.Time{}
	}
	if isCollecting {
		if end := s.computeCollectionEnd(now); now.Before(end) {
			return end
		}
	}
	s.holder = s.queue[index]
	s.holder.deadline = now.Add(s.computeTerm(s.holder, now))
	s.chargeTurn(s.holder, now)
	s.Version++
	return s.holder.deadline
}

func (s *Schedule) dropExpiredWaiters(now time.Time) {
	s.queue = slices.DeleteFunc(s.queue, func(w *waiter) bool {
		switch {
		case now.Before(w.deadline) || w != s.holder && w.requestCount > 0:
			return false
		case w == s.holder:
			s.holder, s.collectionStart = nil, time.Time{}
			s.Version++
		default: // An absent waiter blocks other commits too.
			s.chargeTurn(w, now)
		}
		return true
	})
}

func (s *Schedule) computeCollectionEnd(now time.Time) time.Time {
	if s.collectionStart.IsZero() {
		s.collectionStart = now
	}
	var duration time.Duration
	for _, w := range s.queue {
		if !w.isReady() {
			duration = max(duration, baseCollectionTime<<min(max(w.invitationCount-1, 0), maxCollectionDoublings))
		}
	}
	return s.collectionStart.Add(duration)
}

func (s *Schedule) findWaiter(user string) *waiter {
	if index := slices.IndexFunc(s.queue, func(w *waiter) bool { return w.User == user }); index >= 0 {
		return s.queue[index]
	}
	return nil
}

func (s *Schedule) computeTerm(w *waiter, now time.Time) time.Duration {
	memberCount := s.memberCount
	if w.isResync {
		memberCount *= resyncTermFactor
	}
	return min(computeReservationTerm(memberCount, s.countTurns(w.Refresher, now)), maxTerm)
}

func computeReservationTerm(memberCount, earlierTurnCount int) time.Duration {
	return (baseTerm + termPerMember*time.Duration(memberCount)) << min(earlierTurnCount, maxTermDoublings)
}

func (s *Schedule) countTurns(refresher Refresher, now time.Time) int {
	if usage := s.usage[refresher]; now.Before(usage.resetAt) {
		return usage.turnCount
	}
	return 0
}

func (s *Schedule) chargeTurn(w *waiter, now time.Time) {
	if s.usage == nil {
		s.usage = map[Refresher]quotaUsage{}
	}
	s.usage[w.Refresher] = quotaUsage{turnCount: s.countTurns(w.Refresher, now) + 1, resetAt: w.deadline.Add(quotaResetDelay)}
}
