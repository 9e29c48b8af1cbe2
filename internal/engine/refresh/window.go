package refresh

import "time"

// window is a kind of slot that a first attempt holds.
type window int

const (
	// windowUnsent bounds the refreshes that are being computed or wait for the link. A request is thus
	// created just before it is sent, on the newest epoch, and not if a sibling was faster.
	windowUnsent window = iota
	// windowUpload bounds the commits that the service has not answered.
	windowUpload
	// windowDownload keeps the link busy without queueing seconds of replies, behind which the groups'
	// reservations would expire.
	windowDownload
	// windowHedge bounds the hedged commits that are unanswered or have lost.
	windowHedge
	windowCount
)

// slotTimeout frees an attempt's slots, so that requests to an unavailable shard do not block the others.
const slotTimeout = 3 * time.Second

// membersPerSlot weighs a download or a hedge by the size of its group, to which its bytes are at most proportional.
const membersPerSlot = 64

// windows counts slots.
type windows [windowCount]int

var windowSizes = windows{windowUnsent: 64, windowUpload: 1024, windowDownload: 384, windowHedge: 384}

func (s *Scheduler) isFull(kind window) bool { return s.windows[kind] >= windowSizes[kind] }

func (l *leaf) countWeightedSlots() int { return 1 + int(l.MemberCount)/membersPerSlot }

func (s *Scheduler) acquireSlots(l *leaf, kinds ...window) {
	for _, kind := range kinds {
		l.heldSlots[kind] = 1
		if kind == windowDownload || kind == windowHedge {
			l.heldSlots[kind] = l.countWeightedSlots()
		}
		s.windows[kind] += l.heldSlots[kind]
	}
}

func (s *Scheduler) releaseSlots(l *leaf, kinds ...window) {
	for _, kind := range kinds {
		s.windows[kind] -= l.heldSlots[kind]
		l.heldSlots[kind] = 0
	}
}

func (s *Scheduler) releaseAllSlots(l *leaf) {
	s.releaseSlots(l, windowUnsent, windowUpload, windowDownload, windowHedge)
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
	if s.running[l.ID] != nil || !l.isStale(s.ownCount) {
		return true
	} else if s.isFull(windowUnsent) {
		return false
	} else if !s.isDue(l) {
		return s.tryStartHedge(l)
	}
	l.refresh = refresh{targetCount: s.ownCount}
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
