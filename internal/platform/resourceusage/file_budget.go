package resourceusage

import (
	"math"

	"github.com/prometheus/procfs"
)

// FileBudget divides the process's limit of open files, so that clients cannot take those of the store.
type FileBudget struct {
	// TableCount is for the store's tables, and ClientCount for client connections. The rest is for peers,
	// logs, segments and the HTTP ports.
	TableCount, ClientCount int
}

// ReadFileBudget assumes no limit where the operating system reports none.
func ReadFileBudget() FileBudget {
	limit := math.MaxInt32
	if process, err := procfs.Self(); err == nil {
		if limits, err := process.Limits(); err == nil && limits.OpenFiles > 0 {
			limit = int(min(limits.OpenFiles, math.MaxInt32))
		}
	}
	tableCount, otherCount := min(limit/4, 4096), min(limit/4, 2048)
	return FileBudget{TableCount: tableCount, ClientCount: limit - tableCount - otherCount}
}
