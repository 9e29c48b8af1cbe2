package runner

import (
	"slices"
	"testing"

	"korvel.example/korvel/internal/sim/plan"
	"korvel.example/korvel/internal/sim/workload"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

func TestTheftRecordsTheCountOfThePreviousRevocation(t *testing.T) {
	const restoredCount = 1 << 32
	for name, test := range map[string]struct{ statusCounts, expected []uint64 }{
		"no restore":              {[]uint64{1, 2, 3}, []uint64{0, 1, 2}},
		"restore before a theft":  {[]uint64{restoredCount, restoredCount + 1, restoredCount + 2}, []uint64{0, restoredCount, restoredCount + 1}},
		"restore between thefts":  {[]uint64{1, restoredCount, restoredCount + 1}, []uint64{0, 1, restoredCount}},
		"service repeats a count": {[]uint64{restoredCount, restoredCount, restoredCount}, []uint64{0, restoredCount, restoredCount + 1}},
	} {
		t.Run(name, func(t *testing.T) {
			planned := &workload.Revocation{StolenDeviceInterval: &workload.Duration{}}
			r := &revocation{Revocation: &plan.Revocation{Revocation: planned}, worker: &worker{metrics: &metrics{}}}
			for range test.statusCounts {
				r.thefts = append(r.thefts, r.newTheft(&simulatedDevice{}))
			}
			var previousCounts []uint64
			for index, theft := range r.thefts {
				theft.recordReport()
				theft.handleStatus(1, &korvelv1.RevocationStatus{RevocationCount: test.statusCounts[index]})
				previousCounts = append(previousCounts, theft.record.PreviousCount)
			}
			if !slices.Equal(previousCounts, test.expected) {
				t.Errorf("previous counts are %v, expected %v", previousCounts, test.expected)
			}
		})
	}
}
