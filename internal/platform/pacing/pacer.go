// Package pacing batches the work of a busy node in time.
//
// A system call, a thread wake-up and a Raft round each cost more than many
// small requests. A busy node therefore runs each Stage once per period. The
// periods lie on a grid of the wall clock, and each stage is a quarter of a
// period after the previous one. If the nodes' clocks agree, a request waits
// once for the grid and not once for each stage. If they do not, only latency
// changes: no delay exceeds one period. See journal/replication-batching.md.
package pacing

import (
	"sync/atomic"
	"time"
)

// Stage is a step of a request's path.
type Stage int

// The stages, in order.
const (
	StageForward   Stage = iota // to the node of a shard's leader
	StageReplicate              // a Raft round of every shard
)

const (
	stagesPerPeriod = 4
	lingerDivisor   = 12
	// smoothingFactor is the weight of the latest interval in the request rate.
	smoothingFactor = 0.3
	// A level is left below this fraction of its thresholds.
	hysteresisFactor = 0.8
	// maxCoreCount bounds the cores that share the requests, because one goroutine runs all Raft rounds.
	maxCoreCount = 8
)

// levels are in ascending order. Each period divides the next, so the grids of
// nodes with different loads still coincide. The request rates are for each core,
// so latency is spent only where CPU is scarce; see journal/delivery-comparison.md.
var levels = []struct {
	period                       time.Duration
	requestRate, connectionCount float64
}{
	{3 * time.Millisecond, 375, 0},
	{6 * time.Millisecond, 1000, 0},
	{12 * time.Millisecond, 3000, 48},
}

// Pacer derives the period from a node's load. The zero value is idle. It is
// safe for concurrent use, and a nil Pacer never delays.
type Pacer struct {
	requestCount atomic.Int64
	period       atomic.Int64
	requestRate  float64
}

// RecordRequest counts a request that the node sends or serves.
func (p *Pacer) RecordRequest() { p.requestCount.Add(1) }

// AdjustPeriod is called by one goroutine after each interval, with the number
// of peer connections that were active in it and the node's cores.
func (p *Pacer) AdjustPeriod(interval time.Duration, connectionCount, coreCount int) {
	p.requestRate += (float64(p.requestCount.Swap(0))/interval.Seconds() - p.requestRate) * smoothingFactor
	ratePerCore := p.requestRate / float64(min(coreCount, maxCoreCount))
	var period time.Duration
	for _, level := range levels {
		factor := 1.0
		if level.period <= p.GetPeriod() {
			factor = hysteresisFactor
		}
		if ratePerCore >= factor*level.requestRate && float64(connectionCount) >= factor*level.connectionCount {
			period = level.period
		}
	}
	p.period.Store(int64(period))
}

// GetPeriod returns the period, which is 0 on a lightly loaded node.
func (p *Pacer) GetPeriod() time.Duration {
	if p == nil {
		return 0
	}
	return time.Duration(p.period.Load())
}

// GetDelay returns the time until stage is next due.
func (p *Pacer) GetDelay(stage Stage) time.Duration {
	period := p.GetPeriod()
	if period == 0 {
		return 0
	}
	offset := time.Duration(stage) * period / stagesPerPeriod
	return period - time.Duration(uint64(time.Now().UnixNano()-int64(offset))%uint64(period))
}

// GetLinger returns how long output that a stage has caused, such as replies
// and log records, waits for the rest of its batch.
func (p *Pacer) GetLinger() time.Duration { return p.GetPeriod() / lingerDivisor }
