package report

import (
	"cmp"
	"fmt"
	"io"

	"korvel.example/korvel/internal/sim/check"
	"korvel.example/korvel/internal/sim/history"
)

// Incident is the result of the revocation job. Times in milliseconds run from its start until the last device.
// The counts of leaves, commits and groups come from the final logs.
type Incident struct {
	DeviceCount     int      `json:"devices"`
	ReportedSeconds float64  `json:"reported_seconds"`
	RecordedMs      *float64 `json:"recorded_ms"`
	SealedMs        *float64 `json:"sealed_ms"`
	EnforcedMs      *float64 `json:"enforced_ms"`
	AcknowledgedMs  *float64 `json:"acknowledged_ms"`
	// DoneMs excludes the groups in which no member was online.
	DoneMs            *float64 `json:"done_ms"`
	OfflineGroupCount int      `json:"offline_groups"`
	OfflineLeafCount  int      `json:"offline_leaves"`
	// These count the background users whose revocations were all done.
	DoneUserCount        int `json:"done_users"`
	DoneEvictedUserCount int `json:"done_users_without_device"`
	// These come from the final logs.
	RefreshedLeafCount int `json:"refreshed_leaves"`
	EvictedLeafCount   int `json:"evicted_leaves"`
	StaleLeafCount     int `json:"stale_leaves"`
	GroupCount         int `json:"groups"`
	CommitCount        int `json:"commits"`

	RecoveryMs  Quantiles  `json:"recovery_ms"`
	EnrolmentMs Quantiles  `json:"enrolment_ms"`
	Progress    []Progress `json:"progress"`
}

func buildIncident(incident *history.Incident, result check.IncidentResult, summaries []*history.Summary) *Incident {
	convertToMs := func(time int64) *float64 { return computeElapsedMs(incident.Reported, time) }
	recoveries, enrolments := &history.Histogram{}, &history.Histogram{}
	for _, summary := range summaries {
		recoveries.Merge(cmp.Or(summary.Recoveries, &history.Histogram{}))
		enrolments.Merge(cmp.Or(summary.Enrolments, &history.Histogram{}))
	}
	i := &Incident{
		DeviceCount: int(incident.DeviceCount), RecordedMs: convertToMs(incident.Recorded), SealedMs: convertToMs(incident.Sealed),
		EnforcedMs: convertToMs(incident.Enforced), AcknowledgedMs: convertToMs(incident.Acknowledged),
		DoneMs: convertToMs(incident.Done), Progress: buildProgress(incident.Reported, incident.Progress),
		OfflineGroupCount: int(incident.OfflineGroupCount), OfflineLeafCount: int(incident.OfflineLeafCount),
		RefreshedLeafCount: result.RefreshedLeafCount, EvictedLeafCount: result.EvictedLeafCount,
		StaleLeafCount: result.StaleLeafCount, GroupCount: result.GroupCount, CommitCount: result.CommitCount,
		RecoveryMs: computeQuantiles(recoveries), EnrolmentMs: computeQuantiles(enrolments),
	}
	for _, user := range incident.Users {
		if user.Done == 0 {
			continue
		}
		i.DoneUserCount++
		if !user.KeepsDevice {
			i.DoneEvictedUserCount++
		}
	}
	return i
}

func (i *Incident) writeLines(output io.Writer) {
	formatMs := func(milliseconds *float64) string {
		if milliseconds == nil {
			return "never"
		}
		return fmt.Sprintf("%.0f ms", *milliseconds)
	}
	fmt.Fprintf(output, "incident of %d devices: recorded %s, sealed %s, acknowledged %s, done %s except in %d offline groups with %d leaves\n",
		i.DeviceCount, formatMs(i.RecordedMs), formatMs(i.SealedMs), formatMs(i.AcknowledgedMs), formatMs(i.DoneMs),
		i.OfflineGroupCount, i.OfflineLeafCount)
	fmt.Fprintf(output, "incident: %d users done, %d of them without a device; %d commits in %d groups refreshed %d leaves and evicted %d; %d stale\n",
		i.DoneUserCount, i.DoneEvictedUserCount, i.CommitCount, i.GroupCount, i.RefreshedLeafCount, i.EvictedLeafCount, i.StaleLeafCount)
	fmt.Fprintf(output, "incident, p50/max: %d recoveries %.0f/%.0f ms, %d enrolments %.0f/%.0f ms\n", i.RecoveryMs.SampleCount,
		i.RecoveryMs.P50, i.RecoveryMs.Max, i.EnrolmentMs.SampleCount, i.EnrolmentMs.P50, i.EnrolmentMs.Max)
}
