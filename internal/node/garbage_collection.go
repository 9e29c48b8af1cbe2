package node

import (
	"context"
	"math"
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"sync"
	"time"

	"korvel.example/korvel/internal/shard"
)

const (
	heapHeadroomBytes          = 256 << 20
	minGCPercent, maxGCPercent = 100, 800
	// gcPercentStep keeps changes rare, because SetGCPercent stops the world.
	gcPercentStep = 25
	// While a revocation lasts, a node allocates about reservedBytesPerRefresh for each sealed group that it leads.
	// That includes the groups that it follows, and the other traffic.
	reservedBytesPerRefresh = 512 << 10
	// A reservation is limited to what the node's cores allocate in about a second.
	maxReservedBytes, maxReservedBytesPerCore = 512 << 20, 64 << 20
)

// computeGCPercent returns the lowest step that lets liveBytes grow by heapHeadroomBytes, plus the percentage
// that is reservedBytes, within the limits.
func computeGCPercent(liveBytes, reservedBytes uint64) int {
	liveBytes = max(liveBytes, 1<<20)
	stepCount := math.Ceil(100 * heapHeadroomBytes / float64(liveBytes) / gcPercentStep)
	return min(max(int(stepCount)*gcPercentStep, minGCPercent)+int(100*reservedBytes/liveBytes), maxGCPercent)
}

// heapTuner lets a small heap grow by heapHeadroomBytes between collections, which would otherwise run many
// times a second. GOGC in the environment disables it. GOMEMLIMIT still applies.
type heapTuner struct {
	mutex sync.Mutex
	// percent is the latest argument of SetGCPercent.
	percent int
	// reservedBytes applies until the number of completed collections exceeds cycleCount.
	reservedBytes, cycleCount uint64
}

// run follows the size of the live heap until ctx ends.
func (t *heapTuner) run(ctx context.Context) {
	for shard.SleepContext(ctx, 250*time.Millisecond) {
		t.reserveForRefreshes(0)
	}
}

// reserveForRefreshes postpones the next collection by what the refreshes of groupCount groups allocate. A
// collection during a large revocation saturates the node. See journal/revocation-latency.md.
func (t *heapTuner) reserveForRefreshes(groupCount int) {
	if os.Getenv("GOGC") != "" {
		return
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	samples := []metrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/gc/cycles/total:gc-cycles"}}
	metrics.Read(samples)
	t.updateReservation(groupCount, runtime.GOMAXPROCS(0), samples[1].Value.Uint64())
	if percent := computeGCPercent(samples[0].Value.Uint64(), t.reservedBytes); percent != t.percent {
		t.percent = percent
		debug.SetGCPercent(percent)
	}
}

func (t *heapTuner) updateReservation(groupCount, coreCount int, cycleCount uint64) {
	if cycleCount != t.cycleCount {
		t.reservedBytes, t.cycleCount = 0, cycleCount
	}
	limitBytes := min(maxReservedBytes, maxReservedBytesPerCore*uint64(coreCount))
	t.reservedBytes = min(t.reservedBytes+uint64(groupCount)*reservedBytesPerRefresh, limitBytes)
}
