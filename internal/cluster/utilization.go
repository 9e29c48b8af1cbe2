package cluster

import (
	"runtime"
	"time"

	"korvel.example/korvel/internal/resourceusage"
)

const (
	// utilizationSmoothing is the weight of the latest report interval.
	utilizationSmoothing = 0.25
	// toleratedCongestion keeps a burst or a rare stall from moving shards.
	toleratedCongestion = 0.1
	// loadRoundReports is the number of reports after which the smoothed load has followed a move.
	loadRoundReports = 10
)

// utilizationMeter smooths the process's use of its processors, or the busy fraction of the cores
// that it may run on if that is higher, so that a node which competes for them attracts no load.
// It adds the congested fraction of the time. Batches shrink until they fill most idle time, so
// processor use alone hardly distinguishes the node that limits a cluster.
type utilizationMeter struct {
	previous                usageSample
	sampleCount             int
	utilization, congestion float64
}

// usageSample holds cumulative times. Without /proc, only congested is measured.
type usageSample struct {
	resourceusage.Sample
	time      time.Time
	congested time.Duration
}

// measureUtilization returns 0 until there are enough samples.
func (m *utilizationMeter) measureUtilization(congested time.Duration) float64 {
	current, previous := usageSample{resourceusage.ReadSample(), time.Now(), congested}, m.previous
	seconds := current.time.Sub(previous.time).Seconds()
	busyFraction, _ := current.ComputeCoreFractions(previous.Sample)
	latest := max(busyFraction, (current.ProcessSeconds-previous.ProcessSeconds)/seconds/float64(runtime.GOMAXPROCS(0)))
	m.previous, m.sampleCount = current, m.sampleCount+1
	m.congestion += ((current.congested-previous.congested).Seconds()/seconds - m.congestion) * utilizationSmoothing
	if m.utilization += (latest - m.utilization) * utilizationSmoothing; m.sampleCount < loadRoundReports {
		return 0
	}
	return m.utilization + max(0, m.congestion-toleratedCongestion)
}

// linkMeter remembers that writes waited for the node's link for most of several reports.
type linkMeter struct {
	sampleTime, fullTime time.Time
	waitDuration         time.Duration
	waitFraction         float64
}

// checkFullLink takes LinkStatistics.TotalWaitDuration, and reports whether the link was full recently.
func (m *linkMeter) checkFullLink(waitDuration time.Duration, now time.Time) bool {
	const minWaitFraction, retention = 0.5, 10 * time.Minute
	latest := (waitDuration - m.waitDuration).Seconds() / max(now.Sub(m.sampleTime), time.Millisecond).Seconds()
	m.sampleTime, m.waitDuration = now, waitDuration
	m.waitFraction += (latest - m.waitFraction) * utilizationSmoothing
	if m.waitFraction > minWaitFraction {
		m.fullTime = now
	}
	return now.Sub(m.fullTime) < retention
}
