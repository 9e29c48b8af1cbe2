package push

import (
	"math/bits"
	"math/rand/v2"
)

// topicSet is a hash set with linear probing. A leader looks up every event in the set of every stream, and these sets
// together exceed the CPU caches. A lookup has one cache miss here, and three in a Go map. See journal/server-cpu.md.
type topicSet struct {
	// slots is empty, or a power of two long and at most half full. Zero marks a free slot.
	slots   []Topic
	count   int
	hasZero bool
}

// topicMultiplier is secret, so that no client can choose group IDs that collide.
var topicMultiplier = rand.Uint64() | 1

func (s *topicSet) getHomeIndex(topic Topic) int {
	index, _ := bits.Mul64(uint64(topic)*topicMultiplier, uint64(len(s.slots)))
	return int(index)
}

// findSlot returns the index of topic, or of the free slot for it. It requires slots.
func (s *topicSet) findSlot(topic Topic) int {
	index := s.getHomeIndex(topic)
	for s.slots[index] != topic && s.slots[index] != 0 {
		index = (index + 1) & (len(s.slots) - 1)
	}
	return index
}

func (s *topicSet) hasTopic(topic Topic) bool {
	if topic == 0 {
		return s.hasZero
	}
	return s.count > 0 && s.slots[s.findSlot(topic)] == topic
}

func (s *topicSet) addTopic(topic Topic) {
	if topic == 0 {
		s.hasZero = true
		return
	} else if s.hasTopic(topic) {
		return
	}
	if s.count++; 2*s.count > len(s.slots) {
		previous := s.slots
		s.slots = make([]Topic, max(2, 2*len(previous)))
		for _, moved := range previous {
			s.slots[s.findSlot(moved)] = moved
		}
	}
	s.slots[s.findSlot(topic)] = topic
}

func (s *topicSet) removeTopic(topic Topic) {
	if topic == 0 {
		s.hasZero = false
		return
	} else if !s.hasTopic(topic) {
		return
	}
	index, mask := s.findSlot(topic), len(s.slots)-1
	s.slots[index], s.count = 0, s.count-1
	// The free slot would hide the later topics of its run.
	for index = (index + 1) & mask; s.slots[index] != 0; index = (index + 1) & mask {
		moved := s.slots[index]
		s.slots[index] = 0
		s.slots[s.findSlot(moved)] = moved
	}
}
