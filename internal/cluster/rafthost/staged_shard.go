package rafthost

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"

	"korvel.example/korvel/internal/cluster/shard"
)

// maxStagingShards bounds the calls of StageShard in progress, each of which has a Pebble store of its own.
const maxStagingShards = 2

// StagedShard has the rows of one shard in table files, for RestartShard.
type StagedShard struct{ tables *tableWriter }

// StageShard loads the only shard of source beside the running replicas, and changes none of them.
func (h *Host) StageShard(ctx context.Context, source Import) (*StagedShard, error) {
	select {
	case h.stagingSlots <- struct{}{}:
		defer func() { <-h.stagingSlots }()
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	id, name, nested := source.Shards[0], fmt.Sprintf("restart-%x", rand.Uint64()), h.config
	nested.DataDirectory = h.config.DataFS.PathJoin(h.config.getPath(stagingDirectoryName), name)
	staged := &StagedShard{h.storage.newTableWriter(id, name)}
	err := buildImport(ctx, nested, source, func(s *storage) error {
		reader := &pebbleReader{source: s.db, id: id}
		return cmp.Or(shard.CopyRows(reader, staged.tables.writeRow), reader.err)
	})
	if err = errors.Join(err, h.config.DataFS.RemoveAll(nested.DataDirectory)); err != nil {
		staged.Discard()
		return nil, err
	}
	return staged, nil
}

// Discard deletes the files that RestartShard has not used. The next start deletes any that it misses.
func (s *StagedShard) Discard() {
	_ = s.tables.closeTable()
	for _, path := range s.tables.paths {
		_ = s.tables.disk.Remove(path)
	}
}
