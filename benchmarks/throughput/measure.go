package main

import (
	"context"
	"errors"
	"fmt"
	"log"
	"math"
	"os"
	"slices"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

type phaseReport struct {
	System            string  `json:"system"`
	OfferedRate       float64 `json:"offered_rate"`
	MessagesPerSecond float64 `json:"messages_per_second"`
	AckP50            float64 `json:"ack_p50_ms"`
	AckP99            float64 `json:"ack_p99_ms"`
	AckMax            float64 `json:"ack_max_ms"`
	// The server figures are sums over the three processes.
	ServerCores            float64 `json:"server_cores"`
	CPUPerMessage          float64 `json:"cpu_us_per_message"`
	WrittenBytesPerMessage float64 `json:"written_bytes_per_message"`
	GeneratorCores         float64 `json:"generator_cores"`
}

type resourceUsage struct{ serverSeconds, generatorSeconds, writtenBytes float64 }

func measurePhase(ctx context.Context, load *generator, target system, rate float64) (*phaseReport, error) {
	if _, err := load.runLoad(ctx, rate, load.warmup); err != nil {
		return nil, err
	}
	if profiled, isKorvel := target.(*korvelSystem); isKorvel && load.profilePath != "" {
		go profiled.saveProfile(ctx)
	}
	start := time.Now()
	before, beforeErr := readUsage(target.listProcessIDs())
	messages, loadErr := load.runLoad(ctx, rate, load.duration)
	after, afterErr := readUsage(target.listProcessIDs())
	if err := errors.Join(beforeErr, loadErr, afterErr); err != nil || len(messages) == 0 {
		return nil, errors.Join(fmt.Errorf("the phase with rate %v has no result", rate), err)
	}
	seconds, count, latencies := time.Since(start).Seconds(), float64(len(messages)), make([]time.Duration, len(messages))
	for index, m := range messages {
		latencies[index] = m.latency
	}
	slices.Sort(latencies)
	getQuantile := func(quantile float64) float64 {
		return roundToTenth(latencies[int(quantile*(count-1))].Seconds() * 1e3)
	}
	serverSeconds := after.serverSeconds - before.serverSeconds
	return &phaseReport{
		System: load.system, OfferedRate: rate, MessagesPerSecond: math.Round(count / seconds),
		AckP50: getQuantile(0.5), AckP99: getQuantile(0.99), AckMax: getQuantile(1),
		ServerCores: roundToTenth(serverSeconds / seconds), CPUPerMessage: roundToTenth(serverSeconds / count * 1e6),
		WrittenBytesPerMessage: math.Round((after.writtenBytes - before.writtenBytes) / count),
		GeneratorCores:         roundToTenth((after.generatorSeconds - before.generatorSeconds) / seconds),
	}, nil
}

func roundToTenth(value float64) float64 { return math.Round(value*10) / 10 }

func readUsage(serverIDs []int) (usage resourceUsage, err error) {
	for _, processID := range append(serverIDs, os.Getpid()) {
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

// pinProcesses gives each server its own cores of this process's affinity mask, and the generator
// the others. If the mask is too small for that, all processes share it.
func pinProcesses(o *options, serverIDs []int) error {
	var remaining unix.CPUSet
	err := unix.SchedGetaffinity(0, &remaining)
	if remaining.Count() <= len(serverIDs)*o.coresPerNode {
		log.Printf("the servers and the generator share %d cores", remaining.Count())
		return err
	}
	for _, processID := range serverIDs {
		var cores unix.CPUSet
		for core := 0; cores.Count() < o.coresPerNode; core++ {
			if remaining.IsSet(core) {
				cores.Set(core)
				remaining.Clear(core)
			}
		}
		err = errors.Join(err, pinThreads(processID, &cores))
	}
	return errors.Join(err, pinThreads(os.Getpid(), &remaining))
}

func pinThreads(processID int, cores *unix.CPUSet) error {
	threads, err := procfs.AllThreads(processID)
	for _, thread := range threads {
		if pinErr := unix.SchedSetaffinity(thread.PID, cores); pinErr != nil && !errors.Is(pinErr, unix.ESRCH) {
			return pinErr
		}
	}
	return err
}
