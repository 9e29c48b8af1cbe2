package replica

import (
	"testing"

	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

func TestQueuedRecordOfALostIncarnationDoesNotBlockTheLog(t *testing.T) {
	r := newActiveReplica(&Pool{}, 4)
	lost := &korvelv1.Record{Kind: korvelv1.Record_MESSAGE, Sequence: korvelv1.ComputeIncarnationStart(1) + 3}
	for previousSequence, expectedCount := range map[uint64]int{3: 1, 4: 1, 5: 0} {
		body, _ := (&korvelv1.Restore{PreviousSequence: previousSequence}).MarshalVT()
		restore := &korvelv1.Record{Kind: korvelv1.Record_RESTORE, Sequence: korvelv1.ComputeIncarnationStart(2), Body: body}
		r.queue = recordQueue{}
		r.Enqueue(0, lost, restore)
		if records := r.GetApplicableRecords(); len(records) != expectedCount || expectedCount > 0 && records[0] != restore {
			t.Errorf("with previous_sequence %d the applicable records are %v, expected %d RESTORE record",
				previousSequence, records, expectedCount)
		}
	}
}
