package transport

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"sync"
	"time"

	"korvel.example/korvel/internal/cluster/traffic"
	"korvel.example/korvel/internal/platform/backoff"
)

const (
	defaultRebalancePeriod = 2 * time.Minute
	// The other nodes are short of capacity until a client returns, so its period starts at minReturnPeriod.
	// It grows by an eighth with each attempt, and doubles after a refusal, which has cost a busy node a connection.
	minReturnPeriod = 3 * time.Second
	// A client stays on another node for at least this fraction of the period.
	minRebalanceDivisor = 8
	// A connection that ends after minStableUptime starts a new series of failures.
	minStableUptime = time.Second
	// Once all its nodes have failed, a client makes two dials and then waits for this fraction of the outage so far,
	// within these bounds. During an urgent call it waits for at most maxUrgentRedialDelay.
	redialDivisor                  = 8
	minRedialDelay, maxRedialDelay = 40 * time.Millisecond, 4 * time.Second
	maxUrgentRedialDelay           = 250 * time.Millisecond
)

var errConnectionUnused = errors.New("the client uses another connection")

// connector chooses the node of a Client. One goroutine uses it.
type connector struct {
	client  *Client
	nodes   *dialer
	readers sync.WaitGroup

	readTimeout                 time.Duration
	failureCount, isolatedCount int
	returnPeriod                time.Duration
	// outageStartTime is that of the first of failureCount failures.
	outageStartTime time.Time
	restart         restartDetector
	// homeRoundEnd is zero until a node that is no home has accepted a TCP connection. It is then the
	// dialer.failedDialCount at which a further round of dials to the homes has failed.
	homeRoundEnd int
	congestion   congestionDetector
	// nearestHome is nil until startNearestHomeSearch has started one.
	nearestHome chan string
}

func newConnector(client *Client) *connector {
	nodes := newDialer(client.config)
	client.preferredAddress.Store(new(nodes.preferredAddress))
	return &connector{client: client, nodes: nodes, readTimeout: minReadTimeout, returnPeriod: minReturnPeriod}
}

// maintainConnection runs until the Client is closed.
func (c *connector) maintainConnection() {
	defer close(c.client.stopped)
	defer c.readers.Wait()
	for ; c.client.ctx.Err() == nil; c.client.waitForSession() {
		conn, isOpen := c.connectWhenAdmitted(func() bool { return true })
		if isOpen {
			conn = c.useConnection(conn)
		}
		if conn.getUptime() >= minStableUptime {
			c.nodes.resumeAfter(conn.address)
		}
		c.recordFailure(conn)
		c.restart.recordFailure(conn, c.nodes, time.Since(c.outageStartTime))
		c.client.setConnection(nil, fmt.Errorf("node %s: %w", conn.address, context.Cause(conn.ctx)))
		isRoundComplete := conn.address != c.nodes.preferredAddress || len(c.nodes.addresses) == 1
		if c.nodes.failedDialCount >= len(c.nodes.addresses) {
			c.client.reportOutage()
		}
		if c.failureCount >= len(c.nodes.addresses) && isRoundComplete || c.awaitsPreferredNode() {
			delay := min(max(time.Since(c.outageStartTime)/redialDivisor, minRedialDelay), maxRedialDelay)
			c.waitBeforeDial(delay - backoff.DrawJitter(delay/2))
			c.nodes.resumeAfter(conn.address) // After an outage of all nodes, the client needs no second move.
		}
		c.selectNextNodes()
	}
}

// waitBeforeDial ends early during an urgent call, for which the nodes reserve capacity.
func (c *connector) waitBeforeDial(delay time.Duration) {
	for startTime := time.Now(); ; {
		if c.client.urgentCallCount.Load() > 0 {
			delay = min(delay, maxUrgentRedialDelay)
		}
		select {
		case <-c.client.urgentCallStarted:
		case <-backoff.StartTimer(delay - time.Since(startTime)):
			return
		case <-c.client.ctx.Done():
			return
		}
	}
}

