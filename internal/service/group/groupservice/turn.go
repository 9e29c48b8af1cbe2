package groupservice

import (
	"time"

	"korvel.example/korvel/internal/service/group/scheduler"
)

// awaitRefreshTurn queues a refresh and waits, with the lock released, for its turn. It is zero after a timeout.
func (c *call) awaitRefreshTurn(coordinator *coordinator, arrival scheduler.Arrival, memberCount int) scheduler.Turn {
	start := time.Now()
	coordinator.SetBacklog(c.refreshWorkers.measureBacklog())
	if !coordinator.Enter(arrival, memberCount, start) {
		return scheduler.Turn{}
	}
	defer func() { coordinator.Exit(arrival, time.Now()) }()
	for now := start; now.Sub(start) < maxWaitTime && c.ctx.Err() == nil; now = time.Now() {
		turn := coordinator.Poll(arrival, now)
		if turn.PollAt.IsZero() {
			return turn
		}
		coordinator.waitForChange(c.ctx, min(turn.PollAt.Sub(now), maxWaitTime-now.Sub(start)))
	}
	return scheduler.Turn{}
}
