package deviceengine

import (
	"testing"

	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

// A stale sibling's accepted resyncs each follow a backlog that it has yet to download.
func TestRecordsAfterMissingOnesLeaveSpaceForDownloads(t *testing.T) {
	const groupCount = 3000
	body := make([]byte, 4<<10)
	for _, sequence := range []uint64{1, 20} {
		d := &Device{}
		for range groupCount {
			g := &group{device: d}
			g.view.status = statusActive
			g.enqueue(sequence, &korvelv1.Record{Sequence: sequence, Body: body})
			if g.view.head != sequence {
				t.Fatalf("the head is %d, expected %d", g.view.head, sequence)
			}
		}
		if actual, expected := d.hasQueueCapacity(), sequence > 1; actual != expected {
			t.Errorf("with records of sequence %d, hasQueueCapacity is %t, expected %t", sequence, actual, expected)
		}
	}
}
