package engine_test

import (
	"context"
	"errors"
	"net"
	"os"
	"testing"
	"testing/synctest"
	"time"

	"korvel.example/korvel/device/store"
	"korvel.example/korvel/device/transport"
	"korvel.example/korvel/internal/engine"
	"korvel.example/korvel/internal/sim/fixture"
	"korvel.example/korvel/internal/test/bubble"
	"korvel.example/korvel/mls"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

const day = 24 * time.Hour

// pollingConn lets the clock of a synctest bubble advance, which a blocked read would prevent.
type pollingConn struct{ net.Conn }

func (c pollingConn) Read(buffer []byte) (int, error) {
	for {
		if err := c.SetReadDeadline(time.Now().Add(time.Millisecond)); err != nil {
			return 0, err
		}
		if count, err := c.Conn.Read(buffer); !errors.Is(err, os.ErrDeadlineExceeded) {
			return count, err
		}
		time.Sleep(time.Millisecond)
	}
}

// runWithClockOffset calls run in a synctest bubble, where time.Now differs from the nodes' by offset.
// The devices that run starts need the option configure, and are closed afterwards.
func (h *harness) runWithClockOffset(offset time.Duration, run func(h *harness, configure option)) {
	// The sign-in provider has the right time, so tokens are issued outside the bubble.
	calls, done := make(chan func()), make(chan struct{})
	defer close(calls)
	go func() {
		for call := range calls {
			call()
			done <- struct{}{}
		}
	}()
	start, testContext := time.Now().Add(offset).Round(0), h.ctx
	bubble.RunTest(h.T, func(t *testing.T) {
		time.Sleep(time.Until(start))
		defer time.Sleep(time.Minute) // Idle goroutines end.
		ctx, cancel := context.WithTimeout(context.WithoutCancel(testContext), testTimeout)
		defer cancel()
		client := transport.Dial(transport.Config{
			Addresses: cluster.ClientAddresses(), TLS: cluster.ClientTLSConfig(),
			DialContext: func(_ context.Context, network, address string) (net.Conn, error) {
				conn, err := net.Dial(network, address)
				return pollingConn{conn}, err
			},
		})
		defer client.Close()
		inner := &harness{t, &fixture.Fixture{Cluster: cluster}, ctx}
		defer inner.CloseClients()
		run(inner, func(config *engine.Config) {
			config.Client.Close()
			signIn := config.SignIn
			config.Client, config.SignIn = client, func(_ context.Context, nonce string) (token string, err error) {
				calls <- func() { token, err = signIn(testContext, nonce) }
				<-done
				return token, err
			}
		})
	})
}

func TestWrongDeviceClockHasNoEffect(t *testing.T) {
	for _, offset := range []time.Duration{-2 * time.Hour, 2 * time.Hour, 120 * day} {
		t.Run(offset.String(), func(t *testing.T) {
			h := newHarness(t)
			colleague, phoneStore := h.enrolUser(), store.NewMemory()
			var user string
			h.runWithClockOffset(offset, func(h *harness, configure option) {
				laptop := h.enrolUser(configure)
				phone := h.linkDevice(laptop, configure, withStore(phoneStore))
				user = phone.User()
				h.requireSuccess(phone.CreateGroupWith(h.ctx, colleague.User()))
				h.requireSuccess(phone.Revoke(h.ctx, laptop.ID()))
				h.requireSuccess(phone.WatchRevocation(h.ctx, laptop.ID(), nil))
				h.waitUntil("the pool is filled again", func() bool { return getError(phone.ClaimKeyPackage(h.ctx, user)) == nil })
			})
			group, err := colleague.CreateGroupWith(h.ctx, user)
			h.requireNoError(err)
			h.requireDelivery(group, colleague, h.startDevice(openDevice, user, withStore(phoneStore)))
		})
	}
}

func TestClockJumpDeletesNoSecret(t *testing.T) {
	h := newHarness(t)
	colleague, phone := h.enrolUser(), h.enrolUser()
	h.requireNoError(h.linkDevice(phone).Close())
	h.requireNoError(errors.Join(phone.AdvanceEpochAges(h.ctx, 0), phone.Close()))
	h.runWithClockOffset(120*day, func(h *harness, configure option) {
		reopened := h.startDevice(openDevice, phone.User(), configure, withStore(phone.Config.Store))
		h.requireNoError(errors.Join(reopened.Sync(h.ctx), reopened.AdvanceEpochAges(h.ctx, 0)))
	})

	group, err := colleague.CreateGroupWith(h.ctx, phone.User())
	h.requireNoError(err)
	h.requireSuccess(colleague.Send(h.ctx, group, nil))
	phone = h.reopenDevice(phone, phone.Config.Store)
	for _, expected := range []engine.EventKind{engine.EventJoined, engine.EventMessage} {
		if event, err := h.receiveGroupEvent(phone); err != nil || event.Kind != expected {
			t.Fatalf("event is %+v with error %v, expected kind %v", event, err, expected)
		}
	}
}

// The service asks for a new last-resort KeyPackage after 60 days, so 160 cover 100 days offline.
func TestLastResortKeyPackageOutlivesALongAbsence(t *testing.T) {
	h := newHarness(t)
	phone := h.enrolUser(func(config *engine.Config) { config.KeyPackageCount = -1 })
	claimed, err := phone.ClaimKeyPackage(h.ctx, phone.User())
	h.requireNoError(err)
	keyPackage, err := mls.ParseKeyPackage(claimed.Data)
	h.requireNoError(err)
	h.requireNoError(mls.VerifyKeyPackage(&mls.Config{Now: func() time.Time { return time.Now().Add(160 * day) }}, keyPackage))
}

func TestClockJumpDeletesNoIdempotencyKey(t *testing.T) {
	h := newHarness(t)
	phone := h.enrolUser()
	group := h.createGroup(phone, h.enrolUser())
	expected, err := phone.SendWithKey(h.ctx, group, nil, "first")
	h.requireNoError(errors.Join(err, phone.Close()))
	h.runWithClockOffset(120*day, func(h *harness, configure option) {
		reopened := h.startDevice(openDevice, phone.User(), configure, withStore(phone.Config.Store))
		h.requireSuccess(reopened.SendWithKey(h.ctx, group, nil, "second"))
		synctest.Wait() // The send starts a cleanup.
	})
	position, err := h.reopenDevice(phone, phone.Config.Store).SendWithKey(h.ctx, group, nil, "first")
	if err != nil || position != expected {
		t.Errorf("the repeated send has position %v and error %v, expected %v", position, err, expected)
	}
}

func TestWrongNodeClockDeletesNoIdempotencyKeyOrSecret(t *testing.T) {
	h := newHarness(t)
	proxy := h.startProxy()
	colleague, phone := h.enrolUser(), h.enrolUser(proxy.configureDevice)
	h.requireNoError(errors.Join(h.linkDevice(phone).Close(), phone.Sync(h.ctx), phone.AdvanceEpochAges(h.ctx, 0)))
	group := h.createGroup(phone, colleague)
	expected, err := sendWithKey(h.ctx, phone, group)
	h.requireNoError(err)
	for _, offset := range []time.Duration{120 * day, 0} {
		phone.Disconnect()
		proxy.setFrameEditor(func(frame *korvelv1.ServerFrame) {
			for _, response := range frame.Responses {
				if authentication := response.GetAuthenticate(); authentication != nil {
					authentication.UnixMs += offset.Milliseconds()
				}
			}
		})
		phone.Connect()
		h.requireNoError(errors.Join(phone.AdvanceEpochAges(h.ctx, 0), phone.CleanSendLog(h.ctx)))
	}
	if position, err := sendWithKey(h.ctx, phone, group); err != nil || position != expected {
		t.Errorf("the repeated send has position %v and error %v, expected %v", position, err, expected)
	}
	h.createGroup(colleague, phone) // Its Welcome is for a KeyPackage of the first derivation epoch.
}
