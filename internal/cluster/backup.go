package cluster

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"time"

	"golang.org/x/sync/errgroup"

	"korvel.example/korvel/internal/cluster/backup"
	"korvel.example/korvel/internal/cluster/rafthost"
	"korvel.example/korvel/internal/cluster/shard"
)

const (
	maxConcurrentExports = 8
	// The attempts to export a shard cover an election and a restart of its leader.
	maxExportAttempts   = 30
	exportRetryInterval = 500 * time.Millisecond
)

// CreateBackup copies every account and group shard of the running cluster to directory, encrypted under key.
// The backup holds all that was acknowledged before the call.
func (n *Node) CreateBackup(
	ctx context.Context, directory, deploymentID string, key []byte, reportProgress backup.ProgressFunc,
) error {
	writer, err := backup.Create(directory, deploymentID, key, n.config.Layout)
	if err != nil {
		return err
	}
	defer writer.Close()
	writer.SetClusterID(n.topology.Load().ClusterID)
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
	files, err := writer.WriteShard(id, func(writeRow shard.RowFunc) error {
		return rafthost.ExportShard(ctx, n.transport, id, status.Leader, writeRow)
	})
	for index := 0; err == nil && index < len(files.Segments); index++ {
		err = n.exportSegment(ctx, writer, id, files.Segments[index], status)
	}
	return files, err
}

// exportSegment takes a segment for lost only if each replica says so, because one may have yet to upload its file.
func (n *Node) exportSegment(ctx context.Context, writer *backup.Writer, id shard.ID, segment shard.Segment, status ShardStatus) error {
	var failure error
	for _, source := range append([]shard.NodeID{status.Leader}, status.Replicas...) {
		err := writer.WriteSegment(id, segment, func(output io.Writer) error {
			return rafthost.DownloadSegment(ctx, n.transport, source, id, segment, output)
		})
		if err == nil {
			return nil
		} else if !errors.Is(err, rafthost.ErrSegmentLost) {
			failure = fmt.Errorf("segment %d: %w", segment.Number, err)
		}
	}
	if failure == nil {
		writer.RecordLostSegment(id, segment)
	}
	return failure
}
