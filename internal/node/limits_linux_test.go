//go:build !race

package node_test

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/gorilla/websocket"
	"golang.org/x/sys/unix"

	"korvel.example/korvel/device"
	"korvel.example/korvel/internal/fixture"
	"korvel.example/korvel/internal/gateway"
	"korvel.example/korvel/internal/localcluster"
	"korvel.example/korvel/internal/node"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

const memoryCapBytes = 1 << 30

// limitTest holds one node with a group whose log has large messages.
type limitTest struct {
	ctx     context.Context
	fixture *fixture.Fixture
	key     ed25519.PrivateKey
	group   device.GroupID
}

// Most cases offer more input, or request more output, than the node's address space can hold.
func TestLimitsHoldUnderMemoryCap(t *testing.T) {
	ctx, f := startFixture(t, localcluster.Options{
		NodeCount: 1, Environment: []string{"GOMEMLIMIT=400MiB", "GOMAXPROCS=4"},
		Configure: func(config *node.Config) {
			config.Limits = gateway.Limits{MaxSessions: 5000, MaxRequestBytes: 32 << 20, MaxInputBytes: 64 << 20, MaxOutputBytes: 32 << 20}
			config.Storage = node.StorageConfig{GroupCacheBytes: 32 << 20, BlockCacheBytes: 64 << 20, MemTableBytes: 8 << 20}
		},
	})
	n := f.Cluster.Nodes()[0]
	requireNoError(t, unix.Prlimit(n.GetProcessID(), unix.RLIMIT_DATA, &unix.Rlimit{Cur: memoryCapBytes, Max: memoryCapBytes}, nil))
	test := prepareLimitTest(ctx, t, f)
	exchangeMessagesDuring(ctx, t, f, func(*fixture.Device, device.GroupID) {
		for name, run := range map[string]func(*testing.T){
			"partial frames": test.sendPartialFrames, "empty requests": test.sendEmptyRequests, "large requests": test.sendLargeRequests,
			"unread responses": test.fetchWithoutReading, "subscriptions": test.subscribeExcessively,
		} {
			t.Run(name, func(t *testing.T) {
				run(t)
				time.Sleep(time.Second) // lets the node process the input before the connections close
			})
			usage, err := n.GetUsage()
			requireNoError(t, err)
			if t.Logf("peak RSS is %d MB", usage.PeakRSSBytes/1e6); !n.IsRunning() {
				t.Fatal("the node has exited")
			}
		}
	})
}

func prepareLimitTest(ctx context.Context, t *testing.T, f *fixture.Fixture) *limitTest {
	heavy := enrolUser(ctx, t, f, "heavy")
	group, groupErr := heavy.CreateGroup(ctx)
	secrets, secretsErr := heavy.ExportSecrets()
	requireNoError(t, errors.Join(groupErr, secretsErr))
	for range 5 {
		_, err := heavy.Send(ctx, group, make([]byte, 200<<10))
		requireNoError(t, err)
	}
	requireNoError(t, heavy.Close())
	return &limitTest{ctx, f, secrets.DeviceKey, group}
}

// dialSocket returns a connection with session 0 open, from which nothing is read after the Hello.
func (l *limitTest) dialSocket(t *testing.T) *websocket.Conn {
	cluster := l.fixture.Cluster
	dialer := websocket.Dialer{TLSClientConfig: cluster.ClientTLSConfig(), WriteBufferSize: 64 << 10}
	socket, _, err := dialer.DialContext(l.ctx, "wss://"+cluster.ClientAddresses()[0]+korvelv1.WebSocketPath, nil)
	requireNoError(t, err)
	t.Cleanup(func() { _ = socket.Close() })
	var frame korvelv1.ServerFrame
	_, encoded, err := socket.ReadMessage()
	requireNoError(t, errors.Join(err, frame.UnmarshalVT(encoded)))
	signature := ed25519.Sign(l.key, korvelv1.BuildAuthenticationMessage(frame.Hello.Challenge, "heavy"))
	authenticate := &korvelv1.AuthenticateRequest{User: "heavy", DeviceKey: l.key[ed25519.SeedSize:], Signature: signature}
	writeRepeated(socket, &korvelv1.Request{Body: &korvelv1.Request_Authenticate{Authenticate: authenticate}}, 1)
	return socket
}

// writeRepeated ignores errors, because the node may close the connection.
func writeRepeated(socket *websocket.Conn, request *korvelv1.Request, count int) {
	encoded, _ := (&korvelv1.ClientFrame{Requests: []*korvelv1.Request{request}}).MarshalVT()
	_ = socket.WriteMessage(websocket.BinaryMessage, bytes.Repeat(encoded, count))
}

func (l *limitTest) sendPartialFrames(t *testing.T) {
	prefix := make([]byte, 15<<20)
	for range 100 {
		if writer, err := l.dialSocket(t).NextWriter(websocket.BinaryMessage); err == nil {
			_, _ = writer.Write(prefix)
		}
	}
}

// Each request has 2 bytes, and its refusal about 60.
func (l *limitTest) sendEmptyRequests(t *testing.T) {
	for range 100 {
		writeRepeated(l.dialSocket(t), &korvelv1.Request{}, 256<<10)
	}
}

func (l *limitTest) sendLargeRequests(t *testing.T) {
	session := l.fixture.OpenSession("heavy", l.key)
	for byteCount, expected := range map[int]korvelv1.Error_Code{6 << 20: korvelv1.Error_INVALID_ARGUMENT, 17 << 20: korvelv1.Error_TOO_LARGE} {
		body := &korvelv1.Request_Commit{Commit: &korvelv1.CommitRequest{Commit: make([]byte, byteCount)}}
		requireNoError(t, fixture.RunParallel(l.ctx, 8, func(ctx context.Context, _ int) error {
			_, err := session.Call(ctx, &korvelv1.Request{GroupId: l.group[:], Body: body})
			if korvelv1.GetErrorCode(err) != expected {
				return fmt.Errorf("a commit of %d bytes returned %w, expected %v", byteCount, err, expected)
			}
			return nil
		}))
	}
}

func (l *limitTest) fetchWithoutReading(t *testing.T) {
	fetch := &korvelv1.Request{GroupId: l.group[:], Body: &korvelv1.Request_Fetch{Fetch: &korvelv1.FetchRequest{}}}
	for range 8 {
		writeRepeated(l.dialSocket(t), fetch, 5000)
	}
	response, err := l.fixture.OpenSession("heavy", l.key).Call(l.ctx, fetch)
	if len(response.GetFetch().GetRecords()) == 0 {
		t.Errorf("a reading client got no records: %v", err)
	}
}

func (l *limitTest) subscribeExcessively(t *testing.T) {
	session := l.fixture.OpenSession("heavy", l.key)
	for groupCount, expected := range map[int]korvelv1.Error_Code{10_000: korvelv1.Error_UNSPECIFIED, 100_000: korvelv1.Error_TOO_LARGE} {
		subscribe := &korvelv1.SubscribeRequest{}
		for range groupCount {
			id := device.NewGroupID()
			subscribe.Groups = append(subscribe.Groups, &korvelv1.GroupCursor{GroupId: id[:]})
		}
		if _, err := session.Call(l.ctx, &korvelv1.Request{Body: &korvelv1.Request_Subscribe{Subscribe: subscribe}}); korvelv1.GetErrorCode(err) != expected {
			t.Errorf("subscribing to %d groups returned %v, expected %v", groupCount, err, expected)
		}
	}
}
