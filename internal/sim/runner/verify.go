package runner

import (
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"korvel.example/korvel/device/transport"
	"korvel.example/korvel/internal/engine"
	"korvel.example/korvel/internal/sim/audit"
	"korvel.example/korvel/internal/sim/history"
	"korvel.example/korvel/internal/sim/observe"
)

// verifier gathers the evidence that the checker needs once the measured phase is over. Doing this
// afterwards keeps its cost out of the measurements.
type verifier struct {
	*worker
	mutex    sync.Mutex
	groups   map[engine.GroupID]*auditedGroup
	sessions map[int]*transport.Session // by user
}

// auditedGroup is a group whose log this worker reads.
type auditedGroup struct {
	id engine.GroupID
	// reader is the user whose session reads the log. With isOwned, this worker also records the log.
	reader  int
	isOwned bool
	// revocations lists the local revoked users who are members.
	revocations   []*revocation
	sendProbe     func(context.Context) (sequence uint64, err error)
	probeSequence uint64
}

func (w *worker) verifyRun(ctx context.Context) error {
	v := &verifier{worker: w, groups: map[engine.GroupID]*auditedGroup{}, sessions: map[int]*transport.Session{}}
	v.addOwnedGroups()
	online := w.listOnlineDevices()
	err := runPhases(ctx,
		w.waitForWorkers,
		// A probe would release the commits that a gateway holds back.
		func(ctx context.Context) error { return v.waitForPushes(ctx, (*simulatedDevice).mayLackRecord) },
		func(ctx context.Context) error {
			return runStep(ctx, w, "resync siblings", tasksPerCore, w.revocations, resyncSiblings)
		},
		newReportingStep(w, "read revoked accounts", w.revocations, v.readAccount),
		func(ctx context.Context) error { return w.resyncDevices(ctx, online) },
		w.waitForWorkers,
		v.sendProbes,
		w.waitForWorkers,
		newReportingStep(w, "wait for evictions", w.revocations, waitForEvictions),
		func(ctx context.Context) error {
			return v.waitForPushes(ctx, func(_ *simulatedDevice, group uint64) bool { return w.hasUnplannedRecords(group) })
		},
		newReportingStep(w, "drain devices", online, drainDevice),
		w.drainReturningDevices,
		func(ctx context.Context) error {
			return runStep(ctx, w, "sync siblings", tasksPerCore, w.revocations, syncSiblings)
		},
		// Any device may resync while it catches up. Such a commit must not fall between the moments at
		// which two siblings record their state.
		w.waitForWorkers,
		newReportingStep(w, "drain siblings", w.revocations, drainSiblings),
		newReportingStep(w, "read siblings' keyrings", w.revocations, addSearchHints),
		w.waitForWorkers,
		func(ctx context.Context) error {
			return newReportingStep(w, "audit logs", slices.Collect(maps.Values(v.groups)), v.auditGroup)(ctx)
		},
		w.revokeFollowUpDevice,
	)
	if err != nil {
		return err
	}
	for _, r := range w.revocations {
		r.recordThefts(w.recorder)
	}
	w.recordClockBounds()
	return nil
}

// newReportingStep returns a runStep in which a task's error goes into the report and stops no other task.
// Many timeouts end the run, because a cluster that has not recovered would delay every task.
func newReportingStep[T any](w *worker, name string, items []T, runTask func(context.Context, T) error) func(context.Context) error {
	var timeoutCount atomic.Int64
	runReportingTask := func(ctx context.Context, item T) error {
		taskContext, cancel := context.WithTimeout(ctx, 2*operationTimeout)
		defer cancel()
		err := runTask(taskContext, item)
		if w.reportError(name, err) && taskContext.Err() != nil && timeoutCount.Add(1) == maxReportedErrors {
			return fmt.Errorf("%d tasks timed out, the last: %w", maxReportedErrors, err)
		}
		return nil
	}
	return func(ctx context.Context) error {
		return runStep(ctx, w, name, syncTasksPerCore, items, runReportingTask)
	}
}

