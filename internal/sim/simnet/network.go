// Package simnet is a TCP network in memory, for a testing/synctest bubble.
//
// A host has three FIFO queues: outgoing bytes, incoming bytes and its processors. Each direction of a
// connection has one segment in the queues of its two hosts at a time, so their delay grows with the number
// of busy connections, and nothing is dropped. Latency and jitter follow the queues. A blocked link delivers
// its bytes once it is unblocked.
//
// Computation takes no virtual time, so a host is charged for it by its traffic: see Costs.
package simnet

import (
	"cmp"
	"math/rand/v2"
	"sync"
	"time"
)

// resolution is the grid of all arrivals. Events of one instant run in parallel.
const resolution = 250 * time.Microsecond

// Network connects hosts. All types of the package are safe for concurrent use.
type Network struct {
	// mutex guards all state of the package.
	mutex     sync.Mutex
	random    *rand.Rand
	isBlocked map[[2]*Host]bool
	// listeners holds the latest listener of each address, even if it is closed.
	listeners map[string]*listener
	// suspended holds the streams that wait for the end of a fault.
	suspended map[*stream]struct{}
	dialCount int
}

// NewNetwork returns a network that draws its jitter from seed.
func NewNetwork(seed uint64) *Network {
	return &Network{
		random: rand.New(rand.NewPCG(seed, 0)), isBlocked: map[[2]*Host]bool{},
		listeners: map[string]*listener{}, suspended: map[*stream]struct{}{},
	}
}

// SetBlocked stops or resumes the bytes that from sends to to.
func (n *Network) SetBlocked(from, to *Host, isBlocked bool) {
	n.changeFaults(func() { n.isBlocked[[2]*Host{from, to}] = isBlocked })
}

func (n *Network) changeFaults(change func()) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	change()
	suspended := n.suspended
	n.suspended = map[*stream]struct{}{}
	for s := range suspended {
		s.transmitSegments()
		s.readable.Broadcast()
	}
	for _, l := range n.listeners {
		l.changed.Broadcast()
	}
}

func (n *Network) isReachable(from, to *Host) bool {
	return !to.isOff && !n.isBlocked[[2]*Host{cmp.Or(from.config.Side, from), cmp.Or(to.config.Side, to)}]
}

func roundUp(t time.Time) time.Time { return t.Add(resolution - 1).Truncate(resolution) }
