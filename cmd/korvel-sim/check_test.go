package main

import (
	"errors"
	"testing"

	"korvel.example/korvel/internal/sim/report"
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
