package report

import (
	"slices"
	"testing"
	"time"

	"korvel.example/korvel/internal/sim/history"
)

func TestSaturatedWorkersAreListedWithTheirLateOperations(t *testing.T) {
	buildSummary := func(worker uint32, lateCount int, cpuFraction float64) *history.Summary {
		summary := &history.Summary{Worker: worker, ScheduleLag: &history.Histogram{}, MachineCpuFraction: cpuFraction}
		for range lateCount {
			summary.ScheduleLag.Add(2 * maxScheduleLag)
		}
		for range 200 - lateCount {
			summary.ScheduleLag.Add(time.Millisecond)
		}
		return summary
	}
	var r Report
	r.addSaturation([]*history.Summary{buildSummary(0, 2, 0.5), buildSummary(1, 3, 0.5), buildSummary(2, 0, 0.95)})
	expected := []SaturatedWorker{{1, 200, 3, 0.5}, {2, 200, 0, 0.95}}
	if g := r.LoadGenerator; !g.IsSaturated || !slices.Equal(g.SaturatedWorkers, expected) {
		t.Errorf("the load generator is %+v, expected the saturated workers %v", g, expected)
	}
}
