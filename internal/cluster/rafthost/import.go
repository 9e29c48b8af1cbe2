package rafthost

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"runtime"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"golang.org/x/sync/errgroup"

	"korvel.example/korvel/internal/cluster/shard"
	"korvel.example/korvel/internal/cluster/shard/durable"
)

const (
	// importDirectoryName is a nested data directory in which an import is built.
	importDirectoryName = "import"
	// originFileName holds the origin from before an import replaces anything until the node starts
	// its replicas. Without it, an interrupted or quarantined import would look like an empty disk.
	originFileName = "restored.json"
)

// Import describes the initial contents of a node's shards. They belong to no replica
// until Host.Start creates the cluster's first replicas.
type Import struct {
	// Origin identifies the contents. Nodes with equal origins hold equal rows for a shard.
	Origin string
	Shards []shard.ID
	// ReadRows and FinishShard are called in that order for each shard, and concurrently for different shards.
	ReadRows    func(id shard.ID, visit shard.RowFunc) error
	FinishShard func(id shard.ID, store shard.Store)
	// ReadEntries, if set, is called between those. NewMachine's result applies the entries.
	ReadEntries func(id shard.ID, visit EntryFunc) error
	NewMachine  func(id shard.ID) shard.StateMachine
	// CopySegment, if set, passes output the file of a segment that the rows list.
	// With shard.ErrSegmentUnavailable, the segment stays listed without a file.
	CopySegment func(id shard.ID, segment shard.Segment, output io.Writer) error
	// ReplacedNames are the caller's entries of the data directory that belong to the old data.
	ReplacedNames []string
}

// ImportShards replaces the data of a stopped node. It changes that data only after every shard has
// been loaded, by moving it to the directory that it returns. That is "" if there was none.
func ImportShards(ctx context.Context, config HostConfig, source Import) (replacedDirectory string, err error) {
	config.ApplyDefaults()
	lock, err := config.lockDirectory()
	if err != nil {
		return "", err
	}
	disk, nested := config.DataFS, config
	nested.DataDirectory = config.getPath(importDirectoryName)
	defer func() { err = errors.Join(err, disk.RemoveAll(nested.DataDirectory), lock.Close()) }()
	if err := disk.RemoveAll(nested.DataDirectory); err != nil {
		return "", err
	}
	if err := buildImport(ctx, nested, source, func(s *storage) error { return s.db.Flush() }); err != nil {
		return "", err
	}
	if err := durable.WriteJSON(disk, config.getPath(originFileName), source.Origin); err != nil {
		return "", err
	}
	if replacedDirectory, err = config.moveOldData(source.ReplacedNames); err != nil {
		return "", err
	}
	for _, name := range []string{segmentDirectoryName, stateDirectoryName} { // the state completes the import
		if err := durable.RenameEntry(disk, nested.getPath(name), config.getPath(name)); err != nil {
			return "", err
		}
	}
	return replacedDirectory, nil
}

// buildImport calls finish once every shard is loaded.
func buildImport(ctx context.Context, config HostConfig, source Import, finish func(*storage) error) (err error) {
	for _, name := range []string{stagingDirectoryName, segmentDirectoryName} {
		if err := durable.CreateDirectory(config.DataFS, config.getPath(name)); err != nil {
			return err
		}
	}
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	s := &storage{config: config, disk: &diskSpace{}}
	if err := s.openState(nil, cancel); err != nil {
		return err
	}
	defer func() { err = errors.Join(err, s.close()) }()
	group, groupContext := errgroup.WithContext(ctx)
	group.SetLimit(runtime.GOMAXPROCS(0))
	for _, id := range source.Shards {
		group.Go(func() error { return s.importShard(groupContext, id, source) })
	}
	if err := group.Wait(); err != nil {
		return err
	}
	return errors.Join(finish(s), context.Cause(ctx))
}

