package gateway

import (
	"time"

	"korvel.example/korvel/internal/shard"
)

const controlInterval = 100 * time.Millisecond

// minIsolationDuration exceeds the time to dial a live peer.
const minIsolationDuration = 500 * time.Millisecond

// monitorIsolation tells clients when the node is cut off from its peers, so that they move to another
// node before their requests and leases time out. Slow shards are no reason: moving every client
// would add to their load. See journal/reconnects.md.
func (g *Gateway) monitorIsolation(checkIsolation func() bool) {
	for duration := time.Duration(0); checkIsolation != nil && shard.SleepContext(g.ctx, controlInterval); {
		if duration += controlInterval; !checkIsolation() {
			duration = 0
		}
		if isIsolated := duration >= minIsolationDuration; !g.isIsolated.Swap(isIsolated) && isIsolated {
			g.metrics.isolations.Inc()
			g.announceIsolation()
		}
	}
}

func (g *Gateway) announceIsolation() {
	connections := map[*connection]bool{}
	for _, l := range g.leases {
		for _, s := range l.listSessions() {
			connections[s.connection] = true
		}
	}
	for c := range connections {
		c.outbox.sendField(fieldIsolation, nil, nil)
	}
}
