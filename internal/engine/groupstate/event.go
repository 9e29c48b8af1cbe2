package groupstate

import korvelv1 "korvel.example/korvel/proto/korvel/v1"

const maxLossCount = 32

// Event is an input of a State.
type Event interface{ isEvent() }

// What the store, the account and the service report.
type (
	// Loaded reports that the group was read from the store.
	Loaded struct{}
	// ProgressStored ends a transaction.
	ProgressStored struct{ Progress Progress }
	// SecretsDropped accompanies Progress.LoseSecrets and Progress.Remove.
	SecretsDropped struct{}
	// MembershipChanged delivers the group's entry of the account's index.
	MembershipChanged struct {
		Membership *korvelv1.Membership
		// Without a second field the interface would hold the pointer itself, and every Event would escape to the heap.
		_ bool
	}
	// HeadReported reports that the record at Sequence exists.
	HeadReported struct{ Sequence uint64 }
	// HeadVerified follows a linearizable read of the head. With OnlyIfActive it does not cover a later join.
	HeadVerified struct{ OnlyIfActive bool }
	// JoinReported reports a Welcome, creation or external commit of the user.
	JoinReported struct{ Sequence uint64 }
	// JoinFailed reports that the device can never follow the joins up to Sequence.
	JoinFailed struct{ Sequence uint64 }
	// KeyTableReported reports that a record up to Sequence may have a recovery entry.
	KeyTableReported struct{ Sequence uint64 }
	// KeyTablesTried reports that the device can use no recovery entry up to Sequence.
	KeyTablesTried struct{ Sequence uint64 }
	// RemovalReported reports that the membership ended at Sequence.
	RemovalReported struct{ Sequence uint64 }
	// PushMissed reports that the node will not push the records up to Sequence.
	PushMissed struct{ Sequence uint64 }
	// AbridgedCommitFailed is PushMissed for a commit that the device needs in its complete form.
	AbridgedCommitFailed struct{ Sequence uint64 }
	// CommitAccepted reports that the log has an own leaf with RevocationCount. ResyncSequence is zero unless this
	// device has added it by external commit.
	CommitAccepted struct{ RevocationCount, ResyncSequence uint64 }
	// RestoreSurvived reports that the group is active after a restore, and that its rebuild may be pending.
	RestoreSurvived struct{}
	// RebuildFinished reports that the group accepts messages after its latest restore.
	RebuildFinished struct{}
	// RemovalsRepeated reports that the log has every removal that the device has seen before Cursor.
	RemovalsRepeated struct{ Cursor uint64 }
)

// What the device does.
type (
	// Polled asks for the work that the state needs.
	Polled struct {
		// NowMs is the service's time in Unix milliseconds.
		NowMs int64
		Queue Queue
		// IsOnline means that the device has a connection.
		IsOnline bool
		// IsPassive disables the commits that the application has not asked for.
		IsPassive bool
	}
	// WorkRequested starts Work, or repeats it if it is running.
	WorkRequested struct{ Work Actions }
	// WorkEnded reports that Work has succeeded, or that its connection has closed.
	WorkEnded struct{ Work Actions }
	// WorkAborted reports that Work could not start, because the device has no connection.
	WorkAborted struct{ Work Actions }
	// TimerFired answers SetTimer.
	TimerFired struct{}
	// IntervalElapsed is sent at least once in MaxTimerDelay, and is followed by Polled.
	IntervalElapsed struct{}
	// RefreshStarted and RefreshEnded enclose each attempt of a refresh.
	RefreshStarted struct{}
	RefreshEnded   struct{}
	// RefreshNotified reports that the refresh scheduler, which knows RevocationCount, reads the resulting state.
	RefreshNotified struct{ RevocationCount uint64 }
	// RepairStarted and RepairEnded enclose the work of the holder of the repair lease.
	RepairStarted struct{}
	RepairEnded   struct{}
)

