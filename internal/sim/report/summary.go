package report

import (
	"fmt"
	"io"
	"maps"
	"slices"
)

const maxListedWorkers = 10

// WriteSummary writes the main figures and the violations of r as text.
func (r *Report) WriteSummary(output io.Writer) {
	p, t, g := r.Population, r.Traffic, r.LoadGenerator
	fmt.Fprintf(output, "workload %q, seed %d: %d users, %d devices (%d online, %d connections), %d memberships, set-up %.1f s\n",
		r.Workload, r.Seed, p.UserCount, p.DeviceCount, p.OnlineDeviceCount, p.ConnectionCount, p.MembershipCount, p.SetupSeconds)
	fmt.Fprintf(output, "traffic: %.0f messages/s, %.0f commits/s, %.0f deliveries/s, %d failed, %d superseded\n",
		t.MessagesPerSecond, t.CommitsPerSecond, t.DeliveriesPerSecond, t.FailedRequestCount, t.SupersededCount)
	t.writeLines(output, "traffic")
	if t.LastOrganization.AckMs.SampleCount > 0 {
		t.FirstOrganization.writeLine(output, "first organization")
		t.LastOrganization.writeLine(output, "last organization")
		t.OtherOrganizations.writeLine(output, "other organizations")
	}
	if q := t.SealedSendMs; q.SampleCount > 0 {
		fmt.Fprintf(output, "%d sends in sealed groups, p50/p99/max: %.1f/%.1f/%.1f ms\n", q.SampleCount, q.P50, q.P99, q.Max)
	}
	r.Probe.writeLines(output, fmt.Sprintf("probe (%d failed)", r.Probe.FailureCount))
	for _, f := range r.Faults {
		fmt.Fprintf(output, "fault %q of nodes %v from %.1f to %.1f s: latency normal %.1f s after its start and %.1f s after its end\n",
			f.Kind, f.Nodes, f.StartSeconds, f.EndSeconds, f.RecoverySeconds, f.HealRecoverySeconds)
	}
	r.writeConnectionEvents(output)
	r.Server.writeLine(output, "server")
	if r.Server.Gateways.NodeCount > 0 {
		r.Server.DataNodes.writeLine(output, "data nodes")
		r.Server.Gateways.writeLine(output, "gateways")
	}
	for _, cause := range slices.Sorted(maps.Keys(r.Server.CausedBytes)) {
		fmt.Fprintf(output, "sent to devices for %s: %.1f MB\n", cause, float64(r.Server.CausedBytes[cause])/1e6)
	}
	fmt.Fprintf(output, "load generator: %.2f cores, machine %.0f%% busy, start lag p99 %.1f ms, %d skipped, saturated: %t\n",
		g.CPUCores, 100*g.MachineCPUFraction, g.ScheduleLagMs.P99, g.SkippedCount, g.IsSaturated)
	for _, worker := range g.SaturatedWorkers[:min(len(g.SaturatedWorkers), maxListedWorkers)] {
		fmt.Fprintf(output, "worker %d, one of %d saturated: %d of %d operations late, machine %.0f%% busy\n", worker.Index,
			len(g.SaturatedWorkers), worker.LateOperationCount, worker.OperationCount, 100*worker.MachineCPUFraction)
	}
	blocks := map[int][]Revocation{}
	for _, revocation := range r.Revocations {
		blocks[revocation.Block] = append(blocks[revocation.Block], revocation)
	}
	for _, block := range slices.Sorted(maps.Keys(blocks)) {
		writeBlock(output, blocks[block])
	}
	if r.Incident != nil {
		r.Incident.writeLines(output)
	}
	for _, promise := range slices.Sorted(maps.Keys(r.Checked)) {
		fmt.Fprintf(output, "%s: %d violations in %d observations\n", promise, r.ViolationCounts[promise], r.Checked[promise])
	}
	for _, cause := range slices.Sorted(maps.Keys(r.GapCounts)) {
		fmt.Fprintf(output, "messages in gaps, %s: %d\n", cause, r.GapCounts[cause])
	}
	for _, violation := range r.Violations {
		fmt.Fprintf(output, "violation of %s: %q\n", violation.Promise, violation.Detail)
	}
}

func (u Usage) writeLine(output io.Writer, role string) {
	fmt.Fprintf(output, "%s: %.2f cores, %d MB peak memory, %d MB on disk, %.1f MB/s sent, %d nodes\n",
		role, u.CPUCores, u.PeakRSSBytes/1e6, u.DiskBytes/1e6, u.SentBytesPerSecond/1e6, u.NodeCount)
}

// writeLines omits a part of the measured phase that has no samples or all of them.
func (s *LatencySummary) writeLines(output io.Writer, source string) {
	for index, l := range []Latencies{s.Latencies, s.OutsideFaults, s.DuringRevocations} {
		if index == 0 || l.AckMs.SampleCount > 0 && l != s.Latencies {
			l.writeLine(output, source+[...]string{"", " outside faults", " during revocations"}[index])
		}
	}
}

func (l Latencies) writeLine(output io.Writer, source string) {
	fmt.Fprintf(output, "%s, p50/p99/max: acknowledgement %.1f/%.1f/%.1f ms, delivery %.1f/%.1f/%.1f ms\n",
		source, l.AckMs.P50, l.AckMs.P99, l.AckMs.Max, l.DeliveryMs.P50, l.DeliveryMs.P99, l.DeliveryMs.Max)
}

func writeBlock(output io.Writer, revocations []Revocation) {
	var acknowledged, sealed, done, usable []float64
	var total Revocation
	for _, r := range revocations {
		total.GroupCount += r.GroupCount
		total.VerifiedGroupCount += r.VerifiedGroupCount
		total.EvictedGroupCount += r.EvictedGroupCount
		total.DelegatedGroupCount += r.DelegatedGroupCount
		total.ReplacedGroupCount += r.ReplacedGroupCount
		total.ExposedMessageCount += r.ExposedMessageCount
		total.MaxAttemptCount = max(total.MaxAttemptCount, r.MaxAttemptCount)
		acknowledged, sealed = appendIfSet(acknowledged, r.AcknowledgedMs), appendIfSet(sealed, r.SealedMs)
		done, usable = appendIfSet(done, r.DoneMs), appendIfSet(usable, r.UsableMs)
	}
	fmt.Fprintf(output, "block %d: %d of %d done, median/max: acknowledged %s, sealed %s, done %s, usable %s; ", revocations[0].Block,
		len(done), len(revocations), formatMedianAndMax(acknowledged), formatMedianAndMax(sealed), formatMedianAndMax(done),
		formatMedianAndMax(usable))
	fmt.Fprintf(output, "%d of %d groups verified, %d evicted, %d delegated, %d replaced, at most %d attempts, %d exposed messages\n",
		total.VerifiedGroupCount, total.GroupCount, total.EvictedGroupCount, total.DelegatedGroupCount,
		total.ReplacedGroupCount, total.MaxAttemptCount, total.ExposedMessageCount)
}

func appendIfSet(values []float64, value *float64) []float64 {
	if value == nil {
		return values
	}
	return append(values, *value)
}

func formatMedianAndMax(milliseconds []float64) string {
	slices.Sort(milliseconds)
	if len(milliseconds) == 0 {
		return "never"
	}
	return fmt.Sprintf("%.0f/%.0f ms", milliseconds[len(milliseconds)/2], milliseconds[len(milliseconds)-1])
}
