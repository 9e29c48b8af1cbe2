package refresh

import (
	"slices"
	"time"
)

const (
	// stallTimeout is how long deferred work yields to refreshes that make no progress.
	stallTimeout = 3 * time.Second
	// transferTimePerMember is what a resync of a blank tree takes at 1 Mbit/s.
	transferTimePerMember = 4 * time.Millisecond
	// The service reports each group in which no member commits the Replacement. Under overload, commits of the siblings
	// would only add work, so they take over all groups only after memberTakeoverFactor times Config.TakeoverTimeout.
	memberTakeoverFactor = 10
	// jobTakeoverFactor replaces it for a revocation job, whose offers a group may collect for 20 s.
	jobTakeoverFactor = 20
	// The last few groups add little work, and an invitation's term can last seconds. The reporter therefore takes them
	// over after Config.TakeoverTimeout / tailTakeoverDivisor without progress. See journal/lost-hedges.md.
	tailTakeoverDivisor = 4
	// minTimerInterval bounds the rate of TimerFired, which visits every attempt.
	minTimerInterval = 20 * time.Millisecond
)

// Config configures a Scheduler.
type Config struct {
	// TakeoverTimeout is how long a sibling's refresh may make no progress.
	TakeoverTimeout time.Duration
	// MaxReplayRecords is the longest backlog that a commit in a small group fetches.
	MaxReplayRecords uint64
	// DisableReplacement makes the device refresh every group itself. It is for tests and measurements.
	DisableReplacement bool
	// DisableHedging makes it wait for the other members even after its own report. It is for the same purposes.
	DisableHedging bool
}

