package scheduler

import "time"

const (
	// A request gets a hold once it has lost this much time to refreshes. An update or a rejoin has the longest, because
	// its hold lasts two round trips and no other user waits for it.
	messageStarvationTime = 2 * time.Second
	editStarvationTime    = 3 * time.Second
	updateStarvationTime  = 10 * time.Second
	// maxHold bounds the time for which a refresh waits, whatever a device claims (P3).
	maxHold = 10 * time.Second
)

// hold is a period in which refreshes wait for starved requests. It ends at the latest with its epoch.
type hold struct {
	// start is zero while there is no hold.
	start time.Time
	// awaitsCommit means that the hold lasts until a starved commit has had its turn. Otherwise it ends with the pause,
	// or with a turn that carries collected updates.
	awaitsCommit bool
	// The next hold follows both cooldownEnd and a refresh.
	cooldownEnd   time.Time
	awaitsRefresh bool
}

func (h *hold) isActive() bool { return !h.start.IsZero() }

func (h *hold) canStart(now time.Time) bool {
	return !h.isActive() && !h.awaitsRefresh && !now.Before(h.cooldownEnd)
}

func (s *Scheduler) canStartHold(now time.Time) bool {
	return s.hold.canStart(now) && !s.refreshes.hasExclusiveTurn(now) && !s.refreshes.hasHeldWaiter(now)
}

// holdIfOvertaken takes the age of a message. It starts a hold if a refresh has passed that message and it is starved.
func (s *Scheduler) holdIfOvertaken(waited time.Duration, now time.Time) {
	isStarved := waited >= messageStarvationTime && now.Sub(s.lastRefreshTime) <= waited
	if s.GetRefreshDelay(now) == 0 && isStarved && s.canStartHold(now) {
		s.startHold(now)
	}
}

// startHold serves every request that is starved, whichever has caused it.
func (s *Scheduler) startHold(now time.Time) {
	s.hold.start, s.hold.awaitsCommit = now, s.ordinary.hasStarvedOperation(now)
	s.pause.start = now
	s.refreshes.suspend(now.Add(maxHold))
	s.Offers.cancelInvitation()
}

func (s *Scheduler) endHold(end time.Time) {
	if s.hold.isActive() {
		s.hold = hold{cooldownEnd: end.Add(end.Sub(s.hold.start)), awaitsRefresh: true}
		s.lastHoldEnd = end
		s.refreshes.resume(end)
	}
}

// GetRefreshDelay returns for how long a refresh, or an invitation to commit Replacements, must wait at most.
func (s *Scheduler) GetRefreshDelay(now time.Time) time.Duration {
	h := &s.hold
	if !h.isActive() {
		return 0
	}
	limit, end := h.start.Add(maxHold), selectLater(h.start, s.pause.getEnd(false))
	// The rest of that turn is shorter than the hold which its updates would need later.
	end = selectLater(end, s.ordinary.getCollectedTurnEnd())
	if h.awaitsCommit && s.ordinary.hasStarvedOperation(now) {
		end = limit
	} else if h.awaitsCommit {
		h.awaitsCommit, end = false, selectLater(end, now)
	}
	if end = selectEarlier(end, limit); now.Before(end) {
		return end.Sub(now)
	}
	s.endHold(end)
	return 0
}

// GetLastHoldEnd returns the time since which the leader has delayed no refresh, or zero.
func (s *Scheduler) GetLastHoldEnd() time.Time { return s.lastHoldEnd }

func selectEarlier(a, b time.Time) time.Time {
	if b.Before(a) {
		return b
	}
	return a
}

func selectLater(a, b time.Time) time.Time {
	if b.After(a) {
		return b
	}
	return a
}
