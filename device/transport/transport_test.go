package transport

import (
	"context"
	"crypto/ed25519"
	"errors"
	"net"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"

	"korvel.example/korvel/internal/test/bubble"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
	"korvel.example/korvel/proto/korvel/v1/korvelgrpc"
)

// OpenGRPCStream is set by the external test package, because grpctransport imports this one.
var OpenGRPCStream OpenStreamFunc

// fakeNode answers send requests with handleSend's code. Error_INTERNAL closes the stream instead.
type fakeNode struct {
	korvelgrpc.UnimplementedDeliveryServer
	handleSend    func(*korvelv1.SendRequest) korvelv1.Error_Code
	isolation     *korvelv1.Isolation
	isUnavailable bool
	// homes, unless it is nil, is what the node sends instead of the response to a send.
	homes []string
}

func (n fakeNode) Exchange(stream korvelgrpc.Delivery_ExchangeServer) error {
	challenge, isAuthenticated := []byte("challenge"), false
	reply := &korvelv1.ServerFrame{Hello: &korvelv1.Hello{Challenge: challenge}, Isolation: n.isolation}
	for stream.Send(reply) == nil {
		frame, err := stream.Recv()
		if err != nil {
			return err
		}
		reply = &korvelv1.ServerFrame{}
		for _, request := range frame.Requests {
			var code korvelv1.Error_Code
			if body := request.GetAuthenticate(); body != nil {
				isAuthenticated = ed25519.Verify(body.DeviceKey, korvelv1.BuildAuthenticationMessage(challenge, "kofi"), body.Signature)
			}
			if n.isUnavailable {
				code = korvelv1.Error_UNAVAILABLE
			} else if !isAuthenticated {
				code = korvelv1.Error_UNAUTHENTICATED
			} else if request.GetSend() != nil && n.homes != nil {
				reply.HomeAddresses = n.homes
				continue
			} else if request.GetSend() != nil {
				code = n.handleSend(request.GetSend())
			}
			response := &korvelv1.Response{Id: request.Id}
			if code == korvelv1.Error_INTERNAL {
				return errors.New("injected failure")
			} else if code != korvelv1.Error_UNSPECIFIED {
				response.Body = &korvelv1.Response_Error{Error: &korvelv1.Error{Code: code}}
			}
			reply.Responses = append(reply.Responses, response)
		}
	}
	return nil
}

func dialFakeNode(t *testing.T, handleSend func(*korvelv1.SendRequest) korvelv1.Error_Code) *Client {
	return dialObservedFakeNode(t, handleSend, nil)
}

func dialObservedFakeNode(t *testing.T, handleSend func(*korvelv1.SendRequest) korvelv1.Error_Code, observe func(Attempt)) *Client {
	config := startFakeNode(t, fakeNode{handleSend: handleSend})
	config.Observe = observe
	client := Dial(config)
	t.Cleanup(client.Close)
	return client
}

func startFakeNode(t *testing.T, node fakeNode) Config {
	certificates := httptest.NewTLSServer(nil)
	t.Cleanup(certificates.Close)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	server := grpc.NewServer(grpc.Creds(credentials.NewServerTLSFromCert(&certificates.TLS.Certificates[0])))
	korvelgrpc.RegisterDeliveryServer(server, node)
	go func() { _ = server.Serve(listener) }()
	t.Cleanup(server.Stop)
	return Config{
		Addresses: []string{listener.Addr().String()},
		TLS:       certificates.Client().Transport.(*http.Transport).TLSClientConfig, OpenStream: OpenGRPCStream,
	}
}

var (
	testKey     = ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	sendRequest = &korvelv1.Request{Body: &korvelv1.Request_Send{Send: &korvelv1.SendRequest{}}}
)

func TestCallRetriesAndClassifiesTheOutcome(t *testing.T) {
	type codes = []korvelv1.Error_Code
	for name, test := range map[string]struct {
		replies      codes
		expectedCode korvelv1.Error_Code
	}{
		"refusal":               {codes{korvelv1.Error_WRONG_EPOCH}, korvelv1.Error_WRONG_EPOCH},
		"not applied":           {codes{korvelv1.Error_UNAVAILABLE, korvelv1.Error_OVERLOADED, 0}, 0},
		"connection loss":       {codes{korvelv1.Error_INTERNAL, korvelv1.Error_UNAVAILABLE, 0}, 0},
		"revoked after unknown": {codes{korvelv1.Error_OUTCOME_UNKNOWN, korvelv1.Error_DEVICE_REVOKED}, korvelv1.Error_OUTCOME_UNKNOWN},
	} {
		t.Run(name, func(t *testing.T) {
			var attemptCount atomic.Int32
			client := dialFakeNode(t, func(*korvelv1.SendRequest) korvelv1.Error_Code {
				return test.replies[attemptCount.Add(1)-1]
			})
			_, err := client.OpenSession("kofi", testKey, Handler{}).Call(t.Context(), sendRequest)
			if korvelv1.GetErrorCode(err) != test.expectedCode || int(attemptCount.Load()) != len(test.replies) {
				t.Fatalf("error %v after %d attempts, expected %+v", err, attemptCount.Load(), test)
			}
		})
	}
}

func TestRequestReportsTheWaitOfItsOperation(t *testing.T) {
	var waitedMs atomic.Uint32
	acceptSend := func(*korvelv1.SendRequest) korvelv1.Error_Code { return korvelv1.Error_UNSPECIFIED }
	client := dialObservedFakeNode(t, acceptSend, func(attempt Attempt) {
		if attempt.Request.GetSend() != nil {
			waitedMs.Store(attempt.Request.WaitedMs)
		}
	})
	ctx := WithStartTime(t.Context(), time.Now().Add(-time.Hour))
	_, err := client.OpenSession("kofi", testKey, Handler{}).Call(ctx, sendRequest)
	if waited := time.Duration(waitedMs.Load()) * time.Millisecond; err != nil || waited < time.Hour {
		t.Fatalf("the request reported a wait of %v, error %v, expected at least 1h", waited, err)
	}
}

