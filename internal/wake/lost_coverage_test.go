package wake_test

import (
	"context"
	"net"
	"slices"
	"sync/atomic"
	"testing"

	"korvel.example/korvel/device/transport"
	"korvel.example/korvel/internal/deviceengine"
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
	h := startHookTest(t)
	var isLost atomic.Bool
	config := h.BuildConfig("kofi", "phone")
	config.Client = h.Dial(transport.Config{DialContext: func(ctx context.Context, network, address string) (net.Conn, error) {
		socket, err := new(net.Dialer).DialContext(ctx, network, address)
		return lossyConn{socket, &isLost}, err
	}})
	config.Client.SetBackground(true)
	phone := requireValue(h.StartDevice(h.ctx, deviceengine.Enrol, config))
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
