package report

import (
	"slices"
	"testing"
	"time"

	"korvel.example/korvel/internal/sim/check"
	"korvel.example/korvel/internal/sim/history"
)

func TestConnectionEventsAreSummedOverWorkersForEachSecond(t *testing.T) {
	first, second := history.NewSeconds(3*time.Second), history.NewSeconds(3*time.Second)
	first[1].AddConnectionEvents("dial", 2)
	second[1].AddConnectionEvents("dial", 3)
	second[2].AddConnectionEvents("dial", 1)
	r := Build(&history.History{Summaries: []*history.Summary{{Seconds: first}, {Seconds: second}}}, &check.Result{})
	if counts, expected := r.ConnectionEvents["dial"], []uint64{0, 5, 1}; !slices.Equal(counts, expected) {
		t.Errorf("the dials are %v, expected %v", counts, expected)
	}
}
