package runner

import (
	"context"
	"time"

	"korvel.example/korvel/internal/sim/probe"
	"korvel.example/korvel/internal/sim/report"
)

// The latency probe sends a twentieth of the workload's messages, within these rates per second.
const (
	probeRateDivisor           = 20
	minProbeRate, maxProbeRate = 8, 500
)

// startLatencyProbe does nothing except in the last worker.
func (w *worker) startLatencyProbe(ctx context.Context) (err error) {
	if w.WorkerIndex == w.Workers.Count-1 && w.Simulation == nil {
		rate := min(max(int(w.Workload.Traffic.MessagesPerSecond/probeRateDivisor), minProbeRate), maxProbeRate)
		config := probe.Config{
			Profile: w.profile, GroupCount: rate, Duration: w.Workload.Duration.Duration, HasRestore: w.hasRestore(),
		}
		w.latencyProbe, err = probe.Start(ctx, config, w.logFile)
	}
	return err
}

func (w *worker) runLatencyProbe(start time.Time) {
	if w.latencyProbe == nil {
		return
	}
	result, err := w.latencyProbe.MeasureLatency(start)
	w.reportError("measure latency", err)
	w.metrics.mutex.Lock()
	defer w.metrics.mutex.Unlock()
	w.metrics.summary.ProbeSeconds = result.Seconds
	w.metrics.summary.Counters[report.CounterProbeFailures] = float64(result.FailureCount)
	w.metrics.summary.Counters[report.CounterProbeGaps] = float64(len(result.GapSends))
	w.metrics.summary.ProbeGaps = result.GapSends
}
