package replica

import (
	"slices"
	"sync"
	"sync/atomic"
)

// maxLoadedTrees bounds the states that hold what a commit has loaded: many subtrees and the tree's index.
// Those are most of a state's memory, and messages need little of them.
const maxLoadedTrees = 16

// secretSlot holds a group's secrets while they are in memory. With a store, an empty slot is filled on first use.
type secretSlot struct {
	// mutex is held during a transaction, never during a network call. It precedes stateCache.mutex.
	mutex sync.Mutex
	secretState
	// isReused reports a use since the slot's entry in stateCache.slots was appended.
	isReused atomic.Bool
	isListed bool
}

// tryUnload frees the secrets, which must be in the store, unless they are in use. staysListed reports that
// stateCache keeps its entry.
func (s *secretSlot) tryUnload(staysListed bool) bool {
	if !s.mutex.TryLock() {
		return false
	}
	defer s.mutex.Unlock()
	if s.pendingCommit != nil || s.proposed != nil {
		return false
	}
	s.secretState, s.isListed = secretState{}, staysListed && s.isListed
	return true
}

// IsUnloaded reports that the device has a store, and that the secrets are not in memory.
func (r *Replica) IsUnloaded() bool {
	if r.pool.writer == nil {
		return false
	}
	r.secrets.mutex.Lock()
	defer r.secrets.mutex.Unlock()
	return r.secrets.mls == nil
}

// UnloadSecrets frees the secrets unless they are in use. The device must have a store.
func (r *Replica) UnloadSecrets() { r.secrets.tryUnload(true) }

// stateCache lists the slots that are in memory, oldest first.
type stateCache struct {
	mutex sync.Mutex
	slots []*secretSlot
	// committed lists the slots that have applied the latest commits, oldest first.
	committed []*secretSlot
}

// cacheSecrets lists slot, whose mutex is held, and unloads old slots beyond MaxLoadedGroups.
func (p *Pool) cacheSecrets(slot *secretSlot) {
	slot.isReused.Store(slot.isListed)
	if slot.isListed || slot.mls == nil || p.writer == nil {
		return
	}
	c := &p.stateCache
	c.mutex.Lock()
	defer c.mutex.Unlock()
	// Two candidates per insertion let the list shrink again after busy groups have kept it long.
	for range min(len(c.slots)+1-p.config.MaxLoadedGroups, 2) {
		c.rotateReusedSlots()
		oldest := c.slots[0]
		if c.slots = c.slots[1:]; !oldest.tryUnload(false) {
			c.slots = append(c.slots, oldest)
		}
	}
	slot.isListed, c.slots = true, append(c.slots, slot)
}

// rotateReusedSlots moves the leading slots that were used again to the end, so that a burst over
// many groups does not evict the busy ones.
func (c *stateCache) rotateReusedSlots() {
	for count := 0; count < len(c.slots) && c.slots[0].isReused.Swap(false); count++ {
		c.slots = append(c.slots[1:], c.slots[0])
	}
}

// cacheTree follows a commit in slot, whose mutex is held, and unloads the slots beyond maxLoadedTrees.
func (p *Pool) cacheTree(slot *secretSlot) {
	if p.writer == nil {
		return
	}
	c := &p.stateCache
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.committed = append(slices.DeleteFunc(c.committed, func(listed *secretSlot) bool { return listed == slot }), slot)
	if len(c.committed) > maxLoadedTrees {
		c.committed[0].tryUnload(true)
		c.committed = slices.Delete(c.committed, 0, 1)
	}
}
