package ledger

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"log/slog"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"korvel.example/korvel/internal/cluster/ledger/ledgerpb"
	"korvel.example/korvel/internal/cluster/shard"
	"korvel.example/korvel/internal/cluster/shard/durable"
	"korvel.example/korvel/internal/platform/iolock"
)

// headIndex is the index under which a shard's Head is stored. Entries start at 1.
const headIndex = 0

// ErrOtherDeployment means that a LegacyStore was written by a cluster with other service keys.
var ErrOtherDeployment = errors.New("the ledgers belong to another deployment")

// deploymentKey lies between the keys of all shards and summaryKey. Release 0.2.0 did not write it.
var deploymentKey = []byte{0xFF, 0xFF, 0xFF, 0xFE}

// LegacyStore reads the copies of ledgers that a release before 0.4.0 has written: a node's own, or those beside a
// backup. The zero value is empty.
type LegacyStore struct {
	directory string
	// mutex keeps db open during a read. db is nil if the store is empty or closed.
	mutex    iolock.Mutex
	db       *pebble.DB
	isClosed bool
}

// OpenLegacyStore changes no file. It returns ErrDamaged or ErrOtherDeployment for a store that must not be used.
func OpenLegacyStore(fileSystem vfs.FS, directory, deploymentID string) (*LegacyStore, error) {
	db, err := openVerified(fileSystem, fileSystem.PathJoin(directory, databaseName))
	if err != nil {
		return nil, fmt.Errorf("open the ledgers in %s: %w", directory, err)
	}
	stored, err := getRow(db, deploymentKey)
	if stored != nil && string(stored) != deploymentID {
		err = fmt.Errorf("%w: %s has deployment ID %s, expected %s", ErrOtherDeployment, directory, stored, deploymentID)
	}
	if err != nil {
		return nil, errors.Join(err, db.Close())
	}
	return &LegacyStore{directory: directory, db: db}, nil
}

// OpenNodeStore is OpenLegacyStore for a node's own directory, which it creates. A damaged store counts as empty.
func OpenNodeStore(fileSystem vfs.FS, directory, deploymentID string, logger *slog.Logger) (*LegacyStore, error) {
	err := durable.CreateDirectory(fileSystem, fileSystem.PathJoin(directory, databaseName, downgradeGuardName))
	if err != nil {
		return nil, err
	}
	store, err := OpenLegacyStore(fileSystem, directory, deploymentID)
	if errors.Is(err, ErrDamaged) {
		logger.Warn("ignoring the damaged ledger of an earlier release", "error", err)
	} else if !errors.Is(err, pebble.ErrDBDoesNotExist) {
		return store, err
	}
	return &LegacyStore{}, nil
}

// Serve lets the leaders and the operator's commands reach the store, and learn the node's deploymentID.
func (s *LegacyStore) Serve(router shard.Router, deploymentID string) {
	readLedger := func(ctx context.Context, request *ledgerpb.ReadRequest) (*ledgerpb.ReadResponse, error) {
		response, err := s.ReadLedger(ctx, request)
		if err == nil {
			response.DeploymentId = deploymentID
		}
		return response, err
	}
	router.RegisterNodeHandler(readFromNode.Method, func(request shard.Request) { readFromNode.ServeInGoroutine(request, readLedger) })
}

// Close waits for the read in progress. Later ones fail.
func (s *LegacyStore) Close() error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	db := s.db
	if s.db, s.isClosed = nil, true; db == nil {
		return nil
	}
	return db.Close()
}

// String implements Source.
func (s *LegacyStore) String() string { return s.directory }

// ReadLedger implements Source.
func (s *LegacyStore) ReadLedger(_ context.Context, request *ledgerpb.ReadRequest) (*ledgerpb.ReadResponse, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	head := &ledgerpb.Head{}
	response := &ledgerpb.ReadResponse{Head: head}
	if s.isClosed {
		return nil, fmt.Errorf("%w: the ledger directory is closed", shard.ErrNotApplied)
	} else if s.db == nil {
		return response, nil
	}
	encoded, err := getRow(s.db, buildStoreKey(request.ShardId, headIndex))
	var lastErr, afterErr, decodeErr error
	err = errors.Join(err, head.UnmarshalVT(encoded))
	head.LastDigest, lastErr = s.readDigest(request.ShardId, head.LastIndex)
	response.AfterDigest, afterErr = s.readDigest(request.ShardId, request.AfterIndex)
	if err == nil && request.AfterIndex < head.LastIndex {
		start, end := buildStoreKey(request.ShardId, request.AfterIndex+1), buildStoreKey(request.ShardId, head.LastIndex+1)
		byteCount := 0
		err = scanRows(s.db, start, end, func(_, value []byte) bool {
			entry := &ledgerpb.Entry{}
			decodeErr = entry.UnmarshalVT(value)
			response.Entries, byteCount = append(response.Entries, entry), byteCount+len(value)
			return decodeErr == nil && byteCount < maxBatchBytes
		})
	}
	if err = errors.Join(err, lastErr, afterErr, decodeErr); err != nil {
		return nil, err
	}
	return response, nil
}

// readDigest returns zero if the copy has no entry at index.
func (s *LegacyStore) readDigest(shardID uint32, index uint64) (uint64, error) {
	if index == headIndex {
		return 0, nil
	}
	value, err := getRow(s.db, buildStoreKey(shardID, index))
	return computeEntryDigest(value), err
}

func buildStoreKey(shardID uint32, index uint64) []byte {
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint32(nil, shardID), index)
}
