package report

import (
	"context"
	"fmt"
	"log"
	"os"
	"time"

	"korvel.example/korvel/internal/sim/localcluster"
)

// SaveCPUProfile profiles node for a second less than duration. It logs a failure.
func SaveCPUProfile(ctx context.Context, node *localcluster.Node, duration time.Duration, path string) {
	profile, err := node.FetchEndpoint(ctx, fmt.Sprint("/debug/pprof/profile?seconds=", max(1, int(duration.Seconds())-1)))
	if err == nil {
		err = os.WriteFile(path, profile, 0o644)
	}
	if err != nil {
		log.Print("CPU profile: ", err)
	}
}
