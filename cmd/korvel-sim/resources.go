package main

import (
	"fmt"
	"os"
	"runtime/debug"

	"github.com/shirou/gopsutil/v4/mem"

	"korvel.example/korvel/internal/priority"
)

const (
	// gcPercent quarters the collector's work on the heap of the background devices.
	gcPercent = 400
	// memoryLimitFraction of the machine's memory makes the collector work harder instead.
	memoryLimitFraction = 0.7
	// niceIncrement gives a thread of a sibling, node or probe nine times the weight of a worker's.
	niceIncrement = 10
)

// limitResources leaves memory and CPU time to the processes that the simulator measures.
func limitResources() {
	if os.Getenv("GOGC") == "" {
		debug.SetGCPercent(gcPercent)
	}
	if memory, err := mem.VirtualMemory(); err == nil && os.Getenv("GOMEMLIMIT") == "" {
		debug.SetMemoryLimit(int64(memoryLimitFraction * float64(memory.Total)))
	}
	if err := priority.SetNiceIncrement(os.Getpid(), niceIncrement); err != nil {
		fmt.Fprintln(os.Stderr, "korvel-sim: keeping the normal CPU priority:", err)
	}
}
