package traffic

import (
	"cmp"
	"container/heap"
	"time"
)

// Flow is one connection's use of one Queue. The zero value is ready for use. The Link's mutex guards it.
type Flow struct {
	// finishTag is the start tag of the flow's latest write plus its size.
	finishTag int64
}

// writeQueue divides its share of a Link equally among its flows, by start-time fair queueing. A flow that needs less
// than its part waits for no backlog of the others. Writes of new flows are served in order of arrival.
// See journal/bugs/full-gateway-starved-light-connections.md.
type writeQueue struct {
	writes writeHeap
	// servedTag is the start tag of the write that was granted last.
	servedTag    int64
	arrivalCount uint64
	// virtualTime advances by the granted bytes divided by the queue's weight.
	virtualTime float64
}

type waitingWrite struct {
	startTag      int64
	arrivalNumber uint64
	byteCount     int
	arrivalTime   time.Duration
	grant         func()
}

func (q *writeQueue) addWrite(flow *Flow, byteCount int, grant func()) {
	startTag := max(q.servedTag, flow.finishTag)
	flow.finishTag = startTag + int64(byteCount)
	q.arrivalCount++
	heap.Push(&q.writes, &waitingWrite{startTag, q.arrivalCount, byteCount, ReadClock(), grant})
}

func (q *writeQueue) takeWrite() *waitingWrite {
	write := heap.Pop(&q.writes).(*waitingWrite)
	q.servedTag = write.startTag
	return write
}

// writeHeap implements heap.Interface.
type writeHeap []*waitingWrite

func (h writeHeap) Len() int      { return len(h) }
func (h writeHeap) Swap(i, j int) { h[i], h[j] = h[j], h[i] }
func (h *writeHeap) Push(x any)   { *h = append(*h, x.(*waitingWrite)) }

func (h writeHeap) Less(i, j int) bool {
	return cmp.Or(cmp.Compare(h[i].startTag, h[j].startTag), cmp.Compare(h[i].arrivalNumber, h[j].arrivalNumber)) < 0
}

func (h *writeHeap) Pop() any {
	lastIndex := len(*h) - 1
	write := (*h)[lastIndex]
	(*h)[lastIndex], *h = nil, (*h)[:lastIndex]
	return write
}
