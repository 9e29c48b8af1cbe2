package accountservice

import (
	"bytes"

	"korvel.example/korvel/internal/shard"
)

const (
	rowCacheGenerationBytes = 2 << 20
	maxCachedValueBytes     = 2 << 10
	cachedRowOverheadBytes  = 64
)

// rowCache is a write-through cache of the Store that Apply uses. The three commands of a join
// (claim, prepare, report) read the same few rows within seconds.
//
// It keeps two generations and drops the older when the newer is full.
type rowCache struct {
	shard.Store
	newer, older map[string]cachedRow
	newerBytes   int
}

type cachedRow struct {
	value []byte
	found bool
}

func (c *rowCache) Get(key []byte) ([]byte, bool) {
	row, isCached := c.newer[string(key)]
	if !isCached {
		row, isCached = c.older[string(key)]
	}
	if !isCached {
		row.value, row.found = c.Store.Get(key)
		c.putRow(key, row)
	}
	return row.value, row.found
}

func (c *rowCache) Set(key, value []byte) {
	c.Store.Set(key, value)
	if c.containsKey(key) {
		c.putRow(key, cachedRow{bytes.Clone(value), true})
	}
}

func (c *rowCache) Delete(key []byte) {
	c.Store.Delete(key)
	if c.containsKey(key) {
		c.putRow(key, cachedRow{})
	}
}

func (c *rowCache) DeleteRange(start, end []byte) {
	c.Store.DeleteRange(start, end)
	c.dropRows()
}

func (c *rowCache) dropRows() { c.newer, c.older = nil, nil }

func (c *rowCache) containsKey(key []byte) bool {
	_, isNewer := c.newer[string(key)]
	_, isOlder := c.older[string(key)]
	return isNewer || isOlder
}

func (c *rowCache) putRow(key []byte, row cachedRow) {
	if len(row.value) > maxCachedValueBytes {
		delete(c.newer, string(key))
		delete(c.older, string(key))
		return
	}
	if c.newer == nil || c.newerBytes >= rowCacheGenerationBytes {
		c.newer, c.older, c.newerBytes = map[string]cachedRow{}, c.newer, 0
	}
	c.newer[string(key)] = row
	c.newerBytes += len(key) + len(row.value) + cachedRowOverheadBytes
}
