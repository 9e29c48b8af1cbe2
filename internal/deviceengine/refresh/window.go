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
	windowCount
)

// slotTimeout frees an attempt's slots, so that requests to an unavailable shard do not block the others.
const slotTimeout = 3 * time.Second

// windows counts slots.
type windows [windowCount]int

var windowSizes = windows{windowUnsent: 64, windowUpload: 1024, windowDownload: 384}

func (s *Scheduler) isFull(kind window) bool { return s.windows[kind] >= windowSizes[kind] }

func (s *Scheduler) acquireSlots(l *leaf, kinds ...window) {
	for _, kind := range kinds {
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
	s.releaseSlots(l, windowUnsent, windowUpload, windowDownload)
}

// startQueuedLeaves starts refreshes while the windows have free slots.
func (s *Scheduler) startQueuedLeaves() {
	if s.isQueueOutdated && !s.isFull(windowUnsent) {
		s.buildQueue()
	}
	for len(s.queue) > 0 && s.tryStartLeaf(s.queue[0]) {
		s.queue = s.queue[1:]
	}
}

// tryStartLeaf starts the refresh of l, if it still needs one. It returns false if a window is full.
func (s *Scheduler) tryStartLeaf(l *leaf) bool {
	if s.running[l.ID] != nil || !l.isStale(l.targetCount) {
		return true
	} else if s.isFull(windowUnsent) {
		return false
	}
	l.refresh = refresh{targetCount: l.targetCount}
	kind := windowUpload
	if attempt := s.planAttempt(l); attempt.Method >= MethodResync || attempt.TargetSequence > l.ReceivedSequence {
		kind = windowDownload
	}
	if s.isFull(kind) {
		return false
	}
	s.acquireSlots(l, windowUnsent, kind)
	s.startAttempt(l)
	return true
}
