package gateway

import (
	"maps"
	"slices"
	"time"

	"korvel.example/korvel/internal/shard"
	"korvel.example/korvel/internal/traffic"
)

const (
	controlInterval = 100 * time.Millisecond
	// minIsolationDuration exceeds the time to dial a live peer.
	minIsolationDuration = 400 * time.Millisecond
	// moveIntervalCount is the time over which a slow node, which still serves its clients, spreads their handshakes.
	moveIntervalCount = int(2 * time.Second / controlInterval)
)

// monitorNode tells clients to move once the node is cut off from its peers, before their requests and
// leases time out, or is much slower than its peers. Slow shards are no reason: moving every client would
// add to their load. See journal/reconnects.md and journal/slow-nodes.md.
func (g *Gateway) monitorNode(config Config) {
	var isolationDuration time.Duration
	// remaining have yet to be told. Later connections are told with their Hello.
	var remaining []*connection
	var batchSize int
	for shard.SleepContext(g.ctx, controlInterval) {
		isolationDuration += controlInterval
		if config.IsIsolated == nil || !config.IsIsolated() {
			isolationDuration = 0
		}
		isRefusing := isolationDuration >= minIsolationDuration || config.IsSlow != nil && config.IsSlow()
		wasRefusing := g.refusesClients.Swap(isRefusing)
		switch {
		case !isRefusing:
			remaining = nil
		case isolationDuration == minIsolationDuration:
			g.metrics.isolations.Inc()
			remaining = g.listConnections()
			batchSize = len(remaining)
		case !wasRefusing:
			remaining = g.listConnections()
			batchSize = len(remaining)/moveIntervalCount + 1
		}
		batch := remaining[:min(batchSize, len(remaining))]
		for _, c := range batch {
			c.outbox.sendFieldInClass(traffic.Control, fieldIsolation, nil, nil)
		}
		clear(batch)
		remaining = remaining[len(batch):]
	}
}

// listConnections returns those that have a session, in random order.
func (g *Gateway) listConnections() []*connection {
	connections := map[*connection]struct{}{}
	for s := range g.sessions.VisitSessions {
		connections[s.Owner.(*clientSession).connection] = struct{}{}
	}
	return slices.Collect(maps.Keys(connections))
}
