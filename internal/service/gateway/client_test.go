package gateway

import (
	"context"
	"crypto/ed25519"
	"io"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"korvel.example/korvel/internal/platform/wirefield"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

// testClient is an in-memory Stream that records what the gateway sends.
type testClient struct {
	t             testing.TB
	ctx           context.Context
	disconnect    context.CancelFunc
	input         chan []byte
	serveError    chan error
	lastRequestID atomic.Uint64
	isIsolated    atomic.Bool
	// bytesPerSecond, unless zero, limits the speed of the link to the client.
	bytesPerSecond, receivedBytes atomic.Int64
	// readPermit is empty while the client does not read.
	readPermit chan struct{}

	mutex sync.Mutex
	hello *korvelv1.Hello
	// observeFrame, unless it is nil, is called for each frame.
	observeFrame func(*korvelv1.ServerFrame)
	responses    map[uint64]*korvelv1.Response
	sessions     map[uint32]receivedPushes
}

// receivedPushes is what one session has received, of all its groups.
type receivedPushes struct {
	sequences          []uint64
	head               uint64
	accountUpdateCount int
	invitationCount    int
	endCode            korvelv1.Error_Code
}

func connectClient(t testing.TB, g *Gateway) *testClient {
	c := &testClient{
		t: t, input: make(chan []byte), serveError: make(chan error, 1), readPermit: make(chan struct{}, 1),
		responses: map[uint64]*korvelv1.Response{}, sessions: map[uint32]receivedPushes{},
	}
	c.ctx, c.disconnect = context.WithCancel(t.Context())
	c.resumeReading()
	g.AcceptStream(c)
	waitUntil(t, "Hello arrives", func() bool {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		return c.hello != nil
	})
	return c
}

func waitUntil(t testing.TB, description string, isMet func() bool) {
	t.Helper()
	for deadline := time.Now().Add(time.Minute); !isMet(); time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("timeout while waiting until %s", description)
		}
	}
}

func (c *testClient) pauseReading()  { <-c.readPermit }
func (c *testClient) resumeReading() { c.readPermit <- struct{}{} }

func (c *testClient) ReadFrame() ([]byte, error) {
	select {
	case frame := <-c.input:
		return frame, nil
	case <-c.ctx.Done():
		return nil, io.EOF
	}
}

