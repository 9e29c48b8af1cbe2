package runner

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"korvel.example/korvel/internal/engine"
	"korvel.example/korvel/internal/sim/check"
	"korvel.example/korvel/internal/sim/history"
	"korvel.example/korvel/internal/sim/plan"
	"korvel.example/korvel/internal/sim/sibling"
	"korvel.example/korvel/internal/sim/workload"
)

const (
	// theftLeadTime is how long before the report the stolen device's state is copied and used.
	theftLeadTime = 3 * time.Second
	// doneTimeout is long enough for the checker to see that P3's bound was exceeded.
	doneTimeout = check.RefreshBound + 5*time.Second
)

// revocation runs the loss of one user's stolen devices.
type revocation struct {
	*plan.Revocation
	worker *worker
	// firstDevice acts for the user in set-up, and is the first to be revoked.
	firstDevice *simulatedDevice
	// thefts is in the order of the reports.
	thefts   []*theft
	siblings []*siblingDevice
	// siblingsStarted is closed when no sibling is still to start.
	siblingsStarted chan struct{}

	// mutex also guards the record and triggers of each theft.
	mutex    sync.Mutex
	controls controlProbes
	// creationCounts holds the revocation count with which a stolen device created each group.
	creationCounts map[engine.GroupID]uint64
}

// progressTrigger is an action that runs once, when fraction of the groups are finished.
type progressTrigger struct {
	fraction  float64
	runAction func()
}

func (w *worker) newRevocation(planned *plan.Revocation) *revocation {
	r := &revocation{
		Revocation: planned, worker: w, firstDevice: w.getFirstDevice(planned.User), siblingsStarted: make(chan struct{}),
		controls: controlProbes{map[uint64]uint64{}, map[uint64]uint64{}}, creationCounts: map[engine.GroupID]uint64{},
	}
	devices := w.devices[r.firstDevice.index:]
	for _, d := range devices[:r.StolenDeviceCount] {
		d.isStolen = true
		r.thefts = append(r.thefts, r.newTheft(d))
	}
	for offset, state := range r.SiblingStates {
		devices[r.StolenDeviceCount+offset].isSibling = true
		r.siblings = append(r.siblings, &siblingDevice{simulatedDevice: devices[r.StolenDeviceCount+offset], state: state})
	}
	if r.CrashAtProgress > 0 {
		r.addTrigger(r.CrashAtProgress, r.killCommittingSibling)
	}
	return r
}

func (r *revocation) getUserName() string { return r.worker.formatUserName(r.User) }

func (r *revocation) getLastTheft() *theft { return r.thefts[len(r.thefts)-1] }

func (r *revocation) reportError(step string, err error) bool {
	return r.worker.reportError(fmt.Sprintf("user %d: %s", r.User, step), err)
}

// addTrigger registers runAction, which must not block, with the user's first revocation.
func (r *revocation) addTrigger(fraction float64, runAction func()) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.thefts[0].triggers = append(r.thefts[0].triggers, progressTrigger{fraction, runAction})
}

func (r *revocation) recordThefts(recorder *history.Recorder) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, t := range r.thefts {
		recorder.Record(&history.History{Revocations: []*history.Revocation{t.record.CloneVT()}})
	}
}

func (r *revocation) routeStatus(status sibling.Status) {
	for _, t := range r.thefts {
		if slices.Equal(status.Revocation.GetDeviceKey(), t.device.id[:]) {
			t.handleStatus(status.Time, status.Revocation)
		}
	}
}

// runScenario steals the devices, reports the first at reportTime, and returns when every revocation is
// done or has timed out. The timeout starts once healed is closed and every sibling has started.
func (r *revocation) runScenario(ctx context.Context, reportTime time.Time, healed <-chan struct{}) {
	r.setIdleResources(ctx)
	r.reportError("send the initial control probe", r.sendInitialControlProbe(ctx))
	if !sleepUntil(ctx, reportTime.Add(-theftLeadTime)) {
		return
	}
	r.setFullResources(ctx)
	defer r.setIdleResources(ctx)
	for _, s := range r.siblings {
		s.commitCount.Store(0)
		if s.state == workload.SiblingCold {
			r.stopSibling(s)
		}
	}
	for _, t := range r.thefts {
		if t.emptiedGroups != nil {
			r.reportError("empty groups", t.emptiedGroups.removeAllMembers(ctx))
		}
		if t.intrusion != nil {
			r.reportError("change members", t.intrusion.changeMembers(ctx))
		}
		t.sessions = t.openStolenSessions(ctx)
		defer t.sessions.close()
		r.reportError("copy stolen state", t.copyStolenState())
	}
	var tasks sync.WaitGroup
	defer tasks.Wait()
	r.awaitControlProbes(ctx, reportTime, &tasks)
	for _, t := range r.thefts {
		listReader := r.newAdministrator()
		if !t.prepareReport(ctx, reportTime, listReader) {
			listReader.close()
			return
		}
		t.recordReport()
		reportTime = t.reportTime.Add(r.StolenDeviceInterval.Duration)
		tasks.Go(func() {
			defer listReader.close()
			t.runRevocation(ctx, listReader, healed)
		})
	}
}

// startSiblings starts each stopped sibling at its time. It calls handleFirstStart once the first runs.
func (r *revocation) startSiblings(ctx context.Context, reported time.Time, handleFirstStart func()) {
	defer close(r.siblingsStarted)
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
			if index == 0 {
				handleFirstStart()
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