// getSession returns a session of user, on a surviving device if the user is revoked.
func (v *verifier) getSession(user int) *transport.Session {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	if v.sessions[user] == nil {
		key := v.getSurvivingKey(user)
		v.sessions[user] = v.setupClients[user%len(v.setupClients)].OpenSession(v.formatUserName(user), key, transport.Handler{})
	}
	return v.sessions[user]
}

// getSurvivingKey requires a derived population if another worker hosts user.
func (v *verifier) getSurvivingKey(user int) ed25519.PrivateKey {
	switch planned := v.plan.Users[user]; {
	case !v.isLocal(user):
		return ed25519.NewKeyFromSeed(v.derived.DeriveDeviceSeed(planned.FirstDevice))
	case v.plan.IsRevoked(user):
		return v.findRevocation(user).siblings[0].privateKey
	case planned.LostCount == planned.DeviceCount:
		return v.listDevices(func(d *simulatedDevice) bool { return d.recoveryTime != 0 && d.user == user })[0].PrivateKey()
	}
	return v.getFirstDevice(user).PrivateKey()
}

func (v *verifier) addOwnedGroups() {
	addGroup := func(index int, owner *simulatedDevice, needsProbe bool) {
		g := &auditedGroup{id: v.buildGroupID(index), reader: owner.user, isOwned: true}
		if v.groups[g.id] = g; needsProbe {
			g.sendProbe = func(ctx context.Context) (uint64, error) {
				owner.Connect()
				if err := owner.SyncGroup(ctx, g.id); err != nil {
					return 0, err
				}
				return owner.sendMessage(ctx, owner.Device, g.id, observe.BuildPlaintext(probeBytes, 0))
			}
		}
	}
	for _, group := range v.worker.groups {
		if owner := v.getOwner(group.ID); owner != nil && v.isAudited(uint64(group.ID)) {
			addGroup(group.ID, owner, v.hasRevokedMember(group))
		}
	}
	for _, r := range v.revocations {
		for _, t := range r.thefts {
			if i := t.intrusion; i != nil {
				addGroup(i.extraGroup, i.members[i.extraGroupID], true)
			}
			for _, add := range t.staleAdds {
				addGroup(add.group, add.adder, true)
			}
		}
	}
}

func (v *verifier) addRevokedMember(id engine.GroupID, r *revocation) {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	g := v.groups[id]
	if g == nil && len(r.siblings) == 0 {
		planned := v.plan.FindGroup(observe.GetGroupKey(id[:]))
		if planned == nil || v.derived == nil {
			return // No local session can read the log.
		}
		g = &auditedGroup{id: id, reader: int(planned.Members[0])}
		v.groups[id] = g
	} else if g == nil {
		// Outside the plan, this is a group of the stolen device. It has no other member to send the probe.
		g = &auditedGroup{id: id, reader: r.User, isOwned: v.plan.FindGroup(observe.GetGroupKey(id[:])) == nil}
		if s := r.findLiveSibling(); s != nil && g.isOwned {
			g.sendProbe = func(ctx context.Context) (uint64, error) {
				return s.sendMessage(ctx, s.process.Load(), id, observe.BuildPlaintext(probeBytes, 0))
			}
		}
		v.groups[id] = g
	}
	if !slices.Contains(g.revocations, r) {
		g.revocations = append(g.revocations, r)
	}
}

// sendProbes connects offline owners as needed, and closes every offline device afterwards.
func (v *verifier) sendProbes(ctx context.Context) error {
	groups := slices.DeleteFunc(slices.Collect(maps.Values(v.groups)), func(g *auditedGroup) bool { return g.sendProbe == nil })
	err := newReportingStep(v.worker, "send probes", groups, func(ctx context.Context, g *auditedGroup) (err error) {
		if g.probeSequence, err = g.sendProbe(ctx); err != nil {
			return fmt.Errorf("group %d: %w", observe.GetGroupKey(g.id[:]), err)
		}
		return nil
	})(ctx)
	for _, d := range v.listDevices(func(d *simulatedDevice) bool { return d.Device != nil && !d.isOnline }) {
		d.Disconnect()
		if !d.isReturning {
			d.recordFinalState(&history.Device{}, nil)
		}
	}
	return err
}

