package priority

import (
	"errors"
	"os"
	"syscall"

	"github.com/prometheus/procfs"
)

// reniceOtherThreads repeats until no thread is left, since a new one inherits its creator's value.
func reniceOtherThreads(increment int) error {
	// The system call returns 20 minus the nice value of the calling thread.
	inverted, err := syscall.Getpriority(syscall.PRIO_PROCESS, 0)
	if err != nil {
		return err
	}
	isHandled := map[int]bool{syscall.Gettid(): true}
	for handledCount := 0; handledCount < len(isHandled); {
		handledCount = len(isHandled)
		threads, err := procfs.AllThreads(os.Getpid())
		if err != nil {
			return err
		}
		for _, thread := range threads {
			if isHandled[thread.PID] {
				continue
			}
			isHandled[thread.PID] = true
			if err := syscall.Setpriority(syscall.PRIO_PROCESS, thread.PID, 20-inverted+increment); err != nil && !errors.Is(err, syscall.ESRCH) {
				return err
			}
		}
	}
	return nil
}
