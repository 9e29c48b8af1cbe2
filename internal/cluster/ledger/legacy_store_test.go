package ledger

import (
	"bytes"
	"encoding/binary"
	"errors"
	"io"
	"log/slog"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"korvel.example/korvel/internal/cluster/ledger/ledgerpb"
	"korvel.example/korvel/internal/cluster/shard"
)

const (
	testDirectory    = "/volume/ledgers"
	testDatabasePath = testDirectory + "/" + databaseName
)

// writeLegacyRows writes as release 0.3.0 did, and flushes all rows but the last to tables.
func writeLegacyRows(t *testing.T, disk vfs.FS, rows map[string][]byte) {
	db, err := pebble.Open(testDatabasePath, &pebble.Options{FS: disk, Logger: quietLogger{pebble.DefaultLogger}})
	requireNoError(t, err)
	var current summary
	for index, key := range slices.Sorted(maps.Keys(rows)) {
		current = summary{current.CommitCount + 1, current.RowDigest + computeRowDigest([]byte(key), rows[key])}
		encoded, err := binary.Append(nil, binary.BigEndian, current)
		requireNoError(t, errors.Join(err, db.Set([]byte(key), rows[key], pebble.Sync), db.Set(summaryKey, encoded, pebble.Sync)))
		if index%30 == 29 {
			requireNoError(t, db.Flush())
		}
	}
	requireNoError(t, db.Close())
	writeFile(t, disk, disk.PathJoin(testDatabasePath, markName), encodeMark(current.CommitCount))
}

func writeFile(t *testing.T, disk vfs.FS, path string, contents []byte) {
	file, err := disk.Create(path, vfs.WriteCategoryUnspecified)
	requireNoError(t, err)
	_, err = file.Write(contents)
	requireNoError(t, errors.Join(err, file.Close()))
}

func buildLegacyRows(t *testing.T, entryCount uint64, shardIDs ...uint32) map[string][]byte {
	rows := map[string][]byte{}
	for _, shardID := range shardIDs {
		for index := range entryCount + 1 {
			var row interface{ MarshalVT() ([]byte, error) } = &ledgerpb.Head{Position: entryCount, LastIndex: entryCount}
			if index != headIndex {
				row = &ledgerpb.Entry{Index: index, PreviousIndex: index - 1, Command: make([]byte, 100)}
			}
			encoded, err := row.MarshalVT()
			requireNoError(t, err)
			rows[string(buildStoreKey(shardID, index))] = encoded
		}
	}
	return rows
}

// countEntries checks that the copy has every entry up to its Head.
func countEntries(t *testing.T, store *LegacyStore, shardID uint32) (count uint64) {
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

func TestDamagedLegacyStoreIsCompleteOrRefused(t *testing.T) {
	t.Parallel()
	const entryCount = 20
	original, random, shardIDs := vfs.NewCrashableMem(), rand.New(rand.NewPCG(1, 2)), []uint32{0, 1, 2, 3}
	writeLegacyRows(t, original, buildLegacyRows(t, entryCount, shardIDs...))
	names, err := original.List(testDatabasePath)
	requireNoError(t, err)
	slices.Sort(names)
	refusalCount := 0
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
				writeFile(t, disk, path, damaged)
			}
			expectedCount := uint64(entryCount)
			if store, err := OpenLegacyStore(disk, testDirectory, ""); errors.Is(err, ErrDamaged) {
				expectedCount, refusalCount = 0, refusalCount+1
			} else {
				requireNoError(t, errors.Join(err, store.Close()))
			}
			store, err := OpenNodeStore(disk, testDirectory, "", slog.New(slog.DiscardHandler))
			requireNoError(t, err)
			for _, shardID := range shardIDs {
				if count := countEntries(t, store, shardID); count != expectedCount {
					t.Fatalf("%s, trial %d: shard %d has %d entries, expected %d", name, trial, shardID, count, expectedCount)
				}
			}
			requireNoError(t, store.Close())
		}
	}
	if refusalCount == 0 {
		t.Fatal("no damage was detected")
	}
}

// A damaged manifest can omit an older table and keep the newest commit.
func TestLegacyStoreThatLacksAnEarlierRowIsDamaged(t *testing.T) {
	disk := vfs.NewMem()
	writeLegacyRows(t, disk, buildLegacyRows(t, 2, 0))
	db, err := pebble.Open(testDatabasePath, &pebble.Options{FS: disk})
	requireNoError(t, err)
	requireNoError(t, errors.Join(db.Delete(buildStoreKey(0, 1), pebble.Sync), db.Close()))
	if _, err := OpenLegacyStore(disk, testDirectory, ""); !errors.Is(err, ErrDamaged) {
		t.Fatalf("the error is %v, expected ErrDamaged", err)
	}
}

func TestLegacyStoreOfAnotherDeploymentIsRefused(t *testing.T) {
	disk := vfs.NewMem()
	writeLegacyRows(t, disk, map[string][]byte{string(deploymentKey): []byte("staging")})
	if _, err := OpenNodeStore(disk, testDirectory, "production", slog.Default()); !errors.Is(err, ErrOtherDeployment) {
		t.Fatalf("the error is %v, expected ErrOtherDeployment", err)
	}
}

func TestFirstStartIsFencedByALegacyCopyThatIsAhead(t *testing.T) {
	f, disk := newFixture(t), vfs.NewMem()
	writeLegacyRows(t, disk, buildLegacyRows(t, 3, uint32(testShard)))
	store, err := OpenLegacyStore(disk, testDirectory, "")
	requireNoError(t, err)
	t.Cleanup(func() { requireNoError(t, store.Close()) })
	store.Serve(f.cluster.Router(1), "")
	f.startNode(2)
	if cause := f.readStatus().RollbackCause; cause != string(shard.CauseBehindLedger) {
		t.Fatalf("the cause is %q, expected %q", cause, shard.CauseBehindLedger)
	}
	f.cluster.ChangeLeader(testShard)
	if err := f.submitEntry(t.Context(), "b"); !errors.Is(err, shard.ErrNotApplied) || !strings.Contains(err.Error(), "fenced") {
		t.Fatalf("the error is %v, expected a refusal that names the fence", err)
	}
}

// That release quarantines a store after any other error.
func TestRelease020GetsASystemErrorFromTheStore(t *testing.T) {
	directory := t.TempDir()
	for range 2 {
		store, err := OpenNodeStore(vfs.Default, directory, "", slog.New(slog.DiscardHandler))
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
