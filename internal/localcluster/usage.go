package localcluster

import (
	"errors"
	"io/fs"
	"path/filepath"
	"time"

	"github.com/prometheus/procfs"
)

// Usage is a node's use of resources.
type Usage struct {
	// CPUTime is the user and system time of all the node's processes so far.
	CPUTime time.Duration
	// PeakRSSBytes is exact on Linux. Elsewhere it is the highest RSSBytes that GetUsage returned.
	RSSBytes, PeakRSSBytes int64
	DiskBytes              int64
}

// GetUsage returns the node's current use of resources.
func (n *Node) GetUsage() (Usage, error) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	usage, processErr := n.sampleProcess()
	diskErr := filepath.Walk(n.DataDirectory, func(_ string, info fs.FileInfo, err error) error {
		if errors.Is(err, fs.ErrNotExist) {
			return nil // deleted during the walk
		}
		if err == nil && info.Mode().IsRegular() {
			usage.DiskBytes += info.Size()
		}
		return err
	})
	return usage, errors.Join(processErr, diskErr)
}

func (n *Node) sampleProcess() (Usage, error) {
	if n.checkRunning() != nil {
		return n.pastUsage, nil
	}
	handle := n.process.getHandle()
	times, timesErr := handle.Times()
	memory, memoryErr := handle.MemoryInfo()
	if err := errors.Join(timesErr, memoryErr); err != nil {
		return n.pastUsage, err
	}
	n.pastUsage.PeakRSSBytes = max(n.pastUsage.PeakRSSBytes, int64(memory.RSS), readPeakRSS(int(handle.Pid)))
	usage := n.pastUsage
	usage.CPUTime += time.Duration((times.User + times.System) * float64(time.Second))
	usage.RSSBytes = int64(memory.RSS)
	return usage, nil
}

// readPeakRSS returns 0 on a system without /proc.
func readPeakRSS(processID int) int64 {
	process, err := procfs.NewProc(processID)
	if err != nil {
		return 0
	}
	status, _ := process.NewStatus()
	return int64(status.VmHWM)
}
