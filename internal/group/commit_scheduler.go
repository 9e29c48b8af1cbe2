package group

import (
	"maps"
	"slices"
	"time"

	"korvel.example/korvel/internal/group/grouppb"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

// Class is the priority of a commit. A lower value goes first.
type Class int

// The classes.
const (
	// ClassRefresh is for a commit or proposal that raises the revocation count of its sender's leaf.
	ClassRefresh Class = iota
	ClassOrdinary
	classCount
)

// Arrival is a request that cannot be applied now.
type Arrival struct {
	User  string
	Class Class
	// RevocationCount is that of a refresh's new leaf.
	RevocationCount uint64
	// IsCurrent marks a request for the current epoch. Proposal is its Update, if it has one.
	IsCurrent bool
	Proposal  *HeldProposal
	// CanPropose means that an Update in another member's commit would satisfy the request.
	CanPropose bool
	// OnlyEndsEpoch means that any commit would satisfy the request.
	OnlyEndsEpoch bool
	// Delegates means that a member who does not wait should commit Proposal.
	Delegates bool
	IsResync  bool
	// StaleLeafCount is the group's. It is set for a request that waits for the other stale leaves' proposals.
	StaleLeafCount int
	// Waited is the age of the operation, as the device reports it.
	Waited time.Duration
}

// Turn tells a waiting request what to do. The zero value means that it should retry by itself.
type Turn struct {
	// ReservedFor is positive when the user holds the epoch. Its commit should cover Proposals.
	ReservedFor time.Duration
	// InvitesMember means that the leader should ask a connected member to commit Proposals, and poll again.
	InvitesMember bool
	Proposals     []*korvelv1.Record
	// SubmitProposal asks for an Update proposal for the epoch.
	SubmitProposal bool
	// PollAt is set when the request must keep waiting: until then, or until the version changes.
	PollAt time.Time
}

// CommitScheduler decides who commits next in one group. Each class has a queue of the users who have
// lost an epoch or delegate. A queue grants the epoch to one of them at a time, in order of arrival, and
// if many wait it first collects their Update proposals for that one commit. A class never waits for a
// later one. See journal/reservations.md and journal/delegation.md.
//
// It is soft state of the leader: losing it costs time and never safety. The caller serializes its methods.
type CommitScheduler struct {
	queues [classCount]commitQueue
}

func (s *CommitScheduler) prepareQueue(class Class, now time.Time) *commitQueue {
	q := &s.queues[class]
	q.classPolicy = &classPolicies[class]
	if class == ClassOrdinary {
		refreshes := s.prepareQueue(ClassRefresh, now)
		refreshes.advance(now)
		q.suspensionEnd = refreshes.getDeadline()
	}
	return q
}

// GetVersion returns a number that changes when a waiting request may have a new Turn.
func (s *CommitScheduler) GetVersion() uint64 {
	return s.queues[ClassRefresh].version + s.queues[ClassOrdinary].version
}

// CopyHeldProposals returns the proposals that this epoch's turns were given.
func (s *CommitScheduler) CopyHeldProposals() HeldProposals {
	held := HeldProposals{}
	for class := range classCount {
		maps.Copy(held, s.queues[class].held)
	}
	return held
}

// Blocks reports whether commit must yield to the queue of class.
func (s *CommitScheduler) Blocks(class Class, commit *Handshake, now time.Time) bool {
	q := s.prepareQueue(class, now)
	q.advance(now)
	if q.holder == nil {
		return q.isCollecting()
	} else if w := q.findWaiter(commit.User); w != nil && w.isLate && len(q.held) == 0 {
		return false
	}
	isExclusive := q.holder.turnCount > q.sharedTurnCount || q.holder.isDelegating()
	return isExclusive && q.holder.User != commit.User && !q.held.isCoveredBy(commit, q.holder.User)
}

// CarriesRefresh reports whether commit covers the held proposal of a refresh.
func (s *CommitScheduler) CarriesRefresh(commit *Handshake) bool {
	return s.queues[ClassRefresh].held.isCoveredBy(commit, "")
}

// HasRefreshTurn reports whether a refresh has the turn. A commit that Blocks has let pass then uses that turn.
func (s *CommitScheduler) HasRefreshTurn() bool { return s.queues[ClassRefresh].holder != nil }

// Enter queues a request, which must later call Exit. It returns false if the user's turns are used up.
func (s *CommitScheduler) Enter(arrival Arrival, memberCount int, now time.Time) bool {
	q := s.prepareQueue(arrival.Class, now)
	q.memberCount = memberCount
	return q.enter(arrival, now)
}

// SetBacklog takes the time for which refreshes now wait for validation. A collection lasts that much longer,
// so that it includes the proposals which reached the leader in time.
func (s *CommitScheduler) SetBacklog(backlog time.Duration) {
	if q := &s.queues[ClassRefresh]; backlog > q.backlog || !q.isCollecting() {
		q.backlog = backlog
	}
}

// Poll returns the turn of a request that has entered. It is zero once the user has left the queue.
func (s *CommitScheduler) Poll(arrival Arrival, now time.Time) Turn {
	return s.prepareQueue(arrival.Class, now).poll(arrival.User, now)
}

// Exit ends a request. Its user keeps the position for a while.
func (s *CommitScheduler) Exit(arrival Arrival, now time.Time) {
	q := s.prepareQueue(arrival.Class, now)
	if w := q.findWaiter(arrival.User); w != nil {
		w.requestCount = max(0, w.requestCount-1)
		if w != q.holder {
			w.deadline = now.Add(q.positionLifetime)
		}
	}
}

// AbandonDelegation makes user, for whose proposal no member is connected, commit by itself.
func (s *CommitScheduler) AbandonDelegation(user string, now time.Time) {
	if q := s.prepareQueue(ClassRefresh, now); q.holder != nil && q.holder.User == user && q.holder.isDelegating() {
		q.holder.delegationCount = maxDelegations
		q.grantTurn(q.holder, now)
	}
}

// ExtendOrdinaryTurn makes the turn of user, if it has one, outlast a pause that delays its commit until pauseEnd.
func (s *CommitScheduler) ExtendOrdinaryTurn(user string, pauseEnd time.Time) {
	if holder := s.queues[ClassOrdinary].holder; holder != nil && holder.User == user {
		holder.deadline = pauseEnd.Add(baseTerm / classPolicies[ClassOrdinary].termDivisor)
	}
}

// HasOrdinaryWaiter reports whether user has a position in the ordinary queue.
func (s *CommitScheduler) HasOrdinaryWaiter(user string) bool {
	return s.queues[ClassOrdinary].findWaiter(user) != nil
}

// RemoveOrdinaryWaiter ends the turn and the position of a user whose commit needs no further attempt.
func (s *CommitScheduler) RemoveOrdinaryWaiter(user string) {
	s.queues[ClassOrdinary].removeWaiters(func(w *waiter) bool { return w.User == user })
}

// EndEpoch forgets the epoch's proposals, the refreshes that changes make unnecessary, and the ordinary
// updates of proposers.
func (s *CommitScheduler) EndEpoch(changes []*grouppb.MemberChange, proposers []string) {
	for _, w := range s.queues[ClassRefresh].waiters {
		w.StaleLeafCount -= len(changes)
	}
	s.queues[ClassRefresh].endEpoch(func(w *waiter) bool {
		return slices.ContainsFunc(changes, func(change *grouppb.MemberChange) bool {
			return change.User == w.User && (change.State != korvelv1.Membership_MEMBER || change.RevocationCount >= w.RevocationCount)
		})
	})
	s.queues[ClassOrdinary].endEpoch(func(w *waiter) bool { return w.OnlyEndsEpoch || slices.Contains(proposers, w.User) })
}

// IsIdle reports whether the scheduler holds no state that needs to be kept.
func (s *CommitScheduler) IsIdle(now time.Time) bool {
	for class := range classCount {
		s.prepareQueue(class, now).advance(now)
		if len(s.queues[class].waiters) > 0 {
			return false
		}
	}
	return true
}
