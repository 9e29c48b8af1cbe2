package traffic

import (
	"container/heap"
	"time"
)

// Flow is one connection's use of one Queue. The zero value is ready for use. The Link's mutex guards it.
type Flow struct {
	// finishTag is the start tag of the flow's latest write in backlog, plus its size.
	finishTag float64
	backlog   *writeBacklog
}

// writeQueue divides its part of a Link among organizations by their shares.
type writeQueue struct {
	organizations FairQueue[*Share, writeBacklog, *writeBacklog]
	writeCount    int
	// virtualTime advances by the granted bytes divided by the queue's weight.
	virtualTime float64
}

// writeBacklog divides an organization's part equally among its flows. A flow that needs less than that waits for no
// backlog of the others. Writes of new flows are served in order of arrival.
// See journal/bugs/full-gateway-starved-light-connections.md.
type writeBacklog struct{ tagHeap[waitingWrite] }

type waitingWrite struct {
	byteCount   int
	arrivalTime time.Duration
	grant       func()
}

func (q *writeQueue) addWrite(share *Share, flow *Flow, byteCount int, grant func()) {
	backlog := q.organizations.GetBacklog(share)
	if flow.backlog != backlog {
		*flow = Flow{backlog: backlog}
	}
	startTag := max(backlog.servedTag, flow.finishTag)
	flow.finishTag = startTag + float64(byteCount)
	backlog.addItem(startTag, waitingWrite{byteCount, ReadClock(), grant})
	q.writeCount++
}

func (q *writeQueue) takeWrite() (write waitingWrite) {
	q.organizations.ServeNext(func(share *Share, backlog *writeBacklog) float64 {
		item := heap.Pop(backlog).(*taggedItem[waitingWrite])
		backlog.servedTag, write = item.tag, item.value
		return float64(write.byteCount) / share.GetFraction()
	})
	q.writeCount--
	return write
}

// measureWait returns how long the oldest write has waited.
func (q *writeQueue) measureWait(now time.Duration) (wait time.Duration) {
	for backlog := range q.organizations.ScanBacklogs() {
		for _, item := range backlog.items {
			wait = max(wait, now-item.value.arrivalTime)
		}
	}
	return wait
}
