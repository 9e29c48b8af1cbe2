package report

import (
	"cmp"
	"slices"
	"strings"
	"time"

	"korvel.example/korvel/internal/sim/check"
	"korvel.example/korvel/internal/sim/history"
)

// A worker is saturated beyond either of these limits.
const (
	maxScheduleLag        = 20 * time.Millisecond
	maxMachineCPUFraction = 0.9
)

const sharingDescription = "Background devices of one worker share connections, unless devices_per_connection is 1, " +
	"public tree nodes, parsed commits and signature verification results, but no secrets or decryption. Siblings of revoked users share nothing. " +
	"On Linux a worker has a lower CPU priority than the nodes, siblings and probe that it starts; with the privilege to undo that, so has a sibling outside its own revocation."

// Build returns the report of h, which has at least one summary, and of the result of its check.
func Build(h *history.History, result *check.Result) *Report {
	r := &Report{
		Workload: h.Summaries[0].Workload, Seed: h.Summaries[0].Seed, Errors: []string{},
		Violations: result.Violations, ViolationCounts: result.ViolationCounts, Checked: result.CheckedCounts,
		GapCounts: result.GapCounts, Revocations: []Revocation{}, Faults: []Fault{},
	}
	r.addTotals(h.Summaries)
	r.addSaturation(h.Summaries)
	r.Traffic.SealedSendMs = computeQuantiles(cmp.Or(result.SealedSends, &history.Histogram{}))
	convertToSeconds := func(time int64) float64 { return float64(time-h.Summaries[0].Measured.GetStart()) / 1e6 }
	for index, revocation := range h.Revocations {
		r.Revocations = append(r.Revocations, buildRevocation(revocation, result.Revocations[index]))
		r.Revocations[index].ReportedSeconds = convertToSeconds(revocation.Reported)
	}
	slices.SortFunc(r.Revocations, func(a, b Revocation) int {
		return cmp.Or(a.User-b.User, a.RevocationCount-b.RevocationCount)
	})
	for index := 1; index < len(r.Revocations); index++ { // The account's own count jumps after a restore.
		if previous := r.Revocations[index-1]; previous.User == r.Revocations[index].User {
			r.Revocations[index].RevocationCount = previous.RevocationCount + 1
		}
	}
	for _, incident := range h.Incidents {
		r.Incident = buildIncident(incident, result.Incident, h.Summaries)
		r.Incident.ReportedSeconds = convertToSeconds(incident.Reported)
	}
	for _, f := range h.Faults {
		r.Faults = append(r.Faults, Fault{
			Kind: f.Kind, Target: f.Target, Nodes: f.Nodes,
			StartSeconds: convertToSeconds(f.Interval.GetStart()), EndSeconds: convertToSeconds(f.Interval.GetEnd()),
		})
	}
	r.addLatencies(h.Summaries)
	r.Probe.RolledBackCount = countRolledBackProbes(h)
	return r
}

func countRolledBackProbes(h *history.History) (count int) {
	for _, summary := range h.Summaries {
		for _, send := range summary.ProbeGaps {
			if check.MayBeRolledBack(h.Faults, send.Start, send.End) {
				count++
			}
		}
	}
	return count
}

