package refresh

import (
	"cmp"
	"slices"
	"time"
)

const (
	// stallTimeout is how long deferred work yields to refreshes that make no progress.
	stallTimeout = 3 * time.Second
	// transferTimePerMember is what a resync of a blank tree takes at 1 Mbit/s.
	transferTimePerMember = 4 * time.Millisecond
	// minTimerInterval bounds the rate of TimerFired, which visits every attempt.
	minTimerInterval = 20 * time.Millisecond
)

// Config configures a Scheduler.
type Config struct {
	// TakeoverTimeout is how long a sibling's refresh may make no progress.
	TakeoverTimeout time.Duration
	// MaxReplayRecords is the longest backlog that a commit in a small group fetches.
	MaxReplayRecords uint64
	// DisableSharing ignores AccountChanged.Share.
	DisableSharing bool
	// AlwaysDelegate makes every refresh try a delegation first. It is for tests.
	AlwaysDelegate bool
}

// Scheduler is the state of one device's refreshes. It holds no memory for groups whose leaves are current.
type Scheduler struct {
	Config Config

	// revocationCount is the account's. Up to ownCount, this device refreshes every group.
	revocationCount, ownCount uint64
	share                     Share
	revokedTags               []uint32
	roundTrip                 time.Duration
	isResumed                 bool
	awaitsCredential          bool
	reportCount               int
	// contendedMemberCount is the latest that the service has named for revocationCount, or zero.
	contendedMemberCount uint32

	// leaves holds the stale leaves. queue lists those that this device will start, unless isQueueOutdated.
	leaves          map[GroupID]*leaf
	queue           []*leaf
	isQueueOutdated bool
	// running holds the leaves that have an attempt, stale or not.
	running map[GroupID]*leaf
	windows windows
	pace    pace

	// progressTime is when a refresh by any sibling last completed a step.
	progressTime time.Time
	// transferEndTime is until when a slow attempt does not count as a stall.
	transferEndTime time.Time
	timerTime       time.Time

	// now and actions belong to the current HandleEvent.
	now     time.Time
	actions []Action
}

// HandleEvent applies event, which happened at now, and returns what the caller must do.
func (s *Scheduler) HandleEvent(event Event, now time.Time) []Action {
	if s.windows[windowUnsent] > 0 {
		s.pace.recordBusyTime(now.Sub(s.now))
	}
	s.now = now
	if !s.isBusy() && s.ownCount >= s.revocationCount {
		s.progressTime = now
	}
	event.applyTo(s)
	if s.isResumed {
		s.takeOverIfStalled()
		s.startQueuedLeaves()
	}
	if len(s.leaves)+len(s.running) == 0 {
		s.leaves, s.running, s.queue, s.isQueueOutdated = nil, nil, nil, false
	}
	actions := s.actions
	s.actions = nil
	return actions
}

// GetYieldDeadline returns until when work that competes with a refresh should wait. It is zero if the
// device has no refresh to do.
func (s *Scheduler) GetYieldDeadline() time.Time {
	if !s.isBusy() {
		return time.Time{}
	}
	return getLater(s.progressTime.Add(stallTimeout), s.transferEndTime)
}

// CountRemainingAttempts returns about how many generations the running and queued refreshes need.
func (s *Scheduler) CountRemainingAttempts() int {
	return len(s.running) + len(s.queue)
}

// IsResponsible reports whether this device refreshes every group for the latest revocation.
func (s *Scheduler) IsResponsible() bool { return s.ownCount >= s.revocationCount }

func (s *Scheduler) isBusy() bool {
	return s.reportCount > 0 || s.awaitsCredential || s.isQueueOutdated || s.CountRemainingAttempts() > 0
}

func getLater(a, b time.Time) time.Time {
	if a.After(b) {
		return a
	}
	return b
}

// requestTimer ensures a TimerFired at deadline or earlier.
func (s *Scheduler) requestTimer(deadline time.Time) {
	deadline = getLater(deadline, s.now.Add(minTimerInterval))
	if s.timerTime.IsZero() || deadline.Before(s.timerTime) {
		s.actions = slices.DeleteFunc(s.actions, func(action Action) bool { return action == SetTimer{s.timerTime} })
		s.timerTime, s.actions = deadline, append(s.actions, SetTimer{deadline})
	}
}

