package runner

import (
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"time"

	"korvel.example/korvel/device/store"
	"korvel.example/korvel/device/transport"
	"korvel.example/korvel/internal/engine"
	"korvel.example/korvel/internal/platform/priority"
	"korvel.example/korvel/internal/sim/sibling"
	"korvel.example/korvel/internal/sim/workload"
)

// restoredGroupStride makes a restored sibling commit in 2% of its groups after its backup.
const restoredGroupStride = 50

// These limits apply to a sibling outside its own revocation, when it only follows traffic.
const (
	// idleNiceIncrement leaves it 3% of a core that a refreshing one needs.
	idleNiceIncrement = 15
	// idleCoreCount saves waking further threads for each record. See journal/one-machine.md.
	idleCoreCount = 1
	// idleInboxDelay saves a write of the store for each event.
	idleInboxDelay = time.Second
)

// siblingDevice is a surviving device of a revoked user. Set-up runs it in the worker's process on
// its SQLite store; afterwards it runs only in a process of its own.
type siblingDevice struct {
	*simulatedDevice
	state      string
	config     sibling.Config
	privateKey ed25519.PrivateKey
	// store and client are set while the device runs in the worker.
	store   *store.SQLite
	client  *transport.Client
	process atomic.Pointer[sibling.Process]
}

// getLiveProcess returns nil unless the sibling is running.
func (s *siblingDevice) getLiveProcess() *sibling.Process {
	if process := s.process.Load(); process != nil && !process.IsKilled() {
		return process
	}
	return nil
}

// linkDevices links the devices after the first, which is cheaper than letting them follow the set-up of
// every group.
func (r *revocation) linkDevices(ctx context.Context) error {
	if err := r.worker.syncNewDevice(ctx, r.firstDevice); err != nil {
		return err
	}
	for _, t := range r.thefts[1:] {
		if err := t.device.linkDevice(ctx, r.firstDevice, t.device.buildConfig()); err != nil {
			return err
		}
	}
	for _, s := range r.siblings {
		config, err := r.createStore(s)
		if err == nil {
			err = s.linkDevice(ctx, r.firstDevice, config)
		}
		if err != nil {
			return err
		}
		s.privateKey = s.PrivateKey()
	}
	return nil
}

func (r *revocation) createStore(s *siblingDevice) (engine.Config, error) {
	s.config = sibling.Config{
		Profile: r.worker.profile, User: r.getUserName(),
		StorePath: filepath.Join(r.worker.Directory, fmt.Sprintf("device%d.db", s.index)), StoreKey: make([]byte, store.KeyBytes),
		CoreCount: r.SiblingCores, RoundTrip: r.SiblingRoundTrip.Duration, MbitPerSecond: r.SiblingMbitPerSecond,
		IsPortable: r.SiblingCryptography == workload.CryptographyPortable,
	}
	rand.Read(s.config.StoreKey)
	for _, t := range r.thefts {
		s.config.StolenDevices = append(s.config.StolenDevices, t.device.id)
	}
	return s.openStore()
}

func (s *siblingDevice) openStore() (config engine.Config, err error) {
	config = s.buildConfig()
	s.store, err = store.OpenSQLite(s.config.StorePath, s.config.StoreKey)
	s.client = s.worker.dialClient(s.worker.profile.Addresses, s.index)
	config.Store, config.Client = s.store, s.client
	return config, err
}

func (s *siblingDevice) closeStore() (err error) {
	if s.Device != nil {
		err = s.Close()
	}
	if s.store != nil {
		err = errors.Join(err, s.store.Close())
	}
	if s.client != nil {
		s.client.Close()
	}
	s.Device, s.store, s.client = nil, nil, nil
	return err
}

// prepareDevices lets those siblings fall behind that the workload names.
func (r *revocation) prepareDevices(ctx context.Context) error {
	if r.worker.DerivesPopulation {
		for _, d := range r.worker.getDevices(r.User) {
			d.Connect()
		}
	} else if err := r.linkDevices(ctx); err != nil {
		return err
	}
	for _, s := range r.siblings {
		if workload.MissesCommits(s.state) {
			if err := errors.Join(r.worker.syncNewDevice(ctx, s.simulatedDevice), s.closeStore()); err != nil {
				return err
			}
		}
		if s.state == workload.SiblingRestored {
			if err := r.commitAndRestore(ctx, s); err != nil {
				return err
			}
		}
	}
	err := runPhases(ctx, r.makeMissedCommits, r.replaceLeaves)
	for _, t := range r.thefts {
		err = errors.Join(err, t.prepareStaleAdds(ctx))
	}
	return errors.Join(err, r.getLastTheft().prepareIntrusion(ctx), r.getLastTheft().prepareEmptiedGroups(ctx))
}