func (c *testClient) WriteFrame(encoded []byte) error {
	select {
	case <-c.readPermit:
		defer c.resumeReading()
	case <-c.ctx.Done():
		return io.EOF
	}
	c.receivedBytes.Add(int64(len(encoded)))
	if c.bytesPerSecond.Load() > 0 {
		time.Sleep(time.Duration(len(encoded)) * time.Second / time.Duration(c.bytesPerSecond.Load()))
	}
	var frame korvelv1.ServerFrame
	if err := frame.UnmarshalVT(encoded); err != nil {
		return err
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.recordFrame(&frame)
	if c.observeFrame != nil {
		c.observeFrame(&frame)
	}
	return nil
}

func (c *testClient) recordFrame(frame *korvelv1.ServerFrame) {
	updateSessions := func(ids []uint32, update func(*receivedPushes)) {
		for _, id := range ids {
			pushes := c.sessions[id]
			update(&pushes)
			c.sessions[id] = pushes
		}
	}
	if frame.Isolation != nil {
		c.isIsolated.Store(true)
	}
	if frame.Hello != nil {
		c.hello = frame.Hello
	}
	for _, response := range frame.Responses {
		c.responses[response.Id] = response
	}
	for _, update := range frame.GroupUpdates {
		updateSessions(update.SessionIds, func(pushes *receivedPushes) {
			pushes.head = max(pushes.head, update.HeadSequence)
			if update.CommitInvitation != nil {
				pushes.invitationCount++
			}
			for _, record := range update.Records {
				pushes.sequences = append(pushes.sequences, record.Sequence)
			}
		})
	}
	for _, update := range frame.AccountUpdates {
		updateSessions(update.SessionIds, func(pushes *receivedPushes) { pushes.accountUpdateCount++ })
	}
	for _, end := range frame.SessionEnds {
		updateSessions([]uint32{end.SessionId}, func(pushes *receivedPushes) { pushes.endCode = end.Error.Code })
	}
}

func (c *testClient) waitForResponse(id uint64) (response *korvelv1.Response) {
	c.t.Helper()
	waitUntil(c.t, "the response arrives", func() bool {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		response = c.responses[id]
		return response != nil
	})
	return response
}

// testSession is one session ID of a testClient.
type testSession struct {
	*testClient
	id   uint32
	user string
	key  ed25519.PrivateKey
}

const codeSuccess = korvelv1.Error_UNSPECIFIED

func (c *testClient) newSession(user string) *testSession {
	_, key, _ := ed25519.GenerateKey(nil)
	return &testSession{c, uint32(c.lastRequestID.Add(1)), user, key}
}

func (c *testClient) openSession(user string, groups ...groupID) *testSession {
	c.t.Helper()
	s := c.newSession(user)
	s.expectCode(s.buildAuthentication(), codeSuccess)
	if len(groups) > 0 {
		s.expectCode(buildSubscribe(groups...), codeSuccess)
	}
	return s
}

func (s *testSession) getPublicKey() []byte { return s.key[ed25519.SeedSize:] }

func (s *testSession) buildAuthentication() *korvelv1.Request {
	return buildAuthentication(s.hello.Challenge, s.user, s.key)
}

func (s *testSession) sendRequest(request *korvelv1.Request) uint64 {
	request.Id, request.SessionId = s.lastRequestID.Add(1), s.id
	s.input <- wirefield.EncodeMessage(&korvelv1.ClientFrame{Requests: []*korvelv1.Request{request}})
	return request.Id
}

func (s *testSession) expectCode(request *korvelv1.Request, expected korvelv1.Error_Code) {
	s.t.Helper()
	s.expectResponseCode(s.sendRequest(request), expected)
}

func (s *testSession) expectResponseCode(id uint64, expected korvelv1.Error_Code) {
	s.t.Helper()
	refusal := s.waitForResponse(id).GetError()
	if refusal.GetCode() != expected {
		s.t.Fatalf("request %d returned %v %q, expected %v", id, refusal.GetCode(), refusal.GetMessage(), expected)
	}
}

func (s *testSession) getPushes() receivedPushes {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	pushes := s.sessions[s.id]
	pushes.sequences = slices.Clone(pushes.sequences)
	return pushes
}

func buildAuthentication(challenge []byte, user string, key ed25519.PrivateKey) *korvelv1.Request {
	return &korvelv1.Request{Body: &korvelv1.Request_Authenticate{Authenticate: &korvelv1.AuthenticateRequest{
		ClientVersion: korvelv1.ClientVersion3,
		User:          user, DeviceKey: key[ed25519.SeedSize:], Signature: ed25519.Sign(key, korvelv1.BuildAuthenticationMessage(challenge, user)),
	}}}
}

func buildSubscribe(groups ...groupID) *korvelv1.Request {
	subscribe := &korvelv1.SubscribeRequest{}
	for _, id := range groups {
		subscribe.Groups = append(subscribe.Groups, &korvelv1.GroupCursor{GroupId: id[:]})
	}
	return &korvelv1.Request{Body: &korvelv1.Request_Subscribe{Subscribe: subscribe}}
}

func buildSend(id groupID, byteCount int) *korvelv1.Request {
	return &korvelv1.Request{
		GroupId: id[:], Body: &korvelv1.Request_Send{Send: &korvelv1.SendRequest{Message: make([]byte, byteCount)}},
	}
}

func buildFetch(id groupID) *korvelv1.Request {
	return &korvelv1.Request{GroupId: id[:], Body: &korvelv1.Request_Fetch{Fetch: &korvelv1.FetchRequest{}}}
}

func buildGetJoin(id groupID) *korvelv1.Request {
	return &korvelv1.Request{GroupId: id[:], Body: &korvelv1.Request_GetJoin{GetJoin: &korvelv1.GetJoinRequest{}}}
}

func buildCommit(id groupID, byteCount int) *korvelv1.Request {
	return &korvelv1.Request{
		GroupId: id[:],
		Body:    &korvelv1.Request_Commit{Commit: &korvelv1.CommitRequest{Commit: make([]byte, byteCount)}},
	}
}

func buildPing() *korvelv1.Request {
	return &korvelv1.Request{Body: &korvelv1.Request_Ping{Ping: &korvelv1.PingRequest{}}}
}

func buildGroupID(index int) groupID {
	return groupID{byte(index), byte(index >> 8), byte(index >> 16), byte(index >> 24)}
}

func (c *testClient) Abort(cause error) {
	c.disconnect()
	c.serveError <- cause
}
