package groupservice

import (
	"context"
	"maps"
	"sync"
	"time"

	"korvel.example/korvel/internal/group"
	"korvel.example/korvel/internal/shard"
)

const (
	// maxWaitTime keeps a waiting request well within the router's timeout.
	maxWaitTime     = 2 * time.Second
	cleanupInterval = 30 * time.Second
)

// coordinator orders the writes of one group on its leader. Its lock is held for short reads and
// for the one proposal that changes the group, and for no other wait.
type coordinator struct {
	sync.Mutex
	schedule    group.Schedule
	queue       group.CommitQueue
	repairLease group.RepairLease
	sealWait    group.SealWait
	// epoch is the one that schedule refers to.
	epoch uint64
	// changed, if not nil, is closed once getVersion differs from version.
	changed chan struct{}
	version uint64
	// lockCount is the number of acquisitions of the lock.
	lockCount uint64
	// referenceCount is guarded by the mutex of the coordinatorSet.
	referenceCount int
}

// Lock also counts the acquisition.
func (c *coordinator) Lock() {
	c.Mutex.Lock()
	c.lockCount++
}

// Unlock also wakes the waiting requests if the schedule has changed.
func (c *coordinator) Unlock() {
	c.wakeWaiters()
	c.Mutex.Unlock()
}

func (c *coordinator) runUnlocked(task func() error) error {
	c.Unlock()
	defer c.Lock()
	return task()
}

func (c *coordinator) getVersion() uint64 {
	return c.schedule.Version + c.queue.Version + c.sealWait.Version
}

func (c *coordinator) wakeWaiters() {
	if c.changed != nil && c.version != c.getVersion() {
		close(c.changed)
		c.changed = nil
	}
}

// observeEpoch resets a schedule whose epoch ended under another leader.
func (c *coordinator) observeEpoch(epoch uint64) {
	if c.epoch != epoch {
		c.epoch = epoch
		c.schedule.EndEpoch(nil)
		c.queue.EndEpoch(nil)
	}
}

// awaitTurn queues a refresh and waits for its turn. After maxWaitTime it returns the turn that
// brings the device back at the lowest cost.
func (c *coordinator) awaitTurn(ctx context.Context, arrival group.Arrival, memberCount int) group.Turn {
	if !c.schedule.Enter(arrival, memberCount, time.Now()) {
		return group.Turn{}
	}
	return c.pollTurn(ctx, &c.schedule, arrival.User, group.Turn{SubmitProposal: true})
}

// awaitOrdinaryTurn queues a request that is no refresh and waits for its turn, for at most maxWaitTime.
func (c *coordinator) awaitOrdinaryTurn(ctx context.Context, request *group.Handshake, proposal *group.HeldProposal, memberCount int) group.Turn {
	c.queue.Enter(request, proposal, memberCount, time.Now())
	return c.pollTurn(ctx, &c.queue, request.User, group.Turn{})
}

type turnQueue interface {
	Poll(user string, now time.Time) group.Turn
	Exit(user string, now time.Time)
}

// pollTurn waits with the lock released, for a request that has entered queue.
func (c *coordinator) pollTurn(ctx context.Context, queue turnQueue, user string, timeoutTurn group.Turn) group.Turn {
	defer func() { queue.Exit(user, time.Now()) }()
	start := time.Now()
	for now := start; now.Sub(start) < maxWaitTime && ctx.Err() == nil; now = time.Now() {
		turn := queue.Poll(user, now)
		if turn.PollAt.IsZero() {
			return turn
		}
		c.waitForChange(ctx, min(turn.PollAt.Sub(now), maxWaitTime-now.Sub(start)))
	}
	return timeoutTurn
}

func (c *coordinator) waitForChange(ctx context.Context, timeout time.Duration) {
	if c.wakeWaiters(); c.changed == nil {
		c.changed, c.version = make(chan struct{}), c.getVersion()
	}
	changed := c.changed
	c.Unlock()
	defer c.Lock()
	select {
	case <-changed:
	case <-time.After(timeout):
	case <-ctx.Done():
	}
}

// coordinatorSet holds a coordinator for each group that has requests or reservations.
type coordinatorSet struct {
	mutex   sync.Mutex
	entries map[group.ID]*coordinator
}

// lockGroup returns the locked coordinator of a group and the function that unlocks it.
func (s *coordinatorSet) lockGroup(id group.ID) (_ *coordinator, unlock func()) {
	s.mutex.Lock()
	if s.entries == nil {
		s.entries = map[group.ID]*coordinator{}
	}
	c := s.entries[id]
	if c == nil {
		c = &coordinator{}
		s.entries[id] = c
	}
	c.referenceCount++
	s.mutex.Unlock()
	c.Lock()
	return c, func() {
		c.Unlock()
		s.mutex.Lock()
		defer s.mutex.Unlock()
		if c.referenceCount--; isUnused(id, c) {
			delete(s.entries, id)
		}
	}
}

func isUnused(_ group.ID, c *coordinator) bool {
	now := time.Now()
	return c.referenceCount == 0 && c.schedule.IsIdle(now) && c.queue.IsIdle(now) && c.repairLease.IsIdle(now) &&
		c.sealWait.IsIdle(now)
}

func (s *coordinatorSet) runCleanup(ctx context.Context) {
	for shard.SleepContext(ctx, cleanupInterval) {
		s.mutex.Lock()
		maps.DeleteFunc(s.entries, isUnused)
		s.mutex.Unlock()
	}
}
