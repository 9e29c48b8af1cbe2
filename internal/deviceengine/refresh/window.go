package refresh

import "time"

// window is a kind of slot that a first attempt holds.
type window int

const (
	// windowUnsent bounds the refreshes that are being computed or wait for the link. A request is thus
	// created just before it is sent, on the newest epoch, and not if a sibling was faster.
	windowUnsent window = iota
	// windowUpload bounds the commits and proposals that the service has not answered.
	windowUpload
	// windowDownload keeps the link busy without queueing seconds of replies, behind which the groups'
	// reservations would expire.
	windowDownload
	// windowDelegation bounds the attempts that may delegate. Its size follows the committers' latency.
	windowDelegation
	windowCount
)

const (
	// slotTimeout frees an attempt's slots, so that requests to an unavailable shard do not block the others.
	slotTimeout = 3 * time.Second
	// With fewer than minUnsentCount unsent requests, the device's CPU and link are about to be idle.
	minUnsentCount = 16
)

// windows counts slots.
type windows [windowCount]int

var windowSizes = windows{windowUnsent: 64, windowUpload: 1024, windowDownload: 384}

func (s *Scheduler) isFull(kind window) bool {
	if kind == windowDelegation {
		return s.windows[kind] >= s.costs.getDelegationWindow()
	}
	return s.windows[kind] >= windowSizes[kind]
}

func (s *Scheduler) acquireSlot(l *leaf, kind window) {
	if !l.holdsSlot[kind] {
		l.holdsSlot[kind] = true
		s.windows[kind]++
	}
}

func (s *Scheduler) releaseSlots(l *leaf, kinds ...window) {
	for _, kind := range kinds {
		if l.holdsSlot[kind] {
			l.holdsSlot[kind] = false
			s.windows[kind]--
		}
	}
}

func (s *Scheduler) releaseAllSlots(l *leaf) {
	s.releaseSlots(l, windowUnsent, windowUpload, windowDownload, windowDelegation)
}

// startQueuedLeaves starts refreshes while the windows have free slots.
func (s *Scheduler) startQueuedLeaves() {
	if s.isQueueOutdated && !s.isFull(windowUnsent) {
		s.buildQueue()
	}
	for s.advanceQueues() {
	}
}

// advanceQueues takes one leaf from a queue, and reports whether it could. While the committers are
// busy, the device commits in the groups that it would commit in anyway, and then in the smallest others.
func (s *Scheduler) advanceQueues() bool {
	lastIndex := len(s.postponed) - 1
	switch {
	case lastIndex >= 0 && !s.isFull(windowDelegation):
		return s.startLeaf(&s.postponed, 0, false)
	case len(s.queue) > 0:
		return s.startLeaf(&s.queue, 0, false)
	case lastIndex < 0 || s.windows[windowUnsent] >= minUnsentCount:
		return false
	case s.postponed[0].getSizeClass() < s.postponed[lastIndex].getSizeClass() || !s.IsResponsible():
		return s.startLeaf(&s.postponed, 0, true)
	}
	return s.startLeaf(&s.postponed, lastIndex, true)
}

// startLeaf starts, postpones or drops the first or last leaf of queue. It returns false if that must wait.
func (s *Scheduler) startLeaf(queue *[]*leaf, index int, usesIdleTime bool) bool {
	l := (*queue)[index]
	if s.running[l.ID] == nil && l.isStale(l.targetCount) {
		if s.isFull(windowUnsent) {
			return false
		}
		l.refresh = refresh{targetCount: l.targetCount, usesIdleTime: usesIdleTime}
		switch kind := selectWindow(s.planAttempt(l), &l.Group); {
		case !s.isFull(kind):
			s.acquireSlot(l, windowUnsent)
			s.acquireSlot(l, kind)
			s.startAttempt(l)
		case kind == windowDelegation && queue != &s.postponed:
			s.postponed = append(s.postponed, l)
		default:
			return false
		}
	}
	if index == 0 {
		*queue = (*queue)[1:]
	} else {
		*queue = (*queue)[:index]
	}
	return true
}

func selectWindow(attempt StartAttempt, group *Group) window {
	switch {
	case attempt.Method >= MethodResync || attempt.TargetSequence > group.ReceivedSequence:
		return windowDownload
	case attempt.Method == MethodDelegate || attempt.MaxCiphertexts > 0 && int(group.MemberCount) > attempt.MaxCiphertexts+1:
		return windowDelegation
	}
	return windowUpload
}