// connectWhenAdmitted dials the next node, and again at each time that a busy node names, while isNeeded returns
// true. Such a refusal is no failure. After two by one node, it continues with the next home.
func (c *connector) connectWhenAdmitted(isNeeded func() bool) (_ *connection, isOpen bool) {
	for refusalCount := 1; ; refusalCount++ {
		conn := c.newConnection()
		conn.expectsBusyNode = refusalCount > 1 || c.failureCount > len(c.nodes.addresses)
		if c.openConnection(conn, c.selectDialer()) {
			return conn, true
		}
		refusal, isRefusal := errors.AsType[*connectionRefusal](context.Cause(conn.ctx))
		if !isRefusal || refusal.retryDelay == 0 {
			return conn, false
		}
		c.waitBeforeDial(refusal.retryDelay)
		if !isNeeded() {
			return conn, false
		}
		if refusalCount%2 == 1 {
			c.nodes.resumeAt(conn.address)
		} else {
			c.nodes.skipToHome()
		}
	}
}

func (c *connector) newConnection() *connection {
	conn := newConnection(c.client.ctx)
	conn.minIsolatedUptime = computeMinIsolatedUptime(c.isolatedCount, len(c.nodes.addresses)+len(c.nodes.otherAddresses))
	conn.health.congestion, conn.isUrgent = &c.congestion, c.client.isUrgent
	return conn
}

// openConnection connects conn to the next of nodes and starts serving it. If it returns false, conn has ended.
func (c *connector) openConnection(conn *connection, nodes *dialer) bool {
	readTimeout, startTime := c.readTimeout, time.Now()
	if conn.open(c.client, nodes, readTimeout) != nil {
		c.client.reportEnd(conn)
		return false
	} else if conn.expectsBusyNode {
		conn.health.busyOpenDuration = time.Since(startTime)
	}
	conn.startHealthChecks(readTimeout)
	c.readers.Go(func() {
		conn.run(c.client)
		c.client.reportEnd(conn)
	})
	return true
}

// useConnection publishes conn and then each successor. It returns the one that ended without a successor.
func (c *connector) useConnection(conn *connection) *connection {
	for {
		c.client.setConnection(conn, nil)
		successor := c.waitForSuccessor(conn)
		if successor == nil {
			return conn
		}
		conn = successor
	}
}

// waitForSuccessor returns an open connection that is to replace conn, or nil once conn has ended.
func (c *connector) waitForSuccessor(conn *connection) (successor *connection) {
	var redirection, postponedRebalance <-chan time.Time
	for rebalance := c.scheduleRebalance(conn); successor == nil; {
		select {
		case <-conn.ctx.Done():
			return nil
		case <-conn.suspected:
			successor = c.replaceSilentNode(conn)
		case <-conn.moveRequested:
			successor = c.leaveSlowNode(conn)
		case homes := <-conn.homes:
			if c.client.countSessions() == 1 && c.adoptHomes(homes, conn) {
				redirection, rebalance = c.scheduleRedirection(conn), nil
			}
			c.startNearestHomeSearch(conn)
		case address := <-c.nearestHome:
			if c.preferHome(address) {
				redirection, rebalance = c.scheduleRedirection(conn), nil
			}
		case <-redirection:
			successor, redirection = c.followRedirection(conn)
			if redirection == nil {
				rebalance = c.scheduleRebalance(conn)
			}
		case <-rebalance:
			if rebalance != postponedRebalance && c.congestion.isCongested(traffic.ReadClock()) {
				postponedRebalance = c.postponeRebalance()
				rebalance = postponedRebalance
				continue
			}
			successor, rebalance = c.moveToNode(conn, c.nodes.preferredAddress), c.scheduleRebalance(conn)
		}
	}
	return successor
}

