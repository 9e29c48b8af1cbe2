package transport

import (
	"context"
	"errors"
	"math/rand/v2"
	"net"
	"slices"
	"time"

	"korvel.example/korvel/internal/platform/backoff"
)

// hedgeDelay is how long a TCP dial runs before the next address is dialled too.
const hedgeDelay = 300 * time.Millisecond

var errNodesRestarting = errors.New("the node is reachable again, and the client waits for its preferred node")

// dialer cycles through the nodes in an order of its own, so the clients of a lost node spread over
// all the others.
type dialer struct {
	dialContext func(ctx context.Context, network, address string) (net.Conn, error)
	// addresses are only the user's homes while otherAddresses has the remaining nodes.
	addresses, otherAddresses []string
	homes                     []string
	nextIndex                 int
	// failedDialCount counts the TCP dials since the last that succeeded.
	failedDialCount int
	// preferredAddress is the first that is dialled.
	preferredAddress string
	// expectsRestart makes a dial that reaches another node than the preferred one fail with errNodesRestarting.
	expectsRestart bool
}

type dialResult struct {
	address  string
	socket   net.Conn
	duration time.Duration
	err      error
}

func newDialer(config Config) *dialer {
	d := &dialer{dialContext: config.DialContext, addresses: slices.Compact(slices.Sorted(slices.Values(config.Addresses)))}
	if d.dialContext == nil {
		d.dialContext = dialByEnvironment
	}
	rand.Shuffle(len(d.addresses), func(i, j int) { d.addresses[i], d.addresses[j] = d.addresses[j], d.addresses[i] })
	if d.nextIndex = max(0, slices.Index(d.addresses, config.PreferredAddress)); len(d.addresses) > 0 {
		d.preferredAddress = d.addresses[d.nextIndex]
	}
	return d
}

// selectNode returns a dialer of address alone.
func (d *dialer) selectNode(address string) *dialer {
	return newDialer(Config{Addresses: []string{address}, DialContext: d.dialContext})
}

// resumeAt makes the next dial start with address.
func (d *dialer) resumeAt(address string) { d.nextIndex = slices.Index(d.addresses, address) }

// resumeAfter makes the next dial start with the preferred address, unless that is failedAddress. The
// other addresses keep their order, so each is reached however many fail.
func (d *dialer) resumeAfter(failedAddress string) {
	if failedAddress != d.preferredAddress {
		d.addresses = slices.DeleteFunc(d.addresses, func(address string) bool { return address == d.preferredAddress })
		d.addresses = slices.Insert(d.addresses, slices.Index(d.addresses, failedAddress)+1, d.preferredAddress)
	}
	d.nextIndex = (slices.Index(d.addresses, failedAddress) + 1) % len(d.addresses)
}

// dialNextNode returns the first socket that connects, or the last failure. Only the TCP handshake
// is hedged, because it costs a busy node almost nothing.
func (d *dialer) dialNextNode(ctx context.Context) dialResult {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	results := make(chan dialResult, len(d.addresses))
	startedCount, pendingCount := 0, 0
	for hedge := backoff.StartTimer(0); ; {
		select {
		case <-hedge:
			d.startDial(ctx, results)
			hedge = nil
			if startedCount, pendingCount = startedCount+1, pendingCount+1; startedCount < len(d.addresses) {
				hedge = time.After(hedgeDelay)
			}
		case result := <-results:
			if pendingCount--; result.err == nil || pendingCount == 0 {
				d.nextIndex = (slices.Index(d.addresses, result.address) + 1) % len(d.addresses)
				d.failedDialCount += startedCount
				if result.err == nil {
					d.failedDialCount = 0
				}
				go closeLateSockets(results, pendingCount)
				if result.err == nil && d.expectsRestart && result.address != d.preferredAddress {
					_ = result.socket.Close()
					result.err = errNodesRestarting
				}
				return result
			}
		}
	}
}

func (d *dialer) startDial(ctx context.Context, results chan<- dialResult) {
	address := d.addresses[d.nextIndex]
	d.nextIndex = (d.nextIndex + 1) % len(d.addresses)
	go func() {
		start := time.Now()
		socket, err := d.dialContext(ctx, "tcp", address)
		results <- dialResult{address, socket, time.Since(start), err}
	}()
}

func closeLateSockets(results <-chan dialResult, count int) {
	for range count {
		if result := <-results; result.err == nil {
			_ = result.socket.Close()
		}
	}
}
