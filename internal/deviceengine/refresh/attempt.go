package refresh

import (
	"slices"
	"time"

	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

// leaf is the user's leaf in one group.
type leaf struct {
	Group
	hasWaitingSender bool
	refresh
}

// refresh is the state of a sequence of attempts, which ends when the leaf has targetCount.
type refresh struct {
	targetCount uint64
	holdsSlot   [windowCount]bool
	// hadConflict means that the user may hold a reservation, for which other members wait.
	hadConflict bool
	// usesIdleTime marks a refresh that started because the device had nothing else to do.
	usesIdleTime bool
	// needsOwnCommit rules out a further delegation.
	needsOwnCommit bool
	failureCount   int
	// outcome and conflict are those of the previous attempt.
	outcome  Outcome
	conflict *korvelv1.Conflict
	attempt
}

// attempt is the state of the running attempt.
type attempt struct {
	startTime, sendTime time.Time
	// queuedBytes is the size of a prepared request that is not sent.
	queuedBytes int
	isDelegated bool
}

func (l *leaf) getTransferEndTime() time.Time {
	reservedFor := time.Duration(l.conflict.GetReservedMs()) * time.Millisecond
	return l.startTime.Add(max(reservedFor, transferTimePerMember*time.Duration(l.MemberCount)))
}

func (s *Scheduler) startAttempt(l *leaf) {
	s.actions = append(s.actions, s.planAttempt(l))
	s.running[l.ID], l.attempt = l, attempt{startTime: s.now}
	s.transferEndTime = getLater(s.transferEndTime, l.getTransferEndTime())
	s.requestTimer(s.now.Add(slotTimeout))
}

func (e RequestPrepared) applyTo(s *Scheduler) {
	if l := s.running[e.ID]; l != nil {
		s.dequeueRequest(l)
		l.queuedBytes, l.isDelegated, l.sendTime = e.ByteCount, e.IsDelegated, time.Time{}
		s.costs.recordPrepared(e, s.now)
		if !e.IsDelegated && l.holdsSlot[windowDelegation] {
			s.releaseSlots(l, windowDelegation)
			s.acquireSlot(l, windowUpload)
		}
	}
}

func (e RequestSent) applyTo(s *Scheduler) {
	if l := s.running[e.ID]; l != nil {
		s.dequeueRequest(l)
		s.releaseSlots(l, windowUnsent)
		if l.isDelegated {
			s.requestTimer(s.now.Add(s.costs.getDelegationTimeout(l)))
		}
	}
}

func (s *Scheduler) dequeueRequest(l *leaf) {
	if l.queuedBytes > 0 {
		s.costs.recordSent(l.queuedBytes, s.now)
		l.queuedBytes, l.sendTime = 0, s.now
	}
}

func (e AttemptEnded) applyTo(s *Scheduler) {
	s.updateLeaf(e.Group)
	l := s.running[e.ID]
	if l == nil {
		return
	}
	s.dequeueRequest(l)
	isRefreshed := !l.isStale(l.targetCount)
	if l.isDelegated && (isRefreshed || e.Outcome == OutcomeNoCommitter) {
		s.costs.recordDelegation(&l.Group, isRefreshed, s.now.Sub(l.sendTime))
	} else if isRefreshed && !l.sendTime.IsZero() {
		s.costs.recordCommitTime(s.now.Sub(l.sendTime))
	}
	if l.targetCount = max(l.targetCount, s.ownCount); !l.isStale(l.targetCount) {
		s.finishRefresh(l)
		return
	}
	l.outcome, l.conflict = e.Outcome, e.Conflict
	continuesDelegation := e.Outcome == OutcomeConflict && l.isDelegated
	l.needsOwnCommit = l.needsOwnCommit || e.Outcome != OutcomeChanged && !continuesDelegation
	l.hadConflict = l.hadConflict || e.Conflict != nil
	if e.Outcome == OutcomeError {
		l.failureCount++
	}
	if e.Conflict != nil || e.Outcome == OutcomeError { // The next attempt may wait for long.
		s.releaseAllSlots(l)
	}
	s.startAttempt(l)
}

func (s *Scheduler) finishRefresh(l *leaf) {
	s.releaseAllSlots(l)
	delete(s.running, l.ID)
	if len(s.running) == 0 {
		s.transferEndTime = time.Time{}
	}
	// A sibling may have shared a later revocation meanwhile.
	s.isQueueOutdated = s.isQueueOutdated || l.isStale(s.share.RevocationCount)
	l.conflict, l.hasWaitingSender = nil, false
}

// isOverdue reports whether an own commit should replace the delegation of l. A device that is behind, or
// has lost an epoch, would need a download and an epoch of its own, so it waits for the service's timeouts.
func (s *Scheduler) isOverdue(l *leaf) bool {
	isWaiting := l.isDelegated && !l.sendTime.IsZero() && !l.needsOwnCommit && !s.Config.AlwaysDelegate
	canCommit := l.conflict == nil && l.ReceivedSequence >= l.HeadSequence
	return isWaiting && canCommit && s.hasExpired(l.sendTime.Add(s.costs.getDelegationTimeout(l)))
}

// expireAttempts frees the slots of slow attempts. If the device has nothing else to send, it also
// cancels overdue delegations, the smallest first, to commit in those groups itself.
func (s *Scheduler) expireAttempts() {
	var overdue []*leaf
	s.transferEndTime = time.Time{}
	for _, l := range s.running {
		s.transferEndTime = getLater(s.transferEndTime, l.getTransferEndTime())
		if s.hasExpired(l.startTime.Add(slotTimeout)) {
			s.releaseAllSlots(l)
		}
		if s.isOverdue(l) {
			overdue = append(overdue, l)
		}
	}
	slices.SortFunc(overdue, compareSizes)
	for _, l := range slices.Backward(overdue) {
		if s.isFull(windowUnsent) {
			s.requestTimer(s.now)
			return
		}
		l.needsOwnCommit = true
		s.acquireSlot(l, windowUnsent)
		s.costs.recordDelegationTime(&l.Group, s.now.Sub(l.sendTime))
		s.actions = append(s.actions, CancelAttempt{l.ID})
	}
}
