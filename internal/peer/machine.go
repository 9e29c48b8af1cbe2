package peer

import (
	"cmp"
	"fmt"
	"sync"
	"time"
)

// replacementHoldDuration is how long a silent machine keeps an older one out. It exceeds a restart. After it, the
// older machine may serve, because it may have the last copy of some data.
const replacementHoldDuration = 30 * time.Second

// machine tells apart the processes that claim one node ID.
type machine struct {
	address string
	// generation is the latest argument of the peer's SetGeneration, or 0.
	generation uint64
}

// machineRegistry holds the machine that each node ID last had.
type machineRegistry struct {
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
	r.mutex.Lock()
	defer r.mutex.Unlock()
	last := r.entries[node]
	// Copies of one volume snapshot have equal generations. All peers then choose by address.
	isOlder := cmp.Or(cmp.Compare(remote.generation, last.generation), cmp.Compare(remote.address, last.address)) < 0
	if isOlder && remote.address != last.address && time.Since(last.contactTime) < replacementHoldDuration {
		return fmt.Errorf("%w: node %d at %s has been replaced by the machine at %s; stop it",
			errIncompatiblePeer, node, remote.address, last.address)
	}
	if r.entries == nil {
		r.entries = map[NodeID]machineContact{}
	}
	r.entries[node] = machineContact{remote, time.Now()}
	return nil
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
