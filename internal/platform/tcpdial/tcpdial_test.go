package tcpdial

import (
	"context"
	"errors"
	"net"
	"testing"
	"time"

	"korvel.example/korvel/internal/test/bubble"
)

// The tests use no socket or name server.
var liveAddress, silentAddress = net.IPAddr{IP: net.IPv4(192, 0, 2, 1)}, net.IPAddr{IP: net.IPv4(192, 0, 2, 2)}

type fakeSocket struct {
	net.Conn
	address string
}

func connectToLiveAddress(ctx context.Context, _, address string) (net.Conn, error) {
	if address == "192.0.2.1:7400" {
		return fakeSocket{address: address}, nil
	}
	<-ctx.Done()
	return nil, ctx.Err()
}

// dialAsPeer has the timeout of a node's dial.
func dialAsPeer(d *dialer) (net.Conn, error) {
	ctx, cancel := context.WithTimeout(context.Background(), time.Second)
	defer cancel()
	return d.dial(ctx, "tcp", "node.example:7400")
}

func TestSlowLookupServesALaterDial(t *testing.T) {
	bubble.RunTest(t, func(t *testing.T) {
		d := &dialer{connect: connectToLiveAddress, lookUpHost: func(ctx context.Context, _ string) ([]net.IPAddr, error) {
			select {
			case <-time.After(5500 * time.Millisecond): // The first name server is silent.
				return []net.IPAddr{liveAddress}, nil
			case <-ctx.Done():
				return nil, ctx.Err()
			}
		}}
		for index := range 20 {
			if _, err := dialAsPeer(d); (err == nil) != (index >= 5) {
				t.Errorf("dial %d returned %v, expected only the first 5 to fail", index, err)
			}
		}
		time.Sleep(maxDuration)
	})
}

func TestPreviousResultServesUntilTheNameIsDeleted(t *testing.T) {
	bubble.RunTest(t, func(t *testing.T) {
		var addresses []net.IPAddr
		var lookupError error
		d := &dialer{connect: connectToLiveAddress}
		d.lookUpHost = func(context.Context, string) ([]net.IPAddr, error) { return addresses, lookupError }
		for index, step := range []struct {
			addresses   []net.IPAddr
			lookupError error
			connects    bool
		}{
			{addresses: []net.IPAddr{silentAddress}},
			{addresses: []net.IPAddr{liveAddress}, connects: true},
			{lookupError: errors.New("server failure"), connects: true},
			{lookupError: &net.DNSError{IsNotFound: true}},
		} {
			addresses, lookupError = step.addresses, step.lookupError
			if _, err := dialAsPeer(d); (err == nil) != step.connects {
				t.Errorf("dial %d returned %v, expected success: %t", index, err, step.connects)
			}
		}
	})
}

func TestSilentAddressIsPassed(t *testing.T) {
	bubble.RunTest(t, func(t *testing.T) {
		d := &dialer{connect: connectToLiveAddress, lookUpHost: func(context.Context, string) ([]net.IPAddr, error) {
			return []net.IPAddr{silentAddress, silentAddress, liveAddress}, nil
		}}
		for range 20 {
			if _, err := dialAsPeer(d); err != nil {
				t.Fatal(err)
			}
		}
		// A paused process completes TCP handshakes. The chance that 200 dials all choose it is below 2^-100.
		d.connect = func(_ context.Context, _, address string) (net.Conn, error) { return fakeSocket{address: address}, nil }
		for range 200 {
			if socket, _ := dialAsPeer(d); socket.(fakeSocket).address == "192.0.2.1:7400" {
				return
			}
		}
		t.Error("every dial has returned the first address")
	})
}