// hasExpired reports whether deadline has passed, and otherwise requests a timer for it.
func (s *Scheduler) hasExpired(deadline time.Time) bool {
	if s.now.Before(deadline) {
		s.requestTimer(deadline)
		return false
	}
	return true
}

func (s *Scheduler) takeOverIfStalled() {
	if !s.IsResponsible() && s.hasExpired(s.progressTime.Add(s.Config.TakeoverTimeout)) {
		s.raiseOwnCount(s.revocationCount)
	}
}

func (s *Scheduler) raiseOwnCount(count uint64) {
	if count > s.ownCount {
		s.ownCount, s.isQueueOutdated, s.progressTime = count, true, s.now
		if s.isResumed { // Otherwise the next sync of the account reports the empty pool.
			s.actions = append(s.actions, ReplaceKeyPackages{})
		}
	}
}

func (s *Scheduler) updateLeaf(group Group) {
	l := s.leaves[group.ID]
	if l == nil {
		l = s.running[group.ID]
	}
	if l != nil && group.LeafCount > l.LeafCount {
		s.progressTime = s.now
		if s.running[group.ID] == nil {
			s.pace.recordProgress()
		}
	} else if l != nil && group.LeafCount < l.LeafCount { // A restore has undone a refresh.
		s.isQueueOutdated = true
	}
	if !group.isStale(s.revocationCount) {
		delete(s.leaves, group.ID)
	} else if s.leaves[group.ID] == nil {
		if s.leaves == nil {
			s.leaves, s.running = map[GroupID]*leaf{}, map[GroupID]*leaf{}
		}
		if l == nil {
			l, s.isQueueOutdated = &leaf{}, true
		}
		s.leaves[group.ID] = l
	}
	if l != nil {
		l.Group = group
	}
}

func (e AccountChanged) applyTo(s *Scheduler) {
	if e.RevocationCount > s.revocationCount {
		s.revocationCount, s.progressTime, s.contendedMemberCount = e.RevocationCount, s.now, 0
		s.pace = pace{}
	}
	s.contendedMemberCount = cmp.Or(e.ContendedMemberCount, s.contendedMemberCount)
	s.raiseOwnCount(e.OwnCount)
	if e.Share.HelperCount > 0 && !s.Config.DisableSharing {
		s.share, s.isQueueOutdated = e.Share, true
	}
	if !slices.Equal(e.RevokedTags, s.revokedTags) {
		s.revokedTags, s.isQueueOutdated = e.RevokedTags, true
	}
	s.awaitsCredential = e.AwaitsCredential
	for _, group := range e.Groups {
		s.updateLeaf(group)
	}
	for _, id := range e.UrgentGroups {
		if l := s.leaves[id]; l != nil {
			s.expediteLeaf(l)
		}
	}
}

// expediteLeaf starts the refresh of l outside the windows, or else makes it the first in the order.
func (s *Scheduler) expediteLeaf(l *leaf) {
	l.hasWaitingSender = true
	if count := max(s.ownCount, s.share.RevocationCount); s.running[l.ID] == nil && s.isResumed && l.isStale(count) {
		l.refresh = refresh{targetCount: count}
		s.startAttempt(l)
	}
}

func (e GroupChanged) applyTo(s *Scheduler) { s.updateLeaf(e.Group) }

func (ReportStarted) applyTo(s *Scheduler) { s.reportCount++ }

func (ReportEnded) applyTo(s *Scheduler) { s.reportCount-- }

func (e Resumed) applyTo(s *Scheduler) { s.isResumed, s.roundTrip = true, e.RoundTrip }

func (Disconnected) applyTo(s *Scheduler) {
	clear(s.running)
	s.isResumed, s.isQueueOutdated, s.windows, s.transferEndTime = false, true, windows{}, time.Time{}
	s.pace = pace{}
}

func (TimerFired) applyTo(s *Scheduler) {
	s.timerTime = time.Time{}
	s.expireAttempts()
}
