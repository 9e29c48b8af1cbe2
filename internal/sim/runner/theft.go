package runner

import (
	"context"
	"slices"
	"sync"
	"time"

	"korvel.example/korvel/internal/engine"
	"korvel.example/korvel/internal/sim/history"
	"korvel.example/korvel/internal/sim/stolen"
	"korvel.example/korvel/internal/sim/workload"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

// theft runs the report and revocation of one stolen device.
type theft struct {
	*revocation
	// index is the number of the user's earlier thefts.
	index       int
	device      *simulatedDevice
	sessions    *stolenSessions
	stolenState *stolen.Device
	// initialSecrets is the device's state at the end of set-up.
	initialSecrets *engine.Secrets
	staleAdds      []staleAdd
	// intrusion is nil unless the device changes members.
	intrusion *intrusion
	// emptiedGroups is nil unless the device empties groups.
	emptiedGroups *emptiedGroups
	// reported is closed once reportTime is set.
	reported   chan struct{}
	reportTime time.Time
	// recorded, enforced, acknowledged, sealed and done are closed when a client first hears that result.
	recorded, enforced, acknowledged, sealed, done chan struct{}

	// revocationCount is the highest count in a status of this revocation.
	revocationCount uint64

	record   *history.Revocation
	triggers []progressTrigger
}

// newTheft returns a theft that follows those in r.thefts.
func (r *revocation) newTheft(d *simulatedDevice) *theft {
	return &theft{
		revocation: r, index: len(r.thefts), device: d, recorded: make(chan struct{}), enforced: make(chan struct{}),
		acknowledged: make(chan struct{}), sealed: make(chan struct{}), done: make(chan struct{}), reported: make(chan struct{}),
		record: &history.Revocation{
			Block: uint32(r.Block), User: uint32(r.User), StolenDevice: uint32(d.index), PreviousCount: uint64(len(r.thefts)),
		},
	}
}

// getReportOffset returns the planned time from the start of the measured phase to the report.
func (t *theft) getReportOffset() time.Duration {
	return t.ReportAt + time.Duration(t.index)*t.StolenDeviceInterval.Duration
}

// recordPreviousCount takes the count of the previous revocation, which exceeds t.index if a restore preceded it.
// If the service has not raised the count, the checker still expects an increment.
func (t *theft) recordPreviousCount() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.index > 0 {
		previous := t.thefts[t.index-1]
		t.record.PreviousCount = max(previous.revocationCount, previous.record.PreviousCount+1)
	}
}

func (t *theft) recordReport() {
	t.recordPreviousCount()
	t.reportTime = time.Now()
	t.record.Reported = history.ConvertTime(t.reportTime)
	t.record.Scheduled = t.worker.metrics.startTime.Load() + t.getReportOffset().Microseconds()
	close(t.reported)
}

// prepareReport uses the stolen device, connects listReader, and waits until reportTime and until the
// previous revocation is recorded. It returns false if the report cannot be made.
func (t *theft) prepareReport(ctx context.Context, reportTime time.Time, listReader *administrator) bool {
	sleepUntil(ctx, reportTime.Add(-theftLeadTime))
	t.reportError("repeat the copy", t.repeatCopyAfterRestore(ctx))
	t.performStolenActions(ctx)
	connecting, cancel := context.WithDeadline(ctx, reportTime)
	defer cancel()
	_, _ = t.fetchStatus(connecting, listReader, false) // No revocation exists yet.
	if t.index > 0 {
		t.renewStaleAdds(ctx, reportTime)
		waiting, cancel := context.WithTimeout(ctx, t.worker.Workload.Duration.Duration+operationTimeout)
		defer cancel()
		if !waitForClose(waiting, t.thefts[t.index-1].recorded) {
			t.reportError("wait for the previous revocation", waiting.Err())
			return false
		}
	}
	return sleepUntil(ctx, reportTime)
}

// runRevocation reports the device, and returns when its revocation is done or has timed out.
func (t *theft) runRevocation(ctx context.Context, listReader *administrator, healed <-chan struct{}) {
	var tasks sync.WaitGroup
	pending, cancel := context.WithCancel(ctx)
	var usability sync.WaitGroup
	startUsabilityWait := func() { usability.Go(func() { t.recordUsableTime(pending) }) }
	startReport := sync.OnceFunc(func() { tasks.Go(func() { t.reportDevice(ctx, pending) }) })
	isFirst := t.index == 0
	if !isFirst || t.ReportedBy != workload.ReportedBySibling {
		startReport()
	}
	tasks.Go(func() { t.watchPendingList(pending, listReader) })
	tasks.Go(func() {
		t.performStolenActions(ctx)
		if t.waitForEnforcement(pending) {
			t.performStolenActions(ctx)
		}
	})
	tasks.Go(func() {
		if t.waitForEnforcement(pending) {
			t.probeNodes(ctx, t.sessions)
		}
	})
	for index := range t.staleAdds {
		tasks.Go(func() { t.runStaleAdd(ctx, pending, index) })
	}
	if isFirst {
		t.startSiblings(ctx, t.reportTime, func() {
			startReport()
			startUsabilityWait()
		})
	} else {
		startUsabilityWait()
	}
	waitForClose(ctx, t.siblingsStarted)
	t.waitForDone(ctx, healed)
	if !isClosed(t.done) {
		cancel()
	}
	timeout := time.AfterFunc(doneTimeout, cancel)
	usability.Wait()
	timeout.Stop()
	cancel()
	tasks.Wait()
	if t.emptiedGroups != nil {
		t.reportError("restore emptied groups", t.emptiedGroups.restoreGroups(ctx))
	}
	if t.intrusion != nil {
		t.reportError("undo membership changes", t.intrusion.undoChanges(ctx))
	}
}

