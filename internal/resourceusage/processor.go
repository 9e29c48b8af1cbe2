package resourceusage

import (
	"context"
	"hash/adler32"
	"sync/atomic"
	"time"

	"github.com/prometheus/procfs"
)

const (
	stallProbeInterval = 10 * time.Millisecond
	// timerTolerance exceeds the time by which a timer of an idle process is late.
	timerTolerance = 2 * time.Millisecond
)

// StallMeter measures the time for which the process is ready to run and does not, whether the cause is
// a quota, another process, the hypervisor or its own goroutines. The zero value is ready for use.
type StallMeter struct{ stallDuration atomic.Int64 }

// Run measures until ctx ends.
func (m *StallMeter) Run(ctx context.Context) {
	for ctx.Err() == nil {
		start := time.Now()
		time.Sleep(stallProbeInterval)
		m.stallDuration.Add(int64(max(0, time.Since(start)-stallProbeInterval-timerTolerance)))
	}
}

// GetStallDuration returns the total so far.
func (m *StallMeter) GetStallDuration() time.Duration { return time.Duration(m.stallDuration.Load()) }

// ReadRunDuration returns the cumulative user and system time of the process, or 0 without /proc.
func ReadRunDuration() time.Duration {
	process, err := procfs.Self()
	if err != nil {
		return 0
	}
	stat, _ := process.Stat()
	return time.Duration(stat.CPUTime() * float64(time.Second))
}

var calibrationInput [16 << 10]byte

// TimeCalibration returns the duration of a fixed computation of a few microseconds, with warm caches.
// It uses no optional instruction set.
func TimeCalibration() time.Duration {
	const runCount = 3
	shortest := time.Hour
	for range runCount {
		start := time.Now()
		_ = adler32.Checksum(calibrationInput[:])
		shortest = min(shortest, time.Since(start))
	}
	return shortest
}
