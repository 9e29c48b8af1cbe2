package runner

import (
	"context"
	"fmt"
	"runtime"
	"slices"

	"korvel.example/korvel/internal/engine"
	"korvel.example/korvel/internal/sim/population"
	"korvel.example/korvel/internal/sim/report"
)

const (
	// The shared cache must hold the signatures of an organization's KeyPackages, and the commits that
	// are in flight, whose number grows with the cores.
	cacheEntriesPerUser, cacheEntriesPerCore = 3, 8192
	sharedCommitsPerCore                     = 2048
	// revokedUsersPerCore is low because each sibling downloads many trees at once.
	revokedUsersPerCore = 2
)

// selectShare does not wait for the cluster.
func (w *worker) selectShare(context.Context) error {
	w.keyPackages = make([]*engine.KeyPackage, len(w.plan.Users))
	w.allocateDevices()
	w.selectGroups()
	w.countPopulation()
	w.shared = engine.NewShared(cacheEntriesPerUser*min(w.Workload.Population.OrganizationSize, len(w.plan.Users)) + cacheEntriesPerCore*runtime.GOMAXPROCS(0))
	w.dialSetupClients()
	return checkFileLimit(w.countConnections(len(w.listOnlineDevices())))
}

func (w *worker) joinWorkers(ctx context.Context) error { return w.runInLockstep(ctx, w.joinBarrier) }

// buildPopulation creates this worker's users and groups through the public API.
func (w *worker) buildPopulation(ctx context.Context) error {
	w.shared.SetSharedCommitCount(sharedCommitsPerCore * runtime.GOMAXPROCS(0))
	offlineGroups, onlineGroups := w.partitionGroups()
	return w.runInLockstep(ctx,
		func(ctx context.Context) error {
			return runStep(ctx, w, "enrol users", tasksPerCore, w.localUsers, w.enrolUser)
		},
		w.claimKeyPackages,
		func(ctx context.Context) error {
			return runStep(ctx, w, "upload KeyPackages", tasksPerCore, w.localUsers, func(ctx context.Context, user int) error {
				return w.getFirstDevice(user).UploadKeyPackages(ctx, population.SpareKeyPackageCount)
			})
		},
		func(ctx context.Context) error { return w.buildGroups(ctx, "groups of offline users", offlineGroups) },
		func(context.Context) error {
			for _, d := range w.listDevices(func(d *simulatedDevice) bool { return d.Device != nil && !d.isOnline && !w.plan.IsRevoked(d.user) }) {
				d.Disconnect()
			}
			return nil
		},
		func(ctx context.Context) error { return w.buildGroups(ctx, "groups", onlineGroups) },
	)
}

func (w *worker) prepareRevocations(ctx context.Context) error {
	newStep := func(name string, runTask func(*revocation, context.Context) error) func(context.Context) error {
		return func(ctx context.Context) error {
			return runStep(ctx, w, name, revokedUsersPerCore, w.revocations, func(ctx context.Context, r *revocation) error {
				return runTask(r, ctx)
			})
		}
	}
	return w.runInLockstep(ctx, newStep("prepare revoked users", (*revocation).prepareDevices), func(ctx context.Context) error {
		return runPhases(ctx, newStep("start siblings", (*revocation).startCurrentSiblings), w.spreadDevices, w.startLatencyProbe)
	})
}

// runInLockstep waits for the peer workers after each phase.
func (w *worker) runInLockstep(ctx context.Context, phases ...func(context.Context) error) error {
	for _, runPhase := range phases {
		if err := runPhases(ctx, runPhase, w.waitForWorkers); err != nil {
			return err
		}
	}
	return nil
}

func (w *worker) allocateDevices() {
	w.devices = make([]*simulatedDevice, w.plan.DeviceCount)
	assignment := w.plan.AssignUsers(w.Workers)
	for index, workerIndex := range assignment {
		if int(workerIndex) != w.WorkerIndex {
			continue
		}
		w.localUsers = append(w.localUsers, index)
		user := w.plan.Users[index]
		for offset := range user.DeviceCount {
			w.devices[user.FirstDevice+offset] = &simulatedDevice{worker: w, index: user.FirstDevice + offset, user: index, isOnline: offset < user.OnlineCount}
		}
		if w.plan.IsRevoked(index) {
			w.revocations = append(w.revocations, w.newRevocation(&w.plan.Revocations[index]))
		}
		w.organizations = append(w.organizations, w.plan.GetOrganization(index))
	}
	w.selectReturningDevices()
	w.organizations = slices.Compact(w.organizations)
	w.peerWorkers = w.plan.ListWorkers(assignment, w.organizations)
}