func (r *Report) addTotals(summaries []*history.Summary) {
	counters := map[string]float64{}
	r.Traffic.Failures, r.Traffic.RequestCounts = map[string]uint64{}, map[string]uint64{}
	for _, summary := range summaries {
		for name, value := range summary.Counters {
			counters[name] += value
		}
		for name, count := range summary.Requests {
			r.Traffic.RequestCounts[name] += count
		}
		for cause, count := range summary.Failures {
			r.Traffic.Failures[cause] += count
			r.Traffic.FailedRequestCount += count
		}
		r.Errors = append(r.Errors, summary.Errors...)
		r.Population.SetupSeconds = max(r.Population.SetupSeconds, summary.SetupSeconds)
	}
	seconds := float64(max(summaries[0].Measured.GetEnd()-summaries[0].Measured.GetStart(), 1)) / 1e6
	r.Population.UserCount, r.Population.DeviceCount = int(counters[CounterUsers]), int(counters[CounterDevices])
	r.Population.OnlineDeviceCount, r.Population.MembershipCount = int(counters[CounterOnlineDevices]), int(counters[CounterMemberships])
	r.Population.ConnectionCount = int(counters[CounterConnections])
	r.Population.ReplacedLeafCount = int(counters[CounterReplacedLeaves])
	r.Traffic.MessagesPerSecond = counters[CounterMessages] / seconds
	r.Traffic.CommitsPerSecond = counters[CounterCommits] / seconds
	r.Traffic.DeliveriesPerSecond = counters[CounterDeliveries] / seconds
	r.Traffic.SupersededCount = int(counters[CounterSuperseded])
	r.Traffic.InterruptedCount = int(counters[CounterInterrupted])
	r.Probe.FailureCount = int(counters[CounterProbeFailures])
	r.Probe.GapCount = int(counters[CounterProbeGaps])
	r.Server = Server{
		buildUsage(counters, ""), buildUsage(counters, DataNodePrefix), buildUsage(counters, GatewayPrefix), map[string]int64{},
	}
	for name, value := range counters {
		if cause, isCause := strings.CutPrefix(name, CausedBytesPrefix); isCause {
			r.Server.CausedBytes[cause] = int64(value)
		}
	}
	r.LoadGenerator = LoadGenerator{
		WorkerCount: len(summaries), CPUCores: counters[CounterWorkerCores], Sharing: sharingDescription,
		SkippedCount: int(counters[CounterSkipped]), SaturatedWorkers: []SaturatedWorker{},
	}
}

func buildUsage(counters map[string]float64, prefix string) Usage {
	return Usage{
		NodeCount: int(counters[prefix+CounterServerNodes]),
		CPUCores:  counters[prefix+CounterServerCores], SentBytesPerSecond: counters[prefix+CounterServerSendRate],
		PeakRSSBytes: int64(counters[prefix+CounterServerRSS]), DiskBytes: int64(counters[prefix+CounterServerDisk]),
	}
}

func (r *Report) addSaturation(summaries []*history.Summary) {
	scheduleLag, generator := &history.Histogram{}, &r.LoadGenerator
	for _, summary := range summaries {
		scheduleLag.Merge(summary.ScheduleLag)
		generator.MachineCPUFraction = max(generator.MachineCPUFraction, summary.MachineCpuFraction)
		isLate := summary.ScheduleLag.ComputeQuantile(0.99) > maxScheduleLag || summary.Counters[CounterSkipped] > 0
		if isLate || summary.MachineCpuFraction > maxMachineCPUFraction {
			generator.IsSaturated = true
			generator.SaturatedWorkers = append(generator.SaturatedWorkers, SaturatedWorker{
				Index: int(summary.Worker), OperationCount: summary.ScheduleLag.CountSamples(),
				LateOperationCount: summary.ScheduleLag.CountAbove(maxScheduleLag),
				MachineCPUFraction: summary.MachineCpuFraction,
			})
		}
	}
	generator.ScheduleLagMs = computeQuantiles(scheduleLag)
}

func buildRevocation(revocation *history.Revocation, result check.RevocationResult) Revocation {
	convertToMs := func(time int64) *float64 { return computeElapsedMs(revocation.Reported, time) }
	r := Revocation{
		Block: int(revocation.Block), User: int(revocation.User), RevocationCount: int(revocation.PreviousCount) + 1,
		GroupCount: result.GroupCount, VerifiedGroupCount: result.VerifiedGroupCount, MaxAttemptCount: result.MaxAttemptCount,
		EvictedGroupCount: result.EvictedGroupCount, DelegatedGroupCount: result.DelegatedGroupCount,
		ExposedMessageCount: result.ExposedMessageCount, AcknowledgedMs: convertToMs(revocation.Acknowledged),
		SealedMs: convertToMs(revocation.Sealed), DoneMs: convertToMs(revocation.Done),
		ReplacedGroupCount: result.ReplacedGroupCount, UsableMs: convertToMs(revocation.Usable),
		EnforcedMs: convertToMs(revocation.Enforced),
	}
	r.Progress = buildProgress(revocation.Reported, revocation.Progress)
	return r
}

// computeElapsedMs returns nil if end is zero.
func computeElapsedMs(start, end int64) *float64 {
	if end == 0 {
		return nil
	}
	return new(float64(end-start) / 1e3)
}

func buildProgress(reported int64, statuses []*history.Progress) (progress []Progress) {
	for _, p := range statuses {
		progress = append(progress, Progress{float64(p.Time-reported) / 1e3, int(p.FinishedCount), int(p.PendingCount)})
	}
	return progress
}
