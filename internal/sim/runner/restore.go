package runner

import (
	"context"
	"fmt"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"korvel.example/korvel/internal/cluster/restore"
	"korvel.example/korvel/internal/engine"
	"korvel.example/korvel/internal/sim/history"
	"korvel.example/korvel/internal/sim/localcluster"
	"korvel.example/korvel/internal/sim/observe"
	"korvel.example/korvel/internal/sim/workload"
)

// hasRestore also covers an external cluster, which its operator restores.
func (w *worker) hasRestore() bool {
	return slices.ContainsFunc(w.Workload.Faults, func(fault workload.Fault) bool { return fault.Kind == workload.FaultRestore })
}

// runRestore backs the cluster up under load, and later stops it and returns it to that backup.
func (i *injector) runRestore(ctx context.Context, index int, fault workload.Fault) {
	name, directory := fmt.Sprintf("fault %d (restore)", index), filepath.Join(i.Directory, fmt.Sprintf("backup-%d", index))
	if !sleepUntil(ctx, i.start.Add(fault.At.Duration-fault.BackupAge.Duration)) {
		return
	}
	record := &history.Fault{Kind: fault.Kind, Target: fault.Target, BackupTime: history.GetTime()}
	record.Scheduled = history.ConvertTime(i.start.Add(fault.At.Duration))
	// A restore that has begun is completed, even after the measured phase.
	timeout := i.Workload.Duration.Duration + operationTimeout + doneTimeout
	completing, cancel := context.WithTimeout(context.WithoutCancel(ctx), timeout)
	defer cancel()
	if i.reportError(name, i.cluster.CreateBackup(completing, directory)) {
		return
	}
	i.waitForEarlierReports(completing, fault.At.Duration)
	nodes := i.waitForTargets(completing, index, fault)
	if nodes == nil {
		i.reportError(name+" was not injected", completing.Err())
		return
	}
	for _, node := range nodes {
		record.Nodes = append(record.Nodes, uint32(node.ID))
	}
	i.reportError(name, applyToNodes(nodes, (*localcluster.Node).Kill))
	record.Interval = &history.Interval{Start: history.GetTime()}
	i.printProgress("%s: all nodes are down for %v", name, fault.Duration)
	sleepFor(ctx, fault.Duration.Duration)
	i.reportError(name, i.cluster.RestoreBackup(completing, directory))
	i.reportError(name, applyToNodes(i.listNodes(true), (*localcluster.Node).Restart))
	incarnation, err := i.cluster.ResumeShards(completing, restore.Options{})
	record.Interval.End = history.GetTime()
	i.releaseTargets(nodes, fault)
	i.recorder.Record(&history.History{Faults: []*history.Fault{record}})
	if !i.reportError(name, err) {
		i.printProgress("%s: serving in incarnation %d", name, incarnation)
		i.followReopenedRevocations(completing)
	}
}

// waitForEarlierReports keeps the planned time between each report and a restore at restoreOffset. A report waits
// for its control probes and the stolen device's actions, and could otherwise miss the restore that it is to precede.
func (i *injector) waitForEarlierReports(ctx context.Context, restoreOffset time.Duration) {
	for _, r := range i.revocations {
		for _, t := range r.thefts {
			if leadTime := restoreOffset - t.getReportOffset(); leadTime > 0 && waitForClose(ctx, t.reported) {
				sleepUntil(ctx, t.reportTime.Add(leadTime))
				if t.ReportedBy == workload.ReportedBySibling {
					// A restore may lose a report before its acknowledgement, and only the administrator repeats one.
					waitForClose(ctx, t.acknowledged)
				}
			}
		}
	}
}

// followReopenedRevocations tries each revoked device on every node, and reads its status until it is done again.
func (w *worker) followReopenedRevocations(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, doneTimeout)
	defer cancel()
	var tasks sync.WaitGroup
	for _, r := range w.revocations {
		for _, t := range r.thefts {
			if !isClosed(t.enforced) {
				continue
			}
			tasks.Go(func() {
				sessions := t.openStolenSessions(ctx)
				defer sessions.close()
				t.probeNodes(ctx, sessions)
			})
			if t.findLiveSibling() != nil {
				tasks.Go(func() {
					listReader := t.newAdministrator()
					defer listReader.close()
					t.watchPendingList(ctx, listReader)
				})
			}
		}
	}
	tasks.Wait()
}

// repeatCopyAfterRestore copies the device and sends a control probe again if the device has entered a derivation
// epoch since its copy. A restore makes one device commit that epoch, and a copy cannot follow its original's commit.
// The earlier copy's keys stay held.
func (t *theft) repeatCopyAfterRestore(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, t.worker.Workload.Duration.Duration+operationTimeout)
	defer cancel()
	for t.worker.hasRestore() && t.stolenState != nil && t == t.thefts[0] {
		copied := t.stolenState.GetSecrets()
		current, err := t.device.ExportSecrets()
		if err != nil || current.Inner == copied.Inner {
			return err
		} else if err := t.copyStolenState(); err != nil {
			return err
		} else if err := t.stolenState.AddState(copied); err != nil {
			return err
		} else if err := t.sendControlProbe(ctx, t.Groups[len(t.Groups)-1], t.controls.sequences); err != nil {
			return err
		}
	}
	return nil
}

// removeMember records an acknowledged removal, which must outlast a restore (P9).
func (d *simulatedDevice) removeMember(ctx context.Context, group engine.GroupID, user int) error {
	position, err := d.RemoveMembers(ctx, group, d.worker.formatUserName(user))
	d.recordMemberChange(group, position, user, true)
	if err == nil && d.worker.hasRestore() {
		d.worker.recorder.Record(&history.History{Attempts: []*history.Attempt{{
			Device: uint32(d.index), Operation: history.Attempt_REMOVAL, Group: observe.GetGroupKey(group[:]),
			Sequence: position.Sequence, User: uint32(user),
		}}})
	}
	return err
}
