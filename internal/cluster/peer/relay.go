package peer

import (
	"context"
	"maps"
	"math/rand/v2"
	"net"
	"slices"
	"sync"
	"time"
)

// A node that cannot dial a peer connects to it through a tunnel at a third node, the relay. The relay only copies
// bytes, so authentication, ordering and liveness remain end to end. See journal/bugs/cut-link-stalls-revocations.md.

const (
	// routeCheckInterval separates a path's searches for a relay, and its attempts to do without one.
	routeCheckInterval = time.Second
	// maxRelayCandidates is the number of nodes that one search tries at once.
	maxRelayCandidates = 3
	// relayExclusionDuration is how long a node is no candidate after a connection to it has failed.
	relayExclusionDuration = 5 * time.Second
	// tunnelIdleTimeout exceeds the time after which either end closes an idle connection.
	tunnelIdleTimeout = 3 * idleTicks * monitorInterval
	tunnelBufferBytes = 64 << 10
)

// routeState selects how a path's connections are dialled. Transport.mutex guards it.
type routeState struct {
	relay NodeID // 0 for a direct connection
	// failureTime is when a dial last failed or a connection last timed out.
	failureTime time.Time
	// checkTime is when the latest check ended.
	checkTime  time.Time
	isChecking bool
}

// tunnel is a connection to a relay, which forwards its bytes to and from another node.
type tunnel struct{ *secureSocket }

func (t tunnel) Write(data []byte) (int, error) {
	if err := t.writeAll(data); err != nil {
		return 0, err
	}
	return len(data), nil
}

func (t tunnel) Close() error { return t.raw.Close() }

// IsRelayed reports whether this node reaches node only through another one.
func (t *Transport) IsRelayed(node NodeID) bool {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	p := t.paths[node]
	return p != nil && p.route.relay != 0
}

// recordRouteFailure starts a search for a relay, unless the path has left failedRelay since the connection was dialled.
func (t *Transport) recordRouteFailure(p *path, failedRelay NodeID) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if p.route.relay == failedRelay {
		p.route.relay, p.route.failureTime = 0, time.Now()
	}
}

func (t *Transport) startRouteChecks() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, p := range t.paths {
		route := p.route
		isWorking := route.relay == 0 && !route.failureTime.After(route.checkTime)
		if isWorking || route.isChecking || time.Since(route.checkTime) < routeCheckInterval {
			continue
		}
		p.route.isChecking = true
		t.goroutines.Go(func() {
			t.checkRoute(p, route.relay)
			t.mutex.Lock()
			defer t.mutex.Unlock()
			p.route.isChecking, p.route.checkTime = false, time.Now()
		})
	}
}

// checkRoute selects a relay only if a direct dial fails after a tunnel has worked, which a peer's restart cannot cause.
func (t *Transport) checkRoute(p *path, currentRelay NodeID) {
	if currentRelay != 0 {
		if t.canDial(p.node, 0) {
			t.config.Logger.Info("the direct link to a peer works again", "node", p.node)
			t.changeRoute(p, 0)
		}
	} else if relay := t.findRelay(p.node); relay != 0 && !t.canDial(p.node, 0) {
		t.config.Logger.Warn("a peer is reachable only through another node", "node", p.node, "relay", relay)
		t.changeRoute(p, relay)
	}
}

func (t *Transport) canDial(node, relay NodeID) bool {
	socket, err := t.dialPeer(node, relay, connectionPurpose{Lane: LaneControl})
	if err == nil {
		socket.abort()
	}
	return err == nil
}

// findRelay returns the first of some random nodes through which node answers, or 0.
func (t *Transport) findRelay(node NodeID) NodeID {
	candidates := t.sampleRelayCandidates(node)
	results := make(chan NodeID, len(candidates))
	for _, candidate := range candidates {
		t.goroutines.Go(func() {
			if !t.canDial(node, candidate) {
				candidate = 0
			}
			results <- candidate
		})
	}
	for range candidates {
		if relay := <-results; relay != 0 {
			return relay
		}
	}
	return 0
}

func (t *Transport) sampleRelayCandidates(destination NodeID) []NodeID {
	t.mutex.RLock()
	nodes := slices.DeleteFunc(slices.Collect(maps.Keys(t.paths)), func(node NodeID) bool {
		route := t.paths[node].route
		return node == destination || route.relay != 0 || time.Since(route.failureTime) < relayExclusionDuration
	})
	t.mutex.RUnlock()
	// An operator's client has a path but no address.
	nodes = slices.DeleteFunc(nodes, func(node NodeID) bool { return len(t.config.ListAddresses(node, "")) == 0 })
	rand.Shuffle(len(nodes), func(i, j int) { nodes[i], nodes[j] = nodes[j], nodes[i] })
	return nodes[:min(len(nodes), maxRelayCandidates)]
}

// changeRoute makes later dials use relay, and retires the connections of the previous route.
func (t *Transport) changeRoute(p *path, relay NodeID) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	p.route.relay = relay
	for lane := range laneCount {
		if c := t.outbound[destination{p.node, lane}]; c != nil {
			c.isRetired.Store(c.relay != relay)
		}
	}
}

// serveTunnel copies bytes between source and the peer port of node, until either connection ends.
func (t *Transport) serveTunnel(source tunnel, node NodeID) {
	defer source.abort()
	var target net.Conn
	err := t.tryNextAddress(node, func(address string) (err error) {
		target, err = t.dialTCP(address)
		return err
	})
	if err != nil {
		t.logRefusal(err, "node", node)
		return
	}
	ctx, cancel := context.WithCancel(t.ctx)
	defer cancel()
	idleTimer := time.AfterFunc(tunnelIdleTimeout, cancel)
	defer idleTimer.Stop()
	copyBytes := func(to, from net.Conn) {
		defer cancel()
		for buffer := make([]byte, tunnelBufferBytes); ; {
			count, readErr := from.Read(buffer)
			_, writeErr := to.Write(buffer[:count])
			if readErr != nil || writeErr != nil {
				return
			}
			idleTimer.Reset(tunnelIdleTimeout)
			t.sentBytes.Add(uint64(count))
			t.unlimitedBytes.Add(uint64(count))
		}
	}
	var copies sync.WaitGroup
	copies.Go(func() { copyBytes(target, source) })
	copies.Go(func() { copyBytes(source, target) })
	<-ctx.Done()
	source.abort()
	_ = target.Close()
	copies.Wait()
}
