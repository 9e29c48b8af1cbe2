package ledger

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"sync"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"korvel.example/korvel/internal/ledger/ledgerpb"
	"korvel.example/korvel/internal/shard"
)

// headIndex is the index under which a shard's Head is stored. Entries start at 1.
const headIndex = 0

// databaseName is the subdirectory that holds a Store, which can therefore share the directory of a backup.
const databaseName = "ledger"

// Store is a directory with copies of ledgers: a node's own, or the one beside a backup.
type Store struct {
	nodeID shard.NodeID
	// mutex is held exclusively only by Close, which sets db to nil.
	mutex sync.RWMutex
	db    *pebble.DB
	// shardMutexes maps a shard ID to the *sync.Mutex that orders its appends.
	shardMutexes sync.Map
	// appendSignals maps a shard ID to a channel that its next append closes.
	appendSignals sync.Map
}

// ErrDamaged means that a file of a Store is corrupt or missing.
var ErrDamaged = errors.New("the ledger is damaged")

var errStoreClosed = fmt.Errorf("%w: the ledger directory is closed", shard.ErrNotApplied)

// quietLogger drops Pebble's progress messages.
type quietLogger struct{ pebble.Logger }

func (quietLogger) Infof(string, ...any) {}

// OpenStore opens or creates the store of the node nodeID, which is zero for a copy beside a backup.
func OpenStore(directory string, nodeID shard.NodeID) (*Store, error) {
	if err := os.MkdirAll(directory, 0o700); err != nil {
		return nil, fmt.Errorf("create the ledger directory: %w", err)
	}
	return openStore(directory, nodeID, false)
}

// OpenStoreForReading opens an existing store and changes nothing in it.
func OpenStoreForReading(directory string) (*Store, error) { return openStore(directory, 0, true) }

func openStore(directory string, nodeID shard.NodeID, isReadOnly bool) (*Store, error) {
	db, err := pebble.Open(filepath.Join(directory, databaseName), &pebble.Options{
		ReadOnly: isReadOnly, FormatMajorVersion: pebble.FormatValueSeparation, Logger: quietLogger{pebble.DefaultLogger},
		// The read that finds the damage returns an error. Pebble's default also ends the process.
		EventListener: &pebble.EventListener{DataCorruption: func(pebble.DataCorruptionInfo) {}},
	})
	if err == nil {
		if err = db.CheckLevels(nil); err != nil { // It reads every block.
			err = errors.Join(err, db.Close())
		}
	}
	var systemError syscall.Errno
	switch {
	case err == nil:
		return &Store{nodeID: nodeID, db: db}, nil
	case isReadOnly || errors.As(err, &systemError) && systemError != syscall.ENOENT:
		return nil, fmt.Errorf("open the ledgers in %s: %w", directory, err)
	}
	return nil, fmt.Errorf("%w: %s: %w", ErrDamaged, directory, err)
}

// QuarantineStore renames the files of the closed store in directory.
func QuarantineStore(directory string) error {
	name := fmt.Sprintf("quarantine-%d", time.Now().UnixNano())
	return os.Rename(filepath.Join(directory, databaseName), filepath.Join(directory, name))
}

// Close waits for the calls in progress. Later ones fail.
func (s *Store) Close() error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	db := s.db
	s.db = nil
	return db.Close()
}

func buildStoreKey(shardID uint32, index uint64) []byte {
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint32(nil, shardID), index)
}

func (s *Store) readHead(shardID uint32) (*ledgerpb.Head, error) {
	if s.db == nil {
		return nil, errStoreClosed
	}
	head := &ledgerpb.Head{}
	value, closer, err := s.db.Get(buildStoreKey(shardID, headIndex))
	if errors.Is(err, pebble.ErrNotFound) {
		return head, nil
	} else if err != nil {
		return nil, err
	}
	return head, errors.Join(head.UnmarshalVT(value), closer.Close())
}

// ReadLedger implements Source.
func (s *Store) ReadLedger(ctx context.Context, request *ledgerpb.ReadRequest) (*ledgerpb.ReadResponse, error) {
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
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	head, err := s.readHead(request.ShardId)
	response := &ledgerpb.ReadResponse{Head: head}
	if err != nil || request.AfterIndex >= head.LastIndex {
		return response, err
	}
	rows, err := s.db.NewIter(&pebble.IterOptions{
		LowerBound: buildStoreKey(request.ShardId, request.AfterIndex+1),
		UpperBound: buildStoreKey(request.ShardId, head.LastIndex+1),
	})
	if err != nil {
		return nil, err
	}
	for byteCount, isValid := 0, rows.First(); err == nil && isValid && byteCount < maxBatchBytes; isValid = rows.Next() {
		entry := &ledgerpb.Entry{}
		err = entry.UnmarshalVT(rows.Value())
		response.Entries, byteCount = append(response.Entries, entry), byteCount+len(rows.Value())
	}
	return response, errors.Join(err, rows.Close())
}

// AppendEntries makes the request durable and returns the copy's Head, which never moves back.
func (s *Store) AppendEntries(_ context.Context, request *ledgerpb.AppendRequest) (*ledgerpb.Head, error) {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	shardMutex, _ := s.shardMutexes.LoadOrStore(request.ShardId, &sync.Mutex{})
	shardMutex.(*sync.Mutex).Lock()
	defer shardMutex.(*sync.Mutex).Unlock()
	head, err := s.readHead(request.ShardId)
	isEmpty := request.Head == nil && len(request.Entries) == 0
	isOutdated := request.Head != nil && request.Head.Position < head.Position
	if err != nil || isEmpty || isOutdated || head.LastIndex < request.AfterIndex {
		return head, err
	}
	batch := s.db.NewBatch()
	defer batch.Close()
	addRow := func(index uint64, row interface{ MarshalVT() ([]byte, error) }) {
		value, encodeErr := row.MarshalVT()
		err = errors.Join(err, encodeErr, batch.Set(buildStoreKey(request.ShardId, index), value, nil))
	}
	for _, entry := range request.Entries {
		if entry.Index > head.LastIndex {
			addRow(entry.Index, entry)
			head.LastIndex = entry.Index
		}
	}
	if request.Head != nil {
		head.NodeId, head.Position, head.VoterNodeIds = uint64(s.nodeID), request.Head.Position, request.Head.VoterNodeIds
	}
	addRow(headIndex, head)
	if request.FirstIndex > headIndex+1 {
		start, end := buildStoreKey(request.ShardId, headIndex+1), buildStoreKey(request.ShardId, request.FirstIndex)
		err = errors.Join(err, batch.DeleteRange(start, end, nil))
	}
	if err != nil {
		return nil, err
	}
	err = batch.Commit(pebble.Sync)
	if appended, isAwaited := s.appendSignals.LoadAndDelete(request.ShardId); isAwaited {
		close(appended.(chan struct{}))
	}
	return head, err
}

// newHeadRequest returns the request for a Head and no entries.
func newHeadRequest(id shard.ID) *ledgerpb.ReadRequest {
	return &ledgerpb.ReadRequest{ShardId: uint32(id), AfterIndex: math.MaxUint64}
}
