package transport

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"slices"
	"strings"
	"testing"
	"time"

	"korvel.example/korvel/internal/test/bubble"
)

func TestDialerPrefersOnlyKnownHomes(t *testing.T) {
	d := newDialer(Config{Addresses: []string{"a", "b", "c", "d", "e", "f"}, PreferredAddress: "a"})
	if d.adoptHomes([]string{"unknown"}, "a") || d.adoptHomes([]string{"b", "a"}, "a") || d.preferredAddress != "a" {
		t.Fatalf("the preferred address is %q, expected a", d.preferredAddress)
	}
	if !d.adoptHomes([]string{"unknown", "e", "c"}, "a") || d.preferredAddress != "e" || slices.Contains(d.addresses, "unknown") {
		t.Fatalf("the dialer prefers %q of %v, expected e and no unknown address", d.preferredAddress, d.addresses)
	}
	d.resumeAfter("e")
	if next := d.addresses[d.nextIndex]; next != "c" {
		t.Errorf("the address after the failed home is %q, expected the other home c", next)
	}
	if len(d.addresses) != 2 {
		t.Errorf("the dialer cycles through %v, expected only the homes", d.addresses)
	}
	d.includeOtherNodes()
	if next := d.addresses[d.nextIndex]; len(d.addresses) != 6 || next == "c" || next == "e" {
		t.Errorf("the next of %v is %q, expected six addresses and no home", d.addresses, next)
	}
	d.skipToHome()
	if next := d.addresses[d.nextIndex]; next != "c" && next != "e" {
		t.Errorf("the address after a busy node is %q, expected a home", next)
	}
}

func TestClientMovesToItsHomeWithCallInFlight(t *testing.T) {
	homes := startFakeNode(t, fakeNode{handleSend: acceptSend}).Addresses
	config := startFakeNode(t, fakeNode{homes: homes})
	config.PreferredAddress, config.RebalancePeriod = config.Addresses[0], time.Second
	config.Addresses = append(config.Addresses, homes...)
	client := Dial(config)
	defer client.Close()
	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
	defer cancel()
	_, err := client.OpenSession("kofi", testKey, Handler{}).Call(ctx, sendRequest)
	if err != nil {
		t.Fatalf("the send, which only the home answers, failed: %v", err)
	}
}

// connectWithHomes returns the first node that accepts a client which has three homes among 30 nodes, and has been
// displaced from the preferred one. A dial to a node for which isReachable returns false times out, and otherwise the
// preferred one refuses it.
func connectWithHomes(t *testing.T, urgentCallCount int32, isReachable, hasCapacity func(address string) bool) (acceptingAddress string) {
	homes := []string{"home0", "home1", "home2"}
	client := &Client{stopped: make(chan struct{}), changed: make(chan struct{}), outage: make(chan struct{})}
	client.ctx, client.cancel = context.WithCancelCause(t.Context())
	client.sessionCount.Store(1)
	client.urgentCallCount.Store(urgentCallCount)
	client.config = Config{Addresses: slices.Clone(homes), PreferredAddress: homes[0], TLS: &tls.Config{}}
	for index := range 27 {
		client.config.Addresses = append(client.config.Addresses, fmt.Sprint("other", index))
	}
	client.config.DialContext = func(ctx context.Context, _, address string) (net.Conn, error) {
		if !isReachable(address) {
			<-ctx.Done()
			return nil, ctx.Err()
		} else if address == homes[0] {
			return nil, errors.New("injected failure")
		}
		socket, _ := net.Pipe()
		return socket, nil
	}
	client.config.OpenStream = func(_ context.Context, _ net.Conn, address string, _ *tls.Config) (Stream, error) {
		if acceptingAddress == "" && hasCapacity(address) {
			acceptingAddress = address
			client.cancel(ErrClosed)
		}
		return nil, &connectionRefusal{}
	}
	c := newConnector(client)
	c.nodes.adoptHomes(homes, homes[1])
	defer time.AfterFunc(time.Minute, func() { client.cancel(ErrClosed) }).Stop()
	c.maintainConnection()
	return acceptingAddress
}

func isHomeAddress(address string) bool { return strings.HasPrefix(address, "home") }

func acceptAnyAddress(string) bool { return true }

func TestOutageOfTheClientsLinkKeepsItOnItsHomes(t *testing.T) {
	bubble.RunTest(t, func(t *testing.T) {
		for duration := time.Second; duration < 30*time.Second; duration += 170 * time.Millisecond {
			endTime := time.Now().Add(duration)
			address := connectWithHomes(t, 0, func(string) bool { return time.Now().After(endTime) }, acceptAnyAddress)
			if !isHomeAddress(address) {
				t.Errorf("after an outage of %v the client connected to %q, expected a home", duration, address)
			}
		}
	})
}

func TestClientUsesAnotherNodeIfNoHomeAcceptsIt(t *testing.T) {
	isOtherAddress := func(address string) bool { return !isHomeAddress(address) }
	for name, test := range map[string]struct{ isReachable, hasCapacity func(string) bool }{
		"unreachable homes": {isOtherAddress, acceptAnyAddress},
		"full homes":        {acceptAnyAddress, isOtherAddress},
	} {
		bubble.RunTest(t, func(t *testing.T) {
			const maxDuration = 10 * time.Second
			startTime := time.Now()
			address := connectWithHomes(t, 0, test.isReachable, test.hasCapacity)
			if duration := time.Since(startTime); address == "" || duration > maxDuration {
				t.Errorf("%s: the client connected to %q after %v, expected at most %v", name, address, duration, maxDuration)
			}
		})
	}
}

func TestRevocationReturnsToAHomeWhileAllOtherNodesFail(t *testing.T) {
	bubble.RunTest(t, func(t *testing.T) {
		const outageDuration, maxDelay = 5 * time.Second, 10 * time.Second
		endTime := time.Now().Add(outageDuration)
		address := connectWithHomes(t, 1, acceptAnyAddress, func(address string) bool { return address == "home2" && time.Now().After(endTime) })
		if delay := time.Since(endTime); address == "" || delay > maxDelay {
			t.Errorf("the client connected to %q %v after the outage, expected home2 within %v", address, delay, maxDelay)
		}
	})
}
