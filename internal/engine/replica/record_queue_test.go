package replica

import (
	"testing"

	"korvel.example/korvel/internal/engine/concurrency"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

func newActiveReplica(pool *Pool, cursor uint64) *Replica {
	r := &Replica{pool: pool}
	r.view.Join(cursor, 0, 0)
	return r
}

// A stale sibling's accepted resyncs each follow a backlog that it has yet to download.
func TestRecordsAfterMissingOnesLeaveSpaceForDownloads(t *testing.T) {
	const groupCount = 3000
	body := make([]byte, 4<<10)
	for _, sequence := range []uint64{1, 20} {
		pool := NewPool(Config{}, Dependencies{CapacityChanged: &concurrency.Signal{}})
		for range groupCount {
			r := newActiveReplica(pool, 0)
			r.Enqueue(sequence, &korvelv1.Record{Sequence: sequence, Body: body})
			if r.view.Head != sequence {
				t.Fatalf("the head is %d, expected %d", r.view.Head, sequence)
			}
		}
		if actual, expected := pool.HasQueueCapacity(), sequence > 1; actual != expected {
			t.Errorf("with records of sequence %d, hasQueueCapacity is %t, expected %t", sequence, actual, expected)
		}
	}
}
