package refresh

import (
	"time"

	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

// leaf is the user's leaf in one group.
type leaf struct {
	Group
	hasWaitingSender bool
	// isAssigned means that the siblings do not wait for another member to commit the Replacement.
	isAssigned bool
	// replacements are those of other users, for the next attempt.
	replacements []*korvelv1.Replacement
	// hedgedCount is the revocation count of the latest hedged commit.
	hedgedCount uint64
	refresh
}

// refresh is the state of a sequence of attempts, which ends when the leaf has targetCount.
type refresh struct {
	targetCount uint64
	heldSlots   windows
	isHedge     bool
	// hadConflict means that the user may hold a reservation, for which other members wait.
	hadConflict  bool
	failureCount int
	// outcome and conflict are those of the previous attempt.
	outcome  Outcome
	conflict *korvelv1.Conflict
	// method and startTime describe the running attempt.
	method    Method
	startTime time.Time
}

func (l *leaf) getTransferEndTime() time.Time {
	reservedFor := time.Duration(l.conflict.GetReservedMs()) * time.Millisecond
	return l.startTime.Add(max(reservedFor, transferTimePerMember*time.Duration(l.MemberCount)))
}

func (s *Scheduler) startAttempt(l *leaf) {
	attempt := s.planAttempt(l)
	s.actions = append(s.actions, attempt)
	s.running[l.ID], l.method, l.startTime, l.replacements = l, attempt.Method, s.now, nil
	s.transferEndTime = getLater(s.transferEndTime, l.getTransferEndTime())
	s.requestTimer(s.now.Add(slotTimeout))
}

func (e RequestSent) applyTo(s *Scheduler) {
	if l := s.running[e.ID]; l != nil && l.heldSlots[windowUnsent] > 0 {
		s.releaseSlots(l, windowUnsent)
	}
}

func (e AttemptEnded) applyTo(s *Scheduler) {
	s.updateLeaf(e.Group)
	l := s.running[e.ID]
	if l == nil {
		return
	}
	if l.method == MethodCommit && e.State == StateLost {
		s.desynchronizationCount++
	}
	if l.isHedge && e.Conflict.GetReservedMs() == 0 {
		s.endHedge(l, e.Outcome)
		return
	}
	l.isHedge = false
	if l.targetCount = max(l.targetCount, s.ownCount); !l.isStale(l.targetCount) {
		s.finishRefresh(l)
		return
	}
	l.outcome, l.conflict = e.Outcome, e.Conflict
	if offered := e.Conflict.GetReplacements(); len(offered) > 0 {
		l.replacements = offered
	}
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
