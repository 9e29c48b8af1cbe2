package pendingchange

import (
	"slices"
	"testing"

	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

func TestDenseListOfCarriedChangesIsNotDecoded(t *testing.T) {
	for count, expectedCount := range map[int]int{1000: 1000, 100_000: 0} {
		if changes := ParseCarried(EncodeCarried(slices.Repeat([]*korvelv1.PendingChange{{}}, count))); len(changes) != expectedCount {
			t.Errorf("%d of %d empty changes were decoded, expected %d", len(changes), count, expectedCount)
		}
	}
}
