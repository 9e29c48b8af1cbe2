package node

import (
	"context"
	"os"
	"runtime/debug"
	"runtime/metrics"
	"time"

	"korvel.example/korvel/internal/shard"
)

const (
	heapHeadroomBytes          = 256 << 20
	minGCPercent, maxGCPercent = 100, 800
)

// tuneGarbageCollector lets a small heap grow by heapHeadroomBytes between collections, which would
// otherwise run many times a second. GOGC in the environment disables it. GOMEMLIMIT still applies.
func tuneGarbageCollector(ctx context.Context) {
	liveHeap := []metrics.Sample{{Name: "/gc/heap/live:bytes"}}
	percent := minGCPercent
	for os.Getenv("GOGC") == "" && shard.SleepContext(ctx, 250*time.Millisecond) {
		metrics.Read(liveHeap)
		// SetGCPercent stops the world, so the value changes only in steps of 100.
		if next := min(max(100*int(heapHeadroomBytes/(liveHeap[0].Value.Uint64()+1<<20)), minGCPercent), maxGCPercent); next != percent {
			percent = next
			debug.SetGCPercent(percent)
		}
	}
}
