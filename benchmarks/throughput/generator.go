package main

import (
	"context"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"time"
)

const (
	// pacingInterval is how often the generator issues the messages that are due.
	pacingInterval = 500 * time.Microsecond
	// maxGroupInFlight keeps a sender's cursor within the records that a server checks for duplicates
	// in memory. A draw of a group at this limit is repeated and counted, so that one slow group does
	// not stop the senders of the others.
	maxGroupInFlight = 1000
)

type groupState struct {
	cursor        uint32
	inFlightCount int32
}

type message struct {
	// id is the index in generator.messages.
	id, group uint32
	// cursor is a sequence that the group had reached before any attempt that may have been applied.
	cursor, sequence uint32
	mayBeApplied     bool
	// scheduled counts from the generator's start. latency counts from scheduled.
	scheduled, latency time.Duration
}

// generator draws groups and records the fate of every message. Group g always uses connection
// g modulo the connection count.
type generator struct {
	*options
	fail              context.CancelCauseFunc
	start             time.Time
	cumulativeWeights []float64
	queues            []chan []message

	mutex                                                     sync.Mutex
	messages                                                  []message
	groups                                                    []groupState
	inFlightCount, acknowledgedCount, retryCount, redrawCount int
}

func newGenerator(o *options, fail context.CancelCauseFunc) *generator {
	// The capacity is only address space, and avoids copying the slice during a measurement.
	g, total := &generator{options: o, fail: fail, start: time.Now(), messages: make([]message, 0, 1<<25)}, 0.0
	g.groups = make([]groupState, o.groupCount)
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
func (g *generator) resendMessage(id uint64, mayBeApplied bool) {
	g.mutex.Lock()
	m := g.messages[id]
	if m.mayBeApplied = m.mayBeApplied || mayBeApplied; !m.mayBeApplied {
		m.cursor = g.groups[m.group].cursor
	}
	g.messages[id] = m
	g.retryCount++
	g.mutex.Unlock()
	g.queues[int(m.group)%g.connectionCount] <- []message{m}
}

func (g *generator) recordAcknowledgement(id, sequence uint64) {
	now := time.Since(g.start)
	g.mutex.Lock()
	defer g.mutex.Unlock()
	m := &g.messages[id]
	if m.sequence != 0 || sequence == 0 {
		g.fail(fmt.Errorf("message %d got sequence %d after %d", id, sequence, m.sequence))
	}
	m.sequence, m.latency = uint32(sequence), now-m.scheduled
	g.groups[m.group] = groupState{m.sequence, g.groups[m.group].inFlightCount - 1}
	g.inFlightCount--
	g.acknowledgedCount++
}

// runLoad sends the messages of the interval from begin to end. With a rate, it is an open loop: a
// message that maxInFlight holds back keeps its scheduled time, until end discards it.
func (g *generator) runLoad(ctx context.Context, rate float64, begin, end time.Time) {
	for first := len(g.messages); ctx.Err() == nil && time.Now().Before(end); time.Sleep(pacingInterval) {
		g.mutex.Lock()
		now := time.Since(g.start)
		batches := make([][]message, g.connectionCount)
		for g.inFlightCount < g.maxInFlight {
			scheduled := now
			if rate > 0 {
				scheduled = begin.Sub(g.start) + time.Duration(float64(len(g.messages)-first)/rate*float64(time.Second))
			}
			if scheduled > now {
				break
			}
			m, isDrawn := g.drawMessage(scheduled)
			if !isDrawn {
				break
			}
			connection := int(m.group) % g.connectionCount
			batches[connection] = append(batches[connection], m)
		}
		g.mutex.Unlock()
		for connection, batch := range batches {
			if batch != nil {
				g.queues[connection] <- batch
			}
		}
	}
}

// collectLatencies waits until the messages with IDs in [first, end) are acknowledged.
func (g *generator) collectLatencies(ctx context.Context, first, end int) ([]time.Duration, error) {
	ctx, cancel := context.WithTimeout(ctx, time.Minute)
	defer cancel()
	latencies := make([]time.Duration, 0, end-first)
	for first+len(latencies) < end {
		g.mutex.Lock()
		m := g.messages[first+len(latencies)]
		g.mutex.Unlock()
		switch {
		case m.sequence != 0:
			latencies = append(latencies, m.latency)
		case ctx.Err() != nil:
			return nil, fmt.Errorf("message %d is not acknowledged: %w", m.id, context.Cause(ctx))
		default:
			time.Sleep(pacingInterval)
		}
	}
	return latencies, nil
}

func (g *generator) drawMessage(scheduled time.Duration) (m message, isDrawn bool) {
	const maxDrawCount = 4
	for range maxDrawCount {
		index, _ := slices.BinarySearch(g.cumulativeWeights, rand.Float64()*g.cumulativeWeights[g.groupCount-1])
		if group := &g.groups[index]; group.inFlightCount < maxGroupInFlight {
			m = message{id: uint32(len(g.messages)), group: uint32(index), cursor: group.cursor, scheduled: scheduled}
			g.messages = append(g.messages, m)
			g.inFlightCount++
			group.inFlightCount++
			return m, true
		}
		g.redrawCount++
	}
	return m, false
}
