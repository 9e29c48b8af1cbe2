package groupservice

import (
	"slices"
	"time"

	"korvel.example/korvel/internal/group/grouppb"
	"korvel.example/korvel/internal/shard"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

// pauseCommits returns when the group's ordinary commits are paused for duration.
func (c *call) pauseCommits(duration time.Duration) {
	coordinator, unlock := c.coordinators.lockGroup(c.id)
	defer unlock()
	// Acquiring the lock again waits for a commit that was proposed just before the pause.
	c.sleepUnlocked(coordinator, coordinator.pause.RequestPause(duration, time.Now()))
}

// yieldToSenders waits out at most one pause. A commit that is part of a revocation does not wait.
func (c *handshakeCall) yieldToSenders() {
	delay := c.coordinator.pause.GetCommitDelay(time.Now())
	if delay == 0 || c.admission == nil || len(c.removals) > 0 {
		return
	}
	_, isRefresh := c.findRefresher()
	carriesRefresh := slices.ContainsFunc(c.admission.Command.Changes, func(change *grouppb.MemberChange) bool {
		return change.State == korvelv1.Membership_MEMBER && change.JoinKind == korvelv1.GetJoinResponse_UNSPECIFIED
	})
	if !isRefresh && !carriesRefresh {
		c.sleepUnlocked(c.coordinator, delay)
	}
}

func (c *call) sleepUnlocked(coordinator *coordinator, duration time.Duration) {
	coordinator.Unlock()
	defer coordinator.Lock()
	shard.SleepContext(c.ctx, duration)
}
