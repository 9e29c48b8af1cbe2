package groupservice

import (
	"time"

	"korvel.example/korvel/internal/cluster/shard"
	"korvel.example/korvel/internal/service/group"
)

// ordinaryWait is the part of a request that waits for the scheduler's pause and ordinary queue.
type ordinaryWait struct {
	// key identifies the device's operation. edit is nil unless another member may commit it.
	key       string
	edit      *group.PendingEdit
	isRepair  bool
	roundTrip time.Duration
	// waitEnd bounds all waits of the request.
	waitEnd time.Time
	// arrival is set once the request has entered the queue.
	arrival     *group.Arrival
	hasTimedOut bool
}

// repairNonce keeps a device's other commits from using the turn of its repair.
const repairNonce = "repair"

func (c *handshakeCall) startOrdinaryWait(edit *group.PendingEdit, roundTripMs uint32) ordinaryWait {
	wait := ordinaryWait{edit: edit, roundTrip: time.Duration(roundTripMs) * time.Millisecond, waitEnd: time.Now().Add(maxWaitTime)}
	switch {
	case edit != nil:
		wait.key = edit.Key
	case c.handshake.MayRepair():
		wait.key, wait.isRepair = group.BuildOperationKey(c.caller.User, c.caller.DeviceKey, []byte(repairNonce)), true
	default:
		wait.key = group.BuildOperationKey(c.caller.User, c.caller.DeviceKey, nil)
	}
	return wait
}

// awaitOrdinaryTurn queues the request until exitOrdinaryQueue, and waits with the lock released.
func (c *handshakeCall) awaitOrdinaryTurn() group.Turn {
	if c.arrival == nil {
		c.arrival = new(c.buildArrival())
		c.coordinator.Enter(*c.arrival, c.memberCount, time.Now())
	}
	for {
		now := time.Now()
		turn := c.coordinator.Poll(*c.arrival, now)
		c.hasTimedOut = !turn.PollAt.IsZero() && (!now.Before(c.waitEnd) || c.ctx.Err() != nil)
		if turn.PollAt.IsZero() {
			return turn
		} else if c.hasTimedOut {
			return group.Turn{}
		}
		c.coordinator.waitForChange(c.ctx, min(turn.PollAt.Sub(now), c.waitEnd.Sub(now)))
	}
}

func (c *handshakeCall) exitOrdinaryQueue() {
	if c.arrival != nil {
		c.coordinator.Exit(*c.arrival, time.Now())
	}
}

// acquireOrdinaryTurn holds a commit back while others wait. It then usually has lost its epoch, which spares both its
// validation and a fence. With the turn it is built again, unless there is nothing to carry.
func (c *handshakeCall) acquireOrdinaryTurn() error {
	if !c.coordinator.NeedsTurn(c.key, time.Now()) {
		return nil
	}
	turn := c.awaitOrdinaryTurn()
	if err := c.checkTurn(); err != nil || turn.CommitLease > 0 && len(turn.Proposals)+len(turn.Changes) == 0 {
		return err
	}
	return group.ErrConflict
}

// pauseCommits waits for the lock, and so for a commit that was proposed just before the pause.
func (c *call) pauseCommits(duration time.Duration) {
	coordinator, unlock := c.coordinators.lockGroup(c.id)
	defer unlock()
	coordinator.RequestPause(duration, time.Now())
}

// yieldToSenders returns group.ErrConflict if the pause outlasts the request. A commit that is part of a revocation
// does not wait, and neither does a repair without which the messages are refused. A seal ends the pause, because the
// epoch accepts no further message.
func (c *handshakeCall) yieldToSenders() error {
	if len(c.removals) > 0 || c.isUrgent() || c.isRepair && c.needsRepair {
		return nil
	}
	for pause := c.coordinator.GetPause(time.Now()); pause > 0; pause = c.coordinator.GetPause(time.Now()) {
		if err := c.readGroup(); err != nil || c.staleLeafCount > 0 {
			return err
		}
		remaining := time.Until(c.waitEnd)
		if remaining <= 0 || c.ctx.Err() != nil {
			return group.ErrConflict
		}
		delay := min(pause, remaining, group.SealPollInterval)
		_ = c.coordinator.runUnlocked(func() error { shard.SleepContext(c.ctx, delay); return nil })
	}
	return nil
}
