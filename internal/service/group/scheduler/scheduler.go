package scheduler

import (
	"maps"
	"slices"
	"time"

	"korvel.example/korvel/internal/service/group"
	"korvel.example/korvel/internal/service/group/grouppb"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

// Arrival is a request that cannot be applied now.
type Arrival struct {
	User string
	// IsRefresh marks a commit that replaces its sender's stale leaf by one of RevocationCount.
	IsRefresh       bool
	RevocationCount uint64
	// Epoch is the request's. Proposal is its Update, if it has one and Epoch is current.
	Epoch    uint64
	Proposal *group.HeldProposal
	// CanPropose means that an Update in another member's commit would satisfy the request.
	CanPropose bool
	// IsExternal marks an external commit, which can carry nothing.
	IsExternal bool

	// The next fields are for any other request. Key is from group.BuildOperationKey.
	Key string
	// Edit in another member's commit would satisfy the request. With OnlyEndsEpoch any commit would.
	Edit          *group.PendingEdit
	OnlyEndsEpoch bool
	// IsRepair marks a step of a repair, for which all senders wait.
	IsRepair bool
	// CarriesEdits means that the sender understands Turn.Changes.
	CarriesEdits bool
	// RoundTrip, and Waited, the age of the operation, are as the device reports them.
	RoundTrip, Waited time.Duration
}

// Turn tells a waiting request what to do. The zero value means that it should retry by itself.
type Turn struct {
	// CommitLease is positive when the request holds the epoch. Its commit should cover Proposals and carry Changes.
	CommitLease time.Duration
	Proposals   []*korvelv1.Record
	Changes     []*korvelv1.OfferedChange
	// IsExclusive marks the turn of a starved refresh. It should carry nothing that another user could void.
	IsExclusive bool
	// SubmitProposal asks for an Update proposal for the epoch.
	SubmitProposal bool
	// PollAt is set when the request must keep waiting: until then, or until the version changes.
	PollAt time.Time
}

// Commit describes the commit that has ended an epoch.
type Commit struct {
	// Key is that of its operation.
	Key string
	// IsRefresh means that it replaces or removes any user's stale leaf.
	IsRefresh, IsExternal bool
	Changes               []*grouppb.MemberChange
	// Proposers are the users whose Updates it covers.
	Proposers []string
}

// Scheduler holds everything for which a request waits in the leader of one group. It also times the senders that wait
// in a sealed group, and selects the one device that repairs the group.
type Scheduler struct {
	Offers OfferSet

	epoch     uint64
	refreshes refreshQueue
	seal      sealWait
	pause     pause
	ordinary  ordinaryQueue
	// exclusiveTurn spaces the turns of starved refreshes, for which other users' Replacements wait.
	hold, exclusiveTurn hold
	repair              repairLease

	lastRefreshTime, lastHoldEnd time.Time
	// lastRefusalTime keeps the state until that sender returns, and so a refresh that passes it meanwhile.
	lastRefusalTime time.Time
}

// GetInvitationDelay is [OfferSet.GetDelay] for the current epoch.
func (s *Scheduler) GetInvitationDelay(refreshedUser string, now time.Time) time.Duration {
	if s.GetRefreshDelay(now) > 0 || s.refreshes.hasExclusiveTurn(now) {
		return 0
	}
	return s.Offers.GetDelay(s.epoch, refreshedUser, now)
}

// GetEpoch returns the epoch that the schedule refers to.
func (s *Scheduler) GetEpoch() uint64 { return s.epoch }

// GetVersion returns a number that changes when a waiting request may have a new result.
func (s *Scheduler) GetVersion() uint64 {
	return s.Offers.Version + s.refreshes.version + s.seal.version + s.ordinary.version + s.pause.version
}

// IsIdle reports whether the scheduler holds no state that needs to be kept.
func (s *Scheduler) IsIdle(now time.Time) bool {
	s.ordinary.removeExpired(now)
	return !s.HasWaiters(now) && len(s.ordinary.operations) == 0 && now.Sub(s.lastRefusalTime) >= maxPause &&
		s.GetRefreshDelay(now) == 0 && !now.Before(s.hold.cooldownEnd) && s.Offers.IsIdle(now) && s.seal.isIdle(now) && s.repair.isIdle(now)
}

// HasWaiters reports whether a commit or proposal is queued.
func (s *Scheduler) HasWaiters(now time.Time) bool {
	s.advanceRefreshes(now)
	return len(s.refreshes.waiters) > 0 || s.ordinary.blocks("", now)
}

// ObserveEpoch takes the group's epoch, which may have started under another leader.
func (s *Scheduler) ObserveEpoch(epoch uint64) {
	if epoch != s.epoch {
		s.refreshes.endEpoch(nil)
		s.ordinary.endEpoch(s.epoch, func(*operation) bool { return false })
		s.epoch = epoch
	}
}

// EndEpoch takes a commit that has been appended.
func (s *Scheduler) EndEpoch(commit Commit, now time.Time) {
	// An edit is complete or void once the membership of its author or of one of its users has changed.
	hasChanged := map[string]bool{}
	for _, change := range commit.Changes {
		hasChanged[change.User] = isMembershipChange(change)
	}
	if s.GetRefreshDelay(now) > 0 {
		s.endHold(now)
	}
	s.ordinary.recordWinner(commit, now)
	updatedUsers := commit.Proposers
	if winner := s.ordinary.byKey[commit.Key]; winner != nil && winner.CanPropose {
		updatedUsers = append(slices.Clip(updatedUsers), winner.User)
	}
	s.ordinary.endEpoch(s.epoch, func(o *operation) bool {
		return o.Key == commit.Key || o.Proposal != nil && slices.Contains(updatedUsers, o.User) ||
			o.Edit != nil && (hasChanged[o.User] || slices.ContainsFunc(o.Edit.Users, func(user string) bool { return hasChanged[user] }))
	})
	s.refreshes.endEpoch(commit.Changes)
	s.Offers.endEpoch(commit.Changes)
	s.epoch, s.pause = s.epoch+1, pause{version: s.pause.version}
	if commit.IsRefresh {
		s.lastRefreshTime, s.hold.awaitsRefresh, s.exclusiveTurn.awaitsRefresh = now, false, false
		if s.canStartHold(now) && s.ordinary.hasStarvedOperation(now) {
			s.startHold(now)
		}
	}
}

// advanceRefreshes ends an expired hold or turn, and starts the next turn of a refresh.
func (s *Scheduler) advanceRefreshes(now time.Time) {
	s.GetRefreshDelay(now)
	s.refreshes.advance(now)
	w := s.refreshes.holder
	if w != nil && !w.isExclusive && w.turnStart.Equal(now) && now.Sub(w.arrivalTime) >= editStarvationTime &&
		s.exclusiveTurn.canStart(now) {
		w.isExclusive, w.deadline = true, selectEarlier(w.deadline, now.Add(maxHold))
		s.exclusiveTurn = hold{cooldownEnd: w.deadline.Add(w.deadline.Sub(now)), awaitsRefresh: true}
	}
}

func isMembershipChange(change *grouppb.MemberChange) bool {
	return change.State != korvelv1.Membership_MEMBER || change.JoinKind != korvelv1.GetJoinResponse_UNSPECIFIED
}

// Enter queues a request, which must later call Exit. It returns false for a refresh whose turns are used up.
func (s *Scheduler) Enter(arrival Arrival, memberCount int, now time.Time) bool {
	if arrival.IsRefresh {
		s.advanceRefreshes(now)
		s.refreshes.memberCount = memberCount
		return s.refreshes.enter(arrival, now)
	}
	arrival.IsRepair = arrival.IsRepair || arrival.IsExternal && s.repair.wasGrantedTo(arrival.User)
	s.ordinary.memberCount = memberCount
	s.ordinary.enter(arrival, now)
	if arrival.IsRepair {
		s.holdIfOvertaken(arrival.Waited, now)
	}
	return true
}

// Poll returns the turn of a request that has entered. It is zero once a commit has satisfied the request.
func (s *Scheduler) Poll(arrival Arrival, now time.Time) Turn {
	s.advanceRefreshes(now)
	if delay := s.GetRefreshDelay(now); arrival.IsRefresh && delay > 0 {
		return Turn{PollAt: now.Add(delay)}
	} else if arrival.IsRefresh {
		return s.refreshes.poll(arrival.User, now)
	}
	suspensionEnd := selectLater(now.Add(s.GetInvitationDelay("", now)), s.refreshes.getDeadline())
	return s.ordinary.poll(arrival.Key, suspensionEnd, s.pause.getEnd(false), now)
}

// Exit ends a request. Its operation keeps the position for a while.
func (s *Scheduler) Exit(arrival Arrival, now time.Time) {
	if arrival.IsRefresh {
		s.refreshes.exit(arrival.User, now)
	} else {
		s.ordinary.exit(arrival.Key, now)
	}
}

// CopyHeldProposals returns the proposals that this epoch's turns were given.
func (s *Scheduler) CopyHeldProposals() group.HeldProposals {
	return maps.Clone(s.ordinary.held)
}

// IsBlockedByRefresh reports whether a commit of user must yield to the refreshes that have lost an epoch. One that
// carries the Replacements of replacedUsers yields only to a starved refresh which it does not make unnecessary.
func (s *Scheduler) IsBlockedByRefresh(user string, replacedUsers []string, now time.Time) bool {
	s.advanceRefreshes(now)
	w := s.refreshes.holder
	return s.refreshes.blocks(user) && (len(replacedUsers) == 0 || w.isExclusive && !slices.Contains(replacedUsers, w.User))
}

// IsRefreshAwaited reports whether a sender waits, or a refresh has the turn, which an urgent commit then uses.
func (s *Scheduler) IsRefreshAwaited(now time.Time) bool {
	return s.refreshes.holder != nil || s.seal.hasSender(now)
}

// SetBacklog takes the time for which refreshes now wait for validation. A refresh's turn lasts that much longer.
func (s *Scheduler) SetBacklog(backlog time.Duration) { s.refreshes.backlog = backlog }

// NeedsTurn reports whether an ordinary commit of the operation key must enter the queue, because others wait.
func (s *Scheduler) NeedsTurn(key string, now time.Time) bool { return s.ordinary.blocks(key, now) }

// RepeatTurn takes a commit of the operation key that covers no held proposal. It reports, once in an epoch, that its
// turn had some. The device has then probably missed that reply, and its commit would waste the collection.
func (s *Scheduler) RepeatTurn(key string) bool {
	o := s.ordinary.byKey[key]
	if o == nil || !o.wasGivenProposals || o.isTurnRepeated {
		return false
	}
	o.isTurnRepeated = true
	return true
}

// ReleaseTurn takes an operation that has ended with an error. No commit may carry its edit any more.
func (s *Scheduler) ReleaseTurn(key string) { s.ordinary.release(key) }

// FindCarriedEdits returns the pending edits that commit lists. It returns group.ErrConflict for one that is not pending: only
// this leader knows which device submitted it, and that the call has not ended.
func (s *Scheduler) FindCarriedEdits(commit *group.Handshake) (edits []*group.PendingEdit, _ error) {
	for _, change := range commit.ListCarriedEdits() {
		index := slices.IndexFunc(s.ordinary.operations, func(o *operation) bool { return o.Edit != nil && o.Edit.IsSameEdit(change) })
		if index < 0 || slices.Contains(edits, s.ordinary.operations[index].Edit) {
			return nil, group.ErrConflict
		}
		edits = append(edits, s.ordinary.operations[index].Edit)
	}
	return edits, nil
}

// DeferEdits takes edits for which a commit was refused. Their authors get turns, and so the errors, of their own.
func (s *Scheduler) DeferEdits(edits []*group.PendingEdit, now time.Time) {
	for _, edit := range edits {
		if o := s.ordinary.byKey[edit.Key]; o != nil {
			o.deferralEnd = now.Add(operationLifetime)
		}
	}
}
