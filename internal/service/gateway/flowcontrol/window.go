package flowcontrol

import (
	"sync"
	"sync/atomic"
	"time"

	"korvel.example/korvel/internal/cluster/traffic"
)

// window limits the requests of one kind that are at one shard, and holds those that wait.
type window struct {
	// admittedBytes includes the requests that wait.
	admittedBytes atomic.Int64
	policy        *traffic.Policy

	mutex         sync.Mutex
	limit         traffic.Window
	inFlight      int64
	waiting       traffic.FairQueue[*traffic.Share, ticketQueue, *ticketQueue]
	waitingCount  int
	isDispatching bool
	// While needsPermit is set, each start takes one of permitCount.
	needsPermit bool
	permitCount int
	// startCount is reset by takeStartCount.
	startCount int64
}

// enterOrEnqueue reports whether t may start now.
func (w *window) enterOrEnqueue(t *Ticket) bool {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.hasSpace() && !w.isDispatching && !w.needsPermit {
		w.startTicket(t, traffic.ReadClock())
		return true
	}
	w.waiting.GetBacklog(t.organization.GetShare()).enqueueTicket(t)
	w.waitingCount++
	return false
}

func (w *window) hasSpace() bool { return w.inFlight < w.limit.GetSize() }

// startTicket lets no single request fill the window, because it may be slow for reasons of its own.
func (w *window) startTicket(t *Ticket, now time.Duration) {
	const maxShareDivisor = 4
	t.windowCost = min(t.cost, w.limit.GetSize()/maxShareDivisor)
	w.inFlight += t.windowCost
	w.startCount, w.permitCount = w.startCount+1, max(w.permitCount-1, 0)
	t.startTime, t.inFlight = now, w.inFlight
}

func (w *window) finishTicket(t *Ticket, isServed bool) {
	now := traffic.ReadClock()
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if isServed {
		w.limit.AddSample(traffic.Sample{SendTime: t.startTime, ReplyTime: now, Delay: now - t.startTime, InFlight: t.inFlight})
	}
	w.inFlight -= t.windowCost
	w.startDispatcher()
}

// takeStartCount returns the number of starts since the previous call.
func (w *window) takeStartCount() (count int64) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	count, w.startCount = w.startCount, 0
	return count
}

func (w *window) requirePermits(needsPermit bool) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.needsPermit, w.permitCount = needsPermit, 0
	w.startDispatcher()
}

// computeDemand returns the rate of permits at which no waiting request would expire, or 0 if a permit would start none.
func (w *window) computeDemand() float64 {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if !w.hasSpace() {
		return 0
	}
	return float64(w.waitingCount) / w.policy.Timeout.Seconds()
}

func (w *window) grantPermits(count int) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.permitCount = count
	w.startDispatcher()
}

func (w *window) startDispatcher() {
	if !w.isDispatching && w.canDispatch() {
		w.isDispatching = true
		go w.dispatchTickets() // the caller may be a shard's apply loop
	}
}

func (w *window) canDispatch() bool {
	return (!w.needsPermit || w.permitCount > 0) && w.hasSpace() && w.waitingCount > 0
}

func (w *window) dispatchTickets() {
	for t := w.takeTicket(); t != nil; t = w.takeTicket() {
		if t.windowCost > 0 {
			t.handler.StartRequest()
		} else {
			t.handler.ExpireRequest()
		}
	}
}

// takeTicket starts the next ticket unless it is abandoned. After it returns nil, the dispatcher must exit.
func (w *window) takeTicket() (t *Ticket) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.isDispatching = w.canDispatch()
	if !w.isDispatching {
		return nil
	}
	now := traffic.ReadClock()
	w.waiting.ServeNext(func(share *traffic.Share, queue *ticketQueue) (weightedCost float64) {
		if t = queue.dequeueTicket(now); !t.isAbandoned(now) {
			w.startTicket(t, now)
			weightedCost = float64(t.cost) / share.GetFraction()
		}
		return weightedCost
	})
	w.waitingCount--
	return t
}

func (w *window) takeAbandonedTickets(now time.Duration) (abandoned []*Ticket) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.waitingCount == 0 {
		w.waiting = traffic.FairQueue[*traffic.Share, ticketQueue, *ticketQueue]{}
	}
	for queue := range w.waiting.ScanBacklogs() {
		abandoned = queue.moveAbandonedTickets(abandoned, now)
	}
	w.waitingCount -= len(abandoned)
	return abandoned
}
