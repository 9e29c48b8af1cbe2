package replica

import (
	"errors"
	"io"
	"sync"
	"sync/atomic"

	"korvel.example/korvel/device/store"
	"korvel.example/korvel/internal/engine/persist"
)

// chunkReader reads the snapshot of a group's tree from the store.
type chunkReader struct {
	replica    *Replica
	chunkCount int
	// isDamaged reports a corrupt or missing chunk. Once a snapshot is replaced, its reader is not consulted.
	isDamaged atomic.Bool
}

// chunkCache holds the last chunks that were read. An operation reads several pages from each of a few chunks.
type chunkCache struct {
	chunks    [4]cachedChunk
	readCount int
}

type cachedChunk struct {
	reader *chunkReader
	index  int
	data   []byte
}

// chunkCaches has about one cache for each core. The buffers are reused, because chunks would otherwise be a
// quarter of what a refresh allocates.
var chunkCaches = sync.Pool{New: func() any { return new(chunkCache) }}

// ReadAt implements io.ReaderAt.
func (r *chunkReader) ReadAt(output []byte, offset int64) (count int, err error) {
	cache := chunkCaches.Get().(*chunkCache)
	defer chunkCaches.Put(cache)
	for count < len(output) {
		index, start := (int(offset)+count)/chunkBytes, (int(offset)+count)%chunkBytes
		if index >= r.chunkCount {
			return count, io.EOF
		}
		data, err := cache.readChunk(r, index)
		if err != nil {
			return count, err
		} else if start >= len(data) {
			return count, io.EOF
		}
		count += copy(output[count:], data[start:])
	}
	return count, nil
}

// readChunk returns a slice that is valid until the next call.
func (c *chunkCache) readChunk(r *chunkReader, index int) (_ []byte, err error) {
	for _, chunk := range c.chunks {
		if chunk.reader == r && chunk.index == index {
			return chunk.data, nil
		}
	}
	c.readCount++
	chunk := &c.chunks[c.readCount%len(c.chunks)]
	chunk.reader = nil
	chunk.data, err = r.replica.pool.writer.AppendValue(chunk.data[:0], formatTreeKey(persist.ChunkPrefix, r.replica.ID, index))
	if err == nil {
		chunk.reader, chunk.index = r, index
	} else if errors.Is(err, store.ErrCorrupt) {
		r.isDamaged.Store(true)
	}
	return chunk.data, err
}
