package report

import (
	"slices"
	"testing"
	"time"

	"korvel.example/korvel/internal/sim/check"
	"korvel.example/korvel/internal/sim/history"
)

func TestLatencyIsSplitByFaultsAndRevocations(t *testing.T) {
	seconds := history.NewSeconds(40 * time.Second)
	for index, second := range seconds {
		latency := 10 * time.Millisecond
		if slices.Contains([]int{10, 11, 13, 21}, index) {
			latency = time.Second
		}
		second.Acknowledgements.Add(latency)
	}
	r := Build(&history.History{
		Summaries:   []*history.Summary{{ProbeSeconds: seconds}},
		Faults:      []*history.Fault{{Interval: &history.Interval{Start: 10.5e6, End: 20e6}}},
		Revocations: []*history.Revocation{{Reported: 2.5e6, Done: 4.5e6}, {Reported: 11e6, Done: 12e6}},
	}, &check.Result{Revocations: make([]check.RevocationResult, 2)})
	if p := r.Probe; p.AckMs.Max != 1000 || p.OutsideFaults.AckMs.Max != 10 || p.OutsideFaults.AckMs.SampleCount != 24 || p.DuringRevocations.AckMs.SampleCount != 3 {
		t.Errorf("probe = %+v, expected 24 samples of 10 ms outside the fault, 3 of them during a revocation", p.LatencySummary)
	}
	if f := r.Faults[0]; f.RecoverySeconds != 3.5 || f.HealRecoverySeconds != 2 {
		t.Errorf("fault = %+v, expected recovery 3.5 s after its start and 2 s after its end", f)
	}
}

func TestOverloadThatOutlastsItsFaultIsNotNormal(t *testing.T) {
	seconds := history.NewSeconds(40 * time.Second)
	for index, second := range seconds {
		latency := 10 * time.Millisecond
		if index >= 10 {
			latency = time.Second
		}
		second.Acknowledgements.Add(latency)
	}
	r := Build(&history.History{
		Summaries: []*history.Summary{{ProbeSeconds: seconds}},
		Faults:    []*history.Fault{{Interval: &history.Interval{Start: 10e6, End: 12e6}}},
	}, &check.Result{})
	if f := r.Faults[0]; f.RecoverySeconds != 30 || f.HealRecoverySeconds != 28 {
		t.Errorf("fault = %+v, expected no recovery before second 40", f)
	}
}

func TestRecoveryIsTheLaterOfTwoTimelinesWithACappedThreshold(t *testing.T) {
	// buildSeconds returns a timeline that is slow from its start, and so in its baseline, until endIndex.
	buildSeconds := func(endIndex int) []*history.Second {
		seconds := history.NewSeconds(40 * time.Second)
		for _, second := range seconds[:endIndex] {
			second.Deliveries.Add(2 * time.Second)
		}
		return seconds
	}
	for _, summary := range []*history.Summary{
		{Seconds: buildSeconds(30), ProbeSeconds: buildSeconds(15)}, {Seconds: buildSeconds(15), ProbeSeconds: buildSeconds(30)},
	} {
		r := Build(&history.History{
			Summaries: []*history.Summary{summary},
			Faults:    []*history.Fault{{Interval: &history.Interval{Start: 10e6, End: 12e6}}},
		}, &check.Result{})
		if f := r.Faults[0]; f.RecoverySeconds != 20 || f.HealRecoverySeconds != 18 {
			t.Errorf("fault = %+v, expected recovery at second 30", f)
		}
	}
}
