package priority

import (
	"errors"
	"syscall"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// getNiceValue reads the calling thread's value if threadID is zero.
func getNiceValue(threadID int) (int, error) {
	inverted, err := syscall.Getpriority(syscall.PRIO_PROCESS, threadID)
	return 20 - inverted, err
}

func verifyPrivilege() error {
	own, err := getNiceValue(0)
	if err != nil {
		return err
	}
	return errors.Join(syscall.Setpriority(syscall.PRIO_PROCESS, 0, own-1), syscall.Setpriority(syscall.PRIO_PROCESS, 0, own))
}

// reniceOtherThreads repeats until no thread is left, since a new one inherits its creator's value.
func reniceOtherThreads(processID, increment int) error {
	own, err := getNiceValue(0)
	if err != nil {
		return err
	}
	isHandled := map[int]bool{syscall.Gettid(): true}
	for handledCount := 0; handledCount < len(isHandled); {
		handledCount = len(isHandled)
		threads, err := procfs.AllThreads(processID)
		if err != nil {
			return err
		}
		for _, thread := range threads {
			if isHandled[thread.PID] {
				continue
			}
			isHandled[thread.PID] = true
			if err := syscall.Setpriority(syscall.PRIO_PROCESS, thread.PID, own+increment); err != nil && !errors.Is(err, syscall.ESRCH) {
				return err
			}
		}
	}
	return nil
}

// setTimerSlack sets the value of the calling thread, which its children inherit. Zero restores the default.
func setTimerSlack(slack time.Duration) {
	_ = unix.Prctl(unix.PR_SET_TIMERSLACK, uintptr(slack), 0, 0, 0) // A refusal costs only CPU time.
}
