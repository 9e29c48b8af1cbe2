package rafthost

import (
	"bytes"
	"encoding/binary"
	"hash/maphash"
	"slices"
	"sync"
)

const (
	rowArenaBytes  = 2 << 20
	rowBucketCount = 4096
	// A row is cached when it is read, up to maxCachedRowBytes, or written, up to maxCachedWriteBytes. The latter
	// excludes log records, most of which are never read.
	maxCachedRowBytes   = 2 << 10
	maxCachedWriteBytes = 96
	// A row in the arena is a version since which it has not changed (8 bytes), the sizes of its key and value
	// (2 each), whether it exists (1), the key and the value.
	rowHeaderBytes = 13
)

// rowCache holds the small rows that a replica has used last, and the absence of rows. A point read of Pebble
// costs about 10 µs, and a refresh reads the same few rows at each of its steps. See journal/recall.md.
//
// Every write to the shard must pass through it. It then serves readers of any version of the state, so it
// never affects a result. It is safe for concurrent use.
type rowCache struct {
	mutex sync.Mutex
	// version rises with each write.
	version uint64
	// arena is a ring of rows. A position counts the bytes that have passed through it, and the rows from
	// firstPosition to endPosition are intact.
	arena                      []byte
	firstPosition, endPosition uint64
	buckets                    [rowBucketCount]rowBucket
}

// rowBucket fills one CPU cache line.
type rowBucket [8]rowSlot

// rowSlot is the position after a row's header in the high 48 bits, and a tag from the hash of its key. Zero is free.
type rowSlot uint64

func (s rowSlot) getPosition() uint64 { return uint64(s>>16) - rowHeaderBytes }

func (c *rowCache) locateKey(hash uint64) (bucket *rowBucket, tag uint16) {
	return &c.buckets[hash>>16%rowBucketCount], uint16(hash)
}

func (c *rowCache) isLive(slot rowSlot, tag uint16) bool {
	return slot != 0 && uint16(slot) == tag && slot.getPosition() >= c.firstPosition
}

func (c *rowCache) getVersion() uint64 {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.version
}

// findRow returns a copy of the row of key as of version.
func (c *rowCache) findRow(key []byte, version uint64) (value []byte, exists, isCached bool) {
	bucket, tag := c.locateKey(maphash.Bytes(keyHashSeed, key))
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, slot := range bucket {
		if !c.isLive(slot, tag) {
			continue
		}
		row := c.arena[slot.getPosition()%rowArenaBytes:]
		keyBytes, valueBytes := binary.LittleEndian.Uint16(row[8:]), binary.LittleEndian.Uint16(row[10:])
		if binary.LittleEndian.Uint64(row) > version || !bytes.Equal(row[rowHeaderBytes:][:keyBytes], key) {
			continue
		} else if row[12] == 0 {
			return nil, false, true
		}
		return bytes.Clone(row[rowHeaderBytes+keyBytes:][:valueBytes]), true, true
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
	bucket, tag := c.locateKey(hash)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.version++
	maxBytes := maxCachedWriteBytes
	for index, slot := range bucket {
		if c.isLive(slot, tag) {
			maxBytes, bucket[index] = maxCachedRowBytes, 0
		}
	}
	if len(key)+len(value) <= maxBytes {
		c.insertRow(hash, key, value, exists)
	}
}

// insertRow replaces a free slot of the row's bucket, or else the oldest.
func (c *rowCache) insertRow(hash uint64, key, value []byte, exists bool) {
	size := uint64(rowHeaderBytes + len(key) + len(value))
	if remaining := rowArenaBytes - c.endPosition%rowArenaBytes; size > remaining {
		c.endPosition += remaining
	}
	offset := c.endPosition % rowArenaBytes
	if end := int(offset + size); end > len(c.arena) { // A quiet replica never allocates all of it.
		c.arena = append(make([]byte, 0, min(2*end, rowArenaBytes)), c.arena...)
		c.arena = c.arena[:cap(c.arena)]
	}
	row := binary.LittleEndian.AppendUint64(c.arena[offset:offset], c.version)
	row = binary.LittleEndian.AppendUint16(binary.LittleEndian.AppendUint16(row, uint16(len(key))), uint16(len(value)))
	if row = append(row, 0); exists {
		row[12] = 1
	}
	_ = append(append(row, key...), value...)
	bucket, tag := c.locateKey(hash)
	bucket[slices.Index(bucket[:], slices.Min(bucket[:]))] = rowSlot((c.endPosition+rowHeaderBytes)<<16 | uint64(tag))
	c.endPosition += size
	c.firstPosition = max(c.firstPosition, c.endPosition-min(c.endPosition, rowArenaBytes))
}

// dropRows stands for a write to any number of rows.
func (c *rowCache) dropRows() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.version++
	c.firstPosition = c.endPosition
}
