package cluster

import (
	"context"
	"slices"
	"sync"
	"testing"

	"korvel.example/korvel/internal/cluster/shard"
)

// Raft never confirms a ReadIndex that is in flight when its leader becomes the only voter.
func TestReadsContinueAfterDrainingTheOnlyVoter(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, 1, func(config *Config) { config.Layout.GroupShardCount = 11 })
	ids := c.template.Layout.ListShards(shard.KindAccount, shard.KindGroup)
	ctx, cancel := context.WithCancel(t.Context())
	var readers sync.WaitGroup
	for _, id := range slices.Repeat(ids, 8) {
		readers.Go(func() {
			for ctx.Err() == nil {
				_, _ = c.gateway.Router().Call(ctx, id, ledgerCount, nil)
			}
		})
	}
	err := c.startNode(2).WaitReady(ctx)
	requireNoError(t, err, c.startNode(3).WaitReady(ctx), c.gateway.DrainNode(ctx, 1))
	cancel()
	readers.Wait()
	c.waitUntilHealthy()
	for _, id := range ids {
		if _, err := c.gateway.Router().Call(t.Context(), id, ledgerCount, nil); err != nil {
			t.Fatalf("a read of shard %s returned %v", id, err)
		}
	}
}
