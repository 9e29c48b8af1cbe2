package groupstate

import "time"

// MaxTimerDelay bounds SetTimer, so that an idle group has no timer.
const MaxTimerDelay = time.Minute

// Actions is a set of outputs of a State.
type Actions uint16

// The actions.
const (
	// Follow starts background work that carries out State.PlanBackgroundStep until that returns StepDone.
	Follow Actions = 1 << iota
	// Maintain starts background work that commits if State.IsMaintenanceDue. Without secrets, that is a resync.
	Maintain
	// Repair starts background work that carries out State.PlanRepairStep until that returns StepDone.
	Repair
	// ApplyHandshakes and ApplyMessages have the queue applied once, at that CPU priority and with no goroutine.
	ApplyHandshakes
	ApplyMessages
	// Report starts background work that sends Progress.Verified to the service.
	Report
	// Download asks the node to push the records up to the head.
	Download
	// WakeFetch ends the wait of a StepFetch for queue capacity, if the queue now continues the log.
	WakeFetch
	// WakeRepairWaiters reports that State.AwaitsRepair may have changed.
	WakeRepairWaiters
	// SetTimer asks for a TimerFired at State.GetMaintenanceTime.
	SetTimer
	// refreshing is never returned, since the refresh scheduler starts that work.
	refreshing
)

// Work is the actions that end with an event. At most one of each runs at a time.
const Work = Follow | Maintain | Repair | ApplyHandshakes | ApplyMessages | Report

// Contains reports whether a has any of other.
func (a Actions) Contains(other Actions) bool { return a&other != 0 }

// Queue describes the received records that continue the log without a hole. The zero value is none.
type Queue struct {
	LastSequence uint64
	HasMessage   bool
}

func (q Queue) isEmpty() bool { return q.LastSequence == 0 }

// startWork repeats the part of work that is running, since that may have read the state before it changed.
func (s *State) startWork(work Actions) Actions {
	started := work &^ s.running
	s.repeated |= work & s.running
	s.running |= work
	return started
}

func (s *State) stopWork(work Actions) {
	s.running &^= work
	s.repeated &^= work
}

func (s *State) pollLog(event *Polled) (actions Actions) {
	needsFollowing := s.needsJoinOrRecovery() || s.NeedsRemoval()
	switch queue := event.Queue; {
	case !s.NeedsRecords():
	case !queue.isEmpty() && event.IsOnline && !s.running.Contains(Follow):
		job := ApplyHandshakes
		// Records that were not pushed may be messages, and are fetched only after the queue is applied.
		if queue.HasMessage || s.Head > queue.LastSequence {
			job = ApplyMessages
		}
		// A job is not repeated, because its end is followed by Polled.
		actions = s.startWork(job &^ s.running)
	case s.IsRefreshing():
	case s.NeedsFetch():
		needsFollowing, actions = true, WakeFetch
	case !queue.isEmpty():
		needsFollowing = true
	default:
		actions = Download
	}
	if needsFollowing {
		actions |= s.startWork(Follow)
	}
	return actions
}

func (s *State) pollMaintenance(event *Polled) Actions {
	dueTime, isNeeded := s.GetMaintenanceTime()
	switch delayMs := dueTime - event.NowMs; {
	case !isNeeded || event.IsPassive:
	case delayMs <= 0 && s.IsDesynchronized():
		return s.startWork(Repair)
	case delayMs <= 0:
		return s.startWork(Maintain)
	case delayMs <= MaxTimerDelay.Milliseconds() && s.timerTime != dueTime:
		s.timerTime = dueTime
		return SetTimer
	}
	return 0
}

func (s *State) pollReport(event *Polled) Actions {
	if s.UnreportedEpoch == 0 || !event.IsOnline {
		return 0
	}
	return s.startWork(Report)
}
