package main

import (
	"fmt"
	"os"
	"runtime"
	"runtime/debug"

	"github.com/shirou/gopsutil/v4/mem"

	"korvel.example/korvel/internal/platform/priority"
)

const (
	// gcPercent quarters the collector's work on the heap of the background devices.
	gcPercent = 400
	// populateGCPercent is lower, because that heap is cheap to mark and new pages are not.
	populateGCPercent = 100
	// memoryLimitFraction of the machine's memory makes the collector work harder instead.
	memoryLimitFraction = 0.7
	// niceIncrement gives a thread of a sibling, node or probe nine times the weight of a worker's.
	niceIncrement = 10
)

// limitResources leaves memory and CPU time to the processes that the simulator measures.
func limitResources() {
	setGCPercent(gcPercent)
	limitMemory(1)
	if err := priority.SetNiceIncrement(os.Getpid(), niceIncrement); err != nil {
		fmt.Fprintln(os.Stderr, "korvel-sim: keeping the normal CPU priority:", err)
	}
}

func setGCPercent(percent int) {
	if os.Getenv("GOGC") == "" {
		debug.SetGCPercent(percent)
	}
}

func limitMemory(processCount int) {
	if memory, err := mem.VirtualMemory(); err == nil && os.Getenv("GOMEMLIMIT") == "" {
		debug.SetMemoryLimit(int64(memoryLimitFraction * float64(memory.Total) / float64(processCount)))
	}
}

// shareMachine limits the process to its share of a machine with workerCount workers.
func shareMachine(workerCount int) {
	limitMemory(workerCount)
	if os.Getenv("GOMAXPROCS") == "" {
		runtime.GOMAXPROCS((runtime.GOMAXPROCS(0) + workerCount - 1) / workerCount)
	}
}
