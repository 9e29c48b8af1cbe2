// Package priority lets a load generator run at a lower CPU priority than the processes that it
// starts and measures.
package priority

import (
	"os/exec"
	"runtime"
	"sync"
	"time"
)

// getStarterQueue leads to a goroutine that keeps one thread, and its priority, for the life of the
// process. A child inherits the priority of the thread that starts it, and on Linux receives its
// parent-death signal when that thread exits.
var getStarterQueue = sync.OnceValue(func() chan<- func() {
	calls := make(chan func())
	go func() {
		runtime.LockOSThread()
		for call := range calls {
			call()
		}
	}()
	return calls
})

func runOnStarterThread(call func() error) error {
	result := make(chan error)
	getStarterQueue() <- func() { result <- call() }
	return <-result
}

// StartCommand is command.Start at the priority that this process had before SetNiceIncrement.
func StartCommand(command *exec.Cmd) error { return runOnStarterThread(command.Start) }

// StartCommandWithTimerSlack is StartCommand for a process whose sleeps may last up to slack longer.
// Only Linux applies slack.
func StartCommandWithTimerSlack(command *exec.Cmd, slack time.Duration) error {
	return runOnStarterThread(func() error {
		setTimerSlack(slack)
		defer setTimerSlack(0)
		return command.Start()
	})
}

// SetNiceIncrement sets the nice value of this process, or of one that it started, to its original
// plus increment. It does nothing except on Linux, where each thread has a value of its own.
func SetNiceIncrement(processID, increment int) error {
	return runOnStarterThread(func() error { return reniceOtherThreads(processID, increment) })
}

// CanRaisePriority reports whether this process has the privilege to reduce an increment again.
var CanRaisePriority = sync.OnceValue(func() bool { return runOnStarterThread(verifyPrivilege) == nil })
