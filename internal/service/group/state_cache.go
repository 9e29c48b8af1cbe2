package group

const (
	// A generation of decoded groups ends after one group for each limitBytesPerDecodedGroup of the
	// limit, or at half the limit if some groups keep many fingerprints.
	limitBytesPerDecodedGroup = 16 << 10
	unknownIndex              = ^uint64(0)
)

// stateCache holds the states of groups within a byte limit. The groups that Apply has used last are
// decoded, in two generations. All others are encoded, which takes a quarter of the memory and no work
// of the garbage collector. It is not safe for concurrent use. See journal/message-hints.md.
type stateCache struct {
	getLimitBytes func() int
	newer, older  decodedStates
	encoded       encodedStates
	// scratch is the latest encoded group that peekGroup has returned.
	scratch *groupState
	// appliedIndex is that of the store at the start of the latest command.
	appliedIndex uint64
	// No command that started after evictedIndex has changed a group that is not cached.
	evictedIndex uint64
	// evictionCount rises whenever groups leave the cache.
	evictionCount uint64
	// scannedEvictionCount is evictionCount at the start of the last complete CacheScan.
	scannedEvictionCount uint64
}

type decodedStates struct {
	groups    map[ID]*groupState
	byteCount int
}

func newStateCache(getLimitBytes func() int) *stateCache {
	c := &stateCache{getLimitBytes: getLimitBytes, scratch: newGroupState(ID{})}
	c.dropGroups()
	return c
}

func (c *stateCache) dropGroups() {
	c.newer, c.older = decodedStates{groups: map[ID]*groupState{}}, decodedStates{groups: map[ID]*groupState{}}
	c.encoded, c.appliedIndex, c.evictedIndex = encodedStates{positions: map[ID]recordPosition{}}, 0, unknownIndex
	c.evictionCount++
}

// startCommand invalidates the results of earlier calls of getGroup.
func (c *stateCache) startCommand(appliedIndex uint64) {
	c.enforceLimit()
	c.appliedIndex, c.evictedIndex = appliedIndex, min(c.evictedIndex, appliedIndex)
}

// peekGroup returns nil for an uncached group. The result is read-only, and valid until the next call of any method.
func (c *stateCache) peekGroup(id ID) *groupState {
	if group := c.newer.groups[id]; group != nil {
		return group
	} else if group := c.older.groups[id]; group != nil {
		return group
	} else if c.encoded.decodeGroup(id, c.scratch) {
		return c.scratch
	}
	return nil
}

// peekSender is peekGroup for a caller that needs one sender. The senders of the result are not valid.
func (c *stateCache) peekSender(id ID, user string) (_ *groupState, isSender, hasAllSenders bool) {
	senders, isEncoded := c.encoded.decodeWithoutSenders(id, c.scratch)
	if isEncoded {
		return c.scratch, senders.contains(hashSender([]byte(user))), senders.countSenders() == int(c.scratch.MemberCount)
	}
	group := c.peekGroup(id)
	return group, group != nil && group.hasSender([]byte(user)), group != nil && group.hasAllSenders()
}

// getGroup returns nil for an uncached group. The caller may change the result.
func (c *stateCache) getGroup(id ID) *groupState {
	group := c.newer.groups[id]
	if group != nil {
		return group
	}
	if group = c.older.groups[id]; group != nil {
		delete(c.older.groups, id)
		c.older.byteCount -= group.chargedBytes
	} else if _, found := c.encoded.positions[id]; found {
		group = newGroupState(id)
		c.encoded.decodeGroup(id, group)
		c.encoded.deleteGroup(id)
	} else {
		return nil
	}
	group.chargedBytes = 0
	c.putGroup(group)
	return group
}

// putGroup adds an uncached group, or updates the size of a result of getGroup.
func (c *stateCache) putGroup(group *groupState) {
	if group.chargedBytes == 0 {
		c.newer.groups[group.id] = group
	}
	c.newer.byteCount += group.estimateBytes() - group.chargedBytes
	group.chargedBytes = group.estimateBytes()
}

// putIdleGroup adds an uncached group that Apply may never use. It must not be called during a command.
func (c *stateCache) putIdleGroup(group *groupState) {
	c.encoded.appendGroup(group, c.appliedIndex)
	c.enforceLimit()
}

// enforceLimit must not be called during a command, which may still change a group that this encodes.
func (c *stateCache) enforceLimit() {
	limitBytes := c.getLimitBytes()
	if len(c.newer.groups) > limitBytes/limitBytesPerDecodedGroup || c.newer.byteCount > limitBytes/2 {
		for _, group := range c.older.groups {
			c.encoded.appendGroup(group, c.appliedIndex)
		}
		clear(c.older.groups)
		c.newer, c.older = decodedStates{groups: c.older.groups}, c.newer
	}
	if index, hasEvicted := c.encoded.shrink(limitBytes-c.newer.byteCount-c.older.byteCount, c.appliedIndex); hasEvicted {
		c.evictedIndex = max(c.evictedIndex, index)
		c.evictionCount++
	}
}
