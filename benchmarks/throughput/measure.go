package main

import (
	"cmp"
	"context"
	"errors"
	"log"
	"math"
	"os"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sync/errgroup"

	"korvel.example/korvel/benchmarks/internal/report"
	"korvel.example/korvel/internal/cluster/shard"
)

type phaseReport struct {
	System            string         `json:"system"`
	PhaseIndex        int            `json:"phase"`
	OfferedRate       float64        `json:"offered_rate"`
	MessagesPerSecond float64        `json:"messages_per_second"`
	Acknowledgement   report.Latency `json:"ack"`
	RetryCount        int            `json:"retries"`
	RedrawCount       int            `json:"redraws"`
	// The server figures are sums over the local processes.
	ServerCores            float64 `json:"server_cores"`
	CPUPerMessage          float64 `json:"cpu_us_per_message"`
	WrittenBytesPerMessage float64 `json:"written_bytes_per_message"`
	GeneratorCores         float64 `json:"generator_cores"`
}

// sample holds the counters at one end of a phase.
type sample struct {
	time                                                  time.Time
	sentCount, acknowledgedCount, retryCount, redrawCount int
	serverSeconds, generatorSeconds, writtenBytes         float64
}

// runPhases follows a fixed schedule with no pause between phases, so generators with the same
// -start-time measure the same intervals however slow the cluster is. A late generator skips phases.
func runPhases(ctx context.Context, load *generator, target system) error {
	var reporters errgroup.Group
	start := cmp.Or(load.startTime, time.Now())
	for index, rate := range load.rates {
		warmupStart := start.Add(time.Duration(index) * (load.warmup + load.duration))
		begin := warmupStart.Add(load.warmup)
		if time.Since(warmupStart) > time.Second {
			log.Printf("skipping phase %d, which has already started", index)
			continue
		}
		shard.SleepContext(ctx, time.Until(warmupStart))
		load.runLoad(ctx, rate, warmupStart, begin)
		if profiled, isKorvel := target.(*korvelSystem); isKorvel && load.profilePath != "" {
			go report.SaveCPUProfile(ctx, profiled.cluster.Nodes()[0], load.duration, load.profilePath)
		}
		before, beforeErr := takeSample(load, target)
		load.runLoad(ctx, rate, begin, begin.Add(load.duration))
		after, afterErr := takeSample(load, target)
		if err := errors.Join(context.Cause(ctx), beforeErr, afterErr); err != nil {
			return err
		}
		reporters.Go(func() error { return reportPhase(ctx, load, index, before, after) })
	}
	err := reporters.Wait()
	if err == nil {
		_, err = load.collectLatencies(ctx, 0, len(load.messages))
	}
	return err
}

// reportPhase counts the acknowledgements that arrived in a phase, and the latency of every
// message that was sent in it.
func reportPhase(ctx context.Context, load *generator, index int, before, after sample) error {
	latencies, err := load.collectLatencies(ctx, before.sentCount, after.sentCount)
	if err != nil {
		return err
	}
	seconds, count := after.time.Sub(before.time).Seconds(), float64(after.acknowledgedCount-before.acknowledgedCount)
	serverSeconds := after.serverSeconds - before.serverSeconds
	return report.PrintLine(phaseReport{
		System: load.system, PhaseIndex: index, OfferedRate: load.rates[index], MessagesPerSecond: math.Round(count / seconds),
		Acknowledgement: report.SummarizeLatencies(latencies), RetryCount: after.retryCount - before.retryCount, RedrawCount: after.redrawCount - before.redrawCount,
		ServerCores: report.RoundFigure(serverSeconds / seconds), CPUPerMessage: report.RoundFigure(serverSeconds / max(count, 1) * 1e6),
		WrittenBytesPerMessage: math.Round((after.writtenBytes - before.writtenBytes) / max(count, 1)),
		GeneratorCores:         report.RoundFigure((after.generatorSeconds - before.generatorSeconds) / seconds),
	})
}

func takeSample(load *generator, target system) (sample, error) {
	load.mutex.Lock()
	usage := sample{time: time.Now(), sentCount: len(load.messages), acknowledgedCount: load.acknowledgedCount, retryCount: load.retryCount, redrawCount: load.redrawCount}
	load.mutex.Unlock()
	for _, processID := range append(target.listProcessIDs(), os.Getpid()) {
		process, err := procfs.NewProc(processID)
		if err != nil {
			return usage, err
		}
		status, statusErr := process.Stat()
		io, ioErr := process.IO()
		if err := errors.Join(statusErr, ioErr); err != nil {
			return usage, err
		}
		if processID == os.Getpid() {
			usage.generatorSeconds = status.CPUTime()
		} else {
			usage.serverSeconds += status.CPUTime()
			usage.writtenBytes += float64(io.WriteBytes)
		}
	}
	return usage, nil
}
