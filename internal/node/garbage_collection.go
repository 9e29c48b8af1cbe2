package node

import (
	"context"
	"math"
	"os"
	"runtime/debug"
	"runtime/metrics"
	"time"

	"korvel.example/korvel/internal/shard"
)

const (
	heapHeadroomBytes          = 256 << 20
	minGCPercent, maxGCPercent = 100, 800
	// gcPercentStep keeps changes rare, because SetGCPercent stops the world.
	gcPercentStep = 25
)

// computeGCPercent returns the lowest step that lets liveBytes grow by heapHeadroomBytes, within the limits.
func computeGCPercent(liveBytes uint64) int {
	stepCount := math.Ceil(100 * heapHeadroomBytes / float64(max(liveBytes, 1<<20)) / gcPercentStep)
	return min(max(int(stepCount)*gcPercentStep, minGCPercent), maxGCPercent)
}

// tuneGarbageCollector lets a small heap grow by heapHeadroomBytes between collections, which would
// otherwise run many times a second. GOGC in the environment disables it. GOMEMLIMIT still applies.
func tuneGarbageCollector(ctx context.Context) {
	liveHeap := []metrics.Sample{{Name: "/gc/heap/live:bytes"}}
	percent := minGCPercent
	for os.Getenv("GOGC") == "" && shard.SleepContext(ctx, 250*time.Millisecond) {
		metrics.Read(liveHeap)
		if next := computeGCPercent(liveHeap[0].Value.Uint64()); next != percent {
			percent = next
			debug.SetGCPercent(percent)
		}
	}
}
