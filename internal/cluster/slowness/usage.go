package slowness

import (
	"slices"
	"time"
)

const (
	// Above this busy fraction the processors delay probes and syncs, so the link and the disk are not measured.
	saturatedFraction = 0.85
	// minAvailableFraction keeps an idle node from looking slower than peers that are stalled as often.
	minAvailableFraction = 0.15
	// syncAllowance is added to the mean duration of a sync. A smaller difference is no reason to move work.
	syncAllowance = time.Millisecond
	// readAllowance is the same for a read. It is larger, because the peers' reads may all hit the page cache.
	readAllowance = 5 * time.Millisecond
)

// Sample holds a node's counters at one time. All but the last two fields are cumulative.
type Sample struct {
	Time time.Duration
	// LinkWaitDuration is the time for which any write has waited for the link.
	LinkWaitDuration time.Duration
	SentBytes        int64
	SyncDuration     time.Duration
	SyncCount        uint64
	// ReadDuration is the time for which any read of the state has been in progress.
	ReadDuration time.Duration
	ReadCount    uint64
	// RunDuration is the process's CPU time, and StallDuration the time for which it waited to run.
	RunDuration, StallDuration time.Duration
	CoreCount                  int
	// CalibrationDuration is the time that a fixed computation took, which shows a lowered clock rate.
	CalibrationDuration time.Duration
}

// ResourceUsage describes one resource in an interval. It is zero if nothing was measured.
type ResourceUsage struct{ BusyFraction, Speed float64 }

func (u ResourceUsage) isBusy() bool { return u.BusyFraction >= minBusyFraction }

// Usage is indexed by Resource.
type Usage [ResourceCount]ResourceUsage

// HasBusyResource reports whether a check of u needs the speeds of peers.
func (u Usage) HasBusyResource() bool { return slices.ContainsFunc(u[:], ResourceUsage.isBusy) }

// UsesProcessors reports whether the process has run on most of its cores between two samples, unlike an idle or a
// starved one.
func UsesProcessors(previous, current Sample) bool {
	return computeRunFraction(previous, current) >= minBusyFraction
}

func computeRunFraction(previous, current Sample) float64 {
	return float64(current.RunDuration-previous.RunDuration) / float64(current.Time-previous.Time) / float64(current.CoreCount)
}

// ComputeUsage returns the usage between two samples.
func ComputeUsage(previous, current Sample) (usage Usage) {
	seconds := (current.Time - previous.Time).Seconds()
	runFraction := computeRunFraction(previous, current)
	busyFraction := runFraction + (current.StallDuration-previous.StallDuration).Seconds()/seconds
	if busyFraction > 0 {
		// A process that fills its cores also waits for itself, so the sum can exceed 1.
		availableFraction := max(runFraction/min(busyFraction, 1), minAvailableFraction)
		clockRate := 1 / max(current.CalibrationDuration, time.Microsecond).Seconds()
		usage[Processor] = ResourceUsage{busyFraction, availableFraction * clockRate}
	}
	if busyFraction > saturatedFraction {
		return usage
	}
	// The capacity of a link that is not busy is unknown. Its speed is what it would be if it were just busy.
	waitFraction := (current.LinkWaitDuration - previous.LinkWaitDuration).Seconds() / seconds
	byteRate := float64(current.SentBytes-previous.SentBytes) / seconds
	usage[Link] = ResourceUsage{waitFraction, byteRate / max(waitFraction, minBusyFraction)}
	if syncDuration := current.SyncDuration - previous.SyncDuration; syncDuration > 0 {
		meanDuration := syncDuration / time.Duration(max(current.SyncCount-previous.SyncCount, 1))
		usage[Disk] = ResourceUsage{syncDuration.Seconds() / seconds, 1 / (meanDuration + syncAllowance).Seconds()}
	}
	// A follower may read nothing, and then counts as fast.
	readDuration := current.ReadDuration - previous.ReadDuration
	meanDuration := readDuration / time.Duration(max(current.ReadCount-previous.ReadCount, 1))
	usage[DiskRead] = ResourceUsage{readDuration.Seconds() / seconds, 1 / (meanDuration + readAllowance).Seconds()}
	return usage
}
