package gateway

import (
	"context"
	"crypto/ed25519"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"korvel.example/korvel/device/transport"
	"korvel.example/korvel/internal/cluster/shard"
	"korvel.example/korvel/internal/operator/pki"
	"korvel.example/korvel/internal/service/servicepb"
	"korvel.example/korvel/internal/sim/simnet"
	"korvel.example/korvel/internal/test/bubble"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

// reconnectStorm dials a Server with the SDK's transport, in memory.
type reconnectStorm struct {
	t                                         *testing.T
	config                                    transport.Config
	dialCount, handshakeCount, connectedCount atomic.Int64
}

func startReconnectStorm(t *testing.T, g *Gateway) *reconnectStorm {
	s, network := &reconnectStorm{t: t}, simnet.NewNetwork(1)
	devices := network.AddHost(simnet.HostConfig{}).StartProcess()
	listener, err := network.AddHost(simnet.HostConfig{}).StartProcess().Listen("127.0.0.1:1")
	if err != nil {
		t.Fatal(err)
	}
	roots, err := pki.LoadTrust(serveListener(t, g, listener))
	if err != nil {
		t.Fatal(err)
	}
	s.config.Addresses = []string{listener.Addr().String()}
	s.config.TLS = &tls.Config{RootCAs: roots, VerifyConnection: func(tls.ConnectionState) error {
		s.handshakeCount.Add(1)
		return nil
	}}
	s.config.DialContext = func(ctx context.Context, protocol, address string) (net.Conn, error) {
		s.dialCount.Add(1)
		return devices.DialContext(ctx, protocol, address)
	}
	return s
}

func (s *reconnectStorm) openSession(user string) *transport.Session {
	client := transport.Dial(s.config)
	s.t.Cleanup(client.Close)
	_, key, _ := ed25519.GenerateKey(nil)
	return client.OpenSession(user, key, transport.Handler{
		Connected: func(*korvelv1.Hello, *korvelv1.AuthenticateResponse) { s.connectedCount.Add(1) },
	})
}

func (s *reconnectStorm) reportTheft() {
	ctx, cancel := context.WithTimeout(s.t.Context(), time.Second/2)
	defer cancel()
	request := &korvelv1.Request{Body: &korvelv1.Request_Revoke{Revoke: &korvelv1.RevokeRequest{}}}
	if _, err := s.openSession("kofi").Call(ctx, request); err != nil {
		s.t.Errorf("the report of a theft failed: %v", err)
	}
}

func TestReconnectStormWastesNoHandshakeAndAdmitsReporterFirst(t *testing.T) {
	const handshakesPerSecond, clientCount = 10, 80
	runWithGateway(t, Limits{MaxHandshakesPerSecond: handshakesPerSecond}, func(t *testing.T, _ *backend, g *Gateway) {
		s := startReconnectStorm(t, g)
		for index := range clientCount {
			s.openSession(fmt.Sprint("user", index))
		}
		time.Sleep(time.Second)
		if count := s.handshakeCount.Load(); count > 2*handshakesPerSecond {
			t.Errorf("the first second had %d handshakes, expected about %d", count, handshakesPerSecond)
		}
		s.reportTheft()
		time.Sleep(clientCount / handshakesPerSecond * time.Second)
		connectedCount, handshakeCount, dialCount := s.connectedCount.Load(), s.handshakeCount.Load(), s.dialCount.Load()
		if connectedCount != clientCount+1 || handshakeCount != connectedCount || dialCount > 2*connectedCount {
			t.Errorf("%d clients connected with %d handshakes and %d dials, expected %d with one and two for each",
				connectedCount, handshakeCount, dialCount, clientCount+1)
		}
	})
}

func TestFullGatewayAdmitsOnlyReporter(t *testing.T) {
	runWithGateway(t, Limits{MaxConnections: 2 * urgentDivisor}, func(t *testing.T, _ *backend, g *Gateway) {
		g.socketCount.Add(g.limits.MaxConnections - 2)
		s := startReconnectStorm(t, g)
		s.openSession("ama")
		time.Sleep(time.Minute)
		s.dialCount.Store(0)
		time.Sleep(time.Minute)
		if handshakeCount, dialCount := s.handshakeCount.Load(), s.dialCount.Load(); handshakeCount > 0 || dialCount > 30 {
			t.Errorf("a minute had %d handshakes and %d dials, expected 0 and at most 30", handshakeCount, dialCount)
		}
		s.reportTheft()
	})
}

func TestMoveIsRefusedWithoutSpareCapacity(t *testing.T) {
	bubble.RunTest(t, func(t *testing.T) {
		var processorDelay atomic.Int64
		b := newBackend(t)
		g := b.startGateway(t, Config{GetProcessorDelay: func() time.Duration { return time.Duration(processorDelay.Load()) }})
		connectClient(t, g).openSession("kofi", b.createGroups(1, "kofi")...)
		expectLimit := func(state, expected string) {
			time.Sleep(2 * time.Second)
			moveLimit, _ := g.admitConnection([]string{korvelv1.OptionalProtocol})
			if limit, _ := g.admitConnection(nil); limit != "" || moveLimit != expected {
				t.Errorf("%s: a connection met the limit %q and a move %q, expected none and %q", state, limit, moveLimit, expected)
			}
		}
		processorDelay.Store(int64(time.Second))
		expectLimit("saturated processors", "moves")
		processorDelay.Store(0)
		expectLimit("idle", "")
		for _, id := range testLayout.ListShards(shard.KindGroup) {
			b.SetAvailable(id, false)
		}
		expectLimit("lagging streams", "moves")
	})
}

func TestMoveIsRefusedWhileSessionsWaitForTheIndex(t *testing.T) {
	runWithGateway(t, Limits{}, func(t *testing.T, b *backend, g *Gateway) {
		expectLimit := func(state, expected string) {
			time.Sleep(time.Second)
			if limit, _ := g.admitConnection([]string{korvelv1.OptionalProtocol}); limit != expected {
				t.Errorf("%s the load, a move met the limit %q, expected %q", state, limit, expected)
			}
		}
		groups, replies := b.createGroups(1, "kofi"), b.holdReplies(servicepb.MethodListGroups)
		s := connectClient(t, g).openSession("kofi")
		id := s.sendRequest(buildResume(groups, false))
		sendReply := <-replies
		expectLimit("during", "moves")
		sendReply()
		s.expectResponseCode(id, korvelv1.Error_UNSPECIFIED)
		expectLimit("after", "")
	})
}

func TestConnectionThatLostItsSessionsInPartitionIsClosed(t *testing.T) {
	runWithGateway(t, Limits{}, func(t *testing.T, b *backend, g *Gateway) {
		s := connectClient(t, g).openSession("kofi")
		b.holdReplies(servicepb.MethodRenewLease)
		time.Sleep(20 * time.Second)
		if len(s.serveError) == 0 || !errors.Is(<-s.serveError, errNoSession) {
			t.Errorf("the connection did not end with %q", errNoSession)
		}
	})
}

func TestClientBacksOffAfterRefusedMoves(t *testing.T) {
	bubble.RunTest(t, func(t *testing.T) {
		const clientCount, maxDialsPerClient = 20, 8
		s := startReconnectStorm(t, newBackend(t).startGateway(t, Config{GetProcessorDelay: func() time.Duration { return time.Second }}))
		address, dial := s.config.Addresses[0], s.config.DialContext
		var isHomeReachable atomic.Bool
		s.config.PreferredAddress, s.config.Addresses = "127.0.0.1:2", []string{"127.0.0.1:2", address}
		s.config.DialContext = func(ctx context.Context, protocol, target string) (net.Conn, error) {
			if isHomeReachable.Load() {
				target = address
			}
			return dial(ctx, protocol, target)
		}
		for index := range clientCount {
			s.openSession(fmt.Sprint("user", index))
		}
		waitUntil(t, "the clients are connected", func() bool { return s.connectedCount.Load() == clientCount })
		isHomeReachable.Store(true)
		s.dialCount.Store(0)
		time.Sleep(time.Minute)
		if count := s.dialCount.Load(); count < clientCount || count > clientCount*maxDialsPerClient {
			t.Errorf("%d clients dialled %d times in a minute, expected 1 to %d times each", clientCount, count, maxDialsPerClient)
		}
	})
}
