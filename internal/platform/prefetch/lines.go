//go:build amd64 || arm64

package prefetch

// loadLines prefetches lineCount cache lines from address.
func loadLines(address, lineCount uintptr)
