package transport

import (
	"context"
	"math/rand/v2"
	"reflect"
	"slices"
	"time"

	"korvel.example/korvel/internal/platform/backoff"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

// A client that a node directs elsewhere moves within this fraction of the rebalance period.
const redirectionDivisor = 20

// GetPreferredAddress returns the address of the node that the client uses when it can. That is one of its
// user's home gateways once a node has named them. An application that saves it for Config.PreferredAddress
// resumes fastest at its next start.
func (c *Client) GetPreferredAddress() string { return *c.preferredAddress.Load() }

// offerHomes passes AuthenticateResponse.home_addresses to the connector.
func (c *connection) offerHomes(addresses []string) {
	if len(addresses) > 0 {
		select {
		case c.homes <- addresses:
		default:
		}
	}
}

// selectNextNodes follows each failure. A node that is no home must first read all groups of the user, so the homes get
// two rounds unless they cannot be dialled. Another node then gets one attempt, and only if the homes have failed again
// after such a node was reached: until then the cause may be the client's own link. A revocation skips that check,
// and then cycles through all nodes. See journal/recovery.md.
func (c *connector) selectNextNodes() {
	nodes, roundEnd := c.nodes, c.homeRoundEnd
	c.homeRoundEnd = 0
	if c.client.isUrgent() && c.failureCount > 1 && len(nodes.otherAddresses) == 0 {
		return
	}
	nodes.excludeOtherNodes()
	switch homeCount := len(nodes.addresses); {
	case len(nodes.otherAddresses) == 0, c.failureCount < 2*homeCount && nodes.failedDialCount < homeCount:
	case c.client.isUrgent(), roundEnd > 0 && (nodes.failedDialCount == 0 || nodes.failedDialCount >= roundEnd):
		nodes.includeOtherNodes()
	case roundEnd > 0:
		c.homeRoundEnd = roundEnd
	case c.probeOtherNodes():
		c.homeRoundEnd = nodes.failedDialCount + homeCount
	}
}

// probeOtherNodes reports whether a node that is no home accepts a TCP connection within probeTimeout.
func (c *connector) probeOtherNodes() bool {
	ctx, cancel := context.WithTimeout(c.client.ctx, probeTimeout)
	defer cancel()
	dialed := newDialer(Config{Addresses: c.nodes.otherAddresses, DialContext: c.nodes.dialContext}).dialNextNode(ctx)
	if dialed.err == nil {
		_ = dialed.socket.Close()
	}
	return dialed.err == nil
}

// excludeOtherNodes reverses includeOtherNodes, unless d knows no homes. The order of the other nodes changes.
func (d *dialer) excludeOtherNodes() {
	if len(d.homes) == 0 || len(d.otherAddresses) > 0 {
		return
	}
	d.skipToHome()
	nextAddress := d.addresses[d.nextIndex]
	isHome := func(address string) bool { return slices.Contains(d.homes, address) }
	d.otherAddresses = slices.DeleteFunc(slices.Clone(d.addresses), isHome)
	rand.Shuffle(len(d.otherAddresses), reflect.Swapper(d.otherAddresses))
	d.addresses = slices.DeleteFunc(d.addresses, func(address string) bool { return !isHome(address) })
	d.resumeAt(nextAddress)
}

// includeOtherNodes makes d dial the nodes that are no homes next.
func (d *dialer) includeOtherNodes() {
	d.addresses, d.otherAddresses = slices.Insert(d.addresses, d.nextIndex, d.otherAddresses...), nil
}

// skipToHome makes the next dial start with a home, if d has dialled other nodes since it was told of one.
func (d *dialer) skipToHome() {
	for offset := range d.addresses {
		if index := (d.nextIndex + offset) % len(d.addresses); slices.Contains(d.homes, d.addresses[index]) {
			d.nextIndex = index
			return
		}
	}
}

// adoptHomes makes d dial only the known ones of homes, because any other node must first read all groups of the
// user. It reports whether the preferred address changed.
func (d *dialer) adoptHomes(homes []string, currentAddress string) (isChanged bool) {
	d.includeOtherNodes()
	d.homes = nil
	if currentAddress != d.preferredAddress { // The first is near a node that only a failure led to.
		homes = slices.Clone(homes)
		rand.Shuffle(len(homes), reflect.Swapper(homes))
	}
	index := slices.IndexFunc(homes, func(address string) bool { return slices.Contains(d.addresses, address) })
	// A node names the home in its own zone first, so a displaced client that followed it would never return.
	isChanged = index >= 0 && currentAddress == d.preferredAddress && !slices.Contains(homes, d.preferredAddress)
	if isChanged {
		d.preferredAddress = homes[index]
	}
	isOther := func(address string) bool { return address != d.preferredAddress && !slices.Contains(homes, address) }
	if kept := slices.DeleteFunc(slices.Clone(d.addresses), isOther); len(kept) > 1 {
		d.homes = kept
		d.excludeOtherNodes()
	}
	d.nextIndex = (slices.Index(d.addresses, currentAddress) + 1) % len(d.addresses)
	return isChanged
}

// scheduleRedirection returns nil if conn is to the preferred node.
func (c *connector) scheduleRedirection(conn *connection) <-chan time.Time {
	if conn.address == c.nodes.preferredAddress {
		return nil
	}
	maxDelay := c.client.getRebalancePeriod() / redirectionDivisor
	return time.After(maxDelay - backoff.DrawJitter(maxDelay*5/6))
}

func (c *connector) adoptHomes(homes []string, conn *connection) (isChanged bool) {
	isChanged = c.nodes.adoptHomes(homes, conn.address)
	c.client.preferredAddress.Store(new(c.nodes.preferredAddress))
	return isChanged
}

// followRedirection waits during a revocation, which a move would slow. It waits for no other call, because a client
// of an overloaded node always has one in flight.
func (c *connector) followRedirection(conn *connection) (successor *connection, retry <-chan time.Time) {
	switch {
	case c.client.countSessions() > 1:
		c.nodes.preferredAddress = conn.address
		c.adoptHomes(nil, conn)
		return nil, nil
	case conn.hasPendingRequests() && c.client.isUrgent():
		return nil, c.scheduleRedirection(conn)
	}
	return c.moveToNode(conn, c.nodes.preferredAddress), nil
}

// endPushes keeps the node of a replaced connection from spending its link on pushes that are ignored.
func (c *Client) endPushes(conn *connection) {
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	for id := range c.sessions {
		body := &korvelv1.Request_Subscribe{Subscribe: &korvelv1.SubscribeRequest{EndPushes: true}}
		conn.enqueue(conn.ctx, &korvelv1.Request{SessionId: id, Body: body}, callOptions{hasPriority: true})
	}
}
