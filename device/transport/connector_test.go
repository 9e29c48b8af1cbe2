package transport

import (
	"context"
	"errors"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

func acceptSend(*korvelv1.SendRequest) korvelv1.Error_Code { return korvelv1.Error_UNSPECIFIED }

// startNodePair returns a Config that prefers the first node.
func startNodePair(t *testing.T, preferred, other fakeNode) Config {
	config := startFakeNode(t, preferred)
	config.PreferredAddress, config.RebalancePeriod = config.Addresses[0], 20*time.Millisecond
	config.Addresses = append(config.Addresses, startFakeNode(t, other).Addresses...)
	return config
}

// interceptedSocket calls afterRead before it returns data, and handleClose once.
type interceptedSocket struct {
	net.Conn
	afterRead, handleClose func()
}

func (s interceptedSocket) Read(buffer []byte) (int, error) {
	defer s.afterRead()
	return s.Conn.Read(buffer)
}

func (s interceptedSocket) Close() error {
	s.handleClose()
	return s.Conn.Close()
}

func dialIntercepted(ctx context.Context, address string, afterRead, handleClose func()) (net.Conn, error) {
	socket, err := new(net.Dialer).DialContext(ctx, "tcp", address)
	return interceptedSocket{socket, afterRead, sync.OnceFunc(handleClose)}, err
}

func TestClientReturnsToRecoveredNodeAndFailsNoCall(t *testing.T) {
	var hasRecovered atomic.Bool
	var preferredSendCount atomic.Int32
	connected, closed := make(chan struct{}, 2), make(chan string, 16)
	config := startNodePair(t, fakeNode{handleSend: func(request *korvelv1.SendRequest) korvelv1.Error_Code {
		preferredSendCount.Add(1)
		return acceptSend(request)
	}}, fakeNode{handleSend: func(request *korvelv1.SendRequest) korvelv1.Error_Code {
		hasRecovered.Store(true)
		<-connected // The call stays in flight until the client has moved.
		return acceptSend(request)
	}})
	config.DialContext = func(ctx context.Context, _, address string) (net.Conn, error) {
		if address == config.PreferredAddress && !hasRecovered.Load() {
			return nil, errors.New("injected failure")
		}
		return dialIntercepted(ctx, address, func() {}, func() { closed <- address })
	}
	client := Dial(config)
	defer client.Close()
	session := client.OpenSession("kofi", testKey,
		Handler{Connected: func(*korvelv1.Hello, *korvelv1.AuthenticateResponse) { connected <- struct{}{} }})
	<-connected
	for expectedCount := range int32(2) {
		if _, err := session.CallOnce(t.Context(), sendRequest); err != nil || preferredSendCount.Load() != expectedCount {
			t.Fatalf("the preferred node served %d calls, expected %d; error %v", preferredSendCount.Load(), expectedCount, err)
		}
	}
	if address := <-closed; address == config.PreferredAddress {
		t.Fatal("the client closed the connection to the preferred node")
	}
}

func TestClientDoesNotReturnToNodeThatCannotServe(t *testing.T) {
	for name, preferred := range map[string]fakeNode{"isolated": {isolation: &korvelv1.Isolation{}}, "without a lease": {isUnavailable: true}} {
		t.Run(name, func(t *testing.T) {
			var dialCount, connectionCount atomic.Int32
			config, closed := startNodePair(t, preferred, fakeNode{handleSend: acceptSend}), make(chan struct{}, 1)
			config.DialContext = func(ctx context.Context, _, address string) (net.Conn, error) {
				if dialCount.Add(1) == 1 {
					return nil, errors.New("injected failure")
				}
				return dialIntercepted(ctx, address, func() {}, func() { sendSignal(closed) })
			}
			client := Dial(config)
			defer client.Close()
			session := client.OpenSession("kofi", testKey,
				Handler{Connected: func(*korvelv1.Hello, *korvelv1.AuthenticateResponse) { connectionCount.Add(1) }})
			for range 3 {
				<-closed
				if _, err := session.CallOnce(t.Context(), sendRequest); err != nil || connectionCount.Load() > 1 {
					t.Fatalf("the session connected %d times, expected once; error %v", connectionCount.Load(), err)
				}
			}
		})
	}
}

func TestClientLeavesSlowNodeOnlyForOneThatServes(t *testing.T) {
	slow := fakeNode{handleSend: acceptSend, isolation: &korvelv1.Isolation{IsServing: true}}
	for expectedIndex, other := range []fakeNode{{isUnavailable: true}, {handleSend: acceptSend}} {
		config, closed := startNodePair(t, slow, other), make(chan struct{}, 1)
		sessionOpened, sendAddresses := make(chan struct{}), make(chan string, 1)
		config.RebalancePeriod = time.Hour
		var dialCount atomic.Int32
		config.DialContext = func(ctx context.Context, _, address string) (net.Conn, error) {
			<-sessionOpened
			if dialCount.Add(1) > 2 {
				return nil, errors.New("injected failure")
			}
			return dialIntercepted(ctx, address, func() {}, func() { sendSignal(closed) })
		}
		config.Observe = func(attempt Attempt) {
			if attempt.Request.GetSend() != nil {
				sendAddresses <- attempt.Address
			}
		}
		client := Dial(config)
		t.Cleanup(client.Close)
		session := client.OpenSession("kofi", testKey, Handler{})
		close(sessionOpened)
		<-closed
		if _, err := session.CallOnce(t.Context(), sendRequest); err != nil {
			t.Fatal(err)
		}
		if address, expected := <-sendAddresses, config.Addresses[expectedIndex]; address != expected {
			t.Errorf("the call went to %s, expected %s", address, expected)
		}
	}
}

func TestNextNodeIsDialledBeforeSilentConnectionEnds(t *testing.T) {
	for failedDialCount := range int32(2) {
		testSilentConnectionIsReplaced(t, failedDialCount)
	}
}

func testSilentConnectionIsReplaced(t *testing.T, failedDialCount int32) {
	var dialCount atomic.Int32
	var isSilent, isClosed, wasClosedAtDial atomic.Bool
	config := startNodePair(t, fakeNode{handleSend: func(request *korvelv1.SendRequest) korvelv1.Error_Code {
		isSilent.Store(true)
		return acceptSend(request)
	}}, fakeNode{handleSend: acceptSend})
	config.RebalancePeriod = time.Hour
	config.Addresses = append(config.Addresses, startFakeNode(t, fakeNode{handleSend: acceptSend}).Addresses...)
	config.DialContext = func(ctx context.Context, network, address string) (net.Conn, error) {
		if address != config.PreferredAddress {
			if dialCount.Add(1) <= failedDialCount {
				return nil, errors.New("injected failure")
			}
			wasClosedAtDial.Store(isClosed.Load())
			return new(net.Dialer).DialContext(ctx, network, address)
		}
		closed := make(chan struct{})
		return dialIntercepted(ctx, address, func() {
			if isSilent.Load() {
				<-closed
			}
		}, func() { isClosed.Store(true); close(closed) })
	}
	client := Dial(config)
	defer client.Close()
	if _, err := client.OpenSession("kofi", testKey, Handler{}).Call(t.Context(), sendRequest); err != nil || wasClosedAtDial.Load() {
		t.Fatalf("the client waited for the read timeout: %t; error %v", wasClosedAtDial.Load(), err)
	}
}
