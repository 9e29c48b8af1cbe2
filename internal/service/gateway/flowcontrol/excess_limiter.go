package flowcontrol

import (
	"math"
	"sync"
	"sync/atomic"
	"time"

	"korvel.example/korvel/internal/cluster/traffic"
)

// The reasons for these rules are in journal/isolation.md.
const (
	// An organization is in excess if it offers excessFactor times as much as the others do, in
	// proportion to their shares. One busy group can double the traffic of a small organization.
	excessFactor = 4
	// Validating a commit takes several times the processor time of a message (journal/secondary-figures.md).
	commitCostFactor = 8
	// A resource is saturated above targetQueueDelay. A request waits for about eight of them in turn.
	targetQueueDelay = 5 * time.Millisecond
	// In each controlInterval, a limit grows by limitGrowth if no resource is saturated. Otherwise it falls with the
	// square root of the delay, by at most maxLimitDecrease.
	limitGrowth, maxLimitDecrease = 1.04, 0.5
	// releaseGrowth applies, even on saturated resources, while the organization is not in excess.
	releaseGrowth = 1.25
)

// excessLimiter gives one organization's messages and commits, beyond its share, only spare capacity. Fair queues are
// not enough: windows keep a standing queue in the processors and links, in which the requests of all organizations wait.
type excessLimiter struct {
	// offeredCost and finishedCost are reset in each controlInterval.
	offeredCost, finishedCost atomic.Int64
	// isLimited is written with the mutex held. Without a limit, waiting is empty.
	isLimited atomic.Bool

	mutex   sync.Mutex
	waiting ticketQueue
	// credit is the cost that may start now. It is negative after a large request.
	credit float64

	// The remaining fields belong to Controller.Run. They are costs for each controlInterval.
	load
	limit float64
	// capacity is the most that all organizations have finished since the limit began.
	capacity float64
}

// load holds moving averages over about a second.
type load struct{ offered, finished float64 }

func (t *Ticket) getWeightedCost() int64 {
	if t.kind == traffic.KindCommit {
		return t.cost + (commitCostFactor-1)*traffic.RequestOverheadBytes
	}
	return t.cost
}

// passOrEnqueue reports whether t may continue to its window now.
func (l *excessLimiter) passOrEnqueue(t *Ticket) bool {
	l.offeredCost.Add(t.getWeightedCost())
	if !l.isLimited.Load() {
		return true
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.isLimited.Load() && (l.credit <= 0 || l.waiting.Len() > 0) {
		l.waiting.enqueueTicket(t)
		return false
	}
	l.credit -= float64(t.getWeightedCost())
	return true
}

// releaseTickets adds the credit of 1/permitsPerInterval of a controlInterval, and spends it.
func (l *excessLimiter) releaseTickets() {
	if !l.isLimited.Load() {
		return
	}
	var released []*Ticket
	now := traffic.ReadClock()
	l.mutex.Lock()
	l.credit = min(l.credit, 0) + l.limit/permitsPerInterval
	abandoned := l.waiting.moveAbandonedTickets(nil, now)
	for l.credit > 0 && l.waiting.Len() > 0 {
		if t := l.waiting.dequeueTicket(now); t.isAbandoned(now) {
			abandoned = append(abandoned, t)
		} else {
			l.credit, released = l.credit-float64(t.getWeightedCost()), append(released, t)
		}
	}
	l.mutex.Unlock()
	for _, t := range released {
		t.enterWindow()
	}
	for _, t := range abandoned {
		t.handler.ExpireRequest()
	}
}

func (l *excessLimiter) measureLoad() {
	const smoothingFactor = 0.1
	l.offered += (float64(l.offeredCost.Swap(0)) - l.offered) * smoothingFactor
	l.finished += (float64(l.finishedCost.Swap(0)) - l.finished) * smoothingFactor
}

// adjustLimit is called in each controlInterval, for an organization that has the fraction share. total is
// the load of all organizations, and delay that of the most saturated resource.
func (l *excessLimiter) adjustLimit(share float64, total load, delay time.Duration) {
	othersOffered := total.offered - l.offered
	// Short queues cost throughput, which is not worth it for others who hardly send.
	isExcess := othersOffered > traffic.MinShareFraction*total.finished &&
		max(l.offered, l.finished)*(1-share) > excessFactor*othersOffered*share
	l.mutex.Lock()
	defer l.mutex.Unlock()
	switch isSaturated := delay > targetQueueDelay; {
	case l.waiting.Len() == 0 && (!isExcess || !isSaturated && l.limit > 2*l.offered):
		l.isLimited.Store(false)
		return
	case !l.isLimited.Load() && !isSaturated:
		return
	case !l.isLimited.Load():
		l.isLimited.Store(true)
		l.limit, l.capacity, l.credit = l.finished, total.finished, 0
	case !isExcess: // What remains of a burst is no reason to treat its organization differently.
		l.limit *= releaseGrowth
	case isSaturated:
		l.limit *= max(math.Sqrt(float64(targetQueueDelay)/float64(delay)), maxLimitDecrease)
	default:
		l.limit *= limitGrowth
	}
	// The organization keeps its share, and always gets a small request in each second.
	l.capacity = max(l.capacity, total.finished)
	const minLimit = traffic.RequestOverheadBytes * float64(controlInterval) / float64(time.Second)
	l.limit = max(l.limit, share*l.capacity, minLimit)
}
