package node

import (
	"context"
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"sync"
	"time"

	"korvel.example/korvel/internal/cluster/shard"
)

const (
	minHeapGrowthBytes = 256 << 20
	// A collection costs in proportion to the bytes with pointers, and most of a node's heap is cached records
	// and rows. So the heap grows by growthPerScannedByte for each of the former, and at most doubles.
	growthPerScannedByte = 4
	maxGCPercent         = 800
	// While a revocation lasts, a node allocates about gcHeadroomPerRefresh bytes for each sealed group that it leads.
	// That includes the groups that it follows, and the other traffic.
	gcHeadroomPerRefresh = 256 << 10
	// gcHeadroom is limited to what the node's cores allocate in about a second.
	maxGCHeadroom, maxGCHeadroomPerCore = 256 << 20, 64 << 20
)

// computeGCPercent returns the percentage that lets liveBytes grow as usual, and by gcHeadroom bytes more.
func computeGCPercent(liveBytes, scannedBytes, gcHeadroom uint64) int {
	liveBytes = max(liveBytes, 1<<20)
	growthBytes := max(minHeapGrowthBytes, min(growthPerScannedByte*scannedBytes, liveBytes))
	return min(int((100*(growthBytes+gcHeadroom)+liveBytes-1)/liveBytes), maxGCPercent)
}

// heapTuner sets how far the heap grows between collections. See journal/server-memory.md.
// GOGC in the environment disables it. GOMEMLIMIT still applies.
type heapTuner struct {
	mutex sync.Mutex
	// percent is the latest argument of SetGCPercent.
	percent int
	// gcHeadroom and scannedBytes apply until the number of completed collections exceeds cycleCount.
	gcHeadroom, scannedBytes, cycleCount uint64
}

// run follows the size of the live heap until ctx ends.
func (t *heapTuner) run(ctx context.Context) {
	for shard.SleepContext(ctx, 250*time.Millisecond) {
		t.addRefreshHeadroom(0)
	}
}

// addRefreshHeadroom postpones the next collection by what the refreshes of groupCount groups allocate. A
// collection during a large revocation saturates the node. See journal/revocation-latency.md.
func (t *heapTuner) addRefreshHeadroom(groupCount int) {
	if os.Getenv("GOGC") != "" {
		return
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	samples := []metrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/gc/cycles/total:gc-cycles"}, {Name: "/gc/scan/total:bytes"}}
	metrics.Read(samples)
	t.observeCycle(samples[1].Value.Uint64(), samples[2].Value.Uint64())
	t.addGCHeadroom(groupCount, runtime.GOMAXPROCS(0))
	if percent := computeGCPercent(samples[0].Value.Uint64(), t.scannedBytes, t.gcHeadroom); percent != t.percent {
		t.percent = percent
		debug.SetGCPercent(percent)
	}
}

// observeCycle keeps the first scannedBytes after a collection, because the metric then also counts garbage.
func (t *heapTuner) observeCycle(cycleCount, scannedBytes uint64) {
	if cycleCount != t.cycleCount {
		t.gcHeadroom, t.scannedBytes, t.cycleCount = 0, scannedBytes, cycleCount
	}
}

func (t *heapTuner) addGCHeadroom(groupCount, coreCount int) {
	limitBytes := min(maxGCHeadroom, maxGCHeadroomPerCore*uint64(coreCount))
	t.gcHeadroom = min(t.gcHeadroom+uint64(groupCount)*gcHeadroomPerRefresh, limitBytes)
}
