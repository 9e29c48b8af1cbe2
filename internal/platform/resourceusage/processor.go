package resourceusage

import (
	"hash/adler32"
	"time"

	"github.com/prometheus/procfs"
)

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