// recordUsableTime waits until the first running sibling can read and send in every group. It records nothing if
// ctx ends first or no sibling remains.
func (t *theft) recordUsableTime(ctx context.Context) {
	for ctx.Err() == nil {
		haveAllStarted, s := isClosed(t.siblingsStarted), t.findLiveSibling()
		if s == nil && haveAllStarted {
			return
		} else if s == nil {
			sleepFor(ctx, minPollInterval)
			continue
		}
		process := s.process.Load()
		usableTime, err := process.WaitUntilUsable(ctx, t.record.PreviousCount+1)
		if err == nil || ctx.Err() == nil && !process.IsKilled() {
			t.reportError("wait until the groups are usable", err)
			t.mutex.Lock()
			t.record.Usable = usableTime
			t.mutex.Unlock()
			return
		}
	}
}

// reportDevice reports through the first running sibling if the workload says so. If there is none, or it
// is killed during the call, an administrator reports and polls the status until pending ends.
func (t *theft) reportDevice(ctx, pending context.Context) {
	if s := t.findLiveSibling(); s != nil && t.ReportedBy == workload.ReportedBySibling {
		ctx, cancel := context.WithTimeout(ctx, t.worker.Workload.Duration.Duration+operationTimeout)
		defer cancel()
		process := s.process.Load()
		if err := process.RevokeDevice(ctx, t.device.id); err == nil || !process.IsKilled() {
			t.reportError("report as sibling", err)
			return
		}
	}
	t.reportError("report as administrator", t.reportAsAdministrator(pending))
}

// waitForEnforcement reports whether the revocation was enforced by the end of ctx.
func (t *theft) waitForEnforcement(ctx context.Context) bool {
	waitForClose(ctx, t.enforced)
	return isClosed(t.enforced)
}

// expectsStatus reports whether a client can still hear a result that needs no sibling, or a sibling runs.
func (t *theft) expectsStatus() bool {
	isPollingForSeal := t.ReportedBy != workload.ReportedBySibling && !isClosed(t.sealed)
	return !isClosed(t.acknowledged) || isPollingForSeal || t.findLiveSibling() != nil || t.expectsEviction()
}

// waitForDone waits only for the acknowledgement and the seal if no sibling is left to refresh.
func (t *theft) waitForDone(ctx context.Context, healed <-chan struct{}) {
	var timeout <-chan time.Time
	for ticks := time.Tick(time.Second); t.expectsStatus(); {
		select {
		case <-ticks:
			continue
		case <-healed:
			healed, timeout = nil, time.After(doneTimeout)
			continue
		case <-t.done:
		case <-timeout:
		case <-ctx.Done():
		}
		return
	}
}

// handleStatus takes a status that a sibling or the administrator heard at heardTime.
func (t *theft) handleStatus(heardTime int64, status *korvelv1.RevocationStatus) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	wasDone := t.record.Done != 0
	t.revocationCount = max(t.revocationCount, status.GetRevocationCount())
	if !isClosed(t.recorded) {
		close(t.recorded)
	}
	if status.GetSealed() || status.GetDone() {
		recordFirstTime(&t.record.Sealed, heardTime, t.sealed)
	}
	if status.GetEnforced() || status.GetAcknowledged() || status.GetDone() {
		recordFirstTime(&t.record.Enforced, heardTime, t.enforced)
	}
	if status.GetAcknowledged() || status.GetDone() {
		recordFirstTime(&t.record.Acknowledged, heardTime, t.acknowledged)
	}
	if status.GetDone() {
		recordFirstTime(&t.record.Done, heardTime, t.done)
	}
	if wasDone {
		return
	}
	finishedCount := status.GetRefreshedCount() + status.GetEvictedCount()
	if count := len(t.record.Progress); count == 0 || finishedCount > t.record.Progress[count-1].FinishedCount {
		t.record.Progress = append(t.record.Progress, &history.Progress{Time: heardTime, FinishedCount: finishedCount, PendingCount: status.GetPendingCount()})
	}
	t.triggers = slices.DeleteFunc(t.triggers, func(trigger progressTrigger) bool {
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
