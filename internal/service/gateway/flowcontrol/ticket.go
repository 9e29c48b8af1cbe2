package flowcontrol

import (
	"sync/atomic"
	"time"

	"korvel.example/korvel/internal/cluster/traffic"
)

// Handler is a submitted request. Exactly one of its methods is called. Neither may block, and either
// must lead to Ticket.Release.
type Handler interface {
	StartRequest()
	ExpireRequest()
}

// Ticket is the share of the budgets that one request holds.
type Ticket struct {
	cost int64
	// Only node and session are never nil.
	node, session, shard, group *atomic.Int64
	window                      *window
	handler                     Handler

	arrivalTime, startTime, deadline time.Duration
	// callTime is that of the request's first transmission. It waits for its window until queueDeadline.
	callTime, queueDeadline time.Duration
	// windowCost is what a started request occupies of its window, and inFlight what all did then.
	windowCost, inFlight int64
}

// GetDeadline returns the time after which the request must not start.
func (t *Ticket) GetDeadline() traffic.Deadline { return traffic.Deadline(t.deadline) }

// GetAge returns the time since the request was admitted.
func (t *Ticket) GetAge() time.Duration { return traffic.ReadClock() - t.arrivalTime }

// Submit calls handler as soon as the request may start or has expired.
func (t *Ticket) Submit(handler Handler) {
	t.handler = handler
	if t.window == nil || t.window.enterOrEnqueue(t) {
		handler.StartRequest()
	}
}

// Release returns the ticket's share. isServed means that its latency measures the load of the shard.
func (t *Ticket) Release(isServed bool) {
	t.addUsage(-t.cost)
	if t.windowCost > 0 {
		t.window.finishTicket(t, isServed)
	}
}

func (t *Ticket) addUsage(delta int64) {
	for _, scope := range [...]*atomic.Int64{t.node, t.session, t.shard, t.group} {
		if scope != nil {
			scope.Add(delta)
		}
	}
}

func (t *Ticket) exceedsFairShare() bool {
	return t.session.Load()-t.cost >= traffic.FairShareBytes ||
		t.group != nil && t.group.Load()-t.cost >= traffic.FairShareBytes
}
