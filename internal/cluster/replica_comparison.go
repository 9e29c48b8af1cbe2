package cluster

import (
	"context"
	"errors"

	"golang.org/x/sync/errgroup"

	"korvel.example/korvel/internal/cluster/rafthost"
	"korvel.example/korvel/internal/cluster/shard"
)

// CompareReplicas checks that the voters of each shard have the same rows at one log index, and otherwise returns
// rafthost.ErrReplicasDiffer. It waits until all of a shard's voters answer at a moment without writes.
func (n *Node) CompareReplicas(ctx context.Context) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxConcurrentExports)
	for _, id := range listAllShards(n.config.Layout) {
		group.Go(func() error {
			for {
				err := rafthost.CompareReplicas(ctx, n.transport, id, n.topology.Load().Targets[id])
				if err == nil || errors.Is(err, rafthost.ErrReplicasDiffer) || !shard.SleepContext(ctx, discoveryInterval) {
					return err
				}
			}
		})
	}
	return group.Wait()
}
