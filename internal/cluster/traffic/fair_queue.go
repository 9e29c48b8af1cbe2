package traffic

import (
	"cmp"
	"container/heap"
	"iter"
	"math"
	"sync/atomic"
)

// MinShareFraction is the least weight of an organization. A burst of a small one would otherwise wait for a
// request of each user of the others.
const MinShareFraction = 1.0 / 16

// Share identifies an organization in a node's queues, and holds its weight. The zero value and nil have the
// least weight. It is safe for concurrent use.
type Share struct{ fractionBits atomic.Uint64 }

// SetFraction sets the organization's part of the node's users.
func (s *Share) SetFraction(fraction float64) { s.fractionBits.Store(math.Float64bits(fraction)) }

// GetFraction returns the part of a saturated resource to which the organization is entitled.
func (s *Share) GetFraction() float64 {
	if s == nil {
		return MinShareFraction
	}
	return max(math.Float64frombits(s.fractionBits.Load()), MinShareFraction)
}

// Backlog is the waiting work of one key of a FairQueue, in an order of its own.
type Backlog interface{ Len() int }

// List is a Backlog in order of arrival.
type List[T any] []T

// Len implements Backlog.
func (l *List[T]) Len() int { return len(*l) }

// PushBack appends item.
func (l *List[T]) PushBack(item T) { *l = append(*l, item) }

// PopFront removes the oldest item, which must exist.
func (l *List[T]) PopFront() (item T) {
	item, (*l)[0], *l = (*l)[0], item, (*l)[1:]
	return item
}

// FairQueue selects among the backlogs of its keys by start-time fair queueing. A key that needs less than its part
// waits for at most one item of each other key. The zero value is empty. It is not safe for concurrent use.
type FairQueue[K comparable, B any, P interface {
	*B
	Backlog
}] struct {
	// An empty backlog stays until its turn, so that its key does not escape the cost of its last item.
	entries map[K]*taggedItem[keyedBacklog[K, B]]
	order   tagHeap[keyedBacklog[K, B]]
}

type keyedBacklog[K comparable, B any] struct {
	key     K
	backlog B
}

// GetBacklog returns the backlog of key, to which the caller adds an item.
func (q *FairQueue[K, B, P]) GetBacklog(key K) P {
	if q.entries[key] == nil {
		if q.entries == nil {
			q.entries = map[K]*taggedItem[keyedBacklog[K, B]]{}
		}
		q.entries[key] = q.order.addItem(q.order.servedTag, keyedBacklog[K, B]{key: key})
	}
	return &q.entries[key].value.backlog
}

// ServeNext calls take with the backlog whose turn it is, unless all are empty. take removes an item, and returns its
// cost divided by the weight of key.
func (q *FairQueue[K, B, P]) ServeNext(take func(key K, backlog P) (weightedCost float64)) {
	for len(q.order.items) > 0 {
		next := q.order.items[0]
		q.order.servedTag = next.tag
		if backlog := P(&next.value.backlog); backlog.Len() > 0 {
			next.tag += take(next.value.key, backlog)
			heap.Fix(&q.order, 0)
			return
		}
		delete(q.entries, next.value.key)
		heap.Pop(&q.order)
	}
}

// ScanBacklogs yields the backlogs, some of which may be empty, in no order.
func (q *FairQueue[K, B, P]) ScanBacklogs() iter.Seq[P] {
	return func(yield func(P) bool) {
		for _, item := range q.order.items {
			if !yield(&item.value.backlog) {
				return
			}
		}
	}
}

type taggedItem[T any] struct {
	tag           float64
	arrivalNumber uint64
	value         T
}

// tagHeap orders items by tag, and then by arrival. It implements heap.Interface.
type tagHeap[T any] struct {
	items []*taggedItem[T]
	// servedTag is the tag of the item that was served last.
	servedTag    float64
	arrivalCount uint64
}

func (h *tagHeap[T]) addItem(tag float64, value T) *taggedItem[T] {
	h.arrivalCount++
	item := &taggedItem[T]{tag, h.arrivalCount, value}
	heap.Push(h, item)
	return item
}

func (h *tagHeap[T]) Len() int      { return len(h.items) }
func (h *tagHeap[T]) Swap(i, j int) { h.items[i], h.items[j] = h.items[j], h.items[i] }
func (h *tagHeap[T]) Push(item any) { h.items = append(h.items, item.(*taggedItem[T])) }

func (h *tagHeap[T]) Less(i, j int) bool {
	a, b := h.items[i], h.items[j]
	return cmp.Or(cmp.Compare(a.tag, b.tag), cmp.Compare(a.arrivalNumber, b.arrivalNumber)) < 0
}

func (h *tagHeap[T]) Pop() any {
	lastIndex := len(h.items) - 1
	item := h.items[lastIndex]
	h.items[lastIndex], h.items = nil, h.items[:lastIndex]
	return item
}
