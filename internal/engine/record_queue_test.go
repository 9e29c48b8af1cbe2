package engine

import (
	"testing"

	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

func newActiveGroup(d *Device, cursor uint64) *group {
	g := &group{device: d}
	g.view.Join(cursor, 0, 0)
	return g
}

// A stale sibling's accepted resyncs each follow a backlog that it has yet to download.
func TestRecordsAfterMissingOnesLeaveSpaceForDownloads(t *testing.T) {
	const groupCount = 3000
	body := make([]byte, 4<<10)
	for _, sequence := range []uint64{1, 20} {
		d := &Device{}
		for range groupCount {
			g := newActiveGroup(d, 0)
			g.enqueue(sequence, &korvelv1.Record{Sequence: sequence, Body: body})
			if g.view.Head != sequence {
				t.Fatalf("the head is %d, expected %d", g.view.Head, sequence)
			}
		}
		if actual, expected := d.hasQueueCapacity(), sequence > 1; actual != expected {
			t.Errorf("with records of sequence %d, hasQueueCapacity is %t, expected %t", sequence, actual, expected)
		}
	}
}
