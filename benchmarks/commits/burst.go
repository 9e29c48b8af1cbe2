package main

import (
	"context"
	"time"

	"korvel.example/korvel/benchmarks/internal/report"
)

// burstReport has sums over the nodes.
type burstReport struct {
	BurstIndex       int            `json:"burst"`
	RequestBytes     int            `json:"request_bytes"`
	Acknowledgement  report.Latency `json:"ack"`
	CommitsPerSecond float64        `json:"commits_per_second"`
	CPUPerCommit     float64        `json:"cpu_us_per_commit"`
}

// settleTime lets the followers, which apply in batches, finish their work.
const settleTime = 500 * time.Millisecond

func (b *benchmark) runBurst(ctx context.Context, burstIndex int) error {
	err := b.buildBurst()
	if err == nil && b.isCold {
		err = b.restartNodes(ctx)
	}
	if err != nil {
		return err
	}
	time.Sleep(settleTime)
	latencies := make([]time.Duration, b.groupCount)
	startCPUTime, start := b.measureCPUTime(), time.Now()
	if err := visitIndexes(b.groupCount, b.groupCount, func(index int) error {
		defer func() { latencies[index] = time.Since(start) }()
		return b.submitCommit(ctx, index)
	}); err != nil {
		return err
	}
	duration := time.Since(start)
	time.Sleep(settleTime)
	return report.PrintLine(burstReport{
		BurstIndex: burstIndex, RequestBytes: b.groups[0].request.SizeVT(), Acknowledgement: report.SummarizeLatencies(latencies),
		CommitsPerSecond: report.RoundFigure(float64(b.groupCount) / duration.Seconds()),
		CPUPerCommit:     report.RoundFigure((b.measureCPUTime() - startCPUTime).Seconds() * 1e6 / float64(b.groupCount)),
	})
}

func (b *benchmark) measureCPUTime() (total time.Duration) {
	for _, node := range b.cluster.Nodes() {
		usage, err := node.GetUsage()
		if err != nil {
			b.fail(err)
		}
		total += usage.CPUTime
	}
	return total
}
