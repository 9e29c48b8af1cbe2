package cluster

import (
	"os"
	"runtime"
	"time"

	"github.com/shirou/gopsutil/v4/cpu"
	"github.com/shirou/gopsutil/v4/process"
)

const (
	// utilizationSmoothing is the weight of the latest report interval.
	utilizationSmoothing = 0.25
	// toleratedCongestion keeps a burst or a rare stall from moving shards.
	toleratedCongestion = 0.1
	// loadRoundReports is the number of reports after which the smoothed load has followed a move.
	loadRoundReports = 10
)

// utilizationMeter smooths the busy fraction of the processors that this node may use, or of the
// whole machine if that is higher, so that a node which competes for its machine attracts no load.
// It adds the congested fraction of the time. Batches shrink until they fill most idle time, so
// processor use alone hardly distinguishes the node that limits a cluster.
type utilizationMeter struct {
	previous                usageSample
	sampleCount             int
	utilization, congestion float64
}

// usageSample holds cumulative seconds. A source that the system lacks stays 0.
type usageSample struct {
	time                                          time.Time
	process, machineBusy, machineTotal, congested float64
}

func takeUsageSample(congested time.Duration) usageSample {
	sample := usageSample{time: time.Now(), congested: congested.Seconds()}
	if times, err := (&process.Process{Pid: int32(os.Getpid())}).Times(); err == nil {
		sample.process = times.User + times.System
	}
	if all, err := cpu.Times(false); err == nil && len(all) > 0 {
		sample.machineBusy = all[0].User + all[0].System + all[0].Irq + all[0].Softirq + all[0].Steal
		sample.machineTotal = sample.machineBusy + all[0].Nice + all[0].Idle + all[0].Iowait
	}
	return sample
}

// measureUtilization returns 0 until there are enough samples.
func (m *utilizationMeter) measureUtilization(congested time.Duration) float64 {
	current, previous := takeUsageSample(congested), m.previous
	seconds := current.time.Sub(previous.time).Seconds()
	latest := (current.process - previous.process) / seconds / float64(runtime.GOMAXPROCS(0))
	if current.machineTotal > previous.machineTotal {
		latest = max(latest, (current.machineBusy-previous.machineBusy)/(current.machineTotal-previous.machineTotal))
	}
	m.previous, m.sampleCount = current, m.sampleCount+1
	m.congestion += ((current.congested-previous.congested)/seconds - m.congestion) * utilizationSmoothing
	if m.utilization += (latest - m.utilization) * utilizationSmoothing; m.sampleCount < loadRoundReports {
		return 0
	}
	return m.utilization + max(0, m.congestion-toleratedCongestion)
}