func (w *worker) selectGroups() {
	for _, organization := range w.organizations {
		w.plan.BuildGroups(organization)
		for index, group := range organization.Groups {
			if slices.ContainsFunc(group.Members, func(user int32) bool { return w.isLocal(int(user)) }) {
				w.groups = append(w.groups, &organization.Groups[index])
			}
		}
	}
}

func (w *worker) countPopulation() {
	counters := w.metrics.summary.Counters
	for _, index := range w.localUsers {
		user := w.plan.Users[index]
		counters[report.CounterUsers]++
		counters[report.CounterDevices] += float64(user.DeviceCount)
		counters[report.CounterOnlineDevices] += float64(user.OnlineCount)
		counters[report.CounterMemberships] += float64(user.GroupCount)
	}
}

// enrolUser enrols the first device and, for an ordinary user, links the others. Of the offline
// devices, only the returning ones and the first are kept: that acts when a group has no online member.
func (w *worker) enrolUser(ctx context.Context, user int) error {
	first := w.getFirstDevice(user)
	var enrolled *engine.Device
	err := w.retryCall(ctx, func() (err error) {
		enrolled, err = engine.Enrol(ctx, first.buildConfig())
		return err
	})
	if err != nil {
		return fmt.Errorf("enrol %s: %w", w.formatUserName(user), err)
	}
	first.setDevice(enrolled)
	if w.plan.IsRevoked(user) {
		return nil
	}
	for _, d := range w.getDevices(user)[1:] {
		if err := w.retryCall(ctx, func() error { return d.linkDevice(ctx, first, d.buildConfig()) }); err != nil {
			return err
		}
		if d.isReturning {
			d.Disconnect()
		} else if !d.isOnline {
			d.Close()
			d.Device = nil
		}
	}
	return nil
}

func (d *simulatedDevice) linkDevice(ctx context.Context, approver *simulatedDevice, config engine.Config) error {
	link, err := engine.BeginLink(ctx, config)
	if err != nil {
		return fmt.Errorf("begin link of device %d: %w", d.index, err)
	}
	var linked *engine.Device
	if _, err = approver.ApproveLink(ctx, link.Code()); err == nil {
		linked, err = link.Wait(ctx)
	}
	if err != nil {
		link.Close()
		return fmt.Errorf("link device %d: %w", d.index, err)
	}
	d.setDevice(linked)
	return nil
}

// listLocalColleagues returns the local users of the organization of user. Only they can invite user.
func (w *worker) listLocalColleagues(user int) []int {
	size := w.Workload.Population.OrganizationSize
	start, _ := slices.BinarySearch(w.localUsers, user/size*size)
	end, _ := slices.BinarySearch(w.localUsers, (user/size+1)*size)
	return w.localUsers[start:end]
}

// claimKeyPackages claims one KeyPackage for each user who is local or whom a local user adds. No
// single-use package exists yet, so it is the last-resort one, which serves all set-up joins.
func (w *worker) claimKeyPackages(ctx context.Context) error {
	var users []int32
	isListed := make([]bool, len(w.plan.Users))
	for _, group := range w.groups {
		for _, commit := range group.ListSetupCommits() {
			for _, user := range commit.AddedUsers {
				if !isListed[user] && (w.isLocal(int(commit.Committer)) || w.isLocal(int(user))) {
					users, isListed[user] = append(users, user), true
				}
			}
		}
	}
	return runStep(ctx, w, "claim KeyPackages", tasksPerCore, users, func(ctx context.Context, user int32) error {
		colleagues := w.listLocalColleagues(int(user))
		claimant := w.getFirstDevice(colleagues[int(user+1)%len(colleagues)])
		return w.retryCall(ctx, func() (err error) {
			w.keyPackages[user], err = claimant.ClaimKeyPackage(ctx, w.formatUserName(int(user)))
			return err
		})
	})
}

func (d *simulatedDevice) syncAndUpdate(ctx context.Context, group int) error {
	id := d.worker.buildGroupID(group)
	err := d.SyncGroup(ctx, id)
	if err == nil {
		_, err = d.UpdateLeaf(ctx, id)
	}
	if err != nil {
		return fmt.Errorf("device %d updating its leaf in group %d: %w", d.index, group, err)
	}
	return nil
}
