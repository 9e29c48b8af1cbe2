package flowcontrol

import (
	"slices"
	"sort"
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

	mutex    sync.Mutex
	limit    traffic.Window
	inFlight int64
	// queues[1] holds the requests of sessions and groups above their fair share.
	queues        [2][]*Ticket
	dequeueCount  uint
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
	switch {
	case w.hasSpace() && !w.isDispatching && !w.needsPermit:
		w.startTicket(t, t.arrivalTime)
		return true
	case t.exceedsFairShare():
		w.queues[1] = insertByCallTime(w.queues[1], t)
	default:
		w.queues[0] = insertByCallTime(w.queues[0], t)
	}
	return false
}

func (w *window) hasSpace() bool { return w.inFlight < w.limit.GetSize() }

func (w *window) hasBacklog() bool { return len(w.queues[0])+len(w.queues[1]) > 0 }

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
	return float64(len(w.queues[0])+len(w.queues[1])) / w.policy.Timeout.Seconds()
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
	return (!w.needsPermit || w.permitCount > 0) && w.hasSpace() && w.hasBacklog()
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

// takeTicket starts the next ticket unless it has expired. After it returns nil, the dispatcher must exit.
func (w *window) takeTicket() (t *Ticket) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.isDispatching = w.canDispatch()
	if !w.isDispatching {
		return nil
	}
	now := traffic.ReadClock()
	t = w.dequeueTicket(now)
	if now < t.queueDeadline {
		w.startTicket(t, now)
	}
	return t
}

// dequeueTicket takes the oldest call, so that a backlog fails no call that it delays by less than its timeout.
func (w *window) dequeueTicket(now time.Duration) (t *Ticket) {
	queue, heavy := &w.queues[0], &w.queues[1]
	w.dequeueCount++
	if last := len(*queue) - 1; last >= 0 && w.dequeueCount%traffic.NewestShareDivisor == 0 &&
		(isStale(*queue, now) || isStale(*heavy, now)) {
		t, (*queue)[last], *queue = (*queue)[last], nil, (*queue)[:last]
		return t
	}
	if len(*queue) == 0 || len(*heavy) > 0 && (*heavy)[0].callTime+traffic.FairSharePenalty < (*queue)[0].callTime {
		queue = heavy
	}
	t, (*queue)[0], *queue = (*queue)[0], nil, (*queue)[1:]
	return t
}

func isStale(queue []*Ticket, now time.Duration) bool {
	return len(queue) > 0 && now-queue[0].callTime > traffic.StaleAge
}

func insertByCallTime(queue []*Ticket, t *Ticket) []*Ticket {
	index := sort.Search(len(queue), func(index int) bool { return queue[index].callTime > t.callTime })
	return slices.Insert(queue, index, t)
}

func (w *window) takeExpiredTickets(now time.Duration) (expired []*Ticket) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	for index, queue := range w.queues {
		for len(queue) > 0 && now >= queue[0].queueDeadline {
			expired = append(expired, queue[0])
			queue[0], queue = nil, queue[1:]
		}
		w.queues[index] = queue
	}
	return expired
}
