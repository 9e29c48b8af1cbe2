package runner

import (
	"context"
	"os"
	"runtime"
	"runtime/debug"
)

const (
	heapBlockBytes = 16 << 20
	// heapGrowthFactor allows for the keys that devices retain as messages arrive.
	heapGrowthFactor = 2
	// maxReservedFraction of the memory limit leaves the rest to set-up.
	maxReservedFraction = 0.75
)

// reserveHeap touches the pages that the heap will grow into, and holds them until the measured phase. In a
// virtual machine their page faults would take a quarter of its CPU time. See journal/load-generator.md.
func (w *worker) reserveHeap(ctx context.Context) error {
	if w.External == nil || len(w.revocations) > 0 {
		return nil // Nodes or siblings need the memory.
	}
	runtime.GC()
	var statistics runtime.MemStats
	runtime.ReadMemStats(&statistics)
	targetBytes := min(heapGrowthFactor*float64(statistics.NextGC), maxReservedFraction*float64(debug.SetMemoryLimit(-1)))
	for range int(targetBytes-float64(statistics.HeapInuse)) / heapBlockBytes {
		w.reservedHeap = append(w.reservedHeap, make([]byte, heapBlockBytes))
	}
	return runStep(ctx, w, "reserve heap blocks", 1, w.reservedHeap, func(_ context.Context, block []byte) error {
		for offset := 0; offset < len(block); offset += os.Getpagesize() {
			block[offset] = 1
		}
		return nil
	})
}