func (s *storage) importShard(ctx context.Context, id shard.ID, source Import) error {
	tables, state := s.newTableWriter(id, id.String()), appliedState{Origin: source.Origin}
	var segments []shard.Segment
	err := source.ReadRows(id, func(key, value []byte) error {
		if err := ctx.Err(); err != nil {
			return err
		}
		if segment, isSegment := shard.ParseSegmentRow(key, value); isSegment && source.CopySegment != nil {
			segments = append(segments, segment)
		}
		return tables.writeRow(key, value)
	})
	if err == nil {
		err = tables.finishTables(state)
	}
	if err == nil {
		err = s.db.Ingest(ctx, tables.paths)
	}
	if err == nil && source.ReadEntries != nil && id.Kind() != shard.KindPlacement {
		err = s.replayEntries(ctx, id, source, state)
	}
	if err != nil {
		_ = tables.closeTable() // err is the one to report
		return fmt.Errorf("load shard %s: %w", id, err)
	}
	for _, segment := range segments {
		err := s.config.importSegment(id, segment, func(output io.Writer) error { return source.CopySegment(id, segment, output) })
		if err = cmp.Or(ctx.Err(), err); err != nil && !errors.Is(err, shard.ErrSegmentUnavailable) {
			return fmt.Errorf("load segment %d of shard %s: %w", segment.Number, id, err)
		}
	}
	store := newBatchStore(s.db, id)
	source.FinishShard(id, store)
	return store.commitWrites(state, false)
}

// MoveDataAside empties the data directory of a stopped node, including the caller's extraNames. It returns the
// directory that keeps the data.
func MoveDataAside(config HostConfig, extraNames ...string) (replacedDirectory string, err error) {
	lock, err := config.lockDirectory()
	if err != nil {
		return "", err
	}
	// The caller's entries go last, so that its next start repeats an interrupted move.
	replacedDirectory, err = config.moveOldData(slices.Concat(durableEntryNames, []string{segmentDirectoryName}, extraNames))
	return replacedDirectory, errors.Join(err, lock.Close())
}

func (c HostConfig) moveOldData(extraNames []string) (replacedDirectory string, err error) {
	disk := c.DataFS
	destination := c.getPath(fmt.Sprint("replaced-", time.Now().UnixNano()))
	for _, name := range slices.Concat(extraNames, durableEntryNames, []string{segmentDirectoryName}) {
		if _, err := disk.Stat(c.getPath(name)); errors.Is(err, fs.ErrNotExist) {
			continue
		}
		replacedDirectory = destination
		if err := durable.CreateDirectory(disk, destination); err != nil {
			return "", err
		}
		if err := durable.RenameEntry(disk, c.getPath(name), disk.PathJoin(destination, name)); err != nil {
			return "", err
		}
	}
	return replacedDirectory, durable.SyncDirectory(disk, c.DataDirectory)
}

// checkImport refuses a data directory whose import is not all there.
func (s *storage) checkImport() error {
	var expected string
	found, err := s.config.readMetadata(originFileName, &expected)
	if found && expected != s.origin {
		return errors.New("the restore into this directory was interrupted or its data is damaged; repeat the restore")
	}
	return err
}

// GetOrigin returns Import.Origin if the host was opened on imported shards, and otherwise "".
func (h *Host) GetOrigin() string { return h.storage.origin }

// HasImportedShard reports whether the host was opened on an import that includes the shard id.
func (h *Host) HasImportedShard(id shard.ID) bool {
	return slices.Contains(h.storage.importedShards, id)
}

// finishImport deletes the imported shards for which no replica is about to be created.
func (s *storage) finishImport(created map[shard.ID]appliedState) error {
	if s.origin == "" {
		return nil
	}
	disk := s.config.DataFS
	err := errors.Join(disk.RemoveAll(s.config.getPath(originFileName)), durable.SyncDirectory(disk, s.config.DataDirectory))
	for _, id := range s.importedShards {
		if _, isCreated := created[id]; !isCreated && err == nil {
			err = s.deleteShard(id)
		}
	}
	return errors.Join(err, s.db.Flush())
}

func (s *storage) deleteShard(id shard.ID) error {
	keys := getKeyRange(id)
	return s.db.DeleteRange(keys.Start, keys.End, pebble.NoSync)
}
