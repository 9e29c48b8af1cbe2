package runner

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"korvel.example/korvel/internal/deviceengine"
	"korvel.example/korvel/internal/sim/check"
	"korvel.example/korvel/internal/sim/history"
	"korvel.example/korvel/internal/sim/plan"
	"korvel.example/korvel/internal/sim/stolen"
	"korvel.example/korvel/internal/sim/workload"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

const (
	// theftLeadTime is how long before the report the stolen device's state is copied and used.
	theftLeadTime = 3 * time.Second
	// doneTimeout is long enough for the checker to see that P3's bound was exceeded.
	doneTimeout = check.RefreshBound + 5*time.Second
)

// revocation runs the loss of one device.
type revocation struct {
	*plan.Revocation
	worker      *worker
	stolen      *simulatedDevice
	siblings    []*siblingDevice
	stolenState *stolen.Device
	// initialSecrets is the stolen device's state at the end of set-up.
	initialSecrets *deviceengine.Secrets
	// controlSequences holds the probes from before the report, by group.
	controlSequences map[uint64]uint64
	staleAdds        []staleAdd
	// acknowledged and done are closed when a client first hears that result.
	acknowledged, done chan struct{}

	mutex    sync.Mutex
	record   *history.Revocation
	triggers []progressTrigger
}

// progressTrigger is an action that runs once, when fraction of the groups are finished.
type progressTrigger struct {
	fraction  float64
	runAction func()
}

func (w *worker) newRevocation(planned *plan.Revocation) *revocation {
	r := &revocation{
		Revocation: planned, worker: w, stolen: w.getFirstDevice(planned.User),
		controlSequences: map[uint64]uint64{}, acknowledged: make(chan struct{}), done: make(chan struct{}),
	}
	r.stolen.isStolen = true
	r.record = &history.Revocation{Block: uint32(r.Block), User: uint32(r.User), StolenDevice: uint32(r.stolen.index)}
	for offset, state := range r.SiblingStates {
		r.siblings = append(r.siblings, &siblingDevice{simulatedDevice: w.devices[r.stolen.index+1+offset], state: state})
	}
	if r.CrashAtProgress > 0 {
		r.addTrigger(r.CrashAtProgress, r.killCommittingSibling)
	}
	return r
}

func (r *revocation) reportError(step string, err error) bool {
	return r.worker.reportError(fmt.Sprintf("user %d: %s", r.User, step), err)
}

// addTrigger registers runAction, which must not block.
func (r *revocation) addTrigger(fraction float64, runAction func()) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.triggers = append(r.triggers, progressTrigger{fraction, runAction})
}

// runScenario steals the device, reports it at reportTime, and returns when the revocation is done
// or has timed out. The timeout starts once healed is closed and every sibling has started.
func (r *revocation) runScenario(ctx context.Context, reportTime time.Time, healed <-chan struct{}) {
	r.setSiblingResources(ctx, idleCoreCount, idleNiceIncrement)
	if !sleepUntil(ctx, reportTime.Add(-theftLeadTime)) {
		return
	}
	r.setSiblingResources(ctx, r.SiblingCores, 0)
	defer r.setSiblingResources(ctx, idleCoreCount, idleNiceIncrement)
	for _, s := range r.siblings {
		if s.commitCount.Store(0); s.state == workload.SiblingCold {
			r.stopSibling(s)
		}
	}
	sessions := r.openStolenSessions(ctx)
	defer sessions.close()
	r.reportError("copy stolen state", r.copyStolenState(ctx, sessions))
	r.performStolenActions(ctx)
	if !sleepUntil(ctx, reportTime) {
		return
	}

	var tasks sync.WaitGroup
	pending, cancel := context.WithCancel(ctx)
	reported := time.Now()
	r.record.Reported = history.ConvertTime(reported)
	if r.ReportedBy == workload.ReportedByAdmin {
		tasks.Go(func() { r.reportError("report as administrator", r.reportAsAdministrator(pending)) })
	}
	tasks.Go(func() {
		if r.performStolenActions(ctx); r.waitForAcknowledgement(pending) {
			r.performStolenActions(ctx)
		}
	})
	tasks.Go(func() {
		if r.waitForAcknowledgement(pending) {
			r.probeNodes(ctx, sessions)
		}
	})
	for index := range r.staleAdds {
		tasks.Go(func() { r.runStaleAdd(ctx, pending, index) })
	}
	r.runSiblings(ctx, reported)
	r.waitForDone(ctx, healed)
	cancel()
	tasks.Wait()
}

