package runner

import (
	"context"
	"fmt"
	"slices"

	"korvel.example/korvel/internal/cluster/shard"
	"korvel.example/korvel/internal/service/node"
	"korvel.example/korvel/internal/sim/localcluster"
	"korvel.example/korvel/internal/sim/plan"
	"korvel.example/korvel/internal/sim/population"
)

const (
	groupsPerTask = 64
	// sampledGroupCount is the number of groups that each worker compares with the service's copy.
	sampledGroupCount = 32
)

// populateNode writes the shards of a node of the local cluster.
func (w *worker) populateNode(ctx context.Context, n *localcluster.Node) error {
	config, err := node.LoadConfig(n.ConfigPath)
	if err != nil {
		return err
	}
	if w.derived == nil {
		if w.derived, err = population.New(w.plan, config.SecretsDirectory); err != nil {
			return err
		}
	}
	defer w.printProgress("populated node %d", config.NodeID)
	return w.derived.PopulateNode(ctx, config, n.GetFS(), func(shard.ID, int) {})
}

// derivePopulation replaces buildPopulation. It sends no request, so the cluster may start meanwhile.
func (w *worker) derivePopulation(ctx context.Context) (err error) {
	if w.derived == nil {
		if w.derived, err = population.New(w.plan, w.SecretsDirectory); err != nil {
			return err
		}
	}
	w.printProgress("deriving population %s", w.derived.FormatID())
	if err := runStep(ctx, w, "derive devices", 1, w.localUsers, w.deriveDevices); err != nil {
		return err
	}
	for _, group := range w.groups {
		if owner := w.getOwner(group.ID); owner != nil && w.hasRevokedMember(group) {
			owner.sendsProbes = true
		}
	}
	for _, r := range w.revocations {
		r.thefts[0].getColleagueDevice().sendsProbes = true // It may own the groups of stale adds.
	}
	// A task waits while a sibling's store is behind.
	batches := slices.Collect(slices.Chunk(w.groups, groupsPerTask))
	deriveBatch := func(ctx context.Context, groups []*plan.Group) error {
		for _, group := range groups {
			if err := w.deriveGroup(ctx, group); err != nil {
				return fmt.Errorf("group %d: %w", group.ID, err)
			}
		}
		return nil
	}
	return runStep(ctx, w, "derive batches of groups", tasksPerCore, batches, deriveBatch)
}

// deriveDevices derives the devices of user that enrolUser and linkDevices would keep.
func (w *worker) deriveDevices(_ context.Context, user int) error {
	account, err := w.derived.DeriveAccount(user)
	if err != nil {
		return err
	}
	var siblings []*siblingDevice
	if w.plan.IsRevoked(user) {
		siblings, w.keyPackages[user] = w.findRevocation(user).siblings, account.GetLastResort()
	}
	for offset, d := range w.getDevices(user) {
		if offset > 0 && !d.isOnline && !d.isReturning && !d.isStolen {
			continue
		}
		imported, err := account.ImportDevice(offset, d.buildConfig())
		if err != nil {
			return err
		}
		d.setDevice(imported)
	}
	for _, s := range siblings {
		config, err := w.findRevocation(user).createStore(s)
		if err != nil {
			return err
		}
		imported, err := account.ImportDevice(s.index-w.plan.Users[user].FirstDevice, config)
		if err != nil {
			return err
		}
		s.setDevice(imported)
		s.privateKey = s.PrivateKey()
	}
	return nil
}

// mayConnect is false for a device that needs no groups, because at most its key is used.
func (d *simulatedDevice) mayConnect() bool {
	return d.isOnline || d.isReturning || d.sendsProbes || d.worker.plan.IsRevoked(d.user)
}

func (w *worker) deriveGroup(ctx context.Context, planned *plan.Group) (err error) {
	var group *population.Group
	for index, user := range planned.Members {
		if !w.isLocal(int(user)) {
			continue
		}
		for _, d := range w.getDevices(int(user)) {
			if !d.mayConnect() {
				continue
			}
			if group == nil {
				if group, err = w.derived.DeriveGroup(planned); err != nil {
					return err
				}
			}
			if err := group.AddToDevice(ctx, d.Device, index); err != nil {
				return err
			}
		}
	}
	return nil
}

// verifySample has some devices validate the service's copy of a group. No member may commit meanwhile.
func (w *worker) verifySample(ctx context.Context) error {
	devices := w.listDevices(func(d *simulatedDevice) bool { return d.isOnline || d.isStolen })
	random := w.plan.NewRandom("sample", w.WorkerIndex)
	random.Shuffle(len(devices), func(i, j int) { devices[i], devices[j] = devices[j], devices[i] })
	sample := devices[:min(len(devices), sampledGroupCount)]
	return runStep(ctx, w, "validate sampled groups", tasksPerCore, sample, func(ctx context.Context, d *simulatedDevice) error {
		groups := d.ListGroups()
		if len(groups) == 0 {
			return nil
		}
		d.Connect()
		if err := d.VerifyImportedGroup(ctx, groups[d.index%len(groups)]); err != nil {
			return fmt.Errorf("the cluster does not hold population %s: device %d: %w", w.derived.FormatID(), d.index, err)
		}
		return nil
	})
}

// listDerivedMembers returns the users with which a derived group starts, or nil for any other group.
func (w *worker) listDerivedMembers(group uint64) (users []string) {
	if planned := w.plan.FindGroup(group); planned != nil && w.DerivesPopulation {
		for _, user := range planned.Members {
			users = append(users, w.formatUserName(int(user)))
		}
	}
	return users
}
