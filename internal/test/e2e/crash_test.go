package e2e

import (
	"context"
	"errors"
	"fmt"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"korvel.example/korvel/device/store"
	"korvel.example/korvel/device/transport"
	"korvel.example/korvel/internal/engine"
	"korvel.example/korvel/internal/sim/fixture"
	"korvel.example/korvel/internal/test/tier"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

var errCrashed = errors.New("injected crash")

// crashInjector stops a device's store and network together after a number of steps. A step is a
// durable write, or the arrival of a response that the device has not processed yet.
type crashInjector struct {
	store.Store
	remainingSteps atomic.Int64
	reportCrash    context.CancelFunc
}

func (c *crashInjector) hasCrashed() bool { return c.remainingSteps.Load() <= 0 }

func (c *crashInjector) countStep() {
	if c.remainingSteps.Add(-1) == 0 {
		c.reportCrash()
	}
}

func (c *crashInjector) Write(changes []store.Change) error {
	if c.hasCrashed() {
		return errCrashed
	}
	defer c.countStep()
	return c.Store.Write(changes)
}

func (c *crashInjector) dialContext(ctx context.Context, network, address string) (net.Conn, error) {
	connection, err := new(net.Dialer).DialContext(ctx, network, address)
	if err != nil {
		return nil, err
	}
	return crashingConnection{connection, c}, nil
}

type crashingConnection struct {
	net.Conn
	injector *crashInjector
}

func (c crashingConnection) Write(data []byte) (int, error) {
	if c.injector.hasCrashed() {
		return 0, errCrashed
	}
	return c.Conn.Write(data)
}

// prepareMixedRefresh returns the store of a phone that must refresh one group from its current
// state, one after a fetch, one by resync and one after a Welcome.
func (s *scenario) prepareMixedRefresh() store.Store {
	phone := s.linkDevice("phone")
	s.createGroups(3)
	s.closeWhenCurrent(phone)
	for index, commitCount := range []int{0, 1, 20} {
		for range commitCount {
			s.requireSuccess(s.colleague.UpdateLeaf(s.ctx, s.groups[index]))
		}
	}
	s.addGroups(1)
	return phone.Config.Store
}

// revokeUntilCrash opens the device in state and revokes the laptop. It returns false if the
// revocation is done and stored in fewer than stepCount steps.
func (s *scenario) revokeUntilCrash(state store.Store, stepCount int64) bool {
	ctx, cancel := context.WithCancel(s.ctx)
	defer cancel()
	injector := &crashInjector{Store: state, reportCrash: cancel}
	injector.remainingSteps.Store(stepCount)
	client := s.Dial(transport.Config{DialContext: injector.dialContext, Observe: func(transport.Attempt) { injector.countStep() }})
	defer client.Close()
	phone := s.openDevice("phone", injector, func(config *engine.Config) { config.Client = client })
	_, err := phone.Revoke(ctx, s.laptop.ID())
	if err == nil {
		_, err = phone.WatchRevocation(ctx, s.laptop.ID(), nil)
	}
	if err = errors.Join(err, phone.Close()); injector.hasCrashed() {
		return true
	}
	s.requireNoError(err)
	return false
}

func (s *scenario) isLaptopRevoked() bool {
	ctx, admin := s.dialAdmin()
	key := s.laptop.ID()
	_, err := admin.GetRevocation(ctx, &korvelv1.GetDeviceRevocationRequest{User: s.user, DeviceKey: key[:]})
	if status.Code(err) == codes.NotFound {
		return false
	}
	s.requireNoError(err)
	return true
}

func TestRevocationSurvivesACrashAfterEveryStep(t *testing.T) {
	tier.SkipIfShort(t)
	// Each subtest tries every subtestCount-th step, which bounds its duration.
	const subtestCount = 4
	for _, hasSuccessor := range []bool{false, true} {
		for offset := range int64(subtestCount) {
			t.Run(fmt.Sprintf("successor=%t/offset=%d", hasSuccessor, offset), func(t *testing.T) {
				s := newScenario(t, nil)
				resumedCount := 0
				for stepCount := 1 + offset; ; stepCount += subtestCount {
					hasCrashed, isResumed := s.verifyCrashRecovery(stepCount, hasSuccessor)
					if !hasCrashed {
						break
					} else if isResumed {
						resumedCount++
					}
				}
				if resumedCount == 0 {
					t.Fatal("no crash followed the report")
				}
			})
		}
	}
}

// verifyCrashRecovery runs one revocation of a new user. The user reports again only if the crash
// preceded the report, and otherwise isResumed is true.
func (s *scenario) verifyCrashRecovery(stepCount int64, hasSuccessor bool) (hasCrashed, isResumed bool) {
	s.t.Logf("crash after step %d", stepCount)
	s.laptop = s.enrolUser("laptop")
	s.user = s.laptop.User()
	var survivors []*fixture.Device
	if hasSuccessor {
		survivors = append(survivors,
			s.linkDevice("tablet", func(config *engine.Config) { config.TakeoverTimeout = 300 * time.Millisecond }))
	}
	state := s.prepareMixedRefresh()
	s.stealLaptop()
	hasCrashed, isResumed = s.revokeUntilCrash(state, stepCount), s.isLaptopRevoked()
	if hasSuccessor && isResumed {
		s.requireSuccess(survivors[0].WatchRevocation(s.ctx, s.laptop.ID(), nil))
	}
	survivors = append(survivors, s.openDevice("restarted phone", state))
	if !isResumed {
		s.requireSuccess(survivors[0].Revoke(s.ctx, s.laptop.ID()))
	}
	s.verifyRevocation(survivors...)
	return hasCrashed, isResumed
}
