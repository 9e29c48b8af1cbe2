package gateway

import (
	"crypto/tls"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/status"

	"korvel.example/korvel/internal/cluster/shard"
	"korvel.example/korvel/internal/operator/pki"
	"korvel.example/korvel/internal/test/bubble"
)

func TestConnectionWithoutSessionEnds(t *testing.T) {
	runWithGateway(t, Limits{}, func(t *testing.T, _ *backend, g *Gateway) {
		s, unused := connectClient(t, g).openSession("kofi"), connectClient(t, g)
		if err := <-unused.serveError; !errors.Is(err, errNoSession) {
			t.Errorf("the connection ended with %v, expected %v", err, errNoSession)
		}
		s.expectCode(buildPing(), codeSuccess)
	})
}

func TestUnaryCallsReleaseTheInputBudget(t *testing.T) {
	g := newBackend(t).startGateway(t, Config{})
	e := startServer(t, g, "grpc")
	roots, rootsErr := pki.LoadTrust(e.CAFile)
	channel, err := grpc.NewClient("passthrough:///"+e.Address, grpc.WithNoProxy(), grpc.WithTransportCredentials(credentials.NewTLS(&tls.Config{RootCAs: roots})))
	if err := errors.Join(rootsErr, err); err != nil {
		t.Fatal(err)
	}
	defer channel.Close()
	request := &grpc_health_v1.HealthCheckRequest{Service: string(make([]byte, 2*freeInputBytes))}
	if _, err := grpc_health_v1.NewHealthClient(channel).Check(t.Context(), request); status.Code(err) != codes.NotFound {
		t.Fatalf("the check of an unknown service returned %v", err)
	}
	waitUntil(t, "the input budget is released", func() bool { return g.inputBytes.Load() == 0 && g.socketCount.Load() == 1 })
}

func TestIsolationIsAnnouncedButSlowShardsAreNot(t *testing.T) {
	bubble.RunTest(t, func(t *testing.T) {
		var isIsolated atomic.Bool
		b := newBackend(t)
		g := b.startGateway(t, Config{IsIsolated: isIsolated.Load})
		expectAnnouncement := func(client *testClient, expected bool) {
			t.Helper()
			time.Sleep(2 * time.Second)
			if client.isIsolated.Load() != expected {
				t.Fatalf("isIsolated is %t", !expected)
			}
		}
		first := connectClient(t, g).openSession("kofi").testClient
		b.interceptReply.Store(new(func(shard.Request, func()) {}))
		expectAnnouncement(first, false)
		isIsolated.Store(true)
		expectAnnouncement(first, true)
		first.disconnect()
		expectAnnouncement(connectClient(t, g), true)
		isIsolated.Store(false)
		time.Sleep(time.Second)
		expectAnnouncement(connectClient(t, g), false)
	})
}

func TestSlowNodeMovesItsClientsGradually(t *testing.T) {
	bubble.RunTest(t, func(t *testing.T) {
		const clientCount = 10
		var isSlow, isOverloaded atomic.Bool
		g := newBackend(t).startGateway(t, Config{IsSlow: func() (bool, bool) { return isSlow.Load(), isOverloaded.Load() }})
		var clients []*testClient
		for index := range clientCount {
			clients = append(clients, connectClient(t, g).openSession(fmt.Sprint("user", index)).testClient)
		}
		countRemaining := func(delay time.Duration) int {
			time.Sleep(delay)
			clients = slices.DeleteFunc(clients, func(client *testClient) bool { return client.isIsolated.Load() })
			return len(clients)
		}
		isSlow.Store(true)
		isOverloaded.Store(true)
		if count := countRemaining(500 * time.Millisecond); count == 0 || count == clientCount {
			t.Errorf("%d of %d clients remain after 0.5 s, expected some", count, clientCount)
		}
		isOverloaded.Store(false)
		if expected, count := countRemaining(time.Millisecond), countRemaining(time.Minute); count != expected {
			t.Errorf("%d clients remain on a node that keeps up with them, expected %d", count, expected)
		}
		isOverloaded.Store(true)
		clients = append(clients, connectClient(t, g))
		if count := countRemaining(2 * time.Second); count != 0 {
			t.Errorf("%d clients remain after 2.5 s, expected 0", count)
		}
	})
}
