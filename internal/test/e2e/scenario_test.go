package e2e

import (
	"context"
	"crypto/rand"
	"errors"
	"log"
	"log/slog"
	"os"
	"slices"
	"testing"
	"time"

	"korvel.example/korvel/device/store"
	"korvel.example/korvel/device/transport"
	"korvel.example/korvel/internal/engine"
	"korvel.example/korvel/internal/sim/fixture"
	"korvel.example/korvel/internal/sim/link"
	"korvel.example/korvel/internal/sim/localcluster"
	"korvel.example/korvel/internal/sim/sibling"
	"korvel.example/korvel/internal/sim/stolen"
	"korvel.example/korvel/internal/test/tier"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
	"korvel.example/korvel/proto/korvel/v1/korvelgrpc"
)

// testTimeout only ends a test that is stuck.
const testTimeout = 150 * time.Second

// sharedCluster serves the tests that inject no node fault and need no special configuration.
var sharedCluster *localcluster.Cluster

func TestMain(m *testing.M) {
	localcluster.RunNodeIfRequested()
	sibling.RunIfRequested()
	var err error
	if sharedCluster, err = localcluster.Start(context.Background(), localcluster.Options{}); err != nil {
		log.Fatal(err)
	}
	exitCode := m.Run()
	if err := sharedCluster.Close(); err != nil {
		log.Fatal(err)
	}
	os.Exit(exitCode)
}

// scenario is one user, whose laptop founded the inner group, in groups with one colleague.
type scenario struct {
	*fixture.Fixture
	t                 *testing.T
	ctx               context.Context
	user              string
	laptop, colleague *fixture.Device
	groups            []engine.GroupID

	secrets *engine.Secrets
	thief   *stolen.Device
	control fixture.Probe
}

type option func(*engine.Config)

// newScenario runs on sharedCluster, or on its own cluster if options is not nil.
func newScenario(t *testing.T, options *localcluster.Options) *scenario {
	t.Parallel()
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	t.Cleanup(cancel)
	s := &scenario{Fixture: &fixture.Fixture{Cluster: sharedCluster}, t: t, ctx: ctx}
	if options != nil {
		tier.SkipIfShort(t)
		var err error
		s.Fixture, err = fixture.Start(ctx, *options)
		s.requireNoError(err)
		t.Cleanup(func() { s.requireNoError(s.Close()) })
	}
	t.Cleanup(s.CloseClients)
	s.laptop, s.colleague = s.enrolUser("laptop"), s.enrolUser("colleague")
	s.user = s.laptop.User()
	return s
}

func (s *scenario) requireNoError(err error) {
	s.t.Helper()
	if err != nil {
		s.t.Fatal(err)
	}
}

func (s *scenario) requireSuccess(_ any, err error) {
	s.t.Helper()
	s.requireNoError(err)
}

func (s *scenario) requireErrorIs(err, expected error) {
	s.t.Helper()
	if !errors.Is(err, expected) {
		s.t.Fatalf("error is %v, expected %v", err, expected)
	}
}

func (s *scenario) waitUntil(description string, isMet func() bool) {
	s.t.Helper()
	for !isMet() {
		if s.ctx.Err() != nil {
			s.t.Fatalf("timeout while waiting until %s", description)
		}
		time.Sleep(10 * time.Millisecond)
	}
}

func (s *scenario) startDevice(start fixture.StartFunc, user, name string, options []option) *fixture.Device {
	s.t.Helper()
	config := s.BuildConfig(user, name)
	config.Logger = slog.New(slog.NewTextHandler(s.t.Output(), &slog.HandlerOptions{Level: slog.LevelWarn})).With("device", name)
	for _, apply := range options {
		apply(&config)
	}
	started, err := s.StartDevice(s.ctx, start, config)
	s.requireNoError(err)
	return started
}

func (s *scenario) enrolUser(deviceName string, options ...option) *fixture.Device {
	s.t.Helper()
	return s.startDevice(engine.Enrol, rand.Text(), deviceName, options)
}

func (s *scenario) linkDevice(name string, options ...option) *fixture.Device {
	s.t.Helper()
	return s.startDevice(s.laptop.LinkSibling, s.user, name, options)
}

func (s *scenario) openDevice(name string, state store.Store, options ...option) *fixture.Device {
	s.t.Helper()
	return s.startDevice(openStoredDevice, s.user, name, append(options, func(config *engine.Config) { config.Store = state }))
}

func openStoredDevice(_ context.Context, config engine.Config) (*engine.Device, error) {
	return engine.Open(config)
}

// closeWhenCurrent closes d once it has applied every group's log.
func (s *scenario) closeWhenCurrent(d *fixture.Device) {
	s.t.Helper()
	for _, group := range s.groups {
		s.requireNoError(d.SyncGroup(s.ctx, group))
	}
	s.requireNoError(d.Close())
}

func (s *scenario) copyStore(source *fixture.Device) store.Store {
	backup := store.NewMemory()
	s.requireNoError(store.Copy(backup, source.Config.Store))
	return backup
}

