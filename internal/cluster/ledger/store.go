package ledger

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"korvel.example/korvel/internal/cluster/ledger/ledgerpb"
	"korvel.example/korvel/internal/cluster/shard"
	"korvel.example/korvel/internal/cluster/shard/durable"
)

const (
	// headIndex is the index under which a shard's Head is stored. Entries start at 1.
	headIndex = 0
	// reopenDelay is how long a Store refuses calls after a disk error.
	reopenDelay = time.Second
)

var errStoreClosed = fmt.Errorf("%w: the ledger directory is closed", shard.ErrNotApplied)

// Store is a directory with copies of ledgers: a node's own, or the one beside a backup.
//
// One goroutine runs all operations, and commits concurrent ones together. No reply shows a write that is not
// durable. After a disk error, it opens and verifies the files again.
type Store struct {
	fileSystem vfs.FS
	directory  string
	// archiveName is the subdirectory for the copies that this process replaces.
	archiveName  string
	nodeID       shard.NodeID
	logger       *slog.Logger
	openDatabase func() (*database, error)
	operations   chan storeOperation
	// closing is closed by Close, which then receives from closeResult.
	closing     chan struct{}
	closeResult chan error
	// appendSignals maps a shard ID to a channel that its next append closes.
	appendSignals sync.Map
	hasFailed     atomic.Bool
	// openingID changes whenever the files are opened, because the directory may have been exchanged for a copy.
	openingID atomic.Uint64
	// recordedOpenings maps a shard ID to the latest recorded_opening_id.
	recordedOpenings sync.Map
	// copyTime is that of the latest request with reports_current_copy, or else when the store was opened.
	copyTime atomic.Pointer[time.Time]

	// The remaining fields belong to runOperations. database is nil after a failure.
	database   *database
	failure    error
	reopenTime time.Time
}

type storeOperation struct {
	run       func(*database) error
	syncsMark bool
	result    chan error
}

// OpenStore opens or creates the store of the node nodeID, which is zero for a copy beside a backup.
// It replaces a damaged store by an empty one.
func OpenStore(fileSystem vfs.FS, directory string, nodeID shard.NodeID, logger *slog.Logger) (*Store, error) {
	if err := durable.CreateDirectory(fileSystem, fileSystem.PathJoin(directory, databaseName)); err != nil {
		return nil, fmt.Errorf("create the ledger directory: %w", err)
	}
	return startStore(&Store{
		fileSystem: fileSystem, directory: directory, nodeID: nodeID, logger: logger,
		archiveName:  fmt.Sprint("replaced-", time.Now().UnixNano()),
		openDatabase: func() (*database, error) { return openWritable(fileSystem, directory, logger) },
	})
}

// OpenStoreForReading opens an existing store as it is now, even if another process writes to it, and changes
// nothing in it. A damaged store is an ErrDamaged.
func OpenStoreForReading(fileSystem vfs.FS, directory string) (*Store, error) {
	return startStore(&Store{directory: directory, logger: slog.Default(), openDatabase: func() (*database, error) {
		return openVerified(unlockedFS{fileSystem}, fileSystem.PathJoin(directory, databaseName))
	}})
}

func startStore(s *Store) (_ *Store, err error) {
	if s.database, err = s.openDatabase(); err != nil {
		return nil, fmt.Errorf("open the ledgers in %s: %w", s.directory, err)
	}
	s.operations, s.closing, s.closeResult = make(chan storeOperation), make(chan struct{}), make(chan error)
	s.copyTime.Store(new(time.Now()))
	s.openingID.Store(rand.Uint64() | 1)
	go func() { s.closeResult <- s.runOperations() }()
	return s, nil
}

// Close waits for the calls in progress. Later ones fail.
func (s *Store) Close() error {
	close(s.closing)
	return <-s.closeResult
}

// String implements Source.
func (s *Store) String() string { return s.directory }

func (s *Store) runOperations() error {
	for {
		select {
		case first := <-s.operations:
			group, err := s.commitGroup(first)
			if err != nil && s.database != nil {
				s.logger.Error("the ledger directory has failed and will be opened again", "error", err)
				_ = s.database.close() // The next open verifies the files.
				s.recordFailure(err)
			}
			s.hasFailed.Store(err != nil)
			for _, operation := range group {
				operation.result <- s.failure
			}
		case <-s.closing:
			if s.database == nil {
				return nil
			}
			return s.database.close()
		}
	}
}

