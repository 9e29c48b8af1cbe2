package main

import (
	"errors"
	"testing"

	"korvel.example/korvel/internal/sim/check"
	"korvel.example/korvel/internal/sim/history"
	"korvel.example/korvel/internal/sim/report"
	"korvel.example/korvel/internal/sim/workload"
)

func TestFailedCallsFailTheRun(t *testing.T) {
	var clean, failedCall, failedProbe report.Report
	failedCall.Traffic.FailedRequestCount, failedProbe.Probe.FailureCount = 1, 1
	if err := judgeReport(&clean); err != nil {
		t.Errorf("a report without failures gives %v, expected no error", err)
	}
	for index, failed := range []*report.Report{&failedCall, &failedProbe} {
		if err := judgeReport(failed); err == nil || errors.Is(err, errViolation) {
			t.Errorf("report %d gives %v, expected an error that is no violation", index, err)
		}
	}
}

func TestOnlyARestoreExcusesAGapOfTheProbe(t *testing.T) {
	const backupTime, faultTime = 20, 30
	for name, test := range map[string]struct {
		faultKind    string
		sendTime     int64
		failureCount float64
		isExcused    bool
	}{
		"between the backup and the restore": {workload.FaultRestore, 25, 1, true},
		"no restore":                         {"kill", 25, 1, false},
		"before the backup":                  {workload.FaultRestore, 10, 1, false},
		"after the restore":                  {workload.FaultRestore, 50, 1, false},
		"another failure is no gap":          {workload.FaultRestore, 25, 2, false},
	} {
		h := &history.History{
			Faults: []*history.Fault{{Kind: test.faultKind, BackupTime: backupTime, Interval: &history.Interval{Start: faultTime, End: 40}}},
			Summaries: []*history.Summary{{
				Counters:  map[string]float64{report.CounterProbeFailures: test.failureCount, report.CounterProbeGaps: 1},
				ProbeGaps: []*history.Interval{{Start: test.sendTime, End: test.sendTime + 1}},
			}},
		}
		if err := judgeReport(report.Build(h, &check.Result{})); (err == nil) != test.isExcused {
			t.Errorf("%s: the error is %v, expected an excused gap: %t", name, err, test.isExcused)
		}
	}
}
