//go:build linux && !race

package limitstest

import (
	"context"
	"crypto/ed25519"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/gorilla/websocket"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/status"

	"korvel.example/korvel/internal/cluster/shard"
	"korvel.example/korvel/internal/service/gateway"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
	"korvel.example/korvel/proto/korvel/v1/korvelgrpc"
)

func generateDeviceKey() ed25519.PrivateKey {
	_, key, _ := ed25519.GenerateKey(nil)
	return key
}

func TestOldestSessionEnds(t *testing.T) {
	l := startLimitTest(t)
	for limit, getKey := range map[int]func() ed25519.PrivateKey{16: func() ed25519.PrivateKey { return l.key }, 64: generateDeviceKey} {
		s := requireValue(l.dialSocket())
		for id := range limit + 1 {
			l.requireNoError(s.openSession(id, fmt.Sprint("user", limit), getKey()))
			// A response shows that the node has finished opening the session.
			_ = s.callOnce(&korvelv1.Request{SessionId: uint32(id), Body: wrapBody(&korvelv1.ListDevicesRequest{}).Body})
		}
		if !slices.Equal(s.endedSessions, []uint32{0}) {
			t.Errorf("with a limit of %d, sessions %v ended, expected session 0", limit, s.endedSessions)
		}
	}
}

func TestSessionsOfNode(t *testing.T) {
	l := startLimitTest(t)
	s := requireValue(l.dialSocket())
	l.requireNoError(s.callInBatches(maxSessions/5, func(id int) *korvelv1.Request {
		return s.buildAuthentication(id, fmt.Sprint("unenrolled", id), l.key)
	}))
	if openCount := maxSessions/5 - len(s.endedSessions); openCount != maxSessions/10+1 {
		t.Errorf("unenrolled keys hold %d sessions, expected %d", openCount, maxSessions/10+1)
	}
	l.checkRefusal(l.openEnrolledSessions(maxSessions), korvelv1.Error_OVERLOADED, fmt.Sprint("the node has its maximum of ", maxSessions))
}

func TestSessionsOfConnection(t *testing.T) {
	l := startLimitTest(t, func(limits *gateway.Limits) { limits.MaxSessions = 20_000 })
	l.checkRefusal(l.openEnrolledSessions(16385), korvelv1.Error_OVERLOADED, "the connection has its maximum of 16384")
}

// openEnrolledSessions opens count sessions on one connection and returns the first refusal.
func (l *limitTest) openEnrolledSessions(count int) error {
	const sessionsPerUser = 15
	keys := make([]ed25519.PrivateKey, count/sessionsPerUser+1)
	l.runConcurrently(len(keys), func(index int) error {
		enrolled := requireValue(l.enrolWithoutStore(fmt.Sprint("user", index)))
		keys[index] = requireValue(enrolled.ExportSecrets()).DeviceKey
		return enrolled.Close()
	})
	s := requireValue(l.dialSocket())
	return s.callInBatches(count, func(id int) *korvelv1.Request {
		return s.buildAuthentication(id, fmt.Sprint("user", id/sessionsPerUser), keys[id/sessionsPerUser])
	})
}

func TestConnectionsWithoutSession(t *testing.T) {
	const handshakesPerSecond = 500
	l := startLargeTest(t, func(limits *gateway.Limits) { limits.MaxHandshakesPerSecond = handshakesPerSecond })
	start, sockets := time.Now(), []*socket{}
	// A refusal that lasts for the time of several handshakes is due to the limit on connections.
	for refusalCount := 0; refusalCount < 10 && len(sockets) <= maxConnections; {
		s, err := l.dialSocket()
		if err == nil {
			sockets, refusalCount = append(sockets, s), 0
		} else {
			refusalCount++
			time.Sleep(time.Second / handshakesPerSecond)
		}
	}
	// The test's devices and the reserve for urgent clients hold the remaining connections.
	if count := len(sockets); count > maxConnections || count < maxConnections-16 {
		t.Fatalf("%d connections are open, expected almost %d", count, maxConnections)
	}
	if allowedCount := handshakesPerSecond * (time.Since(start).Seconds() + 0.2); float64(len(sockets)) > allowedCount {
		t.Errorf("the node made %d handshakes, expected at most %.0f", len(sockets), allowedCount)
	}
	for _, s := range sockets {
		if _, err := s.readFrame(); err == nil || l.ctx.Err() != nil {
			t.Fatal("the node did not close a connection that has no session")
		}
	}
	l.enrolUser("newcomer")
}

func TestConnectionThatNeverReadsEnds(t *testing.T) {
	l := startLargeTest(t)
	s := l.dialSessions(1)[0]
	requireValue(l.device.Send(l.ctx, l.group, make([]byte, 200<<10)))
	s.writeRepeated(&korvelv1.Request{GroupId: l.group[:], Body: wrapBody(&korvelv1.FetchRequest{}).Body}, 200)
	for s.WriteMessage(websocket.BinaryMessage, nil) == nil {
		if !shard.SleepContext(l.ctx, time.Second) {
			t.Fatal("the node did not close the connection")
		}
	}
}

func (l *limitTest) dialGRPC() *grpc.ClientConn {
	transport := grpc.WithTransportCredentials(credentials.NewTLS(l.Cluster.ClientTLSConfig()))
	connection := requireValue(grpc.NewClient("passthrough:///"+l.node.ClientAddress, grpc.WithNoProxy(), transport))
	l.Cleanup(func() { _ = connection.Close() })
	return connection
}

func TestStreamsOfConnection(t *testing.T) {
	l := startLimitTest(t)
	client := korvelgrpc.NewDeliveryClient(l.dialGRPC())
	for range 16 {
		requireValue(requireValue(client.Exchange(l.ctx)).Recv())
	}
	ctx, cancel := context.WithTimeout(l.ctx, 200*time.Millisecond)
	defer cancel()
	if _, err := client.Exchange(ctx); status.Code(err) != codes.DeadlineExceeded {
		t.Errorf("stream 17 returned %v, expected it to wait", err)
	}
}
