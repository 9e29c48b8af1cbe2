package peer

import (
	"fmt"
	"sync"
	"time"
)

// replacementHoldDuration is how long a silent machine keeps an older one out. It exceeds a restart. After it, the
// older machine may serve, because it may have the last copy of some data.
const replacementHoldDuration = 30 * time.Second

// registeredHoldDuration is how long a silent machine at the registered address keeps out one of the same generation
// whose address sorts later. It spans several keepalives.
const registeredHoldDuration = 10 * keepaliveInterval

// machine tells apart the processes that claim one node ID.
type machine struct {
	address string
	// generation is the latest argument of the peer's SetGeneration, or 0.
	generation uint64
}

// machineRegistry holds the machine that each node ID last had.
type machineRegistry struct {
	// getRegisteredAddress is Config.GetRegisteredAddress.
	getRegisteredAddress func(NodeID) string

	mutex   sync.Mutex
	entries map[NodeID]machineContact
}

type machineContact struct {
	machine
	contactTime time.Time
}

// SetGeneration declares how recent this node's data directory is. While two machines run with one node ID, their
// peers refuse the one with the lower generation. Otherwise each connection could reach either.
func (t *Transport) SetGeneration(generation uint64) { t.generation.Store(generation) }

// recordContact returns an error instead if a newer machine has the ID node.
func (r *machineRegistry) recordContact(node NodeID, remote machine) error {
	if remote.generation == 0 {
		return nil
	}
	var registeredAddress string
	if r.getRegisteredAddress != nil {
		registeredAddress = r.getRegisteredAddress(node)
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	last := r.entries[node]
	if time.Since(last.contactTime) < computeHoldDuration(last.machine, remote, registeredAddress) {
		return fmt.Errorf("%w: node %d at %s has been replaced by the machine at %s; stop it",
			errIncompatiblePeer, node, remote.address, last.address)
	}
	if r.entries == nil {
		r.entries = map[NodeID]machineContact{}
	}
	r.entries[node] = machineContact{remote, time.Now()}
	return nil
}

// computeHoldDuration returns how long last must be silent before remote is accepted. Copies of one volume snapshot
// have equal generations. All peers then prefer registeredAddress, and otherwise the address that sorts last.
func computeHoldDuration(last, remote machine, registeredAddress string) time.Duration {
	switch {
	case remote.address == last.address, remote.generation > last.generation:
		return 0
	case remote.generation < last.generation:
		return replacementHoldDuration
	case remote.address == registeredAddress:
		return 0
	case remote.address < last.address:
		return replacementHoldDuration
	case last.address == registeredAddress:
		return registeredHoldDuration
	}
	return 0
}

// checkMachine fails a connection that was established before its peer's replacement was first heard.
func (c *connection) checkMachine() {
	if !c.hasReceived.Load() {
		return
	}
	err := c.transport.machines.recordContact(c.node, c.machine)
	if err != nil {
		c.fail(err)
	}
}
