package refresh

import (
	"cmp"
	"math"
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
	// ciphertextBound is the most that the attempt's commit can have, or zero if it plans none.
	ciphertextBound int
}

func (l *leaf) getTransferEndTime() time.Time {
	reservedFor := time.Duration(l.conflict.GetReservedMs()) * time.Millisecond
	return l.startTime.Add(max(reservedFor, transferTimePerMember*time.Duration(l.MemberCount)))
}

func (s *Scheduler) startAttempt(l *leaf) {
	planned := s.planAttempt(l)
	s.actions = append(s.actions, planned)
	s.running[l.ID], l.attempt = l, attempt{startTime: s.now}
	if planned.Method == MethodCommit {
		l.ciphertextBound = min(int(l.MemberCount), cmp.Or(planned.MaxCiphertexts, math.MaxInt))
	}
	s.transferEndTime = getLater(s.transferEndTime, l.getTransferEndTime())
	s.requestTimer(s.now.Add(slotTimeout))
}

func (e RequestPrepared) applyTo(s *Scheduler) {
	if l := s.running[e.ID]; l != nil {
		s.dequeueRequest(l)
		l.queuedBytes, l.isDelegated, l.sendTime = e.ByteCount, e.IsDelegated, time.Time{}
		s.costs.recordPrepared(e, l.ciphertextBound, s.now)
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
