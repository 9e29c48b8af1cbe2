package main

import (
	"context"
	"encoding/binary"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"time"
)

// pacingInterval is how often the generator issues the messages that are due.
const pacingInterval = 500 * time.Microsecond

type message struct {
	// id is the index in generator.messages.
	id, group uint32
	sequence  uint64
	// scheduled counts from the generator's start. latency counts from scheduled.
	scheduled, latency time.Duration
}

// fillPayload writes incompressible bytes that depend only on the message's ID.
func (m message) fillPayload(payload []byte) []byte {
	random := rand.NewPCG(uint64(m.id), 1)
	for offset := 0; offset+8 <= len(payload); offset += 8 {
		binary.LittleEndian.PutUint64(payload[offset:], random.Uint64())
	}
	return payload
}

// generator draws groups and records the fate of every message. Group g always uses connection
// g modulo the connection count.
type generator struct {
	*options
	fail              context.CancelCauseFunc
	start             time.Time
	cumulativeWeights []float64
	queues            []chan []message

	mutex         sync.Mutex
	messages      []message
	inFlightCount int
}

func newGenerator(o *options, fail context.CancelCauseFunc) *generator {
	// The capacity is only address space, and avoids copying the slice during a measurement.
	g, total := &generator{options: o, fail: fail, start: time.Now(), messages: make([]message, 0, 1<<25)}, 0.0
	for rank := range o.groupCount {
		total += math.Pow(float64(rank+1), -o.zipfExponent)
		g.cumulativeWeights = append(g.cumulativeWeights, total)
	}
	return g
}

func (g *generator) startSenders(ctx context.Context, target system) {
	for connection := range g.connectionCount {
		queue := make(chan []message, g.maxInFlight)
		g.queues = append(g.queues, queue)
		go func() {
			for ctx.Err() == nil {
				if err := target.sendMessages(connection, <-queue); err != nil {
					g.fail(err)
				}
			}
		}()
	}
}

// resendMessage queues a message again. Its latency still counts from its scheduled time.
func (g *generator) resendMessage(id uint64) {
	g.mutex.Lock()
	m := g.messages[id]
	g.mutex.Unlock()
	g.queues[int(m.group)%g.connectionCount] <- []message{m}
}

func (g *generator) recordAcknowledgement(id, sequence uint64) (group uint32) {
	now := time.Since(g.start)
	g.mutex.Lock()
	defer g.mutex.Unlock()
	m := &g.messages[id]
	if m.sequence != 0 || sequence == 0 {
		g.fail(fmt.Errorf("message %d got sequence %d after %d", id, sequence, m.sequence))
	}
	m.sequence, m.latency = sequence, now-m.scheduled
	g.inFlightCount--
	return m.group
}

// runLoad sends for duration and returns the messages once all are acknowledged. With a rate, it is
// an open loop: a message that maxInFlight holds back keeps its scheduled time.
func (g *generator) runLoad(ctx context.Context, rate float64, duration time.Duration) ([]message, error) {
	ctx, cancel := context.WithTimeout(ctx, duration+time.Minute)
	defer cancel()
	first, begin := len(g.messages), time.Since(g.start)
	for ; ctx.Err() == nil; time.Sleep(pacingInterval) {
		g.mutex.Lock()
		now := time.Since(g.start)
		batches := make([][]message, g.connectionCount)
		for g.inFlightCount < g.maxInFlight {
			scheduled := now
			if rate > 0 {
				scheduled = begin + time.Duration(float64(len(g.messages)-first)/rate*float64(time.Second))
			}
			if scheduled > min(now, begin+duration) {
				break
			}
			m := g.drawMessage(scheduled)
			connection := int(m.group) % g.connectionCount
			batches[connection] = append(batches[connection], m)
		}
		isDone := g.inFlightCount == 0 && now > begin+duration
		g.mutex.Unlock()
		if isDone {
			return g.messages[first:], nil
		}
		for connection, batch := range batches {
			if batch != nil {
				g.queues[connection] <- batch
			}
		}
	}
	return nil, context.Cause(ctx)
}

func (g *generator) drawMessage(scheduled time.Duration) message {
	group, _ := slices.BinarySearch(g.cumulativeWeights, rand.Float64()*g.cumulativeWeights[g.groupCount-1])
	m := message{id: uint32(len(g.messages)), group: uint32(group), scheduled: scheduled}
	g.messages = append(g.messages, m)
	g.inFlightCount++
	return m
}
