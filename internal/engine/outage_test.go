package engine_test

import (
	"context"
	"errors"
	"net"
	"sync"
	"sync/atomic"

	"korvel.example/korvel/device/transport"
	"korvel.example/korvel/internal/engine"
	"korvel.example/korvel/internal/sim/fixture"
)

// faultyNetwork is the network of one device.
type faultyNetwork struct {
	// dropsReplies discards what the service sends.
	dropsReplies atomic.Bool

	mutex       sync.Mutex
	isDown      bool
	connections []net.Conn
}

type faultyConnection struct {
	net.Conn
	network *faultyNetwork
}

func (c faultyConnection) Read(buffer []byte) (int, error) {
	for {
		count, err := c.Conn.Read(buffer)
		if err != nil || !c.network.dropsReplies.Load() {
			return count, err
		}
	}
}

func (n *faultyNetwork) dialContext(ctx context.Context, network, address string) (net.Conn, error) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if n.isDown {
		return nil, errors.New("injected network outage")
	}
	connection, err := new(net.Dialer).DialContext(ctx, network, address)
	if err != nil {
		return nil, err
	}
	n.connections = append(n.connections, connection)
	return faultyConnection{connection, n}, nil
}

// setDown closes the open connections, and refuses or permits new ones.
func (n *faultyNetwork) setDown(isDown bool) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	for _, connection := range n.connections {
		connection.Close()
	}
	n.isDown, n.connections = isDown, nil
}

func (h *harness) withNetwork(network *faultyNetwork) option {
	return h.withTransport(transport.Config{DialContext: network.dialContext})
}

func (h *harness) withTransport(transportConfig transport.Config) option {
	return func(config *engine.Config) { config.Client = h.Dial(transportConfig) }
}

// readMessages syncs group and drains the inbox of d. It returns the messages and fails on a gap.
func (h *harness) readMessages(d *fixture.Device, group engine.GroupID) (texts []string) {
	h.Helper()
	h.requireNoError(d.SyncGroup(h.ctx, group))
	cancelled, cancel := context.WithCancel(h.ctx)
	cancel()
	var unreadableCount uint64
	for {
		event, err := d.Receive(cancelled)
		if errors.Is(err, context.Canceled) {
			break
		}
		h.requireNoError(err)
		switch event.Kind {
		case engine.EventGap:
			unreadableCount += event.LastSequence + 1 - event.Sequence
		case engine.EventMessage:
			texts = append(texts, string(event.Plaintext))
		}
	}
	if unreadableCount > 0 {
		h.Fatalf("the device read %d messages and reported %d records as gaps", len(texts), unreadableCount)
	}
	return texts
}

// requireMessageCount requires that d reads expected messages, all different, and no gap.
func (h *harness) requireMessageCount(d *fixture.Device, group engine.GroupID, expected int) {
	h.Helper()
	texts, distinct := h.readMessages(d, group), map[string]bool{}
	for _, text := range texts {
		distinct[text] = true
	}
	if len(texts) != expected || len(distinct) != expected {
		h.Fatalf("the device read %d messages, %d of them distinct, expected %d", len(texts), len(distinct), expected)
	}
}
