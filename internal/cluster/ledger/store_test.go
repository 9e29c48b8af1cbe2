package ledger

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"korvel.example/korvel/internal/cluster/ledger/ledgerpb"
	"korvel.example/korvel/internal/test/bubble"
)

const (
	testDirectory    = "/volume/ledgers"
	testDatabasePath = testDirectory + "/" + databaseName
)

func openStoreOn(t *testing.T, fileSystem vfs.FS) *Store {
	t.Helper()
	store, err := OpenStore(fileSystem, testDirectory, 1, slog.New(slog.DiscardHandler))
	requireNoError(t, err)
	return store
}

func appendTestEntry(t *testing.T, store *Store, shardID uint32, index uint64, commandBytes int) error {
	entry := &ledgerpb.Entry{Index: index, PreviousIndex: index - 1, Command: make([]byte, commandBytes)}
	_, err := store.AppendEntries(t.Context(), &ledgerpb.AppendRequest{
		ShardId: shardID, AfterIndex: index - 1, Entries: []*ledgerpb.Entry{entry}, Head: &ledgerpb.Head{Position: index},
	})
	return err
}

// countEntries checks that the copy has every entry up to its Head.
func countEntries(t *testing.T, store *Store, shardID uint32) (count uint64) {
	t.Helper()
	for {
		response, err := store.ReadLedger(t.Context(), &ledgerpb.ReadRequest{ShardId: shardID, AfterIndex: count})
		requireNoError(t, err)
		if count == response.Head.Position {
			return count
		}
		entries := response.Entries
		if count += uint64(len(entries)); len(entries) == 0 || entries[len(entries)-1].Index != count {
			t.Fatalf("shard %d lacks an entry up to position %d", shardID, response.Head.Position)
		}
	}
}

func TestDamagedStoreIsCompleteOrQuarantined(t *testing.T) {
	t.Parallel()
	const shardCount, entryCount = 4, 20
	original, random := vfs.NewCrashableMem(), rand.New(rand.NewPCG(1, 2))
	for shardID := range uint32(shardCount) { // Each open moves the log to a table.
		store := openStoreOn(t, original)
		for index := range uint64(entryCount) {
			requireNoError(t, appendTestEntry(t, store, shardID, index+1, 100))
			if index == entryCount/2 {
				requireNoError(t, store.executeOperation(false, func(d *database) error { return d.db.Flush() }))
			}
		}
		requireNoError(t, store.Close())
	}
	names, err := (&failStopFS{FS: original}).List(testDatabasePath)
	requireNoError(t, err)
	slices.Sort(names)
	quarantineCount := 0
	for _, name := range names {
		path := original.PathJoin(testDatabasePath, name)
		file, err := original.Open(path)
		requireNoError(t, err)
		contents, err := io.ReadAll(file)
		requireNoError(t, errors.Join(err, file.Close()))
		for trial := 0; trial < 21 && len(contents) > 0; trial++ {
			disk := original.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 100, RNG: random})
			offset, damaged := random.IntN(len(contents)), bytes.Clone(contents)
			damaged[offset] ^= 1 << random.IntN(8)
			if trial%2 == 0 {
				damaged = damaged[:offset]
			}
			requireNoError(t, disk.Remove(path))
			if trial > 0 {
				file, err := disk.Create(path, vfs.WriteCategoryUnspecified)
				requireNoError(t, err)
				_, err = file.Write(damaged)
				requireNoError(t, errors.Join(err, file.Close()))
			}
			t.Run(fmt.Sprintf("%s trial %d", name, trial), func(t *testing.T) {
				expectedCount := uint64(entryCount)
				if reader, err := OpenStoreForReading(disk, testDirectory); errors.Is(err, ErrDamaged) {
					expectedCount = 0
					quarantineCount++
				} else {
					requireNoError(t, err)
					requireNoError(t, reader.Close())
				}
				store := openStoreOn(t, disk)
				defer store.Close()
				for shardID := range uint32(shardCount) {
					if count := countEntries(t, store, shardID); count != expectedCount {
						t.Fatalf("shard %d has %d entries, expected %d", shardID, count, expectedCount)
					}
				}
				if names, _ := disk.List(testDirectory); strings.Contains(fmt.Sprint(names), "quarantine-") != (expectedCount == 0) {
					t.Fatalf("the directory has %v with %d entries in each shard", names, expectedCount)
				}
			})
		}
	}
	if quarantineCount == 0 {
		t.Fatal("no damage was detected")
	}
}

// A damaged manifest can omit an older table and keep the newest commit.
func TestStoreThatLacksAnEarlierRowIsDamaged(t *testing.T) {
	disk := vfs.NewMem()
	store := openStoreOn(t, disk)
	requireNoError(t, appendTestEntry(t, store, 0, 1, 100))
	requireNoError(t, store.executeOperation(false, func(d *database) error { return d.db.DeleteRange([]byte{0}, summaryKey, nil) }))
	requireNoError(t, store.Close())
	if _, err := OpenStoreForReading(disk, testDirectory); !errors.Is(err, ErrDamaged) {
		t.Fatalf("error is %v, expected ErrDamaged", err)
	}
}

