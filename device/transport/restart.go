package transport

import (
	"context"
	"errors"
	"time"
)

// restartDetector keeps a client on its preferred node through a restart of all nodes. The first node to listen again
// would otherwise get all clients, and they would have to move later. See journal/recovery.md.
type restartDetector struct {
	// wasOnPreferred describes the last stable connection. hasLostAllNodes means that each dial of a round has failed since.
	wasOnPreferred, hasLostAllNodes bool
	// Until waitEndTime, only the preferred node is dialled.
	waitEndTime time.Time
}

// recordFailure is called after conn has ended, or failed to open. The wait at most doubles outageDuration.
func (r *restartDetector) recordFailure(conn *connection, nodes *dialer, outageDuration time.Duration) {
	switch {
	case conn.getUptime() >= minStableUptime:
		*r = restartDetector{wasOnPreferred: conn.address == nodes.preferredAddress}
	case errors.Is(context.Cause(conn.ctx), errNodesRestarting):
		*r = restartDetector{waitEndTime: time.Now().Add(min(outageDuration, maxRedialDelay))}
	case nodes.failedDialCount >= len(nodes.addresses):
		r.hasLostAllNodes = true
	case nodes.failedDialCount == 0:
		r.hasLostAllNodes = false
	}
}

// awaitsPreferredNode reports whether the next dial ignores the other nodes. A revocation never waits.
func (c *connector) awaitsPreferredNode() bool {
	return time.Now().Before(c.restart.waitEndTime) && !c.client.isUrgent()
}

// selectDialer returns the dialer of the next connection.
func (c *connector) selectDialer() *dialer {
	if c.awaitsPreferredNode() {
		return c.nodes.selectNode(c.nodes.preferredAddress)
	}
	c.nodes.expectsRestart = c.restart.wasOnPreferred && c.restart.hasLostAllNodes && c.nodes.failedDialCount > 0 &&
		!c.client.isUrgent()
	return c.nodes
}
