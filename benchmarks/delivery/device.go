package main

import (
	"cmp"
	"fmt"
	"hash/maphash"
	"sort"
	"sync"
	"time"

	"korvel.example/korvel/internal/sim/history"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

var hashSeed = maphash.MakeSeed()

type message struct {
	// scheduled counts from the start of the traffic.
	scheduled time.Duration
	sequence  uint64
}

type group struct {
	number          int
	id              [korvelv1.GroupIDBytes]byte
	subscriberCount int

	mutex sync.Mutex
	// messages holds every message sent, by the hash of its body.
	messages map[uint64]message
}

func (g *group) addMessage(body []byte, scheduled time.Duration) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if g.messages == nil {
		g.messages = map[uint64]message{}
	}
	g.messages[maphash.Bytes(hashSeed, body)] = message{scheduled: scheduled}
}

// verifyMessage requires that body was sent to g, and that its sender and all receivers see one sequence.
func (g *group) verifyMessage(body []byte, sequence uint64) (message, error) {
	hash := maphash.Bytes(hashSeed, body)
	g.mutex.Lock()
	defer g.mutex.Unlock()
	m, isFound := g.messages[hash]
	switch {
	case !isFound:
		return m, fmt.Errorf("record %d of group %d is no message that was sent to it", sequence, g.number)
	case m.sequence == 0:
		m.sequence = sequence
		g.messages[hash] = m
	case m.sequence != sequence:
		return m, fmt.Errorf("a message of group %d has the sequences %d and %d", g.number, m.sequence, sequence)
	}
	return m, nil
}

type subscription struct {
	group *group
	// cursor is the last sequence received. head is the last one known to exist.
	cursor, head uint64
}

type device struct {
	generator   *generator
	user, index int
	connection  connection

	mutex sync.Mutex
	// subscriptions is ordered by group number.
	subscriptions []subscription
	resumptions   []resumption
}

// findSubscription fails the run and returns nil unless d's user is a member of the group.
func (d *device) findSubscription(number int) *subscription {
	index, isFound := sort.Find(len(d.subscriptions), func(index int) int { return cmp.Compare(number, d.subscriptions[index].group.number) })
	if !isFound {
		d.generator.fail(fmt.Errorf("device %d received data of group %d, of which it is no member", d.index, number))
		return nil
	}
	return &d.subscriptions[index]
}

// recordDelivery requires d.mutex. Rising sequences exclude a repetition, so a run whose count of pending
// deliveries reaches zero has delivered each message exactly once to each member's devices, in order.
func (d *device) recordDelivery(s *subscription, sequence uint64, body []byte) {
	m, err := s.group.verifyMessage(body, sequence)
	if sequence <= s.cursor {
		err = fmt.Errorf("device %d received record %d of group %d after record %d", d.index, sequence, s.group.number, s.cursor)
	}
	if err != nil {
		d.generator.fail(err)
		return
	}
	s.cursor = sequence
	d.generator.recordLatency(m, (*history.Second).GetDeliveries)
}
