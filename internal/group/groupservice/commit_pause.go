package groupservice

import (
	"time"

	"korvel.example/korvel/internal/group"
	"korvel.example/korvel/internal/shard"
)

// pauseCommits returns when the group's ordinary commits are paused for duration.
func (c *call) pauseCommits(duration time.Duration) {
	coordinator, unlock := c.coordinators.lockGroup(c.id)
	defer unlock()
	// Acquiring the lock again waits for a commit that was proposed just before the pause.
	c.sleepUnlocked(coordinator, coordinator.pause.RequestPause(duration, time.Now()))
}

// yieldToSenders waits out at most one pause, and returns group.ErrConflict if that outlasts maxWaitTime.
// A commit that is part of a revocation does not wait.
func (c *handshakeCall) yieldToSenders() error {
	delay := c.coordinator.pause.GetCommitDelay(time.Now())
	if delay == 0 || c.admission == nil || len(c.removals) > 0 || c.isUrgent() {
		return nil
	}
	c.coordinator.scheduler.ExtendOrdinaryTurn(c.caller.User, time.Now().Add(delay))
	c.sleepUnlocked(c.coordinator, min(delay, maxWaitTime))
	if delay > maxWaitTime {
		c.ordinaryTurn = &group.Turn{} // The request has waited enough.
		return group.ErrConflict
	}
	return nil
}

func (c *call) sleepUnlocked(coordinator *coordinator, duration time.Duration) {
	coordinator.Unlock()
	defer coordinator.Lock()
	shard.SleepContext(c.ctx, duration)
}
