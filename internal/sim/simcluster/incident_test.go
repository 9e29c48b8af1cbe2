package simcluster

import (
	"testing"

	"korvel.example/korvel/internal/sim/report"
	"korvel.example/korvel/internal/sim/workload"
)

// runIncident requires a run without a violation, a failed call or an unverified group.
func runIncident(t *testing.T, faults ...workload.Fault) *report.Report {
	w := loadWorkload(t, "testdata/incident.toml", 1, 1)
	w.Faults = faults
	r := runScenario(t, Scenario{Workload: w}).Report
	if len(r.Violations)+len(r.Errors) > 0 || r.Traffic.FailedRequestCount > 0 {
		t.Fatalf("violations = %v, errors = %v, failures = %v, expected none", r.Violations, r.Errors, r.Traffic.Failures)
	}
	for _, revocation := range r.Revocations {
		if revocation.VerifiedGroupCount != 10 {
			t.Errorf("user %d has %d verified groups, expected 10", revocation.User, revocation.VerifiedGroupCount)
		}
	}
	i := r.Incident
	if i.DoneMs == nil || i.OfflineGroupCount == 0 || i.DoneEvictedUserCount == 0 || i.RefreshedLeafCount == 0 {
		t.Fatalf("incident = %+v, expected done, offline groups, done users without a device, and refreshed leaves", i)
	} else if i.RecoveryMs.SampleCount != 2 || i.EnrolmentMs.SampleCount != 2 {
		t.Errorf("%d recoveries and %d enrolments, expected 2 of each", i.RecoveryMs.SampleCount, i.EnrolmentMs.SampleCount)
	}
	return r
}

func TestIncidentTakesAboutOneCommitForEachGroup(t *testing.T) {
	t.Parallel()
	i := runIncident(t).Incident
	// A group with a waiting sender does not collect its offers.
	if i.CommitCount > i.GroupCount*5/4 || *i.DoneMs > 4000 {
		t.Errorf("%d commits in %d groups took %.0f ms, expected at most a quarter more, and 4 s", i.CommitCount, i.GroupCount, *i.DoneMs)
	}
}

func TestIncidentSurvivesTheLossOfEveryBacklog(t *testing.T) {
	t.Parallel()
	runIncident(t, workload.Fault{
		Kind: workload.FaultKill, Target: workload.TargetAll, At: new(convertSeconds(1.4)), Duration: convertSeconds(1),
	})
}
