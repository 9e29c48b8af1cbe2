// Package cpuset keeps the servers of a benchmark and its generator on separate cores.
package cpuset

import (
	"errors"
	"log"
	"os"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// PinProcesses gives each server its own cores of this process's affinity mask, and the generator
// the others. If the mask is too small for that, all processes share it.
func PinProcesses(serverIDs []int, coresPerServer int) error {
	var remaining unix.CPUSet
	err := unix.SchedGetaffinity(0, &remaining)
	if remaining.Count() <= len(serverIDs)*coresPerServer {
		log.Printf("the servers and the generator share %d cores", remaining.Count())
		return err
	}
	for _, processID := range serverIDs {
		var cores unix.CPUSet
		for core := 0; cores.Count() < coresPerServer; core++ {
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