func TestPowerLossKeepsEveryAcknowledgedEntry(t *testing.T) {
	disk, random := vfs.NewCrashableMem(), rand.New(rand.NewPCG(3, 4))
	for index := range uint64(20) {
		store := openStoreOn(t, disk)
		if count := countEntries(t, store, 0); count != index {
			t.Fatalf("the store has %d entries, expected %d", count, index)
		}
		requireNoError(t, appendTestEntry(t, store, 0, index+1, 100))
		disk = disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: int(index%2) * 50, RNG: random})
		requireNoError(t, store.Close())
	}
}

// The entries are large enough for failures in log rotations, flushes and compactions too.
func TestStoreSurvivesWriteErrors(t *testing.T) {
	bubble.RunTest(t, func(t *testing.T) {
		var remainingWrites atomic.Int64
		remainingWrites.Store(1000)
		disk, random := vfs.NewCrashableMem(), rand.New(rand.NewPCG(5, 6))
		store := openStoreOn(t, errorfs.Wrap(disk, errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if operation.Kind.ReadOrWrite() == errorfs.OpIsWrite && remainingWrites.Add(-1) < 0 {
				return syscall.ENOSPC
			}
			return nil
		})))
		defer store.Close()
		var acknowledgedCount uint64
		for range 60 {
			remainingWrites.Store(random.Int64N(150))
			for appendTestEntry(t, store, 0, acknowledgedCount+1, 64<<10) == nil {
				acknowledgedCount++
			}
			time.Sleep(reopenDelay)
		}
		restarted := openStoreOn(t, disk.CrashClone(vfs.CrashCloneCfg{}))
		defer restarted.Close()
		remainingWrites.Store(1 << 30)
		for _, store := range []*Store{restarted, store} {
			if count := countEntries(t, store, 0); count < acknowledgedCount || acknowledgedCount < 60 {
				t.Fatalf("the store has %d entries, and %d were acknowledged", count, acknowledgedCount)
			}
		}
	})
}

func TestStoreOfRelease020Opens(t *testing.T) {
	disk := vfs.NewMem()
	old, err := openPebble(disk, testDatabasePath, false)
	requireNoError(t, err)
	requireNoError(t, errors.Join(
		old.setRow(buildStoreKey(0, 1), &ledgerpb.Entry{Index: 1}),
		old.setRow(buildStoreKey(0, headIndex), &ledgerpb.Head{Position: 1, LastIndex: 1}),
		old.batch.Commit(pebble.Sync), old.close()))
	for index := uint64(2); index < 4; index++ {
		store := openStoreOn(t, disk)
		requireNoError(t, appendTestEntry(t, store, 0, index, 1))
		if count := countEntries(t, store, 0); count != index {
			t.Fatalf("the store has %d entries, expected %d", count, index)
		}
		requireNoError(t, store.Close())
	}
}

func TestStoreOpensAfterEntriesHaveExpired(t *testing.T) {
	disk := vfs.NewMem()
	store := openStoreOn(t, disk)
	defer store.Close()
	requireNoError(t, errors.Join(appendTestEntry(t, store, 0, 1, 1), appendTestEntry(t, store, 0, 2, 1)))
	_, err := store.AppendEntries(t.Context(), &ledgerpb.AppendRequest{FirstIndex: 2, Head: &ledgerpb.Head{Position: 3}})
	requireNoError(t, err)
	reader, err := OpenStoreForReading(disk, testDirectory)
	requireNoError(t, err)
	requireNoError(t, reader.Close())
}

// That release quarantines a store after any other error.
func TestRelease020GetsASystemErrorFromTheStore(t *testing.T) {
	directory := t.TempDir()
	for range 2 {
		store, err := OpenStore(vfs.Default, directory, 1, slog.New(slog.DiscardHandler))
		requireNoError(t, err)
		requireNoError(t, store.Close())
		db, err := pebble.Open(vfs.Default.PathJoin(directory, databaseName), &pebble.Options{})
		if err == nil {
			requireNoError(t, db.Close())
		}
		if !errors.Is(err, syscall.EISDIR) {
			t.Fatalf("pebble.Open returned %v, expected %v", err, syscall.EISDIR)
		}
	}
}

// A failed volume may be mounted again from a copy.
func TestStoreHasANewOpeningAfterAFailure(t *testing.T) {
	bubble.RunTest(t, func(t *testing.T) {
		var isFull atomic.Bool
		store := openStoreOn(t, errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if operation.Kind.ReadOrWrite() == errorfs.OpIsWrite && isFull.Load() {
				return syscall.ENOSPC
			}
			return nil
		})))
		defer store.Close()
		before, err := store.AppendEntries(t.Context(), &ledgerpb.AppendRequest{})
		requireNoError(t, err)
		isFull.Store(true)
		if appendTestEntry(t, store, 0, 1, 1) == nil {
			t.Fatal("an append to a full volume succeeded")
		}
		isFull.Store(false)
		time.Sleep(reopenDelay)
		after, err := store.AppendEntries(t.Context(), &ledgerpb.AppendRequest{})
		requireNoError(t, err)
		if after.OpeningId == before.OpeningId {
			t.Errorf("the opening ID is still %d, expected a new one", before.OpeningId)
		}
	})
}