func (s *scenario) withLink(roundTrip time.Duration, mbitPerSecond float64) option {
	return func(config *engine.Config) {
		config.Client = s.Dial(transport.Config{DialContext: link.New(roundTrip, mbitPerSecond).DialContext})
	}
}

func withoutKeyPackagePool(config *engine.Config) { config.KeyPackageCount = -1 }

func (s *scenario) createGroups(count int, otherUsers ...string) {
	s.t.Helper()
	s.groups = make([]engine.GroupID, count)
	s.requireNoError(fixture.RunParallel(s.ctx, count, func(ctx context.Context, index int) (err error) {
		s.groups[index], err = s.colleague.CreateGroupWith(ctx, append([]string{s.user}, otherUsers...)...)
		if err != nil {
			return err
		}
		return s.laptop.SyncGroup(ctx, s.groups[index])
	}))
	s.requireNoError(s.laptop.Sync(s.ctx))
}

// addGroups is createGroups, but keeps the earlier groups.
func (s *scenario) addGroups(count int) {
	s.t.Helper()
	earlier := s.groups
	s.createGroups(count)
	s.groups = slices.Concat(earlier, s.groups)
}

func (s *scenario) updateLeaves(committer *fixture.Device, commitsPerGroup int) {
	s.t.Helper()
	s.requireNoError(fixture.RunParallel(s.ctx, commitsPerGroup*len(s.groups), func(ctx context.Context, index int) error {
		_, err := committer.UpdateLeaf(ctx, s.groups[index%len(s.groups)])
		return err
	}))
}

// verifyDelivery sends a probe to every group and waits until each receiver has it.
func (s *scenario) verifyDelivery(sender *fixture.Device, receivers ...*fixture.Device) fixture.Probe {
	s.t.Helper()
	probe, err := fixture.SendProbe(s.ctx, s.groups, sender)
	s.requireNoError(err)
	for _, receiver := range receivers {
		s.requireNoError(receiver.ReceiveProbe(s.ctx, probe))
	}
	return probe
}

func (s *scenario) waitForEvent(receiver *fixture.Device, kind engine.EventKind) engine.Event {
	s.t.Helper()
	for {
		event, err := receiver.Receive(s.ctx)
		s.requireNoError(err)
		if event.Kind == kind {
			return event
		}
	}
}

func (s *scenario) stealLaptop() {
	s.t.Helper()
	devices, err := s.laptop.ListDevices(s.ctx)
	s.requireNoError(err)
	config := stolen.Config{Seed: 1}
	for _, entry := range devices {
		if engine.ID(entry.Key) != s.laptop.ID() {
			config.SiblingKeys = append(config.SiblingKeys, entry.Key)
		}
	}
	s.secrets, err = s.laptop.ExportSecrets()
	s.requireNoError(errors.Join(err, s.laptop.Close()))
	config.Secrets, config.Caller = s.secrets, s.OpenSession(s.user, s.secrets.DeviceKey)
	s.thief, err = stolen.Load(config)
	s.requireNoError(err)
	s.control = s.verifyDelivery(s.colleague)
}

// verifyRevocation waits for done, then checks P3, P4 and P6 by trying them.
func (s *scenario) verifyRevocation(siblings ...*fixture.Device) *korvelv1.RevocationStatus {
	s.t.Helper()
	status, err := siblings[0].WatchRevocation(s.ctx, s.laptop.ID(), func(*korvelv1.RevocationStatus) {})
	s.requireNoError(err)
	s.requireNoError(s.VerifyLockout(s.ctx, s.secrets, s.groups[0]))
	probe := s.verifyDelivery(s.colleague, siblings...)
	s.requireNoError(s.VerifySecrecy(s.ctx, s.thief, siblings[0], s.control, probe))
	for _, sibling := range siblings {
		s.verifyDelivery(sibling, s.colleague)
	}
	s.waitForAgreement(siblings...)
	return status
}

// waitForAgreement polls, because a background commit may fall between two devices' digests.
func (s *scenario) waitForAgreement(siblings ...*fixture.Device) {
	s.t.Helper()
	s.waitUntil("the state digests are equal", func() bool {
		_, err := fixture.VerifyAgreement(s.ctx, siblings...)
		return err == nil
	})
}

func (s *scenario) dialAdmin() (context.Context, korvelgrpc.AdminClient) {
	return dialAdmin(s.ctx, s.t, s.Cluster)
}

// revokeAsAdministrator revokes target and returns a function that reads the revocation's status.
func (s *scenario) revokeAsAdministrator(target *fixture.Device) func() *korvelv1.RevocationStatus {
	ctx, admin := s.dialAdmin()
	key := target.ID()
	s.requireSuccess(admin.RevokeDevice(ctx, &korvelv1.RevokeDeviceRequest{User: target.User(), DeviceKey: key[:]}))
	return func() *korvelv1.RevocationStatus {
		status, err := admin.GetRevocation(ctx,
			&korvelv1.GetDeviceRevocationRequest{User: target.User(), DeviceKey: key[:], ListPending: true})
		s.requireNoError(err)
		return status
	}
}
