package gateway

import (
	"runtime"
	"testing"
	"time"
)

func TestUnknownGroupIDsKeepNoMemory(t *testing.T) {
	runWithGateway(t, Limits{}, func(t *testing.T, _ *backend, g *Gateway) {
		const batchSize, batchCount, maxBytesPerID = 5000, 40, 4
		s, nextIndex := connectClient(t, g).openSession("kofi", testGroup), 2
		measureHeapAfter := func(batchCount int) int64 {
			for range batchCount {
				ids := make([]groupID, batchSize)
				for index := range ids {
					ids[index], nextIndex = buildGroupID(nextIndex), nextIndex+1
				}
				s.expectCode(buildSubscribe(ids...), codeSuccess)
				time.Sleep(time.Second)
			}
			var statistics runtime.MemStats
			runtime.GC()
			runtime.GC() // The first leaves the contents of each sync.Pool.
			runtime.ReadMemStats(&statistics)
			return int64(statistics.HeapAlloc)
		}
		initialBytes := measureHeapAfter(4)
		if growth := measureHeapAfter(batchCount) - initialBytes; growth > maxBytesPerID*batchSize*batchCount {
			t.Errorf("the heap grew by %d bytes for %d unknown group IDs", growth, batchSize*batchCount)
		}
	})
}