func drainDevice(ctx context.Context, d *simulatedDevice) error {
	err := d.Sync(ctx)
	d.Disconnect()
	d.recordFinalState(&history.Device{Drained: true}, observe.ListGroupStates(d.Device, d.listGroups(d.worker.isAudited)))
	if err != nil {
		return fmt.Errorf("device %d: %w", d.index, err)
	}
	return nil
}

// resyncDevices finishes postponed resyncs. Each takes an epoch, so those of one group run in sequence.
func (w *worker) resyncDevices(ctx context.Context, devices []*simulatedDevice) error {
	devicesByGroup := map[engine.GroupID][]*simulatedDevice{}
	for _, d := range devices {
		for _, group := range d.ListGroups() {
			if observe.NeedsResync(d.Device, group) {
				devicesByGroup[group] = append(devicesByGroup[group], d)
			}
		}
	}
	return runStep(ctx, w, "resync groups", tasksPerCore, slices.Collect(maps.Keys(devicesByGroup)), func(ctx context.Context, group engine.GroupID) error {
		for _, d := range devicesByGroup[group] {
			w.reportError(fmt.Sprintf("resync device %d", d.index), observe.FinishResync(ctx, d.Device, group))
		}
		return nil
	})
}

// resyncSiblings precedes the probes, because a malformed commit of another user's stolen device may
// have locked a sibling out after its own revocation was done. In any other group, a sibling must
// converge by itself.
func resyncSiblings(ctx context.Context, r *revocation) error {
	var groups []engine.GroupID
	for key := range r.worker.malformedCommits.Range {
		if commit := key.(malformedCommit); commit.sender != r.getUserName() {
			groups = append(groups, r.worker.buildGroupID(commit.group))
		}
	}
	for _, s := range r.siblings {
		if process := s.getLiveProcess(); process != nil && len(groups) > 0 && isClosed(r.getLastTheft().done) {
			r.reportError("resync sibling", process.ResyncGroups(ctx, groups))
		}
	}
	return nil
}

// syncSiblings has the long timeout of runStep, since a stale sibling may have a large backlog on a slow link.
func syncSiblings(ctx context.Context, r *revocation) error {
	var tasks sync.WaitGroup
	for _, s := range r.siblings {
		if process := s.getLiveProcess(); process != nil {
			tasks.Go(func() {
				_, err := process.SyncState(ctx)
				r.reportError("sync sibling", err)
			})
		}
	}
	tasks.Wait()
	return nil
}

func drainSiblings(ctx context.Context, r *revocation) (err error) {
	for _, s := range r.siblings {
		entry, states := &history.Device{Killed: true}, []observe.GroupState(nil)
		if process := s.getLiveProcess(); process != nil {
			state, syncErr := process.SyncState(ctx)
			entry, states, err = &history.Device{Drained: true, StateDigest: state.Digest}, state.Groups, errors.Join(err, syncErr)
		}
		r.stopSibling(s)
		s.recordFinalState(entry, states)
	}
	return err
}

func (v *verifier) auditGroup(ctx context.Context, g *auditedGroup) error {
	key := observe.GetGroupKey(g.id[:])
	records, err := audit.FetchGroupLog(ctx, v.getSession(g.reader), g.id[:], 0)
	for _, r := range g.revocations {
		records = r.getLastTheft().emptiedGroups.completeLog(g.id, records)
	}
	var creatorCount uint64
	for _, r := range g.revocations {
		creatorCount = max(creatorCount, r.creationCounts[g.id])
	}
	log := audit.BuildGroupLog(key, creatorCount, records, parseUserName, v.listDerivedMembers(key)...)
	if g.isOwned {
		if log.ProbeSequence = g.probeSequence; err != nil {
			log.Error = err.Error()
		}
		v.recorder.Record(&history.History{Logs: []*history.GroupLog{log}})
	}
	// Stolen states that read a log together share the validation of its commits.
	var readers errgroup.Group
	for _, r := range g.revocations {
		readers.Go(func() error { return v.leakLog(ctx, r, g.id, records, log) })
	}
	if err = errors.Join(err, readers.Wait()); err != nil {
		return fmt.Errorf("group %d: %w", key, err)
	}
	return nil
}
