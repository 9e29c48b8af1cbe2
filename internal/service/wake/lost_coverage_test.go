package wake_test

import (
	"context"
	"net"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"korvel.example/korvel/device/transport"
	"korvel.example/korvel/internal/engine"
	"korvel.example/korvel/internal/test/tier"
)

// lossyConn discards its writes while isLost is set.
type lossyConn struct {
	net.Conn
	isLost *atomic.Bool
}

func (c lossyConn) Write(data []byte) (int, error) {
	if c.isLost.Load() {
		return len(data), nil
	}
	return c.Conn.Write(data)
}

func TestDeviceIsWokenIfItsSessionEndsBeforeItConfirmsAPush(t *testing.T) {
	tier.SkipIfShort(t)
	h := startHookTest(t)
	var isLost atomic.Bool
	config := h.BuildConfig("kofi", "phone")
	config.Client = h.Dial(transport.Config{DialContext: func(ctx context.Context, network, address string) (net.Conn, error) {
		socket, err := new(net.Dialer).DialContext(ctx, network, address)
		return lossyConn{socket, &isLost}, err
	}})
	config.Client.SetBackground(true)
	phone := requireValue(h.StartDevice(h.ctx, engine.Enrol, config))
	requireValue(h.StartDevice(h.ctx, phone.LinkSibling, h.BuildConfig("kofi", "tablet"))).Disconnect()
	colleague, _ := h.enrolWithSleepingPhone("ama")
	group := requireValue(colleague.CreateGroupWith(h.ctx, "kofi"))
	if err := phone.SyncGroup(h.ctx, group); err != nil {
		t.Fatal(err)
	}
	isLost.Store(true)
	requireValue(colleague.Send(h.ctx, group, []byte("text")))
	found, _ := h.waitForWake("kofi", "message")
	phone.Disconnect()
	for !slices.Contains(found.Devices, phone.ID().String()) {
		found, _ = h.waitForWake("kofi", "message")
	}
}

func TestDeviceIsWokenIfItDisconnectsBeforeItProcessesAPush(t *testing.T) {
	tier.SkipIfShort(t)
	h := startHookTest(t)
	config := h.BuildConfig("kofi", "phone")
	config.Store = nil // The inbox then holds 4 MiB, and further messages stay in the queue.
	phone := requireValue(h.StartDevice(h.ctx, engine.Enrol, config))
	requireValue(h.StartDevice(h.ctx, phone.LinkSibling, h.BuildConfig("kofi", "tablet"))).Disconnect()
	colleague, _ := h.enrolWithSleepingPhone("ama")
	group := requireValue(colleague.CreateGroupWith(h.ctx, "kofi"))
	if err := phone.SyncGroup(h.ctx, group); err != nil {
		t.Fatal(err)
	}
	for range 120 {
		requireValue(colleague.Send(h.ctx, group, make([]byte, 48<<10)))
	}
	// A group reports its messages at intervals of 5 s. After the last report, the phone has confirmed every push.
	for isQuiet := false; !isQuiet; {
		select {
		case <-h.wakes:
		case <-time.After(8 * time.Second):
			isQuiet = true
		}
	}
	phone.Disconnect()
	var cancel context.CancelFunc
	h.ctx, cancel = context.WithTimeout(h.ctx, 6*time.Second) // A later change of leader would repeat the wake.
	defer cancel()
	if found, _ := h.waitForWake("kofi", "message"); !slices.Contains(found.Devices, phone.ID().String()) {
		t.Errorf("the wake has the devices %v, expected %s", found.Devices, phone.ID())
	}
}
