package peer

import (
	"maps"
	"slices"
)

// unheardTicks exceeds the time within which a live peer acknowledges data, however busy its handlers are.
const unheardTicks = 2*pingTicks + 1

// IsIsolated reports whether the peers that this node waits for and does not hear outnumber those
// that it hears and itself. A peer that refuses connections counts as neither.
func (t *Transport) IsIsolated() bool {
	t.mutex.RLock()
	connections := slices.Collect(maps.Values(t.outbound))
	t.mutex.RUnlock()
	silent, heard := map[NodeID]bool{}, map[NodeID]bool{}
	for _, c := range connections {
		c.mutex.Lock()
		switch {
		case c.failure != nil:
		case c.hasReceived.Load() || c.heardTickCount > 0:
			heard[c.node] = true
		case c.lane == LaneBulk: // A gateway dials all others at once when homes change, and nothing waits for that.
		case c.silentTickCount >= unheardTicks || !c.isEstablished.Load():
			silent[c.node] = true
		}
		c.mutex.Unlock()
	}
	maps.DeleteFunc(silent, func(node NodeID, _ bool) bool { return heard[node] })
	return len(silent) > len(heard)+1
}