// commitAndRestore backs up the store of s, lets s commit, and puts the backup back.
func (r *revocation) commitAndRestore(ctx context.Context, s *siblingDevice) error {
	backup, err := os.ReadFile(s.config.StorePath)
	if err != nil {
		return err
	}
	config, err := s.openStore()
	if err == nil {
		s.Device, err = engine.Open(config)
	}
	for index := len(r.Groups) - 1; index >= 0 && err == nil; index -= restoredGroupStride {
		err = s.syncAndUpdate(ctx, r.Groups[index])
	}
	return errors.Join(err, s.closeStore(), os.WriteFile(s.config.StorePath, backup, 0o600))
}

// makeMissedCommits spreads missed_commits evenly over the user's groups.
func (r *revocation) makeMissedCommits(ctx context.Context) error {
	counts := map[int]int{}
	groups := slices.Clone(r.Groups)
	r.worker.plan.NewRandom("missed commits", r.User).Shuffle(len(groups), func(i, j int) { groups[i], groups[j] = groups[j], groups[i] })
	for index := range r.MissedCommits {
		counts[groups[index%len(groups)]]++
	}
	name := fmt.Sprintf("make missed commits in groups of user %d", r.User)
	return runStep(ctx, r.worker, name, tasksPerCore, groups[:len(counts)], func(ctx context.Context, group int) (err error) {
		for count := 0; count < counts[group] && err == nil; count++ {
			err = r.findConnectedMember(group).syncAndUpdate(ctx, group)
		}
		return err
	})
}

// findConnectedMember returns the group's owner if that is local and online, or else the device
// that will be stolen.
func (r *revocation) findConnectedMember(group int) *simulatedDevice {
	if owner := r.worker.getOwner(group); owner != nil && owner.isOnline {
		owner.Connect()
		return owner
	}
	return r.firstDevice
}

// startCurrentSiblings moves the online and cold siblings into their processes. A cold sibling runs
// until shortly before the report, so that it is not also stale.
func (r *revocation) startCurrentSiblings(ctx context.Context) error {
	for _, s := range r.siblings {
		if workload.MissesCommits(s.state) {
			continue
		}
		err := errors.Join(r.worker.syncNewDevice(ctx, s.simulatedDevice), s.closeStore())
		if err == nil {
			err = r.startSibling(ctx, s)
		}
		if err == nil {
			_, err = s.process.Load().SyncState(ctx)
		}
		if err != nil {
			return err
		}
	}
	for _, t := range r.thefts {
		err := r.worker.syncNewDevice(ctx, t.device)
		if err == nil {
			t.initialSecrets, err = t.device.ExportSecrets()
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (r *revocation) startSibling(ctx context.Context, s *siblingDevice) error {
	process, err := r.startSiblingProcess(ctx, s)
	s.process.Store(process)
	return err
}

func (r *revocation) setIdleResources(ctx context.Context) {
	resources := sibling.Resources{CoreCount: idleCoreCount, InboxDelay: idleInboxDelay, BuffersWrites: true}
	r.setSiblingResources(ctx, resources, idleNiceIncrement)
}

func (r *revocation) setFullResources(ctx context.Context) {
	r.setSiblingResources(ctx, sibling.Resources{CoreCount: r.SiblingCores}, 0)
}

// setSiblingResources applies niceIncrement only with the privilege to undo it. Each sibling stands
// for a device with cores of its own, so other users' siblings should not slow its refresh.
func (r *revocation) setSiblingResources(ctx context.Context, resources sibling.Resources, niceIncrement int) {
	for _, s := range r.siblings {
		process := s.getLiveProcess()
		if process == nil || r.worker.Simulation != nil {
			continue
		}
		var err error
		if priority.CanRaisePriority() {
			err = process.SetNiceIncrement(niceIncrement)
		}
		if err = errors.Join(err, process.SetResources(ctx, resources)); err != nil {
			r.worker.logger.Warn("setting a sibling's cores and priority failed", "device", s.index, "error", err)
		}
	}
}

func (r *revocation) stopSibling(s *siblingDevice) {
	if process := s.process.Swap(nil); process != nil {
		uptime, err := process.Stop()
		r.reportError(fmt.Sprintf("process of device %d", s.index), err)
		r.mutex.Lock()
		defer r.mutex.Unlock()
		for _, t := range r.thefts {
			t.record.SiblingUptimes = append(t.record.SiblingUptimes, uptime)
		}
	}
}

func (r *revocation) closeSiblings() {
	for _, s := range r.siblings {
		r.stopSibling(s)
		r.reportError("close store", s.closeStore())
	}
}

// killCommittingSibling kills the running sibling with the most commits accepted since the report.
func (r *revocation) killCommittingSibling() {
	var victim *sibling.Process
	maxCommitCount := int64(-1)
	for _, s := range r.siblings {
		if process := s.getLiveProcess(); process != nil && s.commitCount.Load() > maxCommitCount {
			victim, maxCommitCount = process, s.commitCount.Load()
		}
	}
	if victim != nil {
		r.reportError("kill sibling", victim.Kill())
	}
}
