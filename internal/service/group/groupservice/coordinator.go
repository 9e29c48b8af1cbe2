package groupservice

import (
	"context"
	"maps"
	"sync"
	"time"

	"korvel.example/korvel/internal/cluster/shard"
	"korvel.example/korvel/internal/platform/backoff"
	"korvel.example/korvel/internal/platform/iolock"
	"korvel.example/korvel/internal/service/group"
	"korvel.example/korvel/internal/service/group/scheduler"
)

const (
	// maxWaitTime keeps a waiting request well within the router's timeout.
	maxWaitTime     = 2 * time.Second
	cleanupInterval = 30 * time.Second
)

// coordinator orders the writes of one group on its leader. Its lock is held for short reads and
// for the one proposal that changes the group, and for no other wait.
type coordinator struct {
	iolock.Mutex
	scheduler.Scheduler
	// changed, if not nil, is closed once GetVersion differs from version.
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

func (c *coordinator) wakeWaiters() {
	if c.changed != nil && c.version != c.GetVersion() {
		close(c.changed)
		c.changed = nil
	}
}

func (c *coordinator) waitForChange(ctx context.Context, timeout time.Duration) {
	c.wakeWaiters()
	if c.changed == nil {
		c.changed, c.version = make(chan struct{}), c.GetVersion()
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

// coordinatorSet holds a coordinator for each group that has requests or commit leases.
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
	return c.referenceCount == 0 && c.IsIdle(time.Now())
}

func (s *service) runCleanup(ctx context.Context) {
	for shard.SleepContext(ctx, cleanupInterval) {
		s.coordinators.mutex.Lock()
		maps.DeleteFunc(s.coordinators.entries, isUnused)
		s.coordinators.mutex.Unlock()
		s.siblingTurns.deleteEmptyQueues()
	}
}