// replaceSilentNode ends conn before its read timeout if another node completes a handshake while
// conn stays silent, which shows that the client's own link is not the cause.
func (c *connector) replaceSilentNode(conn *connection) *connection {
	if len(c.nodes.addresses) == 1 || !conn.health.isSuspect.Load() {
		return nil
	}
	c.nodes.resumeAfter(conn.address)
	isNeeded := func() bool { return conn.health.isSuspect.Load() || conn.ctx.Err() != nil }
	for range len(c.nodes.addresses) - 1 {
		successor, isOpen := c.connectWhenAdmitted(isNeeded)
		if isOpen && isNeeded() {
			conn.cancel(errNodeSilent)
			c.recordFailure(conn)
			return successor
		}
		successor.cancel(errConnectionUnused)
		if !conn.health.isSuspect.Load() || conn.ctx.Err() != nil {
			break
		}
	}
	return nil
}

// leaveSlowNode tries up to maxSkippedNodes others. It returns nil if none has capacity.
func (c *connector) leaveSlowNode(conn *connection) *connection {
	others := slices.DeleteFunc(slices.Clone(c.nodes.addresses), func(address string) bool { return address == conn.address })
	rand.Shuffle(len(others), reflect.Swapper(others))
	for _, address := range others[:min(len(others), maxSkippedNodes)] {
		if successor := c.moveToNode(conn, address); successor != nil {
			return successor
		}
	}
	return nil
}

// scheduleRebalance returns nil if conn is to the preferred node.
func (c *connector) scheduleRebalance(conn *connection) <-chan time.Time {
	if conn.address == c.nodes.preferredAddress {
		c.returnPeriod = minReturnPeriod
		return nil
	}
	period := min(c.client.getRebalancePeriod(), c.returnPeriod)
	c.returnPeriod = period + period/8
	return time.After(period - backoff.DrawJitter(period-period/minRebalanceDivisor))
}

// postponeRebalance keeps an optional handshake off a congested link. The delay is bounded, because late pings may
// instead come from a saturated node, which the move would relieve.
func (c *connector) postponeRebalance() <-chan time.Time {
	maxDelay := c.client.getRebalancePeriod() / 2
	return time.After(maxDelay - backoff.DrawJitter(maxDelay/2))
}

func (c *Client) getRebalancePeriod() time.Duration {
	return cmp.Or(max(0, c.config.RebalancePeriod), defaultRebalancePeriod)
}

// moveToNode returns nil, and leaves conn as it is, unless the node at address has spare capacity and
// authenticates a session, for which it needs a lease and a shard's leader.
func (c *connector) moveToNode(conn *connection, address string) *connection {
	session := c.client.getAnySession()
	if session == nil {
		return nil
	}
	successor := c.newConnection()
	successor.isOptional = true
	ctx, cancel := context.WithTimeout(conn.ctx, 2*c.readTimeout)
	defer cancel()
	keepSuccessor := context.AfterFunc(ctx, func() { successor.cancel(errConnectionUnused) })
	if !c.openConnection(successor, c.nodes.selectNode(address)) {
		_, isRefusal := errors.AsType[*connectionRefusal](context.Cause(successor.ctx))
		if isRefusal && address == c.nodes.preferredAddress {
			c.returnPeriod *= 2
		}
		return nil
	}
	if _, refusal := session.transmit(ctx, successor, session.buildAuthentication(successor), 0); refusal != nil || !keepSuccessor() {
		return nil
	}
	c.client.endPushes(conn)
	go conn.closeWhenAnswered()
	return successor
}

// recordFailure adapts the timeouts of the next connection to the cause for which conn ended.
func (c *connector) recordFailure(conn *connection) {
	uptime := conn.getUptime()
	if uptime >= minStableUptime {
		c.failureCount, c.isolatedCount = 0, 0
	}
	if uptime > 2*maxReadTimeout {
		c.readTimeout = minReadTimeout
	}
	if c.failureCount == 0 {
		c.outageStartTime = time.Now()
	}
	c.failureCount++
	switch err := context.Cause(conn.ctx); {
	case errors.Is(err, errReadTimeout):
		// The cause may be a slow link instead of a failed node.
		c.readTimeout = min(c.readTimeout*3/2, maxReadTimeout)
	case errors.Is(err, errNodeIsolated):
		c.isolatedCount++
	}
}
