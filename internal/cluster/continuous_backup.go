package cluster

import (
	"cmp"
	"context"
	"errors"

	"korvel.example/korvel/internal/cluster/archive/continuous"
	"korvel.example/korvel/internal/cluster/rafthost"
	"korvel.example/korvel/internal/cluster/shard"
)

// newBackupWriter requires that the node has joined its cluster.
func (n *Node) newBackupWriter(config continuous.WriterConfig) *continuous.Writer {
	topology := n.topology.Load()
	config.ClusterID, config.Layout = topology.ClusterID, topology.Layout
	return n.backups.NewWriter(config)
}

// RestoreNodeFromArchive is RestoreNode for the continuous backup in config.Archive. It requires options.NewMachine.
func RestoreNodeFromArchive(
	ctx context.Context, config Config, point *continuous.RecoveryPoint, options RestoreOptions,
) (replacedDirectory string, _ error) {
	ids, err := config.listRestoredShards(point.Layout)
	if err != nil {
		return "", err
	}
	readers := map[shard.ID]*continuous.ShardReader{}
	for _, id := range ids {
		readers[id] = point.OpenShard(config.Archive.GetBulkStore(), id)
	}
	source := rafthost.Import{
		Origin: options.buildOrigin(identifyPoint(point)), NewMachine: options.NewMachine,
		ReadRows:    func(id shard.ID, visit shard.RowFunc) error { return readers[id].ReadRows(ctx, visit) },
		ReadEntries: func(id shard.ID, visit rafthost.EntryFunc) error { return readers[id].ReadEntries(ctx, visit) },
		FinishShard: func(id shard.ID, store shard.Store) {
			shard.ReassignSegments(store, func(clusterID uint64) uint64 { return cmp.Or(clusterID, point.Shards[id].ClusterID) })
			options.finishShard(id, store, readers[id].GetReadBytes())
		},
	}
	for {
		replacedDirectory, err = config.importShards(ctx, source)
		if !errors.Is(err, continuous.ErrRetryWithOlderSnapshot) {
			return replacedDirectory, err
		}
		config.Logger.Warn("loading the shards again", "cause", err)
	}
}
