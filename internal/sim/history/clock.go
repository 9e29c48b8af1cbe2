package history

import (
	"fmt"
	"os"
	"strconv"
	"time"
)

// clockOffsetVariable holds the parent's history time minus the wall time, in microseconds. That is not
// zero if the wall clock has stepped since the parent started.
const clockOffsetVariable = "KORVEL_SIM_CLOCK_OFFSET"

var (
	clockOrigin    = time.Now()
	clockOffset, _ = strconv.ParseInt(os.Getenv(clockOffsetVariable), 10, 64)
)

// ConvertTime returns t as a history time. It uses t's monotonic reading, so a wall-clock step
// cannot reorder the events of one worker.
func ConvertTime(t time.Time) int64 {
	return clockOrigin.UnixMicro() + clockOffset + t.Sub(clockOrigin).Microseconds()
}

// GetTime returns the current history time.
func GetTime() int64 { return ConvertTime(time.Now()) }

// BuildClockEnvironment returns the environment entry that gives a new process the same history time.
func BuildClockEnvironment() string {
	now := time.Now()
	return fmt.Sprintf("%s=%d", clockOffsetVariable, ConvertTime(now)-now.UnixMicro())
}
