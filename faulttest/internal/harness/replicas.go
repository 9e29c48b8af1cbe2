//go:build faulttest

package harness

import (
	"testing"
	"time"

	"korvel.example/korvel/internal/cluster"
	"korvel.example/korvel/internal/service/node"
)

// CompareReplicas checks that the replicas of each shard have the same rows at one log index. configPath is that
// of a node. The load must have stopped.
func CompareReplicas(t *testing.T, configPath string) {
	t.Helper()
	ctx := CreateContext(t, 2*time.Minute)
	ExpectSuccess(t, "compare the replicas", node.RunAsOperator(ctx, configPath, func(client *cluster.Node) error {
		return client.CompareReplicas(ctx)
	}))
}
