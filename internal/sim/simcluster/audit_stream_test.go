package simcluster

import (
	"testing"
	"time"

	"korvel.example/korvel/internal/sim/workload"
)

// buildAuditStream keeps the kinds and rates of the revocations of audit.toml for 80 s, in one hot group and with no
// node fault. With -round-trip it stands for that workload's period of full links.
func buildAuditStream(t *testing.T, _ float64) Scenario {
	const streamDuration = 80 * time.Second
	w := loadWorkload(t, "../../../workloads/audit.toml", 0.1, 0.001)
	w.Population.GroupsPerUser, w.Population.GroupSizes = 6, w.Population.GroupSizes[:2]
	w.Population.OnlineFraction, w.Duration.Duration = 0.1, streamDuration+30*time.Second
	w.HotGroups = []workload.HotGroups{{Count: 1, Size: 140, CommitsPerSecond: 1, MessagesPerSecond: 3}}
	w.Revocations = w.Revocations[:len(w.Revocations)-1] // The undo exceeds its timeout at a round trip of 1 s.
	for index := range w.Revocations {
		r := &w.Revocations[index]
		r.UserCount = int((streamDuration-r.At.Duration)/r.Interval.Duration) + 1
		r.GroupCount, r.MissedCommits = 8, min(r.MissedCommits, 20)
		r.SiblingRoundTrip.Duration = max(r.SiblingRoundTrip.Duration, *roundTrip)
	}
	return Scenario{Workload: w, DeviceLatency: 25 * time.Millisecond}
}

// buildCrashingLeaders changes every shard's leader several times while revocations and many leaf updates wait.
func buildCrashingLeaders(t *testing.T, fraction float64) Scenario {
	scenario := buildSharedRevocations(t, fraction)
	scenario.Schedule = []ScheduledFault{
		{10, 13, []uint32{1}, Kill}, {19, 22, []uint32{2}, Pause}, {28, 31, []uint32{3}, CutPower()},
		{38, 42, []uint32{1}, Partition(2, 3)}, {48, 51, []uint32{2}, Kill}, {58, 63, []uint32{1, 2, 3}, CutPower()},
	}
	return scenario
}
