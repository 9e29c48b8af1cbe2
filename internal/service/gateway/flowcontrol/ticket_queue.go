package flowcontrol

import (
	"slices"
	"sort"
	"time"

	"korvel.example/korvel/internal/cluster/traffic"
)

// ticketQueue orders the waiting requests of one organization. The zero value is empty.
type ticketQueue struct {
	// queues[1] holds the requests of sessions and groups above their fair share.
	queues       [2][]*Ticket
	dequeueCount uint
}

// Len implements traffic.Backlog.
func (q *ticketQueue) Len() int { return len(q.queues[0]) + len(q.queues[1]) }

func (q *ticketQueue) enqueueTicket(t *Ticket) {
	queue := &q.queues[0]
	if t.exceedsFairShare() {
		queue = &q.queues[1]
	}
	index := sort.Search(len(*queue), func(index int) bool { return (*queue)[index].callTime > t.callTime })
	*queue = slices.Insert(*queue, index, t)
}

// dequeueTicket takes the oldest call, so that a backlog fails no call that it delays by less than its timeout.
func (q *ticketQueue) dequeueTicket(now time.Duration) (t *Ticket) {
	queue, heavy := &q.queues[0], &q.queues[1]
	q.dequeueCount++
	if last := len(*queue) - 1; last >= 0 && q.dequeueCount%traffic.NewestShareDivisor == 0 &&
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

// moveAbandonedTickets appends the abandoned tickets at the front of q to abandoned.
func (q *ticketQueue) moveAbandonedTickets(abandoned []*Ticket, now time.Duration) []*Ticket {
	for index, queue := range q.queues {
		for len(queue) > 0 && queue[0].isAbandoned(now) {
			abandoned = append(abandoned, queue[0])
			queue[0], queue = nil, queue[1:]
		}
		q.queues[index] = queue
	}
	return abandoned
}
