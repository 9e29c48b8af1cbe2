//go:build faulttest

package robustness

import (
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"fmt"
	"log/slog"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/gorilla/websocket"

	"korvel.example/korvel/device"
	"korvel.example/korvel/device/store"
	"korvel.example/korvel/device/transport"
	"korvel.example/korvel/faulttest/internal/harness"
	"korvel.example/korvel/internal/engine"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

// application is a device of the public SDK with its own connection and store.
type application struct {
	*device.Device
	cluster     *cluster
	config      device.Config
	lastLogLine atomic.Value
}

func (c *cluster) installApplication(user, name string) *application {
	a := &application{cluster: c}
	a.config = device.Config{
		User: user, Name: name, Store: store.NewMemory(), SelfUpdateInterval: -1,
		Client:      transport.Dial(transport.Config{Addresses: c.addresses, TLS: c.tls}),
		SignIn:      func(_ context.Context, nonce string) (string, error) { return c.provider.SignToken(user, nonce), nil },
		HandleEvent: func(device.Event) {},
		Logger:      slog.New(slog.NewTextHandler(a, nil)),
	}
	c.t.Cleanup(func() {
		if a.Device != nil {
			_ = a.Close()
		}
		a.config.Client.Close()
		if line := a.lastLogLine.Load(); line != nil && c.t.Failed() {
			c.t.Logf("last log line of %s's %s: %.400s", user, name, line)
		}
	})
	return a
}

func (a *application) Write(line []byte) (int, error) {
	a.lastLogLine.Store(strings.TrimSpace(string(line)))
	return len(line), nil
}

func (a *application) createContext() context.Context {
	return harness.CreateContext(a.cluster.t, callTimeout)
}

func (c *cluster) enrolUser(user string) *application {
	c.t.Helper()
	a := c.installApplication(user, "phone")
	var err error
	a.Device, err = device.Enrol(a.createContext(), a.config)
	harness.RequireSuccess(c.t, "enrol "+user, err)
	return a
}

func (a *application) tryLinkDevice(ctx context.Context, name string) (*application, error) {
	sibling := a.cluster.installApplication(a.config.User, name)
	link, err := device.BeginLink(ctx, sibling.config)
	if err != nil {
		return nil, fmt.Errorf("BeginLink: %w", err)
	}
	defer link.Close()
	if _, err := a.ApproveLink(ctx, link.Code()); err != nil {
		return nil, fmt.Errorf("ApproveLink: %w", err)
	}
	sibling.Device, err = link.Wait(ctx)
	return sibling, err
}

func (a *application) linkDevice(name string) *application {
	a.cluster.t.Helper()
	sibling, err := a.tryLinkDevice(a.createContext(), name)
	harness.RequireSuccess(a.cluster.t, "link "+name, err)
	return sibling
}

func (a *application) createGroup(users ...string) device.GroupID {
	a.cluster.t.Helper()
	group, err := a.CreateGroup(a.createContext())
	if err == nil && len(users) > 0 {
		_, err = a.AddMembers(a.createContext(), group, users...)
	}
	harness.RequireSuccess(a.cluster.t, "create a group", err)
	return group
}

// revokeDevice returns once the revocation of id is done.
func (a *application) revokeDevice(ctx context.Context, id device.ID) error {
	if _, err := a.Revoke(ctx, id); err != nil {
		return fmt.Errorf("Revoke: %w", err)
	}
	if status, err := a.WatchRevocation(ctx, id, nil); err != nil {
		return fmt.Errorf("WatchRevocation: acknowledged %t, pending_count %d: %w", status.GetAcknowledged(), status.GetPendingCount(), err)
	}
	return nil
}

func (a *application) sendMessage(ctx context.Context, group device.GroupID, byteCount int) error {
	_, err := a.Send(ctx, group, make([]byte, byteCount))
	return err
}

// closeAndReadSecrets returns what the holder of the device's store knows.
func (a *application) closeAndReadSecrets() *engine.Secrets {
	a.cluster.t.Helper()
	harness.RequireSuccess(a.cluster.t, "sync the device", a.Sync(a.createContext()))
	harness.RequireSuccess(a.cluster.t, "close the device", a.Close())
	return requireValue(engine.ReadSecrets(a.config.Store))
}

// socket is a WebSocket connection of docs/api.md with at most one session, and no retries.
type socket struct {
	connection *websocket.Conn
	challenge  []byte
	writeMutex sync.Mutex
	lastID     atomic.Uint64
	// handlers maps a request ID to a func(*korvelv1.Response).
	handlers sync.Map
	closed   chan struct{}
}

func (c *cluster) dialSocket(nodeIndex int) (*socket, error) {
	dialer := websocket.Dialer{TLSClientConfig: c.tls, WriteBufferSize: 64 << 10, HandshakeTimeout: callTimeout}
	connection, _, err := dialer.Dial("wss://"+c.addresses[nodeIndex]+korvelv1.WebSocketPath, nil)
	if err != nil {
		return nil, err
	}
	s := &socket{connection: connection, closed: make(chan struct{})}
	frame, err := s.readFrame()
	s.challenge = frame.GetHello().GetChallenge()
	go s.dispatchResponses()
	return s, err
}

// openSession returns an authenticated socket that is closed at the end of the test.
func (c *cluster) openSession(nodeIndex int, user string, key ed25519.PrivateKey) *socket {
	c.t.Helper()
	s, err := c.dialSocket(nodeIndex)
	harness.RequireSuccess(c.t, "dial a node", err)
	c.t.Cleanup(s.close)
	_, err = s.call(s.buildAuthentication(user, key))
	harness.RequireSuccess(c.t, "authenticate", err)
	return s
}

func (s *socket) buildAuthentication(user string, key ed25519.PrivateKey) *korvelv1.Request {
	return &korvelv1.Request{Body: &korvelv1.Request_Authenticate{Authenticate: &korvelv1.AuthenticateRequest{
		ClientVersion: korvelv1.ClientVersion3,
		User:          user, DeviceKey: key[ed25519.SeedSize:], Signature: ed25519.Sign(key, korvelv1.BuildAuthenticationMessage(s.challenge, user)),
	}}}
}

func (s *socket) close() { _ = s.connection.Close() }

func (s *socket) readFrame() (*korvelv1.ServerFrame, error) {
	_, encoded, err := s.connection.ReadMessage()
	if err != nil {
		return nil, err
	}
	frame := &korvelv1.ServerFrame{}
	return frame, frame.UnmarshalVT(encoded)
}

func (s *socket) dispatchResponses() {
	defer close(s.closed)
	for frame, err := s.readFrame(); err == nil; frame, err = s.readFrame() {
		for _, response := range frame.Responses {
			if handle, found := s.handlers.LoadAndDelete(response.Id); found {
				handle.(func(*korvelv1.Response))(response)
			}
		}
	}
}

func (s *socket) writeFrame(frame *korvelv1.ClientFrame) error {
	return s.writeEncodedFrame(requireValue(frame.MarshalVT()))
}

func (s *socket) writeEncodedFrame(encoded []byte) error {
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	_ = s.connection.SetWriteDeadline(time.Now().Add(callTimeout))
	return s.connection.WriteMessage(websocket.BinaryMessage, encoded)
}

// sendRequests sends requests in one frame. The channel receives their responses.
func (s *socket) sendRequests(requests ...*korvelv1.Request) (<-chan *korvelv1.Response, error) {
	responses := make(chan *korvelv1.Response, len(requests))
	for _, request := range requests {
		request.Id = s.lastID.Add(1)
		s.handlers.Store(request.Id, func(response *korvelv1.Response) { responses <- response })
	}
	return responses, s.writeFrame(&korvelv1.ClientFrame{Requests: requests})
}

// callAll sends requests in one frame, and returns the responses in their order of arrival.
func (s *socket) callAll(requests ...*korvelv1.Request) (received []*korvelv1.Response, _ error) {
	responses, err := s.sendRequests(requests...)
	for timeout := time.After(2 * callTimeout); err == nil && len(received) < len(requests); {
		select {
		case response := <-responses:
			received = append(received, response)
		case <-s.closed:
			err = fmt.Errorf("the connection closed after %d of %d responses", len(received), len(requests))
		case <-timeout:
			err = fmt.Errorf("%d of %d responses arrived: %w", len(received), len(requests), context.DeadlineExceeded)
		}
	}
	return received, err
}

// call returns a refusal as an error.
func (s *socket) call(request *korvelv1.Request) (*korvelv1.Response, error) {
	responses, err := s.callAll(request)
	if err != nil {
		return nil, err
	} else if refusal := responses[0].GetError(); refusal != nil {
		return nil, refusal
	}
	return responses[0], nil
}

func buildRequests(count int, buildRequest func() *korvelv1.Request) (requests []*korvelv1.Request) {
	for range count {
		requests = append(requests, buildRequest())
	}
	return requests
}

func generateRandomBytes(count int) []byte {
	output := make([]byte, count)
	rand.Read(output)
	return output
}

// enlargeWindows sends cheap requests for 3 s, so that each gateway's request window admits a burst at once.
func enlargeWindows(sockets []*socket, requestsPerFrame int, buildRequest func() *korvelv1.Request) {
	var senders sync.WaitGroup
	for index := range 2 * len(sockets) {
		senders.Go(func() {
			for deadline := time.Now().Add(3 * time.Second); time.Now().Before(deadline); {
				_, _ = sockets[index/2].callAll(buildRequests(requestsPerFrame, buildRequest)...)
			}
		})
	}
	senders.Wait()
}

// sendBurstAndClose sends one frame on each socket, and closes the sockets 3 s later.
func sendBurstAndClose(sockets []*socket, requestsPerFrame int, buildRequest func() *korvelv1.Request) {
	for _, s := range sockets {
		requireValue(s.sendRequests(buildRequests(requestsPerFrame, buildRequest)...))
		defer s.close()
	}
	time.Sleep(3 * time.Second)
}
