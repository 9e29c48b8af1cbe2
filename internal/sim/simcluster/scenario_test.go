package simcluster

import (
	"cmp"
	"fmt"
	"math"
	"strings"
	"testing"
	"time"

	"korvel.example/korvel/internal/service/gateway"
	"korvel.example/korvel/internal/sim/localcluster"
	"korvel.example/korvel/internal/sim/workload"
)

// maxSealedSendMs is the documented limit while the shards are available.
const maxSealedSendMs = 15_000

// scenarioCase builds a scenario at a fraction of its full size.
type scenarioCase struct {
	name  string
	build func(t *testing.T, fraction float64) Scenario
	// quickFraction is the size without -seeds. Zero skips the scenario.
	quickFraction float64
	// maxRecoverySeconds bounds the time from the end of the last fault until latencies are normal, and
	// maxLockoutSeconds that from any report to its acknowledgement.
	maxRecoverySeconds, maxLockoutSeconds float64
}

var scenarioCases = []scenarioCase{
	{"lost_zone", withFault(workload.Fault{Kind: workload.FaultPartition, Target: workload.TargetZone}, 20), 0.15, 10, 3},
	{"killed_gateway", withGatewayFault(workload.Fault{Kind: workload.FaultKill}), 0, 5, 3},
	{"paused_gateway", withGatewayFault(workload.Fault{Kind: workload.FaultPause}), 0, 5, 3},
	{"noisy_gateway", withGatewayFault(workload.Fault{Kind: workload.FaultJitter, MaxDelay: convertSeconds(0.04)}), 0, 5, 3},
	{"slow_gateway", withGatewayFault(workload.Fault{Kind: workload.FaultLimitBandwidth, Factor: 0.2}), 0, 5, 3},
	{"restart", withFault(workload.Fault{Kind: workload.FaultKill, Target: workload.TargetAll}, 2), 0.15, 20, 10},
	{"full_links", buildFullLinks, 0, 30, 20},
	{"busy_groups", buildBusyGroups, 0.3, 20, 10},
	{"shared_revocations", buildSharedRevocations, 0, 0, 3},
	{"crashing_leaders", buildCrashingLeaders, 0, 60, 30},
	{"audit_stream", buildAuditStream, 0, 0, 20},
	{"shared_thefts", buildSharedThefts, 0, 0, 3},
	{"large_groups", buildLargeGroups, 0, 0, 3},
	{"audit", buildAudit(0), 0, 10, 20},
	{"audit_segments", buildAudit(10 * time.Second), 0, 10, 20},
}

func convertSeconds(seconds float64) workload.Duration {
	return workload.Duration{Duration: time.Duration(seconds * float64(time.Second))}
}

func scaleCount(count int, fraction float64) int { return int(math.Ceil(float64(count) * fraction)) }

// loadWorkload scales the background users by userFraction, and their rates by rateFraction.
func loadWorkload(t *testing.T, path string, userFraction, rateFraction float64) *workload.Workload {
	w, err := workload.Load(path)
	requireSuccess(t, err)
	w.Population.UserCount = scaleCount(w.Population.UserCount, userFraction)
	w.Population.OrganizationSize = scaleCount(w.Population.OrganizationSize, userFraction)
	for index, band := range w.Population.GroupSizes {
		w.Population.GroupSizes[index].Max = min(band.Max, w.Population.OrganizationSize)
	}
	w.Traffic.MessagesPerSecond *= rateFraction
	w.Traffic.CommitsPerSecond *= rateFraction
	w.Traffic.ReconnectsPerSecond *= rateFraction
	for index := range w.Revocations {
		w.Revocations[index].SiblingCryptography = workload.CryptographyNative // It takes no virtual time.
	}
	return w
}

func withGatewayFault(fault workload.Fault) func(*testing.T, float64) Scenario {
	fault.Target = workload.TargetGateway
	return withFault(fault, 20)
}

