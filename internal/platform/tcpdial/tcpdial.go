// Package tcpdial opens the outgoing TCP connections of nodes, devices and commands.
//
// Callers dial with timeouts of a second or two. With those, a net.Dialer never reaches a second name server or a
// name's second address, because it gives the first one 5 s or at least 2 s. Here a lookup outlives the dial that
// started it, the previous result stands in for a slow or failed lookup, and the addresses are dialled in a race.
package tcpdial

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"net/netip"
	"reflect"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/singleflight"
)

const (
	// maxDuration bounds a lookup, and separately a TCP handshake, whatever the caller's deadline is.
	maxDuration = 30 * time.Second
	// staleResultDelay is how long a dial waits for a lookup if an earlier one has a result.
	staleResultDelay = 250 * time.Millisecond
	// attemptDelay is how long a handshake runs before the next address is dialled too (RFC 8305 §5).
	attemptDelay = 250 * time.Millisecond
)

var system = &dialer{lookUpHost: net.DefaultResolver.LookupIPAddr, connect: (&net.Dialer{Timeout: maxDuration}).DialContext}

// DialContext replaces net.Dialer.DialContext.
func DialContext(ctx context.Context, network, address string) (net.Conn, error) {
	return system.dial(ctx, network, address)
}

type dialer struct {
	lookUpHost func(ctx context.Context, host string) ([]net.IPAddr, error)
	connect    func(ctx context.Context, network, address string) (net.Conn, error)
	lookups    singleflight.Group
	results    sync.Map // host name to []net.IPAddr
}

func (d *dialer) dial(ctx context.Context, network, address string) (net.Conn, error) {
	host, port, err := net.SplitHostPort(address)
	if _, parseError := netip.ParseAddr(host); err != nil || host == "" || parseError == nil {
		return d.connect(ctx, network, address)
	}
	addresses, err := d.resolveHost(ctx, host)
	if err != nil {
		return nil, &net.OpError{Op: "dial", Net: network, Err: err}
	}
	return d.raceAddresses(ctx, network, shuffleAddresses(addresses), port)
}

// resolveHost returns at least one address. TLS protects the callers from a stale one.
func (d *dialer) resolveHost(ctx context.Context, host string) ([]net.IPAddr, error) {
	var staleResultTimer <-chan time.Time
	if _, hasResult := d.results.Load(host); hasResult {
		staleResultTimer = time.After(staleResultDelay)
	}
	var err error
	select {
	case lookup := <-d.lookups.DoChan(host, func() (any, error) { return nil, d.updateResult(host) }):
		err = lookup.Err
	case <-staleResultTimer:
	case <-ctx.Done():
		return nil, fmt.Errorf("lookup %s: %w", host, ctx.Err())
	}
	if addresses, found := d.results.Load(host); found {
		return addresses.([]net.IPAddr), nil
	}
	if err == nil {
		err = fmt.Errorf("lookup %s: no address", host)
	}
	return nil, err
}

func (d *dialer) updateResult(host string) error {
	ctx, cancel := context.WithTimeout(context.Background(), maxDuration)
	defer cancel()
	addresses, err := d.lookUpHost(ctx, host)
	if len(addresses) > 0 {
		d.results.Store(host, addresses)
	} else if failure, ok := errors.AsType[*net.DNSError](err); ok && failure.IsNotFound {
		d.results.Delete(host)
	}
	return err
}

// shuffleAddresses returns a random order that starts in the address family of addresses[0]. A repeated dial thus
// also passes an address that completes the TCP handshake and then stays silent.
func shuffleAddresses(addresses []net.IPAddr) []net.IPAddr {
	shuffled := slices.Clone(addresses)
	swap := reflect.Swapper(shuffled)
	rand.Shuffle(len(shuffled), swap)
	prefersIPv6 := addresses[0].IP.To4() == nil
	swap(0, slices.IndexFunc(shuffled, func(address net.IPAddr) bool { return (address.IP.To4() == nil) == prefersIPv6 }))
	return shuffled
}

// raceAddresses returns the first socket that connects, or the first error. It starts the next attempt after
// attemptDelay or a failure.
func (d *dialer) raceAddresses(ctx context.Context, network string, addresses []net.IPAddr, port string) (net.Conn, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	type attempt struct {
		socket net.Conn
		err    error
	}
	attempts, returned := make(chan attempt), make(chan struct{})
	defer close(returned)
	var firstError error
	for pendingCount := 0; pendingCount > 0 || len(addresses) > 0; {
		var nextAttemptTimer <-chan time.Time
		if len(addresses) > 0 {
			go func(address string) {
				socket, err := d.connect(ctx, network, address)
				select {
				case attempts <- attempt{socket, err}:
				case <-returned:
					if err == nil {
						_ = socket.Close()
					}
				}
			}(net.JoinHostPort(addresses[0].String(), port))
			addresses, pendingCount, nextAttemptTimer = addresses[1:], pendingCount+1, time.After(attemptDelay)
		}
		select {
		case <-nextAttemptTimer:
		case result := <-attempts:
			if result.err == nil {
				return result.socket, nil
			}
			if pendingCount--; firstError == nil {
				firstError = result.err
			}
		}
	}
	return nil, firstError
}