func (s *Store) recordFailure(err error) {
	s.database, s.reopenTime = nil, time.Now().Add(reopenDelay)
	s.openingID.Store(rand.Uint64() | 1)
	s.failure = fmt.Errorf("%w: ledger directory %s: %w", shard.ErrOutcomeUnknown, s.directory, err)
}

// commitGroup runs first and some of the operations that are waiting, and returns all that it has received.
func (s *Store) commitGroup(first storeOperation) (group []storeOperation, err error) {
	group = []storeOperation{first}
	if s.database == nil && !time.Now().Before(s.reopenTime) {
		if s.database, s.failure = s.openDatabase(); s.failure != nil {
			s.recordFailure(s.failure)
		}
	}
	if s.failure != nil {
		return group, s.failure
	}
	syncsMark := false
	for index := 0; index < len(group); index++ {
		if err := group[index].run(s.database); err != nil {
			return group, err
		}
		syncsMark = syncsMark || group[index].syncsMark
		if s.database.batch.Empty() || s.database.batch.Len() >= maxBatchBytes {
			break
		}
		select {
		case next := <-s.operations:
			group = append(group, next)
		default:
		}
	}
	return group, s.database.commitWrites(syncsMark)
}

// executeOperation returns once the writes of run are durable.
func (s *Store) executeOperation(syncsMark bool, run func(*database) error) error {
	operation := storeOperation{run, syncsMark, make(chan error, 1)}
	select {
	case s.operations <- operation:
		return <-operation.result
	case <-s.closing:
		return errStoreClosed
	}
}

func buildStoreKey(shardID uint32, index uint64) []byte {
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint32(nil, shardID), index)
}

func readHead(d *database, shardID uint32) (*ledgerpb.Head, error) {
	head := &ledgerpb.Head{}
	value, err := d.getRow(buildStoreKey(shardID, headIndex))
	if err = errors.Join(err, head.UnmarshalVT(value)); err == nil {
		head.LastDigest, err = readStoredDigest(d, shardID, head.LastIndex)
	}
	return head, err
}

// readStoredDigest returns zero if the copy has no entry at index.
func readStoredDigest(d *database, shardID uint32, index uint64) (uint64, error) {
	if index == headIndex {
		return 0, nil
	}
	value, err := d.getRow(buildStoreKey(shardID, index))
	return computeEntryDigest(value), err
}

// ReadLedger implements Source.
func (s *Store) ReadLedger(ctx context.Context, request *ledgerpb.ReadRequest) (*ledgerpb.ReadResponse, error) {
	if request.ReportsCurrentCopy {
		s.copyTime.Store(new(time.Now()))
	}
	if !request.IsLongPoll {
		return s.readEntries(request)
	}
	ctx, cancel := context.WithTimeout(ctx, longPollTimeout)
	defer cancel()
	for {
		appended, _ := s.appendSignals.LoadOrStore(request.ShardId, make(chan struct{}))
		response, err := s.readEntries(request)
		if err != nil || len(response.Entries) > 0 {
			return response, err
		}
		select {
		case <-appended.(chan struct{}):
		case <-ctx.Done():
			return response, nil
		}
	}
}

func (s *Store) readEntries(request *ledgerpb.ReadRequest) (*ledgerpb.ReadResponse, error) {
	response := &ledgerpb.ReadResponse{}
	err := s.executeOperation(false, func(d *database) (err error) {
		if response.Head, err = readHead(d, request.ShardId); err != nil {
			return err
		}
		deploymentID, readErr := d.getRow(deploymentKey)
		response.DeploymentId = string(deploymentID)
		response.AfterDigest, err = readStoredDigest(d, request.ShardId, request.AfterIndex)
		if err = errors.Join(err, readErr); err != nil || request.AfterIndex >= response.Head.LastIndex {
			return err
		}
		start := buildStoreKey(request.ShardId, request.AfterIndex+1)
		end, byteCount := buildStoreKey(request.ShardId, response.Head.LastIndex+1), 0
		scanErr := d.scanRows(start, end, func(_, value []byte) bool {
			entry := &ledgerpb.Entry{}
			err = entry.UnmarshalVT(value)
			response.Entries, byteCount = append(response.Entries, entry), byteCount+len(value)
			return err == nil && byteCount < maxBatchBytes
		})
		return errors.Join(err, scanErr)
	})
	if err != nil {
		return nil, err
	}
	return response, nil
}