// withFault scales gateways of 4 cores and 20,000 connections, and data nodes of 8 cores, as the workload is.
func withFault(fault workload.Fault, durationSeconds float64) func(*testing.T, float64) Scenario {
	fault.At, fault.Duration = new(convertSeconds(10)), convertSeconds(durationSeconds)
	return func(t *testing.T, fraction float64) Scenario {
		w, scale := loadWorkload(t, "testdata/gateways.toml", fraction, fraction), fraction/50
		w.Faults = []workload.Fault{fault}
		// An idle node and an idle second take real time too.
		gatewayCount := w.Cluster.ZoneCount * scaleCount(w.Cluster.GatewayCount/w.Cluster.ZoneCount, fraction)
		dataNodeCores := 8 * scale
		w.Cluster.GatewayCount, scale = gatewayCount, scale*float64(w.Cluster.GatewayCount)/float64(gatewayCount)
		if *seedCount == 0 {
			w.Duration, w.Revocations[0].UserCount = convertSeconds(15+durationSeconds), 6
		}
		return Scenario{
			Workload: w, DataNodeCores: dataNodeCores, GatewayCores: 4 * scale, Backlog: scaleCount(4096, scale),
			Limits: gateway.Limits{
				MaxConnections: int64(scaleCount(20_000, scale)), MaxHandshakesPerSecond: int64(scaleCount(1000, scale)),
			},
		}
	}
}

func buildFullLinks(t *testing.T, fraction float64) Scenario {
	return Scenario{Workload: loadWorkload(t, "../../../workloads/full-links.toml", fraction/4, fraction/8)}
}

// buildBusyGroups changes leaders and revokes devices while Adds and Removes wait in the same few groups.
func buildBusyGroups(t *testing.T, fraction float64) Scenario {
	w := loadWorkload(t, "testdata/busy-groups.toml", fraction, fraction)
	return Scenario{Workload: w, DeviceLatency: 100 * time.Millisecond, Schedule: []ScheduledFault{
		{4, 6, []uint32{1}, Kill},
		{9, 11, []uint32{2}, Pause},
		{14, 16, []uint32{3}, CutPower()},
	}}
}

func buildSharedRevocations(t *testing.T, fraction float64) Scenario {
	return Scenario{
		Workload:      loadWorkload(t, "testdata/shared-revocations.toml", 1, fraction),
		DeviceLatency: 25 * time.Millisecond,
	}
}

func buildSharedThefts(t *testing.T, fraction float64) Scenario {
	return Scenario{Workload: loadWorkload(t, "testdata/shared-thefts.toml", 1, fraction), DeviceLatency: 25 * time.Millisecond}
}

func buildLargeGroups(t *testing.T, fraction float64) Scenario {
	return Scenario{Workload: loadWorkload(t, "testdata/large-groups.toml", 1, fraction), DeviceLatency: 25 * time.Millisecond}
}

// buildAudit follows journal/fault-test.md, with a tenth of the traffic and of the bandwidth, and a quarter of the
// users, of the revocations and of their groups.
func buildAudit(segmentAge time.Duration) func(*testing.T, float64) Scenario {
	return func(t *testing.T, fraction float64) Scenario {
		scale := fraction / 10
		w := loadWorkload(t, "../../../workloads/audit.toml", fraction/4, scale)
		for index := range w.HotGroups {
			hot := &w.HotGroups[index]
			hot.CommitsPerSecond, hot.MessagesPerSecond = hot.CommitsPerSecond*scale, hot.MessagesPerSecond*scale
		}
		for index := range w.Revocations {
			r := &w.Revocations[index]
			r.UserCount, r.Interval.Duration = scaleCount(r.UserCount, 0.25), 4*r.Interval.Duration
			r.GroupCount, r.MissedCommits = max(r.GroupCount/4, 8), r.MissedCommits/4
		}
		w.Cluster = workload.Cluster{NodeCount: 6, GatewayCount: 1, ZoneCount: 3}
		return Scenario{Workload: w, SegmentAge: segmentAge, ConnectsToDataNodes: true, Schedule: []ScheduledFault{
			{5, 5, []uint32{2}, SaveDisk},
			{10, 15, []uint32{7}, Partition(1, 2, 3, 4)},
			{10, 15, []uint32{1}, Pause},
			{20, 25, []uint32{7}, BlockInput(3, 4, 5, 6)},
			{20, 25, []uint32{4}, Kill},
			{29, 34, []uint32{7}, Pause},
			{29, 34, []uint32{5}, CutPower()},
			{37, 54, []uint32{3}, SlowDisk(180 * time.Millisecond)},
			{43, 48, []uint32{1, 4}, CutPower()},
			{56, 58, []uint32{2}, CutPower((*localcluster.Node).RestoreDisk)},
			{62, 68, []uint32{1, 2, 3, 4, 5, 6, 7}, LimitBandwidth(75*scale, 210*scale)},
			{68, 104, []uint32{1, 2, 3, 4, 5, 6, 7}, LimitBandwidth(210*scale, 0)},
			{72, 92, []uint32{3, 6}, Partition(0, 1, 2, 4, 5, 7)},
			{108, 115, []uint32{5}, Kill},
			{110, 111, []uint32{6}, Kill},
			{119, 122, []uint32{6}, CutPower((*localcluster.Node).EraseDisk, (*localcluster.Node).EraseLedger)},
			{128, 134, []uint32{1, 4, 7}, Partition(2, 3, 5, 6)},
			{136, 142, []uint32{2}, Pause},
			{147, 156, []uint32{1, 2, 3, 4, 5, 6, 7}, CutPower()},
		}}
	}
}

