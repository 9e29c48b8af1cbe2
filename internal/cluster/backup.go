package cluster

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"time"

	"golang.org/x/sync/errgroup"

	"korvel.example/korvel/internal/backup"
	"korvel.example/korvel/internal/shard"
	"korvel.example/korvel/internal/shard/rafthost"
)

const (
	maxConcurrentExports = 8
	// The attempts to export a shard cover an election and a restart of its leader.
	maxExportAttempts   = 30
	exportRetryInterval = 500 * time.Millisecond
)

// CreateBackup copies every account and group shard of the running cluster to directory.
// The backup holds all that was acknowledged before the call.
func (n *Node) CreateBackup(ctx context.Context, directory string, reportProgress backup.ProgressFunc) error {
	writer, err := backup.Create(directory, n.config.Layout)
	if err != nil {
		return err
	}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxConcurrentExports)
	for _, id := range n.config.Layout.ListShards(shard.KindAccount, shard.KindGroup) {
		group.Go(func() error {
			for attempt := 1; ; attempt++ {
				files, err := n.exportShard(ctx, writer, id)
				if err == nil {
					reportProgress(id, files.CountBytes())
					return nil
				}
				if attempt == maxExportAttempts || isLocalFileError(err) || !shard.SleepContext(ctx, exportRetryInterval) {
					return fmt.Errorf("back up shard %s: %w", id, err)
				}
			}
		})
	}
	if err := group.Wait(); err != nil {
		return err
	}
	return writer.Commit()
}

func isLocalFileError(err error) bool {
	_, ok := errors.AsType[*fs.PathError](err)
	return ok
}

func (n *Node) exportShard(ctx context.Context, writer *backup.Writer, id shard.ID) (backup.ShardFiles, error) {
	status := n.inspectShard(ctx, n.topology.Load(), id)
	if status.Leader == 0 {
		return backup.ShardFiles{}, errors.New(status.WaitReason)
	}
	return writer.WriteShard(id, func(writeRow shard.RowFunc) error {
		return rafthost.ExportShard(ctx, n.transport, id, status.Leader, writeRow)
	})
}
