package groupstate

import (
	"math/rand/v2"
	"testing"

	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

// randomGroup interleaves reports, transactions and the ends of work, in any order and with any delay.
type randomGroup struct {
	t      *testing.T
	random *rand.Rand
	state  State
	// running is the work that was started and has not ended, and requested the part with a later request.
	running, requested Actions
	now                int64
}

func (g *randomGroup) require(isTrue bool, invariant string) {
	if !isTrue {
		g.t.Helper()
		g.t.Fatalf("violated: %s; state %+v", invariant, g.state)
	}
}

func (g *randomGroup) drawBool() bool { return g.random.IntN(2) == 0 }

// drawSequence returns a sequence near the cursor.
func (g *randomGroup) drawSequence() uint64 { return max(g.state.Sequence+g.random.Uint64N(6), 3) - 2 }

func (g *randomGroup) drawWork() Actions { return 1 << g.random.IntN(6) }

func (g *randomGroup) handleEvent(event Event) Actions {
	previous := g.state
	actions := g.state.HandleEvent(event)
	g.require(!actions.Contains(g.running), "at most one of each work runs")
	g.running |= actions & Work
	s := g.state
	g.require(s.running&Work == g.running, "the state knows the running work")
	g.require(s.Head >= s.Sequence && s.Head >= previous.Head, "the head never falls and covers the cursor")
	g.require(actions.Contains(WakeRepairWaiters) || s.AwaitsRepair() || !previous.AwaitsRepair(),
		"the end of a repair wakes its waiters")
	g.require(!s.IsActive() || !s.NeedsJoin() && s.IsMember(), "an active group is a member and needs no join")
	g.require(s.IsActive() || !s.NeedsRecords() && s.UpdateTime == 0, "only an active group reads or updates")
	g.require(!s.NeedsJoin() || !s.NeedsRemoval(), "a join and a removal exclude each other")
	return actions
}

func (g *randomGroup) drawReport() Event {
	sequence := g.drawSequence()
	states := []korvelv1.Membership_State{
		korvelv1.Membership_MEMBER, korvelv1.Membership_EVICTED, korvelv1.Membership_REMOVED,
	}
	entry := &korvelv1.Membership{
		State: states[g.random.IntN(3)], Sequence: sequence, JoinSequence: min(sequence, g.drawSequence()),
	}
	events := []Event{
		MembershipChanged{Membership: entry}, MembershipChanged{Membership: entry},
		HeadReported{sequence}, JoinReported{sequence},
		RemovalReported{sequence}, PushMissed{sequence}, JoinFailed{g.state.GetLatestJoin()},
		RefreshStarted{}, RefreshEnded{}, RepairStarted{}, RepairEnded{}, TimerFired{},
	}
	return events[g.random.IntN(len(events))]
}

func (g *randomGroup) runTransaction() {
	previous := g.state.Progress
	p, dueTime := previous, g.now+g.random.Int64N(100_000)
	p.Sequence++
	if g.random.IntN(20) == 0 {
		p.Sequence = korvelv1.ComputeIncarnationStart(korvelv1.GetIncarnation(p.Sequence) + 1)
	}
	hasPassedRestore, hasRecord, hasJoined := IsLaterIncarnation(p.Sequence, previous.Sequence), false, false
	switch choice := g.random.IntN(8); {
	case !p.IsActive() && choice < 4:
		hasJoined = true
		p.Join(p.Sequence, p.Epoch+1, 0)
		p.EnterEpoch(p.Epoch+1, 2)
		p.AddVerifiedEpoch(p.Epoch)
		p.UpdateTime, p.UnreportedEpoch = dueTime, p.Epoch*g.random.Uint64N(2)
	case !p.IsActive():
	case hasPassedRestore && choice < 4:
		hasRecord = true
		if epoch := p.Epoch - g.random.Uint64N(2); !previous.SurvivesRestore(previous.Sequence, epoch) {
			p.LoseSecrets(dueTime)
			p.RollBack(epoch)
		}
	case choice == 4:
		p.Remove(dueTime)
	case choice == 5 || choice == 6:
		p.LoseSecrets(dueTime)
		if choice == 6 {
			p.Desynchronize(p.Epoch + 1)
		}
	}
	if hasPassedRestore {
		losesSecrets := p.EnterIncarnation(previous, hasRecord, hasJoined)
		if losesSecrets {
			p.LoseSecrets(dueTime)
		}
		g.require(!p.IsActive() || hasJoined || hasRecord && p.Epoch == previous.Epoch, "no secrets of a lost history stay")
		g.require(p.Verified == EpochRange{}, "no epoch of a lost history stays verified")
	}
	decoded := DecodeProgress(p.Encode())
	if !p.IsDesynchronized() {
		decoded.desynchronizedEpoch = p.desynchronizedEpoch // It is not stored.
	}
	g.require(decoded == p, "the stored form keeps the progress")
	g.handleEvent(ProgressStored{p})
}

func (g *randomGroup) endWork() {
	work := g.drawWork()
	if !g.running.Contains(work) {
		return
	}
	wasRequested := g.requested.Contains(work)
	g.running, g.requested = g.running&^work, g.requested&^work
	if g.random.IntN(4) == 0 {
		g.handleEvent(WorkAborted{work})
	} else {
		actions := g.handleEvent(WorkEnded{work})
		g.require(actions.Contains(work) || !wasRequested, "a request during work is not lost")
	}
}

func (g *randomGroup) pollState() {
	g.now += g.random.Int64N(30_000)
	event := Polled{NowMs: g.now, IsOnline: g.drawBool()}
	if g.state.NeedsRecords() && g.drawBool() {
		event.Queue = Queue{g.state.Sequence + 1, g.drawBool()}
	}
	wasRunning := g.running
	actions, s := g.handleEvent(event), &g.state
	hasStep := s.PlanBackgroundStep(event.Queue) != StepDone
	g.require(!hasStep || s.IsRefreshing() || g.running.Contains(Follow|ApplyHandshakes|ApplyMessages),
		"a poll leaves no step without work")
	g.require(s.UnreportedEpoch == 0 || !event.IsOnline || g.running.Contains(Report), "a verified epoch is reported")
	g.require(hasStep || !actions.Contains(Follow), "no work starts without a step")
	g.require(hasStep || !s.NeedsRecords() || s.IsRefreshing() || actions.Contains(Download), "missing records are requested")
	if hasStep && !s.IsRefreshing() {
		g.requested |= wasRunning & Follow
	}
	dueTime, isNeeded := s.GetMaintenanceTime()
	isDue := isNeeded && dueTime <= g.now
	g.require(!isDue || g.running.Contains(Maintain|Repair), "a due commit has work")
	g.require(isDue || !actions.Contains(Maintain|Repair), "no commit starts early")
	g.require(s.IsMember() || !actions.Contains(Maintain|Repair), "a former member does not commit")
}

// checkActivation runs a call on a copy of the state, against a service that accepts each resync and sends nothing else.
func (g *randomGroup) checkActivation() {
	const maxStepCount = 12
	s, activation, canJoin := g.state, Activation{MayAwaitRepair: g.drawBool()}, g.drawBool()
	for range maxStepCount {
		p := s.Progress
		switch activation.PlanStep(s) {
		case StepDone:
			g.require(s.IsActive() && !s.NeedsRecords() && !s.NeedsRemoval(), "a call succeeds only in a current group")
			return
		case StepRefuse:
			g.require(!s.IsMember() && !s.NeedsJoin(), "only a former member is refused")
			return
		case StepJoin:
			// AcceptsJoin refuses the epoch of a join that the device has followed.
			if canJoin && s.NeedsJoin() && s.GetLatestJoin() != s.JoinSequence {
				p.Join(s.GetLatestJoin(), p.Epoch+1, 0)
			} else {
				s.HandleEvent(JoinFailed{s.GetLatestJoin()})
			}
		case StepCatchUp:
			p.Sequence = s.Head
		case StepApplyRemoval:
			p.Remove(0)
		case StepResync:
			g.require(!s.IsActive() && !s.NeedsJoin(), "a resync is the last remedy")
			g.require(!s.IsDesynchronized() || !activation.MayAwaitRepair, "a repair precedes a resync")
			s.HandleEvent(CommitAccepted{ResyncSequence: max(s.Head, s.reportedRemoval) + 1})
			canJoin = true
		}
		s.HandleEvent(ProgressStored{p})
	}
	g.require(false, "a call ends")
}

func TestInvariantsHoldInRandomInterleavings(t *testing.T) {
	for seed := range uint64(200) {
		g := &randomGroup{t: t, random: rand.New(rand.NewPCG(seed, 0)), now: 1}
		for range 300 {
			switch g.random.IntN(5) {
			case 0, 1:
				g.handleEvent(g.drawReport())
			case 2:
				g.runTransaction()
			case 3:
				g.endWork()
			default:
				g.pollState()
			}
			g.checkActivation()
		}
	}
}

func TestEventsAllocateNothing(t *testing.T) {
	var s State
	allocationCount := testing.AllocsPerRun(10, func() {
		s.HandleEvent(ProgressStored{Progress{phase: phaseActive, Sequence: s.Sequence + 1000}})
		s.HandleEvent(HeadReported{s.Sequence + 1})
		s.HandleEvent(Polled{Queue: Queue{LastSequence: s.Head}, IsOnline: true})
	})
	if allocationCount != 0 {
		t.Errorf("three events made %v allocations, expected 0", allocationCount)
	}
}
