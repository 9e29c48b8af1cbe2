package rafthost

import "sync"

// queue passes items to one consumer without blocking. Its producers bound its
// length by admission control.
type queue[T any] struct {
	ready chan struct{} // signalled when items becomes non-empty
	mutex sync.Mutex
	items []T
	spare []T
}

func newQueue[T any]() *queue[T] { return &queue[T]{ready: make(chan struct{}, 1)} }

func (q *queue[T]) push(item T) {
	q.mutex.Lock()
	q.items = append(q.items, item)
	isFirst := len(q.items) == 1
	q.mutex.Unlock()
	if isFirst {
		select {
		case q.ready <- struct{}{}:
		default:
		}
	}
}

// drain calls visit with each queued item, in order.
func (q *queue[T]) drain(visit func(T)) {
	q.mutex.Lock()
	items := q.items
	q.items = q.spare
	q.mutex.Unlock()
	for _, item := range items {
		visit(item)
	}
	clear(items)
	q.spare = items[:0]
}