func TestCancelledCallHasUnknownOutcome(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	client := dialFakeNode(t, func(*korvelv1.SendRequest) korvelv1.Error_Code {
		cancel()
		return korvelv1.Error_INTERNAL
	})
	_, err := client.OpenSession("kofi", testKey, Handler{}).Call(ctx, sendRequest)
	if korvelv1.GetErrorCode(err) != korvelv1.Error_OUTCOME_UNKNOWN || !errors.Is(err, context.Canceled) {
		t.Fatalf("error is %v, expected OUTCOME_UNKNOWN and context.Canceled", err)
	}
}

func TestRefusedAuthenticationEndsTheSession(t *testing.T) {
	ended := make(chan error, 1)
	session := dialFakeNode(t, nil).OpenSession("another user", testKey, Handler{Ended: func(err error) { ended <- err }})
	cause := <-ended
	if _, err := session.Call(t.Context(), sendRequest); korvelv1.GetErrorCode(cause) != korvelv1.Error_UNAUTHENTICATED || !errors.Is(err, cause) {
		t.Fatalf("the session ended with %v and Call returned %v", cause, err)
	}
}

func TestRevocationTakesPrecedenceOverARetryableRefusal(t *testing.T) {
	var session *Session
	refuseSend := func(*korvelv1.SendRequest) korvelv1.Error_Code { return korvelv1.Error_UNAVAILABLE }
	client := dialObservedFakeNode(t, refuseSend, func(attempt Attempt) {
		if attempt.Request.GetSend() != nil {
			session.end(&korvelv1.Error{Code: korvelv1.Error_DEVICE_REVOKED})
		}
	})
	session = client.OpenSession("kofi", testKey, Handler{})
	if _, err := session.Call(t.Context(), sendRequest); korvelv1.GetErrorCode(err) != korvelv1.Error_DEVICE_REVOKED {
		t.Fatalf("error is %v, expected DEVICE_REVOKED", err)
	}
}

func TestOnlyAShardsAnswerCountsAsService(t *testing.T) {
	buildRefusal := func(code korvelv1.Error_Code) *korvelv1.Response {
		return &korvelv1.Response{Body: &korvelv1.Response_Error{Error: &korvelv1.Error{Code: code}}}
	}
	for response, expected := range map[*korvelv1.Response]bool{
		{Body: &korvelv1.Response_Send{}}:        true,
		buildRefusal(korvelv1.Error_WRONG_EPOCH): true,
		buildRefusal(korvelv1.Error_OVERLOADED):  false,
		buildRefusal(korvelv1.Error_UNAVAILABLE): false,
		{}:                                       false,
	} {
		conn := newConnection(t.Context())
		conn.recordResponse(buildRefusal(korvelv1.Error_UNAVAILABLE))
		conn.recordResponse(response)
		if isServed := conn.health.firstRefusalTime.Load() == 0; isServed != expected {
			t.Errorf("response {%v}: isServed is %t", response, isServed)
		}
	}
}

func TestOnlyARevocationLeavesAnUnavailableNodeEarly(t *testing.T) {
	refusal := &korvelv1.Response{Body: &korvelv1.Response_Error{Error: &korvelv1.Error{Code: korvelv1.Error_UNAVAILABLE}}}
	for isUrgent, expected := range map[bool]time.Duration{true: unavailableTimeout, false: maxReadTimeout} {
		bubble.RunTest(t, func(t *testing.T) {
			conn, start := newConnection(t.Context()), time.Now()
			conn.isUrgent = func() bool { return isUrgent }
			for conn.recordResponse(refusal); conn.ctx.Err() == nil; conn.recordResponse(refusal) {
				time.Sleep(time.Second)
			}
			if elapsed := time.Since(start); elapsed != expected {
				t.Errorf("with isUrgent %t, the connection ended after %v, expected %v", isUrgent, elapsed, expected)
			}
		})
	}
}

func TestOnlyTheLatestAuthenticationIsRetried(t *testing.T) {
	const authenticationCount = 100
	var attemptCount atomic.Int64
	config := startFakeNode(t, fakeNode{isUnavailable: true})
	config.Observe = func(Attempt) { attemptCount.Add(1) }
	client := Dial(config)
	t.Cleanup(client.Close)
	session := client.OpenSession("kofi", testKey, Handler{})
	if _, err := session.WaitForHello(t.Context()); err != nil {
		t.Fatal(err)
	}
	for range authenticationCount {
		session.Reauthenticate()
	}
	time.Sleep(time.Second)
	if count := attemptCount.Load(); count >= 2*authenticationCount {
		t.Errorf("%d authentications took %d attempts, expected retries of only one", authenticationCount, count)
	}
}

// The connection stays current while the client dials its successor.
func TestAuthenticationIsNotRepeatedOnAnEndedConnection(t *testing.T) {
	bubble.RunTest(t, func(t *testing.T) {
		var attemptCount atomic.Int32
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		client := &Client{ctx: ctx, current: startEchoStream(t).conn, sessions: map[uint32]*Session{}}
		client.current.hello = &korvelv1.Hello{}
		client.config.Observe = func(Attempt) {
			if attemptCount.Add(1) > 1 {
				cancel()
			}
		}
		client.OpenSession("kofi", testKey, Handler{})
		client.current.cancel(errReadTimeout)
		time.Sleep(time.Second)
		if attemptCount.Load() != 1 {
			t.Errorf("%d authentications were attempted, expected 1", attemptCount.Load())
		}
	})
}
