package gateway

import (
	"math/bits"
	"sync"
)

const minFrameBufferBytes = 1 << 10

// framePools holds buffers of minFrameBufferBytes times a power of 4, up to targetFrameBytes.
var framePools [4]sync.Pool

func findFrameClass(size int) (class, capacity int) {
	class = (bits.Len(uint(max(size, 1)-1)/minFrameBufferBytes) + 1) / 2
	return class, minFrameBufferBytes << (2 * class)
}

// growFrame returns frame with a capacity of at least size. It may release the old buffer.
func growFrame(frame []byte, size int) []byte {
	if size <= cap(frame) {
		return frame
	}
	defer releaseFrame(frame)
	if class, capacity := findFrameClass(size); class < len(framePools) {
		if buffer, isPooled := framePools[class].Get().(*[]byte); isPooled {
			return append(*buffer, frame...)
		}
		size = capacity
	}
	return append(make([]byte, 0, size), frame...)
}

func releaseFrame(frame []byte) {
	if class, capacity := findFrameClass(cap(frame)); class < len(framePools) && capacity == cap(frame) {
		framePools[class].Put(new(frame[:0]))
	}
}
