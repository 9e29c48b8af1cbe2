package gateway

import (
	"maps"
	"slices"
	"time"

	"korvel.example/korvel/internal/cluster/shard"
	"korvel.example/korvel/internal/cluster/traffic"
	"korvel.example/korvel/internal/platform/wirefield"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

const (
	controlInterval = 100 * time.Millisecond
	// minIsolationDuration exceeds the time to dial a live peer.
	minIsolationDuration = 400 * time.Millisecond
	// moveDivisor is the part of its clients that a slow node asks to move in one controlInterval.
	moveDivisor = 16
)

// monitorNode tells all clients to move once the node is cut off from its peers, before their requests and leases
// time out. A node that is much slower than its peers asks a few at a time, until it keeps up with the others. Slow
// shards are no reason: moving clients would add to their load. See journal/reconnects.md and journal/recovery.md.
func (g *Gateway) monitorNode(config Config) {
	var isolationDuration time.Duration
	// remaining have yet to be asked. Later connections are told with their Hello.
	var remaining []*connection
	var batchSize int
	for shard.SleepContext(g.ctx, controlInterval) {
		isolationDuration += controlInterval
		if config.IsIsolated == nil || !config.IsIsolated() {
			isolationDuration = 0
		}
		var isSlow, isOverloaded bool
		if config.IsSlow != nil {
			isSlow, isOverloaded = config.IsSlow()
		}
		var isolation *korvelv1.Isolation
		if isCutOff := isolationDuration >= minIsolationDuration; isCutOff || isSlow {
			isolation = &korvelv1.Isolation{IsServing: !isCutOff}
		}
		g.isolation.Store(isolation)
		switch {
		case isolationDuration == minIsolationDuration:
			g.metrics.isolations.Inc()
			sendIsolation(g.listConnections(), &korvelv1.Isolation{})
		case !isSlow:
			remaining = nil
		case isOverloaded:
			if len(remaining) == 0 {
				remaining = g.listConnections()
				batchSize = len(remaining)/moveDivisor + 1
			}
			count := min(batchSize, len(remaining))
			sendIsolation(remaining[:count], &korvelv1.Isolation{IsServing: true})
			remaining = slices.Delete(remaining, 0, count)
		}
	}
}

func sendIsolation(connections []*connection, isolation *korvelv1.Isolation) {
	encoded := wirefield.EncodeMessage(isolation)
	for _, c := range connections {
		c.outbox.sendFieldInClass(traffic.Control, fieldIsolation, encoded, nil)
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
