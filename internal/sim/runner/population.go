package runner

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"korvel.example/korvel/device"
	"korvel.example/korvel/internal/sim/plan"
	"korvel.example/korvel/internal/sim/report"
)

const (
	devicesPerConnection = 64
	// spareKeyPackageCount is each user's pool of single-use KeyPackages for the measured phase.
	spareKeyPackageCount = 4
	minCacheEntries      = 1 << 16
	minJoinPollInterval  = 2 * time.Millisecond
	maxJoinPollInterval  = 50 * time.Millisecond
)

func (w *worker) joinWorkers(ctx context.Context) error {
	w.allocateDevices()
	return w.runInLockstep(ctx, w.joinBarrier)
}

// buildPopulation creates this worker's users and groups through the public API.
func (w *worker) buildPopulation(ctx context.Context) error {
	offlineGroups, onlineGroups := w.partitionGroups()
	return w.runInLockstep(ctx,
		func(ctx context.Context) error { return runStep(ctx, w, "enrol users", w.localUsers, w.enrolUser) },
		w.claimKeyPackages,
		func(ctx context.Context) error {
			return runStep(ctx, w, "upload KeyPackages", w.localUsers, func(ctx context.Context, user int) error {
				return w.getFirstDevice(user).UploadKeyPackages(ctx, spareKeyPackageCount)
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
	return w.runInLockstep(ctx,
		func(ctx context.Context) error {
			return runStep(ctx, w, "prepare revoked users", w.revocations, func(ctx context.Context, r *revocation) error { return r.prepareDevices(ctx) })
		},
		func(ctx context.Context) error {
			return runStep(ctx, w, "start siblings", w.revocations, func(ctx context.Context, r *revocation) error { return r.startCurrentSiblings(ctx) })
		},
		w.syncDevices,
	)
}

func (w *worker) syncDevices(ctx context.Context) error {
	return runStep(ctx, w, "sync devices", w.listOnlineDevices(), w.syncNewDevice)
}

// runInLockstep waits for all workers after each phase.
func (w *worker) runInLockstep(ctx context.Context, phases ...func(context.Context) error) error {
	for _, runPhase := range phases {
		if err := runPhase(ctx); err != nil {
			return err
		}
		if err := w.waitForWorkers(ctx); err != nil {
			return err
		}
	}
	return nil
}

func (w *worker) allocateDevices() {
	w.devices = make([]*simulatedDevice, w.plan.DeviceCount)
	counters := w.metrics.summary.Counters
	for index, user := range w.plan.Users {
		if !w.isLocal(index) {
			continue
		}
		w.localUsers = append(w.localUsers, index)
		for offset := range user.DeviceCount {
			w.devices[user.FirstDevice+offset] = &simulatedDevice{worker: w, index: user.FirstDevice + offset, user: index, isOnline: offset < user.OnlineCount}
		}
		if w.plan.IsRevoked(index) {
			w.revocations = append(w.revocations, w.newRevocation(&w.plan.Revocations[index]))
		}
		counters[report.CounterUsers]++
		counters[report.CounterDevices] += float64(user.DeviceCount)
		counters[report.CounterOnlineDevices] += float64(user.OnlineCount)
		counters[report.CounterMemberships] += float64(user.GroupCount)
	}
	w.shared = device.NewShared(max(minCacheEntries, int(counters[report.CounterMemberships])/4))
	for range max(int(counters[report.CounterOnlineDevices])/devicesPerConnection, 2*len(w.profile.Addresses)) {
		w.clients = append(w.clients, w.dialClient(w.profile.Addresses...))
	}
	if len(w.revocations) > 0 {
		for _, address := range w.profile.Addresses {
			w.nodeClients = append(w.nodeClients, w.dialClient(address))
		}
	}
}

// enrolUser enrols the first device and, for an ordinary user, links the others. Of the offline
// devices, only the first is kept: it acts when a group has no online member.
func (w *worker) enrolUser(ctx context.Context, user int) error {
	first := w.getFirstDevice(user)
	enrolled, err := device.Enrol(ctx, first.buildConfig())
	if err != nil {
		return fmt.Errorf("enrol %s: %w", w.formatUserName(user), err)
	}
	if first.setDevice(enrolled); w.plan.IsRevoked(user) {
		return nil
	}
	for _, d := range w.devices[first.index+1 : first.index+w.plan.Users[user].DeviceCount] {
		if err := d.linkDevice(ctx, first, d.buildConfig()); err != nil {
			return err
		}
		if !d.isOnline {
			d.Close()
			d.Device = nil
		}
	}
	return nil
}

func (d *simulatedDevice) linkDevice(ctx context.Context, approver *simulatedDevice, config device.Config) error {
	link, err := device.BeginLink(ctx, config)
	if err != nil {
		return fmt.Errorf("begin link of device %d: %w", d.index, err)
	}
	var linked *device.Device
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

// claimKeyPackages claims one KeyPackage for each user who is local or whom a local user adds. No
// single-use package exists yet, so it is the last-resort one, which serves all set-up joins.
func (w *worker) claimKeyPackages(ctx context.Context) error {
	w.keyPackages = make([]*device.KeyPackage, len(w.plan.Users))
	var users []int32
	isListed := make([]bool, len(w.plan.Users))
	for _, group := range w.plan.Groups {
		for _, commit := range group.ListSetupCommits() {
			for _, user := range commit.AddedUsers {
				if !isListed[user] && (w.isLocal(int(commit.Committer)) || w.isLocal(int(user))) {
					users, isListed[user] = append(users, user), true
				}
			}
		}
	}
	return runStep(ctx, w, "claim KeyPackages", users, func(ctx context.Context, user int32) (err error) {
		claimant := w.getFirstDevice(w.localUsers[int(user+1)%len(w.localUsers)])
		w.keyPackages[user], err = claimant.ClaimKeyPackage(ctx, w.formatUserName(int(user)))
		return err
	})
}

// partitionGroups separates the groups in which an offline user acts during set-up. Those are built
// first, so that offline users disconnect before the bulk of their groups exists. Large groups come
// first in both lists.
func (w *worker) partitionGroups() (offlineGroups, onlineGroups []int) {
	for index, group := range w.plan.Groups {
		isOffline := func(member int) bool { return w.plan.Users[group.Members[member]].OnlineCount == 0 }
		if isOffline(0) || slices.ContainsFunc(group.FillerIndexes, isOffline) {
			offlineGroups = append(offlineGroups, index)
		} else {
			onlineGroups = append(onlineGroups, index)
		}
	}
	for _, groups := range [][]int{offlineGroups, onlineGroups} {
		slices.SortStableFunc(groups, func(a, b int) int { return len(w.plan.Groups[b].Members) - len(w.plan.Groups[a].Members) })
	}
	return offlineGroups, onlineGroups
}

// buildGroups makes the local steps of building groups. Every worker takes them in the same order,
// so waiting for another worker's step cannot deadlock.
func (w *worker) buildGroups(ctx context.Context, description string, groups []int) error {
	return runStep(ctx, w, "build "+description+", largest first", groups, func(ctx context.Context, group int) (err error) {
		id := w.buildGroupID(group)
		if owner := w.getOwner(group); owner != nil {
			err = owner.CreateGroupWithID(ctx, id)
		}
		for _, commit := range w.plan.Groups[group].ListSetupCommits() {
			if committer := w.getFirstDevice(int(commit.Committer)); committer != nil && err == nil {
				err = committer.makeSetupCommit(ctx, id, commit)
			}
		}
		if err != nil {
			return fmt.Errorf("group %d: %w", group, err)
		}
		return nil
	})
}

func (d *simulatedDevice) makeSetupCommit(ctx context.Context, group device.GroupID, commit plan.SetupCommit) error {
	for interval := minJoinPollInterval; ; interval = min(2*interval, maxJoinPollInterval) {
		if _, err := d.GetGroup(group); err == nil {
			break
		} else if !sleepFor(ctx, interval) {
			return errors.Join(err, ctx.Err())
		}
	}
	change := device.Change{UpdateLeaf: commit.HasPath}
	for _, user := range commit.AddedUsers {
		change.Add = append(change.Add, d.worker.keyPackages[user])
	}
	_, err := d.Commit(ctx, group, change)
	return err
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

func (w *worker) syncNewDevice(ctx context.Context, d *simulatedDevice) error {
	if err := d.Sync(ctx); err != nil {
		return fmt.Errorf("device %d: %w", d.index, err)
	}
	if actual, expected := len(d.ListGroups()), w.plan.Users[d.user].GroupCount; actual < expected {
		return fmt.Errorf("device %d is in %d groups, expected %d", d.index, actual, expected)
	}
	return nil
}
