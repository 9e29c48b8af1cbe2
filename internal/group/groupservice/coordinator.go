package groupservice

import (
	"context"
	"maps"
	"sync"
	"time"

	"korvel.example/korvel/internal/backoff"
	"korvel.example/korvel/internal/group"
	"korvel.example/korvel/internal/group/grouppb"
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
	scheduler   group.CommitScheduler
	pause       group.CommitPause
	repairLease group.RepairLease
	sealWait    group.SealWait
	// epoch is the one that scheduler refers to.
	epoch uint64
	// lastChanges are those of the commit at lastSequence, which is the latest that this coordinator has appended.
	lastChanges  []*grouppb.MemberChange
	lastSequence uint64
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
	return c.scheduler.GetVersion() + c.sealWait.Version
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
		c.scheduler.EndEpoch(nil, nil)
	}
}

func (c *coordinator) waitForChange(ctx context.Context, timeout time.Duration) {
	c.wakeWaiters()
	if c.changed == nil {
		c.changed, c.version = make(chan struct{}), c.getVersion()
	}
	changed := c.changed
	c.Unlock()
	defer c.Lock()
	select {
	case <-changed:
	case <-backoff.StartTimer(timeout):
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
	return c.referenceCount == 0 && c.scheduler.IsIdle(now) && c.pause.IsIdle(now) && c.repairLease.IsIdle(now) && c.sealWait.IsIdle(now)
}

func (s *coordinatorSet) runCleanup(ctx context.Context) {
	for shard.SleepContext(ctx, cleanupInterval) {
		s.mutex.Lock()
		maps.DeleteFunc(s.entries, isUnused)
		s.mutex.Unlock()
	}
}
