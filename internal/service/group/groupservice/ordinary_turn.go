package groupservice

import (
	"slices"
	"time"

	"korvel.example/korvel/internal/service/group"
	"korvel.example/korvel/internal/service/group/scheduler"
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
	arrival     *scheduler.Arrival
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
func (c *handshakeCall) awaitOrdinaryTurn() scheduler.Turn {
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
			return scheduler.Turn{}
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
	isCarrying := c.coordinator.CopyHeldProposals().IsAnyCovered(c.handshake)
	if !c.coordinator.NeedsTurn(c.key, time.Now()) && (isCarrying || !c.coordinator.RepeatTurn(c.key)) {
		return nil
	}
	turn := c.awaitOrdinaryTurn()
	if err := c.checkTurn(); err != nil || turn.CommitLease > 0 && len(turn.Proposals)+len(turn.Changes) == 0 {
		return err
	}
	return group.ErrConflict
}

// pauseCommits waits for the lock, and so for a commit that was proposed just before the pause.
func (c *call) pauseCommits(send scheduler.Send) {
	coordinator, unlock := c.coordinators.lockGroup(c.id)
	defer unlock()
	coordinator.RequestPause(send, time.Now())
}

func (c *call) pauseForRemoval(duration time.Duration) {
	coordinator, unlock := c.coordinators.lockGroup(c.id)
	defer unlock()
	coordinator.RequestRemovalPause(duration, time.Now())
}

func (c *call) endPause(device uint64) {
	coordinator, unlock := c.coordinators.lockGroup(c.id)
	defer unlock()
	coordinator.EndPause(device, time.Now())
}

// getPause returns for how long the commit must wait for messages. Those of a closed epoch, or before a repair, would
// be refused.
func (c *handshakeCall) getPause() time.Duration {
	if c.isRefreshCommit() {
		return c.coordinator.GetRefreshDelay(time.Now())
	} else if pause := c.coordinator.GetRemovalPause(time.Now()); pause > 0 && len(c.removals) > 0 && !slices.ContainsFunc(c.removals, c.coversRemoval) {
		return pause
	} else if c.isEpochClosed || c.isRepair && c.needsRepair {
		return 0
	}
	return c.coordinator.GetPause(c.staleLeafCount > 0, c.isEviction(), time.Now())
}

// yieldToSenders returns group.ErrConflict if the pause outlasts the request.
func (c *handshakeCall) yieldToSenders() error {
	for pause := c.getPause(); pause > 0; pause = c.getPause() {
		remaining := time.Until(c.waitEnd)
		if remaining <= 0 || c.ctx.Err() != nil {
			return group.ErrConflict
		}
		c.coordinator.waitForChange(c.ctx, min(pause, remaining, scheduler.SealPollInterval))
		c.readLockCount = 0 // A seal takes no lock.
		if err := c.readGroup(); err != nil {
			return err
		}
	}
	return nil
}
