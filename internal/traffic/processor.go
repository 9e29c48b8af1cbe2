package traffic

import (
	"context"
	"runtime"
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
	// waitsPerRequest is about how often the first request of a revocation waits for processors.
	waitsPerRequest = 20
)

// ProcessorState is what a node reports of its processors in each reply to a peer.
type ProcessorState struct {
	// Delay is the recent median wait of a goroutine that is ready to run.
	Delay time.Duration
	// IsPreempting means that a revocation waits for the processors.
	IsPreempting bool
}

// Encode returns the argument of DecodeProcessorState.
func (s ProcessorState) Encode() uint64 {
	if s.IsPreempting {
		return uint64(s.Delay) | 1
	}
	return uint64(s.Delay) &^ 1
}

// DecodeProcessorState reverses ProcessorState.Encode.
func DecodeProcessorState(encoded uint64) ProcessorState {
	return ProcessorState{time.Duration(encoded), encoded&1 != 0}
}

// ProcessorMeter measures the waits of a goroutine that sleeps and yields in turn. Their cause may be the
// node's other goroutines, a quota, another process or a hypervisor. The zero value is ready for use. It is
// safe for concurrent use.
type ProcessorMeter struct {
	delay, stallDuration atomic.Int64
	preemption           preemption
}

// Run measures until ctx ends.
func (m *ProcessorMeter) Run(ctx context.Context) {
	var delays [recentProbeCount]time.Duration
	for index := 0; ctx.Err() == nil; index = (index + 1) % recentProbeCount {
		startTime := ReadClock()
		dueTime := startTime + processorProbeInterval + timerTolerance
		time.Sleep(processorProbeInterval)
		readyTime := min(ReadClock(), dueTime)
		runtime.Gosched() // A timer's goroutine would pass the run queue.
		now := ReadClock()
		m.stallDuration.Add(int64(max(0, now-dueTime)))
		delays[index] = now - readyTime
		sorted := delays
		slices.Sort(sorted[:])
		m.delay.Store(int64(sorted[recentProbeCount/2]))
	}
}

// RecordPreemptiveRequest is called when the node sends or serves a request of a preemptive context.
func (m *ProcessorMeter) RecordPreemptiveRequest() {
	if state := m.GetState(); state.IsPreempting || state.Delay > saturatedProcessorDelay {
		m.preemption.extendBy(min(preemptionDuration+waitsPerRequest*state.Delay, preemptionBudget/2))
	}
}

// GetState returns the current state.
func (m *ProcessorMeter) GetState() ProcessorState {
	return ProcessorState{time.Duration(m.delay.Load()), m.preemption.isActive()}
}

// GetStallDuration returns the total time for which the process was ready to run and did not.
func (m *ProcessorMeter) GetStallDuration() time.Duration {
	return time.Duration(m.stallDuration.Load())
}