// HandleEvent applies event and returns what the caller must do.
func (s *State) HandleEvent(event Event) Actions {
	switch event := event.(type) {
	case Loaded:
		s.checks |= checkHead
	case ProgressStored:
		return s.adoptProgress(event.Progress)
	case SecretsDropped:
		s.LossCount = min(s.LossCount+1, maxLossCount)
	case MembershipChanged:
		if event.Membership.RevocationCount > s.Membership.GetRevocationCount() {
			s.StaleJoin = s.Membership.GetJoinSequence()
		}
		s.Membership, s.Head = event.Membership, max(s.Head, event.Membership.Sequence)
	case HeadReported:
		s.Head = max(s.Head, event.Sequence)
	case HeadVerified:
		if s.IsActive() || !event.OnlyIfActive {
			s.checks &^= checkHead
		}
	case JoinReported:
		s.reportedJoin, s.Head = max(s.reportedJoin, event.Sequence), max(s.Head, event.Sequence)
	case JoinFailed:
		s.UnusableJoin = event.Sequence
	case KeyTableReported:
		s.reportedKeyTable = max(s.reportedKeyTable, event.Sequence)
	case KeyTablesTried:
		s.TriedKeyTable = max(s.TriedKeyTable, event.Sequence)
	case RemovalReported:
		s.reportedRemoval = max(s.reportedRemoval, event.Sequence)
	case PushMissed:
		s.fetchTarget = max(s.fetchTarget, event.Sequence)
	case AbridgedCommitFailed:
		s.fetchTarget, s.completeCommit = max(s.fetchTarget, event.Sequence), event.Sequence
	case CommitAccepted:
		s.acceptedCount = max(s.acceptedCount, event.RevocationCount)
		s.ResyncSequence = max(s.ResyncSequence, event.ResyncSequence)
	case RestoreSurvived:
		s.checks |= checkRebuild
	case RebuildFinished:
		s.checks &^= checkRebuild
	case RemovalsRepeated:
		s.removalsRepeatedAt = event.Cursor

	case Polled:
		return s.pollLog(&event) | s.pollMaintenance(&event) | s.pollReport(&event)
	case WorkRequested:
		return s.startWork(event.Work)
	case WorkEnded:
		repeated := s.repeated & event.Work
		s.stopWork(event.Work)
		return s.startWork(repeated)
	case WorkAborted:
		s.stopWork(event.Work)
	case TimerFired:
		s.timerTime = 0 // The clock may have been set back, so the same due time can need another timer.
	case IntervalElapsed:
		s.LossCount /= 2
	case RefreshStarted:
		s.running |= refreshing
	case RefreshEnded:
		s.stopWork(refreshing)
	case RefreshNotified:
		s.isKnownStale = s.IsStale(event.RevocationCount)
	case RepairStarted:
		s.role = roleRepairing
		return WakeRepairWaiters
	case RepairEnded:
		s.role = roleFormerRepairer
		return WakeRepairWaiters
	}
	return 0
}

func (s *State) adoptProgress(next Progress) (actions Actions) {
	if s.IsDesynchronized() {
		actions = WakeRepairWaiters
	}
	if IsLaterIncarnation(next.Sequence, s.Sequence) {
		s.acceptedCount = 0 // The restore may have lost that commit.
	}
	if next.IsActive() {
		s.TriedKeyTable = 0 // The next loss has another recovery key.
	}
	s.Progress, s.Head = next, max(s.Head, next.Sequence)
	return actions
}

func (Loaded) isEvent()               {}
func (ProgressStored) isEvent()       {}
func (SecretsDropped) isEvent()       {}
func (MembershipChanged) isEvent()    {}
func (HeadReported) isEvent()         {}
func (HeadVerified) isEvent()         {}
func (JoinReported) isEvent()         {}
func (JoinFailed) isEvent()           {}
func (KeyTableReported) isEvent()     {}
func (KeyTablesTried) isEvent()       {}
func (RemovalReported) isEvent()      {}
func (PushMissed) isEvent()           {}
func (AbridgedCommitFailed) isEvent() {}
func (CommitAccepted) isEvent()       {}
func (RestoreSurvived) isEvent()      {}
func (RebuildFinished) isEvent()      {}
func (RemovalsRepeated) isEvent()     {}
func (Polled) isEvent()               {}
func (WorkRequested) isEvent()        {}
func (WorkEnded) isEvent()            {}
func (WorkAborted) isEvent()          {}
func (TimerFired) isEvent()           {}
func (IntervalElapsed) isEvent()      {}
func (RefreshStarted) isEvent()       {}
func (RefreshEnded) isEvent()         {}
func (RefreshNotified) isEvent()      {}
func (RepairStarted) isEvent()        {}
func (RepairEnded) isEvent()          {}
