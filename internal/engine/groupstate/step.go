package groupstate

// Step is one operation of work that blocks. The caller carries it out and then asks for the next.
type Step uint8

// The steps.
const (
	// StepDone ends the work with success.
	StepDone Step = iota
	// StepApply applies some of the queued records.
	StepApply
	// StepFetch queues the next records.
	StepFetch
	// StepCatchUp fetches and applies the log up to the head, or until the secrets are dropped.
	StepCatchUp
	// StepJoin follows the user's next recovery entry or join, or sends KeyTablesTried and JoinFailed.
	StepJoin
	// StepApplyRemoval moves the cursor to State.GetLatestRemoval and ends the membership.
	StepApplyRemoval
	// StepAwaitRepair requests Repair, and waits for a bounded time while State.AwaitsRepair.
	StepAwaitRepair
	// StepSyncAccount reads the account's index.
	StepSyncAccount
	// StepResync submits one external commit.
	StepResync
	// StepRefuse ends the work, because the user is not a member.
	StepRefuse
	// StepRequestLease repairs the group if the service grants the lease, and otherwise waits for the holder.
	StepRequestLease
)

// PlanBackgroundStep returns the next step of Follow.
func (s State) PlanBackgroundStep(queue Queue) Step {
	switch {
	case !queue.isEmpty():
		return StepApply
	case s.NeedsFetch() && !s.IsRefreshing():
		return StepFetch
	case s.needsJoinOrRecovery():
		return StepJoin
	case s.NeedsRemoval():
		return StepApplyRemoval
	}
	return StepDone
}

// PlanRepairStep returns the next step of Repair. A known join may be the Welcome of another member's repair.
func (s State) PlanRepairStep() Step {
	switch {
	case !s.IsDesynchronized():
		return StepDone
	case s.needsJoinOrRecovery():
		return StepJoin
	}
	return StepRequestLease
}

// Activation is one call that needs the group active, with the known log applied. Each of its rounds tries to join
// and catch up, and then chooses the cheapest remedy for what is left.
type Activation struct {
	// MayAwaitRepair is false for the device that repairs the group, which would wait for itself.
	MayAwaitRepair bool
	// RetryCount is the number of rounds before the current one.
	RetryCount int

	previous Step
	// awaitedEpoch is the desynchronized epoch at the latest StepAwaitRepair.
	awaitedEpoch uint64
	// joinCursor is the cursor at the latest StepJoin, if hasTriedJoin is set.
	joinCursor   uint64
	hasTriedJoin bool
}

// PlanStep takes the state after the previous step.
func (a *Activation) PlanStep(s State) Step {
	a.previous = a.selectStep(s)
	if a.previous == StepJoin {
		a.joinCursor, a.hasTriedJoin = s.Sequence, true
	}
	return a.previous
}

func (a *Activation) selectStep(s State) Step {
	switch a.previous {
	case StepDone:
		return a.startRound(s)
	case StepJoin:
		return a.planCatchUp(s)
	case StepCatchUp:
		return a.planRemoval(s)
	case StepApplyRemoval:
		return a.planRemedy(s)
	case StepAwaitRepair:
		// After a timeout, only a later malformed commit is a reason to wait again.
		a.MayAwaitRepair = !s.AwaitsRepair() || s.IsDesynchronized() && s.desynchronizedEpoch > a.awaitedEpoch
	case StepSyncAccount:
		if !s.NeedsJoin() && !s.IsMember() {
			return StepRefuse
		} else if !s.NeedsJoin() {
			return StepResync
		}
	}
	a.RetryCount++
	return a.startRound(s)
}

// startRound asks for a join even if none is known, because the account's index lags behind the group.
func (a *Activation) startRound(s State) Step {
	if !s.IsActive() {
		return StepJoin
	}
	return a.planCatchUp(s)
}

func (a *Activation) planCatchUp(s State) Step {
	if s.NeedsRecords() {
		return StepCatchUp
	}
	return a.planRemoval(s)
}

func (a *Activation) planRemoval(s State) Step {
	if s.IsActive() && s.NeedsRemoval() {
		return StepApplyRemoval
	}
	return a.planRemedy(s)
}

func (a *Activation) planRemedy(s State) Step {
	switch {
	case a.MayAwaitRepair && s.AwaitsRepair():
		a.awaitedEpoch = s.desynchronizedEpoch
		return StepAwaitRepair
	case s.IsActive():
		return StepDone
	case s.IsLost() && s.NeedsJoin():
		a.RetryCount++
		return StepJoin
	case s.IsLost() || s.isEvicted():
		return StepResync
	case !a.hasTriedJoin || a.joinCursor != s.Sequence: // An addition that the index lacks may follow the removal.
		return StepJoin
	}
	return StepSyncAccount
}
