package gateway

import (
	"time"

	"korvel.example/korvel/internal/shard"
)

// contactTimeout is twice the interval at which a lease of the default term is renewed.
const contactTimeout = time.Second

// monitorIsolation tells clients when no shard answers, so that they move to another node before
// their requests and leases time out. It sums ticks, so a pause of this process does not count.
func (g *Gateway) monitorIsolation() {
	for silentFor := time.Duration(0); shard.SleepContext(g.ctx, controlInterval); silentFor += controlInterval {
		isUnused := g.sessionCount.Load() == 0 && !g.isIsolated.Load()
		if silentFor >= contactTimeout && !g.hasContact.Load() && g.CheckReadiness(g.ctx) == nil {
			g.hasContact.Store(true)
		}
		if g.hasContact.Swap(false) || isUnused {
			silentFor = 0
			g.isIsolated.Store(false)
		} else if silentFor >= contactTimeout && !g.isIsolated.Swap(true) {
			g.announceIsolation()
		}
	}
}

func (g *Gateway) announceIsolation() {
	connections := map[*connection]bool{}
	for _, s := range g.sessions.listSessions() {
		connections[s.connection] = true
	}
	for c := range connections {
		c.outbox.sendField(fieldIsolation, nil, nil)
	}
}
