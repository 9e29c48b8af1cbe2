package gateway

import (
	"crypto/sha256"
	"iter"
	"math/bits"
	"slices"
)

const slotsPerBlock = 32

// topicKey is a group ID, or the truncated hash of a user name.
type topicKey [16]byte

func hashUser(user []byte) topicKey {
	digest := sha256.Sum256(user)
	return topicKey(digest[:])
}

// topicIndex maps topics to their subscribed streams. It holds millions of topics, so each is a
// bit mask of stream slots, which the garbage collector does not scan.
type topicIndex struct {
	slots []*pushStream // nil where free
	masks map[topicBlock]uint32
	// wildcards are the streams that receive every topic.
	wildcards []*pushStream
}

type topicBlock struct {
	key   topicKey
	block uint32
}

func (x *topicIndex) addStream(stream *pushStream) {
	if stream.slot = slices.Index(x.slots, nil); stream.slot < 0 {
		stream.slot, x.slots = len(x.slots), append(x.slots, nil)
	}
	if x.slots[stream.slot] = stream; x.masks == nil {
		x.masks = map[topicBlock]uint32{}
	}
}

// removeStream takes time in proportion to all topics.
func (x *topicIndex) removeStream(stream *pushStream) {
	x.slots[stream.slot] = nil
	x.setWildcard(stream, false)
	block, bit := locateSlot(stream)
	for entry, mask := range x.masks {
		if entry.block == block && mask&bit != 0 {
			x.unsubscribe(entry.key, stream)
		}
	}
}

func locateSlot(stream *pushStream) (block, bit uint32) {
	return uint32(stream.slot / slotsPerBlock), 1 << (stream.slot % slotsPerBlock)
}

// setWildcard reports whether it changed stream.
func (x *topicIndex) setWildcard(stream *pushStream, isWildcard bool) bool {
	switch {
	case stream.isWildcard == isWildcard:
		return false
	case isWildcard:
		x.wildcards = append(x.wildcards, stream)
	default:
		x.wildcards = slices.DeleteFunc(x.wildcards, func(other *pushStream) bool { return other == stream })
	}
	stream.isWildcard = isWildcard
	return true
}

func (x *topicIndex) subscribe(key topicKey, stream *pushStream) {
	block, bit := locateSlot(stream)
	x.masks[topicBlock{key, block}] |= bit
}

func (x *topicIndex) unsubscribe(key topicKey, stream *pushStream) {
	block, bit := locateSlot(stream)
	entry := topicBlock{key, block}
	if mask := x.masks[entry] &^ bit; mask != 0 {
		x.masks[entry] = mask
	} else {
		delete(x.masks, entry)
	}
}

func (x *topicIndex) findStreams(key topicKey) iter.Seq[*pushStream] {
	return func(yield func(*pushStream) bool) {
		for _, stream := range x.wildcards {
			if !yield(stream) {
				return
			}
		}
		for first := 0; first < len(x.slots); first += slotsPerBlock {
			for mask := x.masks[topicBlock{key, uint32(first / slotsPerBlock)}]; mask != 0; mask &= mask - 1 {
				if stream := x.slots[first+bits.TrailingZeros32(mask)]; !stream.isWildcard && !yield(stream) {
					return
				}
			}
		}
	}
}
