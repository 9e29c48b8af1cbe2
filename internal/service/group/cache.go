package group

// Cache maps groups to values within a byte limit. It keeps two generations and drops the older
// when the newer is half the limit, so a hit costs one map lookup and no list update.
// It is not safe for concurrent use.
type Cache[V any] struct {
	limitBytes   int
	newerBytes   int
	newer, older map[ID]cacheEntry[V]
}

type cacheEntry[V any] struct {
	value V
	size  int
}

// NewCache returns an empty cache.
func NewCache[V any](limitBytes int) *Cache[V] {
	return &Cache[V]{limitBytes: limitBytes, newer: map[ID]cacheEntry[V]{}}
}

// Peek returns the value of id without marking it as used.
func (c *Cache[V]) Peek(id ID) (V, bool) {
	entry, found := c.newer[id]
	if !found {
		entry, found = c.older[id]
	}
	return entry.value, found
}

// Get returns the value of id and marks it as used.
func (c *Cache[V]) Get(id ID) (V, bool) {
	entry, found := c.newer[id]
	if !found {
		if entry, found = c.older[id]; found {
			c.Put(id, entry.value, entry.size)
		}
	}
	return entry.value, found
}

// Put sets the value of id and its size in bytes.
func (c *Cache[V]) Put(id ID, value V, size int) {
	c.newerBytes += size - c.newer[id].size
	if c.newerBytes > c.limitBytes/2 {
		c.older, c.newer, c.newerBytes = c.newer, map[ID]cacheEntry[V]{}, size
	}
	delete(c.older, id)
	c.newer[id] = cacheEntry[V]{value, size}
}
