package gateway

import (
	"math"
	"time"

	"korvel.example/korvel/internal/shard"
	"korvel.example/korvel/internal/traffic"
)

const (
	controlInterval = 100 * time.Millisecond
	// minIsolationDuration exceeds the time to dial a live peer.
	minIsolationDuration = 400 * time.Millisecond
	// sheddingIntervalCount is the time in which a slow node tells all its clients to move, unless it recovers.
	sheddingIntervalCount = int(4 * time.Second / controlInterval)
	// excessLagIntervalCount makes a node with excess push lag move 4% of its clients in a second.
	excessLagIntervalCount = int(25 * time.Second / controlInterval)
)

// monitorNode tells clients to move while the node is cut off from its peers, before their requests and
// leases time out, or while it is much slower than its peers. Slow shards are no reason: moving every
// client would add to their load. See journal/reconnects.md and journal/slow-nodes.md.
func (g *Gateway) monitorNode(config Config) {
	var isolationDuration time.Duration
	var shedCount int  // in each interval
	var moveCredit int // in units of 1/excessLagIntervalCount connections
	for shard.SleepContext(g.ctx, controlInterval) {
		state := traffic.LoadNormal
		if config.GetLoadState != nil {
			state = config.GetLoadState()
		}
		isolationDuration += controlInterval
		if config.IsIsolated == nil || !config.IsIsolated() {
			isolationDuration = 0
		}
		g.refusesClients.Store(isolationDuration >= minIsolationDuration || state != traffic.LoadNormal)
		switch {
		case isolationDuration == minIsolationDuration:
			g.metrics.isolations.Inc()
			announceIsolation(g.listConnections(), math.MaxInt)
		case state == traffic.LoadShedding:
			connections := g.listConnections()
			shedCount = max(shedCount, len(connections)/sheddingIntervalCount+1)
			announceIsolation(connections, shedCount)
		case g.flow.HasExcessPushLag(): // See journal/push-bytes.md.
			connections := g.listConnections()
			moveCredit = moveCredit%excessLagIntervalCount + len(connections)
			announceIsolation(connections, moveCredit/excessLagIntervalCount)
		case state == traffic.LoadNormal:
			shedCount = 0
		}
	}
}

// listConnections returns those that have a session.
func (g *Gateway) listConnections() map[*connection]bool {
	connections := map[*connection]bool{}
	for s := range g.sessions.VisitSessions {
		connections[s.Owner.(*clientSession).connection] = true
	}
	return connections
}

func announceIsolation(connections map[*connection]bool, maxCount int) {
	for c := range connections {
		if maxCount--; maxCount < 0 {
			return
		}
		c.outbox.sendFieldInClass(traffic.Control, fieldIsolation, nil, nil)
	}
}
