package flowcontrol

import (
	"sync/atomic"
	"time"

	"korvel.example/korvel/internal/cluster/traffic"
)

// Handler is a submitted request. Exactly one of StartRequest and ExpireRequest is called, and either must lead to
// Ticket.Release. No method may block.
type Handler interface {
	StartRequest()
	ExpireRequest()
	// IsAbandoned reports whether the caller has gone. It must take no lock.
	IsAbandoned() bool
}

// Ticket is the share of the budgets that one request holds.
type Ticket struct {
	cost int64
	kind traffic.Kind
	// Only node and session are never nil.
	node, session, organizationPool, shard, group *atomic.Int64
	usage                                         *Usage
	// organization is nil for a request that is submitted before its session has joined one.
	organization *Organization
	window       *window
	handler      Handler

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
	t.handler, t.organization = handler, t.usage.GetOrganization()
	if limiter := t.findLimiter(); limiter == nil || limiter.passOrEnqueue(t) {
		t.enterWindow()
	}
}

func (t *Ticket) findLimiter() *excessLimiter {
	if t.organization == nil || !t.kind.GetPolicy().AppendsRecord {
		return nil
	}
	return &t.organization.limiter
}

func (t *Ticket) enterWindow() {
	if t.window == nil || t.window.enterOrEnqueue(t) {
		t.handler.StartRequest()
	}
}

func (t *Ticket) isAbandoned(now time.Duration) bool {
	return now >= t.queueDeadline || t.handler.IsAbandoned()
}

// Release returns the ticket's share. isServed means that its latency measures the load of the shard.
func (t *Ticket) Release(isServed bool) {
	t.addUsage(-t.cost)
	if t.windowCost > 0 {
		if limiter := t.findLimiter(); limiter != nil {
			limiter.finishedCost.Add(t.getWeightedCost())
		}
		t.window.finishTicket(t, isServed)
	}
}

func (t *Ticket) addUsage(delta int64) {
	for _, scope := range [...]*atomic.Int64{t.node, t.session, t.organizationPool, t.shard, t.group} {
		if scope != nil {
			scope.Add(delta)
		}
	}
}

func (t *Ticket) exceedsFairShare() bool {
	return t.session.Load()-t.cost >= traffic.FairShareBytes ||
		t.group != nil && t.group.Load()-t.cost >= traffic.FairShareBytes
}
