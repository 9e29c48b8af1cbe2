package refresh

import (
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
	// needsOwnCommit rules out a further delegation.
	needsOwnCommit bool
	failureCount   int
	// outcome and conflict are those of the previous attempt.
	outcome  Outcome
	conflict *korvelv1.Conflict
	// method, startTime and isDelegated describe the running attempt.
	method      Method
	startTime   time.Time
	isDelegated bool
}

func (l *leaf) getTransferEndTime() time.Time {
	reservedFor := time.Duration(l.conflict.GetReservedMs()) * time.Millisecond
	return l.startTime.Add(max(reservedFor, transferTimePerMember*time.Duration(l.MemberCount)))
}

func (s *Scheduler) startAttempt(l *leaf) {
	attempt := s.planAttempt(l)
	s.actions = append(s.actions, attempt)
	s.running[l.ID], l.method, l.startTime, l.isDelegated = l, attempt.Method, s.now, false
	s.transferEndTime = getLater(s.transferEndTime, l.getTransferEndTime())
	s.requestTimer(s.now.Add(slotTimeout))
}

func (e RequestPrepared) applyTo(s *Scheduler) {
	if l := s.running[e.ID]; l != nil {
		l.isDelegated, s.pace.isMeasuring = e.IsDelegated, true
	}
}

func (e RequestSent) applyTo(s *Scheduler) {
	if l := s.running[e.ID]; l != nil && l.holdsSlot[windowUnsent] {
		s.releaseSlots(l, windowUnsent)
		s.pace.recordProgress()
	}
}

func (e AttemptEnded) applyTo(s *Scheduler) {
	s.updateLeaf(e.Group)
	l := s.running[e.ID]
	if l == nil {
		return
	}
	if l.method == MethodCommit && e.State == StateLost {
		s.pace.lockoutCount++
	}
	isRefreshed := !l.isStale(l.targetCount)
	if l.isDelegated && (isRefreshed || e.Outcome == OutcomeNoCommitter) {
		s.pace.recordDelegation(&l.Group, isRefreshed)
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

// expireAttempts frees the slots of slow attempts.
func (s *Scheduler) expireAttempts() {
	s.transferEndTime = time.Time{}
	for _, l := range s.running {
		s.transferEndTime = getLater(s.transferEndTime, l.getTransferEndTime())
		if s.hasExpired(l.startTime.Add(slotTimeout)) {
			s.releaseAllSlots(l)
		}
	}
}
