package peer

import "sync"

const chunkBytes = 128 << 10

var chunkPool = sync.Pool{New: func() any { return new([chunkBytes]byte) }}

// sendQueue is a sequence of bytes in pooled chunks, so growing it copies nothing.
type sendQueue struct {
	chunks    []*[chunkBytes]byte
	byteCount int
}

func (q *sendQueue) appendFrame(f frame) {
	var header [frameHeaderBytes]byte
	q.appendBytes(appendFrameHeader(header[:0], f))
	q.appendBytes(f.Payload)
}

func (q *sendQueue) appendBytes(data []byte) {
	for len(data) > 0 {
		offset := q.byteCount % chunkBytes
		if offset == 0 {
			q.chunks = append(q.chunks, chunkPool.Get().(*[chunkBytes]byte))
		}
		count := copy(q.chunks[len(q.chunks)-1][offset:], data)
		data, q.byteCount = data[count:], q.byteCount+count
	}
}

// drainChunks calls write, which must not retain its argument, for each chunk, and empties the queue.
func (q *sendQueue) drainChunks(write func([]byte) error) (err error) {
	for index, chunk := range q.chunks {
		if err == nil {
			err = write(chunk[:min(chunkBytes, q.byteCount-index*chunkBytes)])
		}
		chunkPool.Put(chunk)
	}
	clear(q.chunks)
	q.chunks, q.byteCount = q.chunks[:0], 0
	return err
}
