package group

import (
	"maps"
	"slices"
	"time"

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
	Proposal *HeldProposal
	// CanPropose means that an Update in another member's commit would satisfy the request.
	CanPropose bool
	// IsExternal marks an external commit, which can carry nothing.
	IsExternal bool

	// The next fields are for any other request. Key is from BuildOperationKey.
	Key string
	// Edit in another member's commit would satisfy the request. With OnlyEndsEpoch any commit would.
	Edit          *PendingEdit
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
	// SubmitProposal asks for an Update proposal for the epoch.
	SubmitProposal bool
	// PollAt is set when the request must keep waiting: until then, or until the version changes.
	PollAt time.Time
}

// Scheduler holds everything for which a request waits in the leader of one group. In order of priority:
//
//  1. A refresh that has lost an epoch, or an invitation to commit Offers, holds the epoch. Once those have starved
//     another commit, they are suspended for a bounded time.
//  2. After a refused message, the epoch stays open for its sender's round trip.
//  3. The other commits that have lost an epoch wait in one queue. One gets the turn and carries the rest.
//     A repair takes the turn from any of them, for two epochs in succession.
//
// It also times the senders that wait in a sealed group, and selects the one device that repairs the group.
//
// It takes events with their time and returns what to do. It reads no clock and does no I/O. It is soft state: losing
// it costs time and never safety. The caller serializes its methods, and wakes its waiting requests when GetVersion
// changes.
type Scheduler struct {
	Offers OfferSet

	epoch     uint64
	refreshes refreshQueue
	seal      sealWait
	pause     commitPause
	ordinary  ordinaryQueue
	repair    repairLease
	// overtakenCount is the number of consecutive commits of Replacements for which ordinary commits have waited.
	overtakenCount int
}

// After maxOvertakenCount epochs, ordinary commits no longer wait for an invited member, but race it. A steady stream
// of revocations would otherwise starve them.
const maxOvertakenCount = 3

// An Update needs two round trips in one epoch, so it loses every race against a refresh, which needs one. When a
// refresh passes an operation of starvationAge, the next ones wait for it, up to maxDeviceWait. They then have priority
// for at least starvationAge, whatever age a device claims (P3). See journal/bugs/refreshes-starved-leaf-updates.md.
const starvationAge = 10 * time.Second

// GetRefreshDelay returns for how long a refresh, or a commit of Replacements, must wait at most.
func (s *Scheduler) GetRefreshDelay(now time.Time) time.Duration {
	end := &s.refreshes.suspensionEnd
	if now.Before(*end) && !s.hasStarvedOperation(now) {
		*end = now
		s.refreshes.version++
	}
	return max(end.Sub(now), 0)
}

func (s *Scheduler) hasStarvedOperation(now time.Time) bool {
	return slices.ContainsFunc(s.ordinary.operations, func(o *operation) bool {
		return o.isActive(now) && now.Sub(o.startTime) >= starvationAge
	})
}

// GetInvitationDelay is [OfferSet.GetDelay] for the current epoch.
func (s *Scheduler) GetInvitationDelay(refreshedUser string, now time.Time) time.Duration {
	if s.overtakenCount >= maxOvertakenCount {
		return 0
	}
	return s.Offers.GetDelay(s.epoch, refreshedUser, now)
}

// GetEpoch returns the epoch that the schedule refers to.
func (s *Scheduler) GetEpoch() uint64 { return s.epoch }

// GetVersion returns a number that changes when a waiting request may have a new result.
func (s *Scheduler) GetVersion() uint64 {
	return s.Offers.Version + s.refreshes.version + s.seal.version + s.ordinary.version
}

// IsIdle reports whether the scheduler holds no state that needs to be kept.
func (s *Scheduler) IsIdle(now time.Time) bool {
	s.ordinary.removeExpired(now)
	return !s.HasWaiters(now) && len(s.ordinary.operations) == 0 && s.GetPause(now) == 0 &&
		s.Offers.IsIdle(now) && s.seal.isIdle(now) && s.repair.isIdle(now)
}

// HasWaiters reports whether a commit or proposal is queued.
func (s *Scheduler) HasWaiters(now time.Time) bool {
	s.refreshes.advance(now)
	return len(s.refreshes.waiters) > 0 || s.ordinary.blocks("", now)
}

// ObserveEpoch takes the group's epoch, which may have started under another leader.
func (s *Scheduler) ObserveEpoch(epoch uint64) {
	if epoch != s.epoch {
		s.refreshes.endEpoch(nil)
		s.ordinary.endEpoch(s.epoch, false, func(*operation) bool { return false })
		s.epoch = epoch
	}
}

