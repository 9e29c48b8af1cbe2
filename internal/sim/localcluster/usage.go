package localcluster

import (
	"errors"
	"io/fs"
	"path/filepath"
	"time"

	"github.com/prometheus/procfs"
)

// Usage is the use of resources by a node's current process.
type Usage struct {
	// CPUTime is the user and system time.
	CPUTime time.Duration
	// PeakRSSBytes is the current size on a system without /proc.
	PeakRSSBytes int64
}

// GetUsage returns the zero Usage for a stopped node.
func (n *Node) GetUsage() (Usage, error) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if n.checkRunning() != nil {
		return Usage{}, nil
	}
	handle := getHandle(n.process)
	times, timesErr := handle.Times()
	memory, memoryErr := handle.MemoryInfo()
	if err := errors.Join(timesErr, memoryErr); err != nil {
		return Usage{}, err
	}
	return Usage{
		CPUTime:      time.Duration((times.User + times.System) * float64(time.Second)),
		PeakRSSBytes: max(int64(memory.RSS), readPeakRSS(int(handle.Pid))),
	}, nil
}

// MeasureDiskBytes returns the size of the files in the data directory.
func (n *Node) MeasureDiskBytes() (byteCount int64, err error) {
	err = filepath.Walk(n.DataDirectory, func(_ string, info fs.FileInfo, err error) error {
		if errors.Is(err, fs.ErrNotExist) {
			return nil // deleted during the walk
		}
		if err == nil && info.Mode().IsRegular() {
			byteCount += info.Size()
		}
		return err
	})
	return byteCount, err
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