// AppendEntries makes the request durable and returns the copy's Head, which moves back only by archives_copy.
func (s *Store) AppendEntries(_ context.Context, request *ledgerpb.AppendRequest) (head *ledgerpb.Head, _ error) {
	var openingID uint64
	err := s.executeOperation(len(request.Entries) > 0, func(d *database) (err error) {
		if openingID = s.openingID.Load(); request.RecordedOpeningId == openingID {
			s.recordedOpenings.Store(shard.ID(request.ShardId), openingID)
		}
		if head, err = readHead(d, request.ShardId); err != nil {
			return err
		}
		switch {
		case request.ExpectedDigest != nil && *request.ExpectedDigest != head.LastDigest:
			return nil
		case request.ArchivesCopy:
			err = s.archiveCopy(d, head, request)
		case request.ReportsRollback && head.Position != 0:
			head.IsAheadOfData = true
			err = d.setRow(buildStoreKey(request.ShardId, headIndex), head)
		default:
			err = s.extendCopy(d, head, request)
		}
		if err == nil {
			head, err = readHead(d, request.ShardId)
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	if appended, isAwaited := s.appendSignals.LoadAndDelete(request.ShardId); isAwaited {
		close(appended.(chan struct{}))
	}
	head.OpeningId = openingID
	return head, nil
}

// extendCopy applies request to d and to head.
func (s *Store) extendCopy(d *database, head *ledgerpb.Head, request *ledgerpb.AppendRequest) (err error) {
	isEmpty := request.Head == nil && len(request.Entries) == 0
	isOutdated := request.Head != nil && compareHeads(request.Head, head) < 0
	if isEmpty || isOutdated || head.LastIndex < request.AfterIndex {
		return nil
	}
	for _, entry := range request.Entries {
		if entry.Index > head.LastIndex {
			err = errors.Join(err, d.setRow(buildStoreKey(request.ShardId, entry.Index), entry))
			head.LastIndex = entry.Index
		}
	}
	if next := request.Head.CloneVT(); next != nil {
		next.NodeId, next.LastIndex = uint64(s.nodeID), head.LastIndex
		head = next
	}
	if request.FirstIndex > headIndex+1 {
		start, end := buildStoreKey(request.ShardId, headIndex+1), buildStoreKey(request.ShardId, request.FirstIndex)
		err = errors.Join(err, d.deleteRows(start, end))
	}
	return errors.Join(err, d.setRow(buildStoreKey(request.ShardId, headIndex), head))
}

// archiveCopy moves the rows of one shard to another store, which a resume can read.
func (s *Store) archiveCopy(d *database, head *ledgerpb.Head, request *ledgerpb.AppendRequest) error {
	start, end := buildStoreKey(request.ShardId, headIndex), buildStoreKey(request.ShardId, math.MaxUint64)
	if head.LastIndex == 0 {
		return d.deleteRows(start, end)
	}
	directory := s.fileSystem.PathJoin(s.directory, s.archiveName)
	s.logger.Warn("replacing the ledger of another history", "shard", shard.ID(request.ShardId).String(), "path", directory)
	if err := durable.CreateDirectory(s.fileSystem, s.fileSystem.PathJoin(directory, databaseName)); err != nil {
		return err
	}
	archive, err := openWritable(s.fileSystem, directory, s.logger)
	if err != nil {
		return err
	}
	err = archive.deleteRows(start, end)
	scanErr := d.scanRows(start, end, func(key, value []byte) bool {
		err = errors.Join(err, archive.setValue(key, value))
		return err == nil
	})
	if err = errors.Join(err, scanErr); err == nil {
		err = archive.commitWrites(true)
	}
	if err = errors.Join(err, archive.close()); err != nil {
		return err
	}
	return d.deleteRows(start, end)
}

// newHeadRequest returns the request for a Head and no entries.
func newHeadRequest(id shard.ID) *ledgerpb.ReadRequest {
	return &ledgerpb.ReadRequest{ShardId: uint32(id), AfterIndex: math.MaxUint64}
}

// newAppendRequest returns a request that affects only a copy whose last entry is that of head.
func newAppendRequest(id shard.ID, head *ledgerpb.Head) *ledgerpb.AppendRequest {
	return &ledgerpb.AppendRequest{
		ShardId: uint32(id), AfterIndex: head.GetLastIndex(), ExpectedDigest: new(head.GetLastDigest()),
	}
}

func newArchiveRequest(id shard.ID, head *ledgerpb.Head) *ledgerpb.AppendRequest {
	request := newAppendRequest(id, head)
	request.ArchivesCopy = true
	return request
}
