package e2e

import (
	"context"
	"fmt"
	"sync"
	"testing"

	"korvel.example/korvel/device/store"
	"korvel.example/korvel/internal/engine"
	"korvel.example/korvel/internal/sim/fixture"
	"korvel.example/korvel/internal/test/tier"
)

// withGenerationCheck fails the test if the devices that share the option use a generation twice.
func (s *scenario) withGenerationCheck() option {
	var used sync.Map
	return func(config *engine.Config) {
		config.Observe = func(observation engine.Observation) {
			if observation.Kind != engine.ObservedGeneration {
				return
			}
			key := fmt.Sprintf("%x/%d/%d", observation.EpochID, observation.OperationType, observation.Generation)
			if _, isReused := used.LoadOrStore(key, true); isReused {
				s.t.Errorf("generation %s was used twice", key)
			}
		}
	}
}

func TestRestoredAndClonedDevicesConverge(t *testing.T) {
	tier.SkipIfShort(t)
	for _, isClone := range []bool{false, true} {
		t.Run(fmt.Sprint("clone=", isClone), func(t *testing.T) {
			s := newScenario(t, nil)
			check := s.withGenerationCheck()
			phone, tablet := s.linkDevice("phone", check), s.linkDevice("tablet")
			s.createGroups(10)
			s.requireNoError(phone.Sync(s.ctx))
			backup := s.copyStore(phone)
			s.verifyDelivery(phone, s.colleague)
			s.updateLeaves(phone, 2)
			s.verifyDelivery(phone, s.colleague)
			siblings := []*fixture.Device{tablet, phone}
			if !isClone {
				s.requireNoError(phone.Close())
				siblings = siblings[:1]
			}
			s.stealLaptop()
			restored := s.openDevice("restored phone", backup, check)
			s.requireSuccess(restored.Revoke(s.ctx, s.laptop.ID()))
			if isClone {
				// The phone cannot process its clone's inner Remove, and the tablet deletes each
				// operation secret on use. What is sent before the phone has resynced is a gap.
				s.requireSuccess(tablet.WatchRevocation(s.ctx, s.laptop.ID(), nil))
				s.waitForAgreement(tablet, phone, restored)
			}
			s.verifyRevocation(append(siblings, restored)...)
		})
	}
}

// revokeConcurrently has every reporter revoke the laptop and commit in every group, all at once.
func (s *scenario) revokeConcurrently(reporters ...*fixture.Device) {
	s.t.Helper()
	s.requireNoError(fixture.RunParallel(s.ctx, len(reporters)*(1+len(s.groups)), func(ctx context.Context, index int) (err error) {
		if reporter, step := reporters[index%len(reporters)], index/len(reporters); step == 0 {
			_, err = reporter.Revoke(ctx, s.laptop.ID())
		} else {
			_, err = reporter.UpdateLeaf(ctx, s.groups[step-1])
		}
		return err
	}))
}

// waitForResyncs waits until siblings agree and none has a resync in flight.
func (s *scenario) waitForResyncs(siblings ...*fixture.Device) {
	s.t.Helper()
	s.waitForAgreement(siblings...)
	// A commit waits for the device's resyncs that are in flight.
	for _, sibling := range siblings {
		s.updateLeaves(sibling, 1)
	}
	s.waitForAgreement(siblings...)
}

// verifyConvergence checks that, once siblings agree, each follows the others' commits with no resync.
func (s *scenario) verifyConvergence(siblings ...*fixture.Device) {
	s.t.Helper()
	s.requireSuccess(siblings[0].WatchRevocation(s.ctx, s.laptop.ID(), nil))
	s.waitForResyncs(siblings...)
	s.verifyRevocation(siblings...) // The first message after a resync costs a confirmation.
	epochsBefore := s.sumEpochs()
	for _, sibling := range siblings {
		s.updateLeaves(sibling, 1)
	}
	s.verifyRevocation(siblings...)
	if commitCount, expected := s.sumEpochs()-epochsBefore, uint64(len(siblings)*len(s.groups)); commitCount != expected {
		s.t.Fatalf("the groups have %d further commits, expected %d", commitCount, expected)
	}
}

// No device but the copies of the phone survives the revocation.
func TestCopiesConvergeWithNoOtherSibling(t *testing.T) {
	tier.SkipIfShort(t)
	for name, test := range map[string]struct {
		copyCount, missedLinkCount     int
		isOriginalClosed, isConcurrent bool
	}{
		"recent clone":              {copyCount: 1},
		"old clone":                 {copyCount: 1, missedLinkCount: 2},
		"concurrent commits":        {copyCount: 1, isConcurrent: true},
		"old backup":                {copyCount: 1, missedLinkCount: 2, isOriginalClosed: true},
		"old backup restored twice": {copyCount: 2, missedLinkCount: 1, isOriginalClosed: true, isConcurrent: true},
		"three concurrent clones":   {copyCount: 3, isConcurrent: true},
		"three old clones":          {copyCount: 3, missedLinkCount: 1, isConcurrent: true},
	} {
		t.Run(name, func(t *testing.T) {
			s := newScenario(t, nil)
			check := s.withGenerationCheck()
			phone := s.linkDevice("phone", check)
			s.createGroups(10)
			s.requireNoError(phone.Sync(s.ctx))
			backup := s.copyStore(phone)
			for range test.missedLinkCount {
				watch := s.startDevice(phone.LinkSibling, s.user, "watch", nil)
				s.requireSuccess(phone.Revoke(s.ctx, watch.ID()))
				s.requireSuccess(phone.WatchRevocation(s.ctx, watch.ID(), nil))
			}
			s.updateLeaves(phone, 2)
			s.verifyDelivery(phone, s.colleague, s.laptop)
			s.stealLaptop()
			var siblings []*fixture.Device
			if test.isOriginalClosed {
				s.requireNoError(phone.Close())
			} else {
				siblings = append(siblings, phone)
			}
			for range test.copyCount {
				copied := store.NewMemory()
				s.requireNoError(store.Copy(copied, backup))
				siblings = append(siblings, s.openDevice("copy", copied, check))
			}
			if test.isConcurrent {
				s.revokeConcurrently(siblings...)
			} else {
				s.requireSuccess(siblings[len(siblings)-1].Revoke(s.ctx, s.laptop.ID()))
			}
			s.verifyConvergence(siblings...)
		})
	}
}
