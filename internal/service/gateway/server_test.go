package gateway

import (
	"context"
	"crypto/ed25519"
	"crypto/tls"
	"errors"
	"net"
	"path/filepath"
	"testing"

	"github.com/gorilla/websocket"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/health"
	"google.golang.org/grpc/health/grpc_health_v1"

	"korvel.example/korvel/internal/operator/pki"
	"korvel.example/korvel/internal/platform/wirefield"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
	"korvel.example/korvel/proto/korvel/v1/korvelgrpc"
)

var transportNames = []string{"grpc", "websocket"}

// endpoint is how a client in any process reaches a Server.
type endpoint struct{ Address, CAFile, Transport string }

func startServer(t testing.TB, g *Gateway, transport string) endpoint {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	return endpoint{listener.Addr().String(), serveListener(t, g, listener), transport}
}

func serveListener(t testing.TB, g *Gateway, listener net.Listener) (caFile string) {
	directory := t.TempDir()
	secretsErr := errors.Join(pki.Directory(directory).Create(), pki.Directory(directory).ExportNodeSecrets(directory, pki.NewNodePrincipal(1, true), []string{"127.0.0.1"}))
	identity, identityErr := pki.LoadIdentity(directory)
	if err := errors.Join(secretsErr, identityErr); err != nil {
		t.Fatal(err)
	}
	server := NewServer(g, listener, &tls.Config{Certificates: []tls.Certificate{identity.Certificate}})
	grpc_health_v1.RegisterHealthServer(server.GRPC, health.NewServer())
	go server.Serve()
	t.Cleanup(func() { server.Shutdown(t.Context()) })
	return filepath.Join(directory, pki.TrustFile)
}

// networkClient is the client end of either transport.
type networkClient struct {
	writeFrame func([]byte) error
	readFrame  func(*korvelv1.ServerFrame) error
}

// dialServer returns a client whose connection closes when ctx ends.
func (e endpoint) dialServer(ctx context.Context) (*networkClient, error) {
	roots, err := pki.LoadTrust(e.CAFile)
	if err != nil {
		return nil, err
	}
	if e.Transport == "grpc" {
		return dialGRPC(ctx, e.Address, &tls.Config{RootCAs: roots})
	}
	connection, _, err := (&websocket.Dialer{TLSClientConfig: &tls.Config{RootCAs: roots}}).DialContext(ctx, "wss://"+e.Address+korvelv1.WebSocketPath, nil)
	if err != nil {
		return nil, err
	}
	context.AfterFunc(ctx, func() { _ = connection.Close() })
	return &networkClient{
		writeFrame: func(frame []byte) error { return connection.WriteMessage(websocket.BinaryMessage, frame) },
		readFrame: func(frame *korvelv1.ServerFrame) error {
			_, encoded, err := connection.ReadMessage()
			return errors.Join(err, frame.UnmarshalVT(encoded))
		},
	}, nil
}

func dialGRPC(ctx context.Context, address string, config *tls.Config) (*networkClient, error) {
	channel, err := grpc.NewClient("passthrough:///"+address, grpc.WithTransportCredentials(credentials.NewTLS(config)), grpc.WithNoProxy(),
		grpc.WithStaticStreamWindowSize(windowBytes), grpc.WithStaticConnWindowSize(windowBytes), grpc.WithReadBufferSize(0))
	if err != nil {
		return nil, err
	}
	context.AfterFunc(ctx, func() { _ = channel.Close() })
	stream, err := korvelgrpc.NewDeliveryClient(channel).Exchange(ctx, grpc.ForceCodecV2(korvelgrpc.Codec{}))
	return &networkClient{
		writeFrame: func(frame []byte) error { return stream.SendMsg((*encodedFrame)(&frame)) },
		readFrame:  func(frame *korvelv1.ServerFrame) error { return stream.RecvMsg(frame) },
	}, err
}

// openSessions authenticates as each user and subscribes to its groups.
func (c *networkClient) openSessions(groupsOfUser map[string][]groupID) error {
	var frame korvelv1.ServerFrame
	if err := c.readFrame(&frame); err != nil {
		return err
	}
	var requests []*korvelv1.Request
	for user, groups := range groupsOfUser {
		_, key, _ := ed25519.GenerateKey(nil)
		authenticate, subscribe := buildAuthentication(frame.Hello.Challenge, user, key), buildResume(groups, false)
		authenticate.SessionId, subscribe.SessionId = uint32(len(requests)), uint32(len(requests))
		requests = append(requests, authenticate, subscribe)
	}
	return c.callAll(requests...)
}

// callAll sends requests in one frame and returns the first refusal.
func (c *networkClient) callAll(requests ...*korvelv1.Request) error {
	err := c.writeFrame(wirefield.EncodeMessage(&korvelv1.ClientFrame{Requests: requests}))
	for pendingCount := len(requests); pendingCount > 0 && err == nil; {
		var frame korvelv1.ServerFrame
		err = c.readFrame(&frame)
		for _, response := range frame.Responses {
			if pendingCount--; response.GetError() != nil {
				return response.GetError()
			}
		}
	}
	return err
}

func connectNetworkClient(t *testing.T, e endpoint) *networkClient {
	client, err := e.dialServer(t.Context())
	if err == nil {
		err = client.openSessions(map[string][]groupID{"kofi": {testGroup}})
	}
	if err != nil {
		t.Fatal(err)
	}
	return client
}

func TestBothTransportsServeAndEnforceLimits(t *testing.T) {
	for _, transport := range transportNames {
		t.Run(transport, func(t *testing.T) {
			b := newBackend(t)
			b.appendRecord(testGroup, nil, []string{"kofi"}, nil)
			g := b.startGateway(t, Config{Limits: Limits{MaxConnections: 2, MaxInputBytes: 1 << 20}})
			e := startServer(t, g, transport)
			regular, oversized := connectNetworkClient(t, e), connectNetworkClient(t, e)
			if _, err := e.dialServer(t.Context()); err == nil {
				t.Error("a third connection was accepted")
			}
			if err := oversized.callAll(buildCommit(testGroup, 2<<20)); err == nil {
				t.Error("a frame above MaxInputBytes was accepted")
			}
			waitUntil(t, "the input budget is released", func() bool { return g.inputBytes.Load() == 0 })
			for range 10 {
				if err := regular.callAll(buildCommit(testGroup, 512<<10)); err != nil {
					t.Fatal(err)
				}
			}
			b.appendRecord(testGroup, []byte("hello"), nil, nil)
			var frame korvelv1.ServerFrame
			if err := regular.readFrame(&frame); err != nil || string(frame.GroupUpdates[0].Records[0].Body) != "hello" {
				t.Fatalf("received %v, %v, expected the record", &frame, err)
			}
		})
	}
}
