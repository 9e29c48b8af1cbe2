package main

import (
	"errors"
	"testing"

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
	var r report.Report
	r.Probe.FailureCount, r.Probe.GapCount = 1, 1
	if judgeReport(&r) == nil {
		t.Error("a gap without a restore gives no error")
	}
	r.Faults = []report.Fault{{Kind: workload.FaultRestore}}
	if err := judgeReport(&r); err != nil {
		t.Errorf("a gap after a restore gives %v, expected no error", err)
	}
	r.Probe.FailureCount++
	if judgeReport(&r) == nil {
		t.Error("a failure that is no gap gives no error")
	}
}
