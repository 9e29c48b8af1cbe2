package report

import (
	"math"
	"slices"

	"korvel.example/korvel/internal/sim/history"
)

const (
	// A fault affects the operations scheduled from faultLeadSeconds before it, which may still be in
	// flight, until faultSettleSeconds after it.
	faultLeadSeconds, faultSettleSeconds = 1, 5
	// A second is normal if each p99 is within its limit here or twice the baseline p99.
	normalAckMs, normalDeliveryMs = 50, 250
	// maxNormalMs caps those thresholds, so that a slow start does not make a slow cluster count as normal.
	maxNormalMs = 1000
)

// mergeSeconds returns the sum of the timelines that getSeconds selects from summaries.
func mergeSeconds(summaries []*history.Summary, getSeconds func(*history.Summary) []*history.Second) (merged []*history.Second) {
	for _, summary := range summaries {
		for index, second := range getSeconds(summary) {
			if index == len(merged) {
				merged = append(merged, history.NewSecond())
			}
			merged[index].Merge(second)
		}
	}
	return merged
}

// addLatencies needs r.Faults and r.Revocations.
func (r *Report) addLatencies(summaries []*history.Summary) {
	trafficSeconds := mergeSeconds(summaries, (*history.Summary).GetSeconds)
	r.ConnectionEvents = listConnectionEvents(trafficSeconds)
	r.Traffic.LatencySummary, r.Timeline = r.summarizeLatency(trafficSeconds)
	r.extendRecoveries(r.Timeline, r.computeBaseline(trafficSeconds))
	r.Traffic.addOrganizations(mergeSeconds(summaries, (*history.Summary).GetOrganizations))
	probeSeconds := mergeSeconds(summaries, (*history.Summary).GetProbeSeconds)
	r.Probe.LatencySummary, r.Probe.Timeline = r.summarizeLatency(probeSeconds)
	r.extendRecoveries(r.Probe.Timeline, r.computeBaseline(probeSeconds))
}

func (t *Traffic) addOrganizations(organizations []*history.Second) {
	if len(organizations) < 2 {
		return
	}
	others, lastIndex := history.NewSecond(), len(organizations)-1
	for _, organization := range organizations[1:lastIndex] {
		others.Merge(organization)
	}
	t.FirstOrganization, t.LastOrganization = computeLatencies(organizations[0]), computeLatencies(organizations[lastIndex])
	t.OtherOrganizations = computeLatencies(others)
}

// extendRecoveries raises the recovery times of each fault to those of timeline.
func (r *Report) extendRecoveries(timeline []Latencies, baseline Latencies) {
	for index := range r.Faults {
		f := &r.Faults[index]
		f.RecoverySeconds = max(f.RecoverySeconds, computeRecoverySeconds(timeline, baseline, f.StartSeconds, f.EndSeconds))
		f.HealRecoverySeconds = max(f.HealRecoverySeconds,
			computeRecoverySeconds(timeline, baseline, f.EndSeconds, f.EndSeconds+faultSettleSeconds))
	}
}

// computeBaseline returns the latencies before the first fault. Later seconds outside faults would
// make an overload that outlasts its fault count as normal.
func (r *Report) computeBaseline(seconds []*history.Second) Latencies {
	merged := history.NewSecond()
	for index, second := range seconds {
		if !slices.ContainsFunc(r.Faults, func(f Fault) bool { return f.StartSeconds-faultLeadSeconds < float64(index+1) }) {
			merged.Merge(second)
		}
	}
	return computeLatencies(merged)
}

func (r *Report) summarizeLatency(seconds []*history.Second) (summary LatencySummary, timeline []Latencies) {
	all, outsideFaults, duringRevocations := history.NewSecond(), history.NewSecond(), history.NewSecond()
	for index, second := range seconds {
		overlaps := func(start, end float64) bool { return start < float64(index+1) && float64(index) < end }
		timeline = append(timeline, computeLatencies(second))
		all.Merge(second)
		if slices.ContainsFunc(r.Faults, func(f Fault) bool { return overlaps(f.StartSeconds-faultLeadSeconds, f.EndSeconds+faultSettleSeconds) }) {
			continue
		}
		outsideFaults.Merge(second)
		if slices.ContainsFunc(r.Revocations, func(v Revocation) bool { return overlaps(v.ReportedSeconds, v.getDoneSeconds()) }) {
			duringRevocations.Merge(second)
		}
	}
	return LatencySummary{computeLatencies(all), computeLatencies(outsideFaults), computeLatencies(duringRevocations)}, timeline
}

func (r *Revocation) getDoneSeconds() float64 {
	if r.DoneMs == nil {
		return math.Inf(1)
	}
	return r.ReportedSeconds + *r.DoneMs/1e3
}

// computeRecoverySeconds returns the time from start to the end of the last abnormal second that
// ends by end, or of the abnormal seconds that directly follow it.
func computeRecoverySeconds(timeline []Latencies, baseline Latencies, start, end float64) (recoverySeconds float64) {
	maxAckMs := min(max(normalAckMs, 2*baseline.AckMs.P99), maxNormalMs)
	maxDeliveryMs := min(max(normalDeliveryMs, 2*baseline.DeliveryMs.P99), maxNormalMs)
	isAbnormal := true
	for index := max(int(start), 0); index < len(timeline) && (float64(index+1) <= end || isAbnormal); index++ {
		second := timeline[index]
		if isAbnormal = second.AckMs.P99 > maxAckMs || second.DeliveryMs.P99 > maxDeliveryMs; isAbnormal {
			recoverySeconds = float64(index+1) - start
		}
	}
	return recoverySeconds
}

func computeLatencies(second *history.Second) Latencies {
	return Latencies{computeQuantiles(second.Acknowledgements), computeQuantiles(second.Deliveries)}
}

func computeQuantiles(h *history.Histogram) Quantiles {
	computeMs := func(fraction float64) float64 { return float64(h.ComputeQuantile(fraction).Microseconds()) / 1e3 }
	return Quantiles{computeMs(0.5), computeMs(0.99), computeMs(1), h.CountSamples()}
}
