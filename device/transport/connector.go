package transport

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"korvel.example/korvel/internal/backoff"
)

const (
	defaultRebalancePeriod = 2 * time.Minute
	// The other nodes are short of capacity until a client returns, so its period starts at minReturnPeriod.
	// It grows by an eighth with each attempt, and fourfold if the node refuses a completed handshake again.
	// The first refusal resets it, because a node that has just returned needs a moment to reach its peers.
	minReturnPeriod = 3 * time.Second
	// A client stays on another node for at least this fraction of the period.
	minRebalanceDivisor = 8
	// A connection that ends after minStableUptime starts a new series of failures.
	minStableUptime = time.Second
)

var errConnectionUnused = errors.New("the client uses another connection")

// connector chooses the node of a Client. One goroutine uses it.
type connector struct {
	client  *Client
	nodes   *dialer
	readers sync.WaitGroup

	readTimeout                 time.Duration
	minUnavailableUptime        time.Duration
	failureCount, isolatedCount int
	returnPeriod                time.Duration
	wasReturnRefused            bool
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
		conn := c.newConnection()
		if c.openConnection(conn, c.nodes) {
			conn = c.useConnection(conn)
		}
		if conn.getUptime() >= minStableUptime {
			c.nodes.resumeAfter(conn.address)
		}
		c.recordFailure(conn)
		c.client.setConnection(nil, fmt.Errorf("node %s: %w", conn.address, context.Cause(conn.ctx)))
		if c.failureCount >= len(c.nodes.addresses) {
			waitBeforeRetry(c.client.ctx, nil, c.failureCount/len(c.nodes.addresses))
		}
		// Homes that are busy with the other clients of a lost zone get two rounds, unless they cannot be dialled.
		if c.failureCount > 2*len(c.nodes.addresses) || c.nodes.failedDialCount > len(c.nodes.addresses) {
			c.nodes.includeOtherNodes()
		}
	}
}

func (c *connector) newConnection() *connection {
	conn := newConnection(c.client.ctx)
	conn.minIsolatedUptime = computeMinIsolatedUptime(c.isolatedCount, len(c.nodes.addresses)+len(c.nodes.otherAddresses))
	conn.minUnavailableUptime = c.minUnavailableUptime
	return conn
}

// openConnection connects conn to the next of nodes and starts serving it. If it returns false, conn has ended.
func (c *connector) openConnection(conn *connection, nodes *dialer) bool {
	readTimeout := c.readTimeout
	if conn.open(c.client.config, nodes, readTimeout) != nil {
		return false
	}
	conn.startHealthChecks(readTimeout)
	c.readers.Go(func() { conn.run(c.client) })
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
	var redirection <-chan time.Time
	for rebalance := c.scheduleRebalance(conn); successor == nil; {
		select {
		case <-conn.ctx.Done():
			return nil
		case <-conn.suspected:
			successor = c.replaceSilentNode(conn)
		case homes := <-conn.homes:
			if c.client.countSessions() == 1 && c.adoptHomes(homes, conn) {
				redirection, rebalance = c.scheduleRedirection(conn), nil
			}
		case <-redirection:
			successor, redirection = c.followRedirection(conn)
			if redirection == nil {
				rebalance = c.scheduleRebalance(conn)
			}
		case <-rebalance:
			successor, rebalance = c.returnToPreferredNode(conn), c.scheduleRebalance(conn)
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
	for range len(c.nodes.addresses) - 1 {
		successor := c.newConnection()
		isOpen := c.openConnection(successor, c.nodes)
		isSuspect, hasEnded := conn.health.isSuspect.Load(), conn.ctx.Err() != nil
		if isOpen && (isSuspect || hasEnded) {
			conn.cancel(errReadTimeout)
			c.recordFailure(conn)
			return successor
		}
		if successor.cancel(errConnectionUnused); !isSuspect || hasEnded {
			break
		}
	}
	return nil
}

// scheduleRebalance returns nil if conn is to the preferred node.
func (c *connector) scheduleRebalance(conn *connection) <-chan time.Time {
	if conn.address == c.nodes.preferredAddress {
		c.returnPeriod, c.wasReturnRefused = minReturnPeriod, false
		return nil
	}
	period := c.client.config.RebalancePeriod
	if period <= 0 {
		period = defaultRebalancePeriod
	}
	period = min(period, c.returnPeriod)
	c.returnPeriod = period + period/8
	return time.After(period - backoff.DrawJitter(period-period/minRebalanceDivisor))
}

// returnToPreferredNode returns nil, and leaves conn as it is, unless the preferred node
// authenticates a session, for which it needs a lease and a shard's leader.
func (c *connector) returnToPreferredNode(conn *connection) *connection {
	session := c.client.getAnySession()
	if session == nil {
		return nil
	}
	successor := c.newConnection()
	ctx, cancel := context.WithTimeout(conn.ctx, 2*c.readTimeout)
	defer cancel()
	keepSuccessor := context.AfterFunc(ctx, func() { successor.cancel(errConnectionUnused) })
	if !c.openConnection(successor, c.nodes.selectPreferredNode()) {
		if errors.Is(context.Cause(successor.ctx), errNodeIsolated) {
			if c.returnPeriod *= 4; !c.wasReturnRefused {
				c.returnPeriod, c.wasReturnRefused = minReturnPeriod, true
			}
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
		c.readTimeout, c.minUnavailableUptime = minReadTimeout, 0
	}
	c.failureCount++
	switch err := context.Cause(conn.ctx); {
	case errors.Is(err, errReadTimeout):
		// The cause may be a slow link instead of a failed node.
		c.readTimeout = min(c.readTimeout*3/2, maxReadTimeout)
	case errors.Is(err, errNodeIsolated):
		c.isolatedCount++
	case errors.Is(err, errNodeUnavailable):
		// If every node refuses, reconnecting only adds to their load.
		c.minUnavailableUptime = min(2*(c.minUnavailableUptime+unavailableTimeout), maxReadTimeout)
	}
}
