package rafthost

import (
	"bytes"
	"hash/maphash"
	"sync"
)

const (
	// generationBytes bounds each of a rowCache's two generations, including rowOverheadBytes for each row.
	generationBytes  = 2 << 20
	rowOverheadBytes = 48
	// A row is cached when it is read, up to maxCachedRowBytes, or written, up to maxCachedWriteBytes. The latter
	// excludes log records, most of which are never read.
	maxCachedRowBytes   = 2 << 10
	maxCachedWriteBytes = 96
)

// rowCache holds the small rows that a replica has used last, and the absence of rows. A point read of Pebble
// costs about 10 µs, and a refresh reads the same few rows at each of its steps. See journal/recall.md.
//
// Every write to the shard must pass through it. It then serves readers of any version of the state, so it
// never affects a result. It is safe for concurrent use, and holds no pointers for the garbage collector.
type rowCache struct {
	mutex sync.Mutex
	// version rises with each write.
	version        uint64
	current, older rowGeneration
}

type rowGeneration struct {
	// rows is indexed by the hash of the key. arena has each row's key, followed by its value.
	rows  map[uint64]cachedRow
	arena []byte
}

type cachedRow struct {
	// firstVersion is a version since which the row has not changed.
	firstVersion         uint64
	offset               uint32
	keyBytes, valueBytes uint16
	exists               bool
}

func (c *rowCache) getVersion() uint64 {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.version
}

// findRow returns a copy of the row of key as of version.
func (c *rowCache) findRow(key []byte, version uint64) (value []byte, exists, isCached bool) {
	hash := maphash.Bytes(keyHashSeed, key)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, generation := range []*rowGeneration{&c.current, &c.older} {
		if row, found := generation.rows[hash]; found && row.firstVersion <= version {
			if data := generation.arena[row.offset:]; bytes.Equal(data[:row.keyBytes], key) {
				if row.exists {
					value = bytes.Clone(data[row.keyBytes:][:row.valueBytes])
				}
				return value, row.exists, true
			}
		}
	}
	return nil, false, false
}

// recordRead caches a row that was read as of version, unless the state has changed since.
func (c *rowCache) recordRead(key, value []byte, exists bool, version uint64) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if version >= c.version && len(key)+len(value) <= maxCachedRowBytes {
		c.insertRow(maphash.Bytes(keyHashSeed, key), key, value, exists)
	}
}

// recordWrite takes the hash of key under keyHashSeed.
func (c *rowCache) recordWrite(hash uint64, key, value []byte, exists bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.version++
	maxBytes := maxCachedWriteBytes
	for _, generation := range []*rowGeneration{&c.current, &c.older} {
		if _, found := generation.rows[hash]; found {
			maxBytes = maxCachedRowBytes
			delete(generation.rows, hash)
		}
	}
	if len(key)+len(value) <= maxBytes {
		c.insertRow(hash, key, value, exists)
	}
}

func (c *rowCache) insertRow(hash uint64, key, value []byte, exists bool) {
	if len(c.current.arena)+rowOverheadBytes*len(c.current.rows) >= generationBytes {
		c.current, c.older = c.older, c.current
		clear(c.current.rows)
		c.current.arena = c.current.arena[:0]
	}
	if c.current.rows == nil {
		c.current.rows = map[uint64]cachedRow{}
	}
	c.current.rows[hash] = cachedRow{c.version, uint32(len(c.current.arena)), uint16(len(key)), uint16(len(value)), exists}
	if arena := c.current.arena; len(arena)+len(key)+len(value) > cap(arena) {
		// append would grow it by a quarter each time, and copy five times its final size.
		c.current.arena = append(make([]byte, 0, min(2*len(arena), generationBytes)+maxCachedRowBytes), arena...)
	}
	c.current.arena = append(append(c.current.arena, key...), value...)
}

// dropRows stands for a write to any number of rows.
func (c *rowCache) dropRows() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.version++
	c.current, c.older = rowGeneration{}, rowGeneration{}
}
