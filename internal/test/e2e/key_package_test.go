package e2e

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"testing"

	"korvel.example/korvel/device/transport"
	"korvel.example/korvel/internal/engine"
	"korvel.example/korvel/internal/sim/fixture"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

// enrolUserOnEachNode returns one device for each node, which connects to that node only.
func (s *scenario) enrolUserOnEachNode() (devices []*fixture.Device) {
	for _, address := range s.Cluster.ClientAddresses() {
		devices = append(devices, s.enrolUser(address, func(config *engine.Config) {
			config.Client = s.Dial(transport.Config{Addresses: []string{address}})
		}))
	}
	return devices
}

func (s *scenario) claimKeyPackage(claimer *fixture.Device, user string) *engine.KeyPackage {
	s.t.Helper()
	keyPackage, err := claimer.ClaimKeyPackage(s.ctx, user)
	s.requireNoError(err)
	return keyPackage
}

func TestNoKeyPackageIsClaimedTwice(t *testing.T) {
	s := newScenario(t, nil)
	owner, claimers := s.enrolUser("owner", withoutKeyPackagePool), s.enrolUserOnEachNode()
	s.requireNoError(owner.UploadKeyPackages(s.ctx, 40))
	var claimed sync.Map
	var lastResortCount atomic.Int32
	s.requireNoError(fixture.RunParallel(s.ctx, 60, func(ctx context.Context, index int) error {
		keyPackage, err := claimers[index%len(claimers)].ClaimKeyPackage(ctx, owner.User())
		if err != nil {
			return err
		}
		if keyPackage.LastResort {
			lastResortCount.Add(1)
		} else if _, isDuplicate := claimed.LoadOrStore(string(keyPackage.Reference), true); isDuplicate {
			return errors.New("a KeyPackage was claimed twice")
		}
		return nil
	}))
	if count := lastResortCount.Load(); count != 20 {
		t.Fatalf("%d claims returned the last-resort package, expected 20", count)
	}
}

func TestReplayedUploadRestoresNothing(t *testing.T) {
	s := newScenario(t, nil)
	var lastUpload atomic.Pointer[korvelv1.Request]
	laptop := s.enrolUser("laptop", withoutKeyPackagePool)
	phone := s.startDevice(laptop.LinkSibling, laptop.User(), "phone", []option{withoutKeyPackagePool, func(config *engine.Config) {
		config.Client = s.Dial(transport.Config{Observe: func(attempt transport.Attempt) {
			if len(attempt.Request.GetUploadKeyPackages().GetKeyPackages()) >= 2 {
				lastUpload.Store(attempt.Request)
			}
		}})
	}})
	s.requireNoError(phone.UploadKeyPackages(s.ctx, 2))
	secrets, err := phone.ExportSecrets()
	s.requireNoError(err)
	session := s.OpenSession(secrets.User, secrets.DeviceKey)
	replayUpload := func() {
		_, replayError := session.Call(s.ctx, lastUpload.Load())
		keyPackage, err := s.colleague.ClaimKeyPackage(s.ctx, phone.User())
		if !errors.Is(err, engine.ErrNoKeyPackage) && (err != nil || !keyPackage.LastResort) {
			t.Fatalf("after a replay with result %v, a claim returned %+v, %v", replayError, keyPackage, err)
		}
	}
	s.claimKeyPackage(s.colleague, phone.User())
	s.claimKeyPackage(s.colleague, phone.User())
	replayUpload()
	s.requireSuccess(phone.Revoke(s.ctx, laptop.ID()))
	replayUpload()
}

func TestLastResortLeafIsUpdatedEarly(t *testing.T) {
	s := newScenario(t, nil)
	s.laptop = s.enrolUser("laptop", withoutKeyPackagePool, func(config *engine.Config) { config.SelfUpdateInterval = 0 })
	s.laptop.Disconnect()
	for range 3 {
		group, err := s.colleague.CreateGroupWith(s.ctx, s.laptop.User())
		s.requireNoError(err)
		s.groups = append(s.groups, group)
	}
	probe := s.verifyDelivery(s.colleague)
	s.laptop.Connect()
	s.requireNoError(s.laptop.ReceiveProbe(s.ctx, probe))
	s.waitUntil("each leaf is updated", func() bool { return s.sumEpochs() >= 6 })
}

func TestKeyPackagesClaimedBeforeTheReport(t *testing.T) {
	const useCount = 36
	s := newScenario(t, nil)
	phone, adders := s.linkDevice("phone"), s.enrolUserOnEachNode()
	phone.Disconnect()
	s.requireNoError(s.laptop.UploadKeyPackages(s.ctx, useCount))
	var uses []func() error
	for index := range useCount {
		adder := adders[index%len(adders)]
		change := engine.Change{Add: []*engine.KeyPackage{s.claimKeyPackage(adder, s.user)}}
		group, err := adder.CreateGroup(s.ctx)
		s.requireNoError(err)
		uses = append(uses, func() error {
			_, err := adder.Commit(s.ctx, group, change)
			return err
		})
	}
	before, during, after := uses[:3], uses[3:30], uses[30:]
	var acceptedCount atomic.Uint32
	for _, use := range before {
		s.requireNoError(use())
		acceptedCount.Add(1)
	}
	var racers sync.WaitGroup
	for _, use := range during {
		racers.Go(func() {
			if err := use(); err == nil {
				acceptedCount.Add(1)
			} else if !errors.Is(err, engine.ErrKeyPackageRejected) {
				t.Error(err)
			}
		})
	}
	getStatus := s.revokeAsAdministrator(s.laptop)
	s.waitUntil("the revocation is acknowledged", func() bool { return getStatus().Acknowledged })
	pendingCount := getStatus().PendingCount
	racers.Wait()
	if pendingCount != acceptedCount.Load() {
		t.Fatalf("%d groups were pending at the acknowledgement, but %d uses were accepted", pendingCount, acceptedCount.Load())
	}
	for _, use := range after {
		s.requireErrorIs(use(), engine.ErrKeyPackageRejected)
	}
	phone.Connect()
	s.waitUntil("every accepted group is refreshed", func() bool { return getStatus().RefreshedCount == pendingCount })
}
