package engine_test

import (
	"context"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"korvel.example/korvel/device/store"
	"korvel.example/korvel/internal/engine"
	"korvel.example/korvel/internal/sim/fixture"
	"korvel.example/korvel/internal/test/tier"
)

// countRefreshAttempts counts the refresh attempts, by external commit or not, in count.
func countRefreshAttempts(count *atomic.Int64, isExternal bool) option {
	return func(config *engine.Config) {
		config.Observe = func(observation engine.Observation) {
			if observation.Kind == engine.ObservedCommitAttempt && observation.Refresh && observation.External == isExternal {
				count.Add(1)
			}
		}
	}
}

func (h *harness) revokeDevice(reporter, stolen *fixture.Device) {
	h.Helper()
	h.requireSuccess(reporter.Revoke(h.ctx, stolen.ID()))
	h.requireSuccess(reporter.WatchRevocation(h.ctx, stolen.ID(), nil))
}

func TestRefreshCancelsTheLeaveOfARevokedDevice(t *testing.T) {
	h := newHarness(t)
	laptop, member := h.enrolUser(), h.enrolUser()
	group := h.createGroup(laptop, member)
	phone := h.linkDevice(laptop, withStore(nil), func(config *engine.Config) { config.Shared = engine.NewShared(64) })
	member.Disconnect()
	h.requireNoError(laptop.LeaveGroup(h.ctx, group))
	h.requireNoError(phone.SyncGroup(h.ctx, group))
	h.revokeDevice(phone, laptop)
	h.requireNoError(phone.ResyncGroup(h.ctx, group))
	member.Connect()
	h.requireDelivery(group, phone, member)
}

func TestReporterRefreshesWithoutWaitingForOtherMembers(t *testing.T) {
	r := newReplacementTest(t)
	tablet := r.linkDevice(r.phone, r.proxy.configureDevice, func(config *engine.Config) { config.TakeoverTimeout = time.Hour })
	r.requireNoError(tablet.Sync(r.ctx))
	r.committer.Disconnect()
	r.requireNoError(r.laptop.Close())
	r.requireSuccess(tablet.Revoke(r.ctx, r.laptop.ID()))
	status, err := tablet.WatchRevocation(r.ctx, r.laptop.ID(), nil)
	if err != nil || status.RefreshedCount != 1 || status.DelegatedCount != 0 {
		t.Fatalf("the status is %v with error %v, expected one refresh by a sibling", status, err)
	}
	r.committer.Connect()
	r.verifyConvergence(tablet, r.phone)
}

func disableReplacement(config *engine.Config) { config.Hooks.DisableReplacement = true }

func TestLargeBacklogIsReadAfterARefreshByResync(t *testing.T) {
	for name, backlog := range map[string]struct{ count, size int }{"records": {20, 1}, "bytes": {2, engine.MaxPlaintextBytes}} {
		t.Run(name, func(t *testing.T) {
			h := newHarness(t)
			var resyncCount atomic.Int64
			laptop, member := h.enrolUser(), h.enrolUser()
			group := h.createGroup(laptop, member)
			phone := h.linkDevice(laptop, countRefreshAttempts(&resyncCount, true), disableReplacement)
			phone.Disconnect()
			for range backlog.count {
				h.requireSuccess(member.Send(h.ctx, group, make([]byte, backlog.size)))
			}
			h.requireNoError(laptop.Close())
			phone.Connect()
			h.revokeDevice(phone, laptop)
			// A conflict can carry a backlog of small records, if the heads arrive late.
			if name == "bytes" && resyncCount.Load() == 0 {
				t.Error("the refresh replayed the backlog, expected a resync")
			}
			for range backlog.count {
				if event := h.receiveEvent(phone, engine.EventMessage); len(event.Plaintext) != backlog.size {
					t.Errorf("plaintext has %d bytes, expected %d", len(event.Plaintext), backlog.size)
				}
			}
		})
	}
}

func TestSiblingTakesOverARefreshOfMoreGroupsThanItLoads(t *testing.T) {
	tier.SkipIfShort(t)
	const groupCount = 266
	h := newHarness(t)
	laptop := h.enrolUser()
	h.requireNoError(fixture.RunParallel(h.ctx, groupCount, func(ctx context.Context, _ int) error { return getError(laptop.CreateGroup(ctx)) }))
	var attemptCount atomic.Int64
	phone := h.linkDevice(laptop, func(config *engine.Config) { config.Hooks.DisableRefresh = true })
	tablet := h.linkDevice(laptop, countRefreshAttempts(&attemptCount, false), func(config *engine.Config) {
		config.MaxLoadedGroups = 4
	})
	h.requireSuccess(phone.Revoke(h.ctx, laptop.ID()))
	h.requireSuccess(tablet.WatchRevocation(h.ctx, laptop.ID(), nil))
	if attemptCount.Load() != groupCount {
		t.Errorf("the tablet made %d attempts, expected %d", attemptCount.Load(), groupCount)
	}
	phone = h.reopenDevice(phone, phone.Config.Store)
	h.requireSuccess(phone.WatchRevocation(h.ctx, laptop.ID(), nil))
	h.requireSuccess(fixture.VerifyAgreement(h.ctx, phone, tablet))
}

// blockingStore blocks writes while mutex is locked, except those of inner commits if exempted.
type blockingStore struct {
	store.Store
	mutex               sync.Mutex
	exemptsInnerCommits bool
}

func (s *blockingStore) Write(changes []store.Change) error {
	if !s.exemptsInnerCommits || len(changes) > 1 || !strings.HasPrefix(changes[0].Key, "pending/") {
		s.mutex.Lock()
		defer s.mutex.Unlock()
	}
	return s.Store.Write(changes)
}

func TestReportDoesNotWaitForTheDisk(t *testing.T) {
	h := newHarness(t)
	laptop, disk := h.enrolUser(), &blockingStore{Store: store.NewMemory()}
	h.createGroup(laptop, h.enrolUser())
	phone := h.linkDevice(laptop, withStore(disk))
	disk.mutex.Lock()
	_, err := phone.Revoke(h.ctx, laptop.ID())
	disk.mutex.Unlock()
	h.requireNoError(err)
	h.requireSuccess(phone.WatchRevocation(h.ctx, laptop.ID(), nil))
}

func TestCrashWithOnlyInnerCommitsStoredLosesNothing(t *testing.T) {
	h := newHarness(t)
	laptop, member := h.enrolUser(), h.enrolUser()
	group, tablet := h.createGroup(laptop, member), h.linkDevice(laptop)
	disk := &blockingStore{Store: store.NewMemory(), exemptsInnerCommits: true}
	phone := h.linkDevice(laptop, withStore(disk))
	h.requireNoError(tablet.Close())
	disk.mutex.Lock()
	unlock := sync.OnceFunc(disk.mutex.Unlock)
	defer unlock()
	for _, stolen := range []*fixture.Device{laptop, tablet} {
		h.revokeDevice(phone, stolen)
		h.requireSuccess(member.Send(h.ctx, group, nil))
	}
	crashed := h.copyStore(disk)
	unlock()
	phone = h.reopenDevice(phone, crashed)
	for _, expected := range []engine.EventKind{engine.EventJoined, engine.EventMessage, engine.EventMessage} {
		if event, err := h.receiveGroupEvent(phone); err != nil || event.Kind != expected {
			t.Fatalf("received %+v and error %v, expected kind %s", event, err, expected)
		}
	}
}