// EndEpoch takes the commit that the operation key has appended. isRefresh means that it replaces any user's stale leaf.
func (s *Scheduler) EndEpoch(key string, admission *Admission, isRefresh bool, now time.Time) {
	if s.overtakenCount++; !slices.ContainsFunc(admission.Command.Changes, isReplacement) || !s.ordinary.blocks("", now) {
		s.overtakenCount = 0
	}
	// An edit is complete or void once the membership of its author or of one of its users has changed.
	hasChanged := map[string]bool{}
	for _, change := range admission.Command.Changes {
		hasChanged[change.User] = isMembershipChange(change)
	}
	winner := s.ordinary.byKey[key]
	hasPassedQueue := isRefresh && (winner == nil || !winner.isGranted)
	s.ordinary.recordWinner(key)
	s.ordinary.endEpoch(s.epoch, admission.summary.External, func(o *operation) bool {
		return o.Key == key || o.Proposal != nil && slices.Contains(admission.Command.Proposers, o.User) ||
			o.Edit != nil && (hasChanged[o.User] || slices.ContainsFunc(o.Edit.Users, func(user string) bool { return hasChanged[user] }))
	})
	s.refreshes.endEpoch(admission.Command.Changes)
	// A refresh keeps its turn, because its user has only maxTurnCount.
	if hasPassedQueue && s.refreshes.holder == nil && now.Sub(s.refreshes.suspensionEnd) >= starvationAge && s.hasStarvedOperation(now) {
		s.refreshes.suspensionEnd = now.Add(maxDeviceWait)
	}
	s.Offers.EndEpoch(admission)
	s.epoch, s.pause = s.epoch+1, commitPause{}
}

func isMembershipChange(change *grouppb.MemberChange) bool {
	return change.State != korvelv1.Membership_MEMBER || change.JoinKind != korvelv1.GetJoinResponse_UNSPECIFIED
}

// Enter queues a request, which must later call Exit. It returns false for a refresh whose turns are used up.
func (s *Scheduler) Enter(arrival Arrival, memberCount int, now time.Time) bool {
	if arrival.IsRefresh {
		s.refreshes.memberCount = memberCount
		return s.refreshes.enter(arrival, now)
	}
	arrival.IsRepair = arrival.IsRepair || arrival.IsExternal && s.repair.wasGrantedTo(arrival.User)
	s.ordinary.memberCount = memberCount
	s.ordinary.enter(arrival, now)
	return true
}

// Poll returns the turn of a request that has entered. It is zero once a commit has satisfied the request.
func (s *Scheduler) Poll(arrival Arrival, now time.Time) Turn {
	if delay := s.GetRefreshDelay(now); arrival.IsRefresh && delay > 0 {
		return Turn{PollAt: now.Add(delay)}
	} else if arrival.IsRefresh {
		return s.refreshes.poll(arrival.User, now)
	}
	s.refreshes.advance(now)
	suspensionEnd := now.Add(s.GetInvitationDelay("", now))
	if deadline := s.refreshes.getDeadline(); deadline.After(suspensionEnd) {
		suspensionEnd = deadline
	}
	return s.ordinary.poll(arrival.Key, suspensionEnd, s.pause.end, now)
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
func (s *Scheduler) CopyHeldProposals() HeldProposals {
	return maps.Clone(s.ordinary.held)
}

// IsBlockedByRefresh reports whether commit must yield to the refreshes that have lost an epoch.
func (s *Scheduler) IsBlockedByRefresh(commit *Handshake, now time.Time) bool {
	return s.refreshes.blocks(commit.User, now)
}

// IsRefreshAwaited reports whether a sender waits, or a refresh has the turn, which an urgent commit then uses.
func (s *Scheduler) IsRefreshAwaited(now time.Time) bool {
	return s.refreshes.holder != nil || s.seal.hasSender(now)
}

// SetBacklog takes the time for which refreshes now wait for validation. A refresh's turn lasts that much longer.
func (s *Scheduler) SetBacklog(backlog time.Duration) { s.refreshes.backlog = backlog }

// NeedsTurn reports whether an ordinary commit of the operation key must enter the queue, because others wait.
func (s *Scheduler) NeedsTurn(key string, now time.Time) bool { return s.ordinary.blocks(key, now) }

// HasRepairTurn reports that the operation key is a repair that got its turn in this epoch. An invitation that has
// started since does not delay its commit: under a stream of revocations one starts during nearly every turn.
func (s *Scheduler) HasRepairTurn(key string) bool {
	o := s.ordinary.byKey[key]
	return o != nil && o.IsRepair && o.isGranted && s.ordinary.repairCount < maxRepairCount
}

// ReleaseTurn takes an operation that has ended with an error. No commit may carry its edit any more.
func (s *Scheduler) ReleaseTurn(key string) { s.ordinary.release(key) }

// FindCarriedEdits returns the pending edits that commit lists. It returns ErrConflict for one that is not pending: only
// this leader knows which device submitted it, and that the call has not ended.
func (s *Scheduler) FindCarriedEdits(commit *Handshake) (edits []*PendingEdit, _ error) {
	for _, change := range commit.listCarriedEdits() {
		index := slices.IndexFunc(s.ordinary.operations, func(o *operation) bool { return o.Edit != nil && o.Edit.IsSameEdit(change) })
		if index < 0 || slices.Contains(edits, s.ordinary.operations[index].Edit) {
			return nil, ErrConflict
		}
		edits = append(edits, s.ordinary.operations[index].Edit)
	}
	return edits, nil
}

// DeferEdits takes edits for which a commit was refused. Their authors get turns, and so the errors, of their own.
func (s *Scheduler) DeferEdits(edits []*PendingEdit, now time.Time) {
	for _, edit := range edits {
		if o := s.ordinary.byKey[edit.Key]; o != nil {
			o.deferralEnd = now.Add(operationLifetime)
		}
	}
}
