package simnet

import (
	"errors"
	"io"
	"net"
	"os"
	"syscall"
	"testing"
	"time"

	"korvel.example/korvel/internal/test/bubble"
)

const serverAddress = "server:1"

// testPair is a connection from a host without delays to one with a listener.
type testPair struct {
	*Network
	client, server       *Process
	clientEnd, serverEnd net.Conn
	listener             net.Listener
}

func requireValue[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func runWithPair(t *testing.T, config HostConfig, test func(*testing.T, testPair)) {
	bubble.RunTest(t, func(t *testing.T) {
		p := testPair{Network: NewNetwork(1)}
		p.client, p.server = p.AddHost(HostConfig{}).StartProcess(), p.AddHost(config).StartProcess()
		p.listener = requireValue(p.server.Listen(serverAddress))
		p.clientEnd = requireValue(p.client.DialContext(t.Context(), "tcp", serverAddress))
		p.serverEnd = requireValue(p.listener.Accept())
		test(t, p)
	})
}

func TestTransferDuration(t *testing.T) {
	data := make([]byte, 8<<20)
	for index := range data {
		data[index] = byte(index % 251)
	}
	block := func(p testPair, isActive bool) { p.SetBlocked(p.server.host, p.client.host, isActive) }
	for name, c := range map[string]struct {
		config   HostConfig
		setFault func(p testPair, isActive bool)
	}{
		"latency":   {config: HostConfig{Latency: time.Second}}, // two windows
		"bandwidth": {config: HostConfig{BytesPerSecond: 4 << 20, Jitter: time.Millisecond}},
		"handshake": {config: HostConfig{CoreCount: 0.5, Costs: Costs{Handshake: time.Second}}},
		"partition": {setFault: block},
		"pause":     {setFault: func(p testPair, isActive bool) { p.client.SetPaused(isActive) }},
	} {
		runWithPair(t, c.config, func(t *testing.T, p testPair) {
			if c.setFault != nil {
				c.setFault(p, true)
				time.AfterFunc(2*time.Second, func() { c.setFault(p, false) })
			}
			go func() {
				defer p.serverEnd.Close()
				requireValue(p.serverEnd.Write(data))
			}()
			start := time.Now()
			isEqual := string(requireValue(io.ReadAll(p.clientEnd))) == string(data)
			if elapsed := time.Since(start); !isEqual || elapsed.Truncate(5*time.Millisecond) != 2*time.Second {
				t.Errorf("%s: equal data is %v after %v, expected true after 2s", name, isEqual, elapsed)
			}
		})
	}
}

func TestFullBacklogDelaysDialUntilRetransmission(t *testing.T) {
	runWithPair(t, HostConfig{Backlog: 1}, func(t *testing.T, p testPair) {
		start := time.Now()
		time.AfterFunc(2*time.Second, func() { requireValue(p.listener.Accept()) })
		for range 2 {
			requireValue(p.client.DialContext(t.Context(), "tcp", serverAddress))
		}
		if elapsed := time.Since(start); elapsed != 3*time.Second {
			t.Errorf("the dials took %v, expected 3s", elapsed)
		}
	})
}

func TestPowerLossIsSilentUntilRestart(t *testing.T) {
	runWithPair(t, HostConfig{}, func(t *testing.T, p testPair) {
		p.server.Kill(true)
		for _, expected := range []error{os.ErrDeadlineExceeded, io.EOF} {
			_ = p.clientEnd.SetDeadline(time.Now().Add(time.Minute))
			if _, err := p.clientEnd.Read(make([]byte, 1)); !errors.Is(err, expected) {
				t.Errorf("Read returned %v, expected %v", err, expected)
			}
			p.server.host.StartProcess()
		}
		if _, err := p.client.DialContext(t.Context(), "tcp", serverAddress); !errors.Is(err, syscall.ECONNREFUSED) {
			t.Errorf("DialContext returned %v, expected ECONNREFUSED", err)
		}
	})
}