// runSiblings starts each stopped sibling at its time, and lets the first one report.
func (r *revocation) runSiblings(ctx context.Context, reported time.Time) {
	var tasks sync.WaitGroup
	for index, s := range r.siblings {
		tasks.Go(func() {
			if s.state == workload.SiblingOffline && !sleepUntil(ctx, reported.Add(r.SiblingReturnsAfter.Duration)) {
				return
			}
			ctx, cancel := context.WithTimeout(ctx, r.worker.Workload.Duration.Duration+operationTimeout)
			defer cancel()
			if s.state != workload.SiblingOnline && r.reportError("start sibling", r.startSibling(ctx, s)) {
				return
			}
			if process := s.process.Load(); index == 0 && r.ReportedBy == workload.ReportedBySibling {
				if err := process.RevokeDevice(ctx); !process.IsKilled() {
					r.reportError("report as sibling", err)
				}
			}
		})
	}
	tasks.Wait()
}

// findLiveSibling returns nil if no sibling is running.
func (r *revocation) findLiveSibling() *siblingDevice {
	if index := slices.IndexFunc(r.siblings, func(s *siblingDevice) bool { return s.getLiveProcess() != nil }); index >= 0 {
		return r.siblings[index]
	}
	return nil
}

func isClosed(signal <-chan struct{}) bool {
	select {
	case <-signal:
		return true
	default:
		return false
	}
}

// waitForAcknowledgement reports whether the revocation was acknowledged by the end of ctx.
func (r *revocation) waitForAcknowledgement(ctx context.Context) bool {
	waitForClose(ctx, r.acknowledged)
	return isClosed(r.acknowledged)
}

// waitForDone waits only for the acknowledgement if no sibling is left to refresh.
func (r *revocation) waitForDone(ctx context.Context, healed <-chan struct{}) {
	var timeout <-chan time.Time
	for ticks := time.Tick(time.Second); !isClosed(r.acknowledged) || r.findLiveSibling() != nil; {
		select {
		case <-ticks:
			continue
		case <-healed:
			healed, timeout = nil, time.After(doneTimeout)
			continue
		case <-r.done:
		case <-timeout:
		case <-ctx.Done():
		}
		return
	}
}

// handleStatus takes a status that a sibling or the administrator heard at heardTime.
func (r *revocation) handleStatus(heardTime int64, status *korvelv1.RevocationStatus) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	wasDone := r.record.Done != 0
	if status.GetAcknowledged() || status.GetDone() {
		recordFirstTime(&r.record.Acknowledged, heardTime, r.acknowledged)
	}
	if status.GetDone() {
		recordFirstTime(&r.record.Done, heardTime, r.done)
	}
	if wasDone {
		return
	}
	finishedCount := status.GetRefreshedCount() + status.GetEvictedCount()
	if count := len(r.record.Progress); count == 0 || finishedCount > r.record.Progress[count-1].FinishedCount {
		r.record.Progress = append(r.record.Progress, &history.Progress{Time: heardTime, FinishedCount: finishedCount, PendingCount: status.GetPendingCount()})
	}
	r.triggers = slices.DeleteFunc(r.triggers, func(trigger progressTrigger) bool {
		isDue := float64(finishedCount) >= trigger.fraction*float64(finishedCount+status.GetPendingCount())
		if isDue {
			trigger.runAction()
		}
		return isDue
	})
}

func recordFirstTime(firstTime *int64, heardTime int64, signal chan struct{}) {
	if *firstTime == 0 {
		close(signal)
		*firstTime = heardTime
	}
	*firstTime = min(*firstTime, heardTime)
}
