package cluster

import (
	"runtime"
	"time"

	"github.com/prometheus/procfs"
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

// usageSample holds cumulative seconds. Without /proc, only congested is measured.
type usageSample struct {
	time                                      time.Time
	process, coresBusy, coresTotal, congested float64
}

func takeUsageSample(congested time.Duration) usageSample {
	sample := usageSample{time: time.Now(), congested: congested.Seconds()}
	process, processErr := procfs.Self()
	system, systemErr := procfs.NewDefaultFS()
	if processErr != nil || systemErr != nil {
		return sample
	}
	// A file that cannot be read contributes zeros.
	processTimes, _ := process.Stat()
	status, _ := process.NewStatus()
	systemTimes, _ := system.Stat()
	sample.process = processTimes.CPUTime()
	for _, core := range status.CpusAllowedList {
		times := systemTimes.CPU[int64(core)]
		busy := times.User + times.System + times.IRQ + times.SoftIRQ + times.Steal
		sample.coresBusy += busy
		sample.coresTotal += busy + times.Nice + times.Idle + times.Iowait
	}
	return sample
}

// measureUtilization returns 0 until there are enough samples.
func (m *utilizationMeter) measureUtilization(congested time.Duration) float64 {
	current, previous := takeUsageSample(congested), m.previous
	seconds := current.time.Sub(previous.time).Seconds()
	latest := (current.process - previous.process) / seconds / float64(runtime.GOMAXPROCS(0))
	if current.coresTotal > previous.coresTotal {
		latest = max(latest, (current.coresBusy-previous.coresBusy)/(current.coresTotal-previous.coresTotal))
	}
	m.previous, m.sampleCount = current, m.sampleCount+1
	m.congestion += ((current.congested-previous.congested)/seconds - m.congestion) * utilizationSmoothing
	if m.utilization += (latest - m.utilization) * utilizationSmoothing; m.sampleCount < loadRoundReports {
		return 0
	}
	return m.utilization + max(0, m.congestion-toleratedCongestion)
}
