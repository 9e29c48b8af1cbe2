// Package bubble runs tests in testing/synctest bubbles without crashing the race detector.
//
// Go 1.26 runs all timers of a bubble in one context of the race detector, which is corrupted if two threads
// use it at once (go.dev/issue/78156). One thread still detects races, by happens-before order.
package bubble

import (
	"runtime"
	"runtime/debug"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
)

var threadLimit struct {
	mutex               sync.Mutex
	bubbleCount         int
	originalThreadCount int
}

// IsRaceDetectorEnabled reports whether the program was built with -race.
var IsRaceDetectorEnabled = sync.OnceValue(func() bool {
	info, hasInfo := debug.ReadBuildInfo()
	return hasInfo && slices.Contains(info.Settings, debug.BuildSetting{Key: "-race", Value: "true"})
})

// RunTest is synctest.Test. Under the race detector, GOMAXPROCS is 1 while any bubble exists.
func RunTest(t *testing.T, test func(*testing.T)) {
	if IsRaceDetectorEnabled() {
		addBubbles(1)
		defer addBubbles(-1)
	}
	synctest.Test(t, test) //nolint:forbidigo // This is the permitted call.
}

func addBubbles(delta int) {
	threadLimit.mutex.Lock()
	defer threadLimit.mutex.Unlock()
	if threadLimit.bubbleCount == 0 {
		threadLimit.originalThreadCount = runtime.GOMAXPROCS(1)
	}
	threadLimit.bubbleCount += delta
	if threadLimit.bubbleCount == 0 {
		runtime.GOMAXPROCS(threadLimit.originalThreadCount)
	}
}
