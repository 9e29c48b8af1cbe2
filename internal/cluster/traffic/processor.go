package traffic

import (
	"context"
	"slices"
	"sync/atomic"
	"time"
)

const (
	processorProbeInterval = 10 * time.Millisecond
	// timerTolerance exceeds the time by which a timer of an idle process is late.
	timerTolerance = 2 * time.Millisecond
	// recentProbeCount is the number of probes of which the median is taken. A mean would follow single stalls.
	recentProbeCount = 9
)

// ProcessorMeter measures the waits of a goroutine that sleeps and yields in turn. Their cause may be the
// node's other goroutines, a quota, another process or a hypervisor. The zero value is ready for use. It is
// safe for concurrent use.
type ProcessorMeter struct {
	delay, stallDuration atomic.Int64
}

// Run measures until ctx ends. yield is runtime.Gosched, except in a simulation.
func (m *ProcessorMeter) Run(ctx context.Context, yield func()) {
	var delays [recentProbeCount]time.Duration
	for index := 0; ctx.Err() == nil; index = (index + 1) % recentProbeCount {
		startTime := ReadClock()
		dueTime := startTime + processorProbeInterval + timerTolerance
		time.Sleep(processorProbeInterval)
		readyTime := min(ReadClock(), dueTime)
		yield() // A timer's goroutine would pass the run queue.
		now := ReadClock()
		m.stallDuration.Add(int64(max(0, now-dueTime)))
		delays[index] = now - readyTime
		sorted := delays
		slices.Sort(sorted[:])
		m.delay.Store(int64(sorted[recentProbeCount/2]))
	}
}

// GetDelay returns the recent median wait of a goroutine that is ready to run.
func (m *ProcessorMeter) GetDelay() time.Duration { return time.Duration(m.delay.Load()) }

// GetStallDuration returns the total time for which the process was ready to run and did not.
func (m *ProcessorMeter) GetStallDuration() time.Duration {
	return time.Duration(m.stallDuration.Load())
}