// Scheduler is the state of one device's refreshes. It holds no memory for groups whose leaves are current.
type Scheduler struct {
	Config Config

	// revocationCount is the account's. Up to ownCount, this device refreshes every group.
	revocationCount, ownCount uint64
	revokedTags               []uint32
	isResumed                 bool
	awaitsCredential          bool
	isJob                     bool
	reportCount               int
	// uploadedCount is the revocation count of the latest Replacement that this device has uploaded.
	uploadedCount uint64
	// hedgeCount is the ownCount that a report of this device has raised. lostHedgeSlots is the weight of the hedges
	// that have lost since.
	hedgeCount     uint64
	lostHedgeSlots int
	// hasTakenOver means that the device no longer waits for other members in any group.
	hasTakenOver bool
	// desynchronizationCount counts the replays that have lost the state.
	desynchronizationCount int

	// leaves holds the stale leaves. queue lists those that this device will start, unless isQueueOutdated.
	leaves          map[GroupID]*leaf
	queue           []*leaf
	isQueueOutdated bool
	// running holds the leaves that have an attempt, stale or not.
	running map[GroupID]*leaf
	windows windows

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
	s.now = now
	if !s.isBusy() && s.IsResponsible() {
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

// IsResponsibleFor reports whether the group id has a stale leaf that this device would refresh.
func (s *Scheduler) IsResponsibleFor(id GroupID) bool {
	return s.IsResponsible() && s.leaves[id] != nil
}

// NeedsReplacement reports whether an UploadReplacement is outstanding.
func (s *Scheduler) NeedsReplacement() bool {
	return s.uploadedCount < s.ownCount && !s.Config.DisableReplacement && (len(s.leaves) > 0 || !s.isResumed)
}

func (s *Scheduler) isBusy() bool {
	return s.reportCount > 0 || s.awaitsCredential || len(s.leaves)+len(s.running) > 0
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

// takeOverIfStalled first replaces the responsible sibling, and after a longer stall the other members.
func (s *Scheduler) takeOverIfStalled() {
	if !s.IsResponsible() && s.hasExpired(s.progressTime.Add(s.Config.TakeoverTimeout)) {
		s.raiseOwnCount(s.revocationCount)
	}
	awaitsMembers := s.IsResponsible() && len(s.leaves) > 0 && !s.hasTakenOver
	timeout := memberTakeoverFactor * s.Config.TakeoverTimeout
	if s.isJob {
		timeout = jobTakeoverFactor * s.Config.TakeoverTimeout
	} else if s.hedgeCount == s.ownCount && len(s.leaves) <= windowSizes[windowUnsent] {
		timeout = s.Config.TakeoverTimeout / tailTakeoverDivisor
	}
	if awaitsMembers && s.hasExpired(s.progressTime.Add(timeout)) {
		s.hasTakenOver, s.isQueueOutdated = true, true
	}
}

func (s *Scheduler) raiseOwnCount(count uint64) {
	if count > s.ownCount {
		s.ownCount, s.isQueueOutdated, s.hasTakenOver, s.progressTime = count, true, false, s.now
		if s.reportCount > 0 && !s.Config.DisableHedging {
			s.hedgeCount, s.lostHedgeSlots = count, 0
		}
		s.requestUpload()
		if s.isResumed { // Otherwise the next sync of the account reports the empty pool.
			s.actions = append(s.actions, ReplaceKeyPackages{})
		}
	}
}

func (s *Scheduler) requestUpload() {
	if s.NeedsReplacement() {
		s.actions = append(s.actions, UploadReplacement{})
	}
}

func (s *Scheduler) updateLeaf(group Group) {
	l := s.leaves[group.ID]
	if l == nil {
		l = s.running[group.ID]
	}
	if l != nil && group.LeafCount > l.LeafCount {
		s.progressTime = s.now
	} else if l != nil && group.LeafCount < l.LeafCount { // A restore has undone a refresh.
		l.isAssigned, s.isQueueOutdated = true, true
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
		s.revocationCount, s.progressTime, s.desynchronizationCount = e.RevocationCount, s.now, 0
	}
	if !slices.Equal(e.RevokedTags, s.revokedTags) {
		s.revokedTags, s.isQueueOutdated = e.RevokedTags, true
	}
	s.awaitsCredential, s.isJob = e.AwaitsCredential, e.IsJob
	for _, group := range e.Groups {
		s.updateLeaf(group)
	}
	s.raiseOwnCount(e.OwnCount)
	for _, id := range e.UnattendedGroups {
		if l := s.leaves[id]; l != nil {
			s.assignLeaf(l)
		}
	}
	for _, id := range e.UrgentGroups {
		if l := s.leaves[id]; l != nil {
			l.hasWaitingSender = true
			s.expediteLeaf(l)
		}
	}
}

func (e InvitationReceived) applyTo(s *Scheduler) {
	if l := s.leaves[e.ID]; l != nil {
		l.replacements = e.Replacements
		s.assignLeaf(l)
	}
}

func (s *Scheduler) assignLeaf(l *leaf) {
	if !l.isAssigned {
		l.isAssigned, s.isQueueOutdated = true, true
		s.expediteLeaf(l)
	}
}

// expediteLeaf starts the refresh of l outside the windows, if it is due and a sender waits.
func (s *Scheduler) expediteLeaf(l *leaf) {
	if l.hasWaitingSender && s.running[l.ID] == nil && s.isResumed && s.isDue(l) {
		l.refresh = refresh{targetCount: s.ownCount}
		s.startAttempt(l)
	}
}

func (e ReplacementUploaded) applyTo(s *Scheduler) {
	s.uploadedCount, s.hasTakenOver, s.progressTime = max(s.uploadedCount, e.RevocationCount), false, s.now
}

func (e GroupChanged) applyTo(s *Scheduler) { s.updateLeaf(e.Group) }

func (ReportStarted) applyTo(s *Scheduler) { s.reportCount++ }

func (ReportEnded) applyTo(s *Scheduler) { s.reportCount-- }

func (Resumed) applyTo(s *Scheduler) {
	if !s.isResumed {
		s.isResumed = true
		s.requestUpload()
	}
}

func (Disconnected) applyTo(s *Scheduler) {
	clear(s.running)
	s.isResumed, s.isQueueOutdated, s.windows, s.transferEndTime = false, true, windows{}, time.Time{}
	// The device may miss a report of unattended groups, or a restore. Another upload repeats the offers.
	s.uploadedCount, s.desynchronizationCount = 0, 0
}

func (TimerFired) applyTo(s *Scheduler) {
	s.timerTime = time.Time{}
	s.expireAttempts()
}