func TestScenario(t *testing.T) {
	t.Parallel()
	for _, c := range scenarioCases {
		fraction := *sizeFraction
		if *seedCount == 0 {
			fraction = c.quickFraction
		}
		for seed := *firstSeed; fraction > 0 && seed < *firstSeed+max(*seedCount, 1); seed++ {
			t.Run(fmt.Sprint(c.name, "-", seed), func(t *testing.T) {
				t.Parallel()
				scenario := c.build(t, fraction)
				scenario.Workload.Seed = int64(seed)
				scenario.DeviceLatency = cmp.Or(*roundTrip/2, scenario.DeviceLatency)
				c.checkResult(t, runScenario(t, scenario))
			})
		}
	}
}

func (c scenarioCase) checkResult(t *testing.T, result *Result) {
	var summary strings.Builder
	result.WriteSummary(&summary)
	t.Logf("%snodes: %+v", &summary, result.Nodes)
	if len(result.Violations)+len(result.Errors) > 0 || result.Traffic.DeliveriesPerSecond == 0 {
		t.Errorf("violations %v, failed steps %q and %v deliveries a second, expected only deliveries",
			result.ViolationCounts, result.Errors, result.Traffic.DeliveriesPerSecond)
	}
	var recoverySeconds, lastEndSeconds, lockoutSeconds float64
	for _, fault := range result.Faults {
		if fault.EndSeconds > lastEndSeconds {
			lastEndSeconds, recoverySeconds = fault.EndSeconds, fault.HealRecoverySeconds
		}
	}
	for _, revocation := range result.Revocations {
		if revocation.DoneMs == nil {
			t.Fatalf("the revocation of user %d is not done", revocation.User)
		}
		lockoutSeconds = max(lockoutSeconds, *revocation.AcknowledgedMs/1e3)
	}
	failedCount := result.Traffic.FailedRequestCount
	t.Logf("%d failed calls, recovery in %.1f s, slowest lockout %.1f s", failedCount, recoverySeconds, lockoutSeconds)
	// Two minutes of three times the links' capacity exceed any call's timeout.
	if failedCount > 0 && c.name != "full_links" {
		t.Errorf("calls failed: %v", result.Traffic.Failures)
	}
	if slowestMs := result.Traffic.SealedSendMs.Max; len(result.Faults) == 0 && slowestMs > maxSealedSendMs {
		t.Errorf("a send in a sealed group took %.0f ms, expected at most %d", slowestMs, maxSealedSendMs)
	}
	// The goals for time need the full size, since a smaller machine takes longer for each request.
	if *seedCount > 0 && *sizeFraction >= 1 && (recoverySeconds > c.maxRecoverySeconds || lockoutSeconds > c.maxLockoutSeconds) {
		t.Errorf("expected recovery in %v s and lockouts in %v s", c.maxRecoverySeconds, c.maxLockoutSeconds)
	}
}
