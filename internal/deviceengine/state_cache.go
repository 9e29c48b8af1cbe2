package deviceengine

import (
	"slices"
	"sync"
)

// maxLoadedTrees bounds the states that hold what a commit has loaded: many subtrees and the tree's index.
// Those are most of a state's memory, and messages need little of them.
const maxLoadedTrees = 16

// maxPreloadedCiphertexts keeps preloadStates from loading a large blank tree.
const maxPreloadedCiphertexts = 128

// stateCache lists the groups whose state is in memory, oldest first.
type stateCache struct {
	mutex  sync.Mutex
	groups []*group
	// committed lists the groups that have applied the latest commits, oldest first.
	committed []*group
}

// cacheState lists g, whose stateMutex is held, and unloads old states beyond MaxLoadedGroups.
func (g *group) cacheState() {
	g.isReused.Store(g.isCached)
	if g.isCached || g.state.mls == nil || g.device.writer == nil {
		return
	}
	c := &g.device.stateCache
	c.mutex.Lock()
	defer c.mutex.Unlock()
	// Two candidates per insertion let the list shrink again after busy groups have kept it long.
	for range min(len(c.groups)+1-g.device.config.MaxLoadedGroups, 2) {
		c.rotateReusedGroups()
		oldest := c.groups[0]
		if c.groups = c.groups[1:]; !oldest.tryUnload(false) {
			c.groups = append(c.groups, oldest)
		}
	}
	g.isCached, c.groups = true, append(c.groups, g)
}

// rotateReusedGroups moves the leading groups that were used again to the end, so that a burst over
// many groups does not evict the busy ones.
func (c *stateCache) rotateReusedGroups() {
	for count := 0; count < len(c.groups) && c.groups[0].isReused.Swap(false); count++ {
		c.groups = append(c.groups[1:], c.groups[0])
	}
}

// cacheTree follows a commit in g, whose stateMutex is held, and unloads the states beyond maxLoadedTrees.
func (g *group) cacheTree() {
	if g.device.writer == nil {
		return
	}
	c := &g.device.stateCache
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.committed = append(slices.DeleteFunc(c.committed, func(listed *group) bool { return listed == g }), g)
	if len(c.committed) > maxLoadedTrees {
		c.committed[0].tryUnload(true)
		c.committed = slices.Delete(c.committed, 0, 1)
	}
}

// tryUnload frees the state unless it is in use. staysListed reports that stateCache keeps its entry.
func (g *group) tryUnload(staysListed bool) bool {
	if g.device.writer == nil || !g.stateMutex.TryLock() {
		return false
	}
	defer g.stateMutex.Unlock()
	if g.state.pendingCommit != nil || g.state.proposed != nil {
		return false
	}
	g.state, g.isCached = groupState{}, staysListed && g.isCached
	return true
}

// isUnloaded reports that the state is only in the store.
func (g *group) isUnloaded() bool {
	g.stateMutex.Lock()
	defer g.stateMutex.Unlock()
	return g.device.writer != nil && g.state.mls == nil
}

// preloadStates starts loading what a commit needs in each group, if the cache can hold them all. It uses the
// time in which a report is on its way.
func (d *Device) preloadStates() {
	groups, c := d.getGroups(), d.connection.Load()
	if d.writer == nil || c == nil || len(groups) > d.config.MaxLoadedGroups {
		return
	}
	c.spawn(func() {
		for _, g := range groups {
			// The refresh reports a failure.
			_ = g.compute(withPriority(c.ctx, priorityHandshakes), func(t *transaction) error {
				_, err := t.mls.Tree().CountPathCiphertexts(t.mls.OwnIndex(), maxPreloadedCiphertexts)
				return err
			})
		}
	})
}
