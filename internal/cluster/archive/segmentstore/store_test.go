package segmentstore

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"runtime"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"korvel.example/korvel/internal/cluster/archive/objectstore"
	"korvel.example/korvel/internal/cluster/shard"
	"korvel.example/korvel/internal/test/bubble"
)

// The rows fill three parts.
const testRowCount = 5000

var testShard = shard.NewID(shard.KindGroup, 0)

func buildRow(index int) (key, value []byte) {
	key = fmt.Appendf(nil, "key%07d", index)
	return key, bytes.Repeat(key, 100)
}

func produceRows(writeRow shard.RowFunc) (err error) {
	for index := 0; index < testRowCount && err == nil; index++ {
		err = writeRow(buildRow(index))
	}
	return err
}

type faultyBackend struct {
	objectstore.Memory
	isSilent, truncatesWrites atomic.Bool
}

func (b *faultyBackend) PutIfAbsent(ctx context.Context, key string, data []byte) error {
	if b.truncatesWrites.Load() {
		data = data[:len(data)/2]
	}
	return b.Memory.PutIfAbsent(ctx, key, data)
}

func (b *faultyBackend) GetRange(ctx context.Context, key string, offset, length int) ([]byte, error) {
	if b.isSilent.Load() {
		<-ctx.Done()
	}
	return b.Memory.GetRange(ctx, key, offset, length)
}

type fixture struct {
	*testing.T
	backend *faultyBackend
}

func runWithFixture(t *testing.T, test func(fixture)) {
	// Pebble keeps channels in a sync.Pool, and those of an earlier bubble are unusable. Two collections empty it.
	runtime.GC()
	runtime.GC()
	bubble.RunTest(t, func(t *testing.T) { test(fixture{t, &faultyBackend{}}) })
}

func (f fixture) requireNoError(errs ...error) {
	f.Helper()
	if err := cmp.Or(errs...); err != nil {
		f.Fatal(err)
	}
}

// openNode returns the store of another node, with an empty cache.
func (f fixture) openNode(disk vfs.FS) *Store {
	objects, err := objectstore.New(f.backend, make([]byte, 32))
	f.requireNoError(err, disk.MkdirAll("/staging", 0o700))
	store, err := Open(Config{
		Objects: objects, GetClusterID: func() uint64 { return 1 }, Logger: slog.New(slog.DiscardHandler),
		IsArchiveConfirmed: func() bool { return true },
		FS:                 disk, LocalDirectory: "/segments", StagingDirectory: "/staging",
		QuarantineFile: func(path string, _ error) error { return disk.Rename(path, "/quarantined") },
	})
	f.requireNoError(err)
	f.Cleanup(store.Close)
	return store
}

func (f fixture) writeSegment() shard.Segment {
	segment, err := f.openNode(vfs.NewMem()).OpenShard(testShard).WriteSegment(f.Context(), 1, produceRows)
	f.requireNoError(err)
	return segment
}

// scanRows fails the test for a wrong row, and for a missing one without an error.
func (f fixture) scanRows(store *Store, segment shard.Segment, first, end int) error {
	f.Helper()
	startKey, _ := buildRow(first)
	endKey, _ := buildRow(end)
	err := store.OpenShard(testShard).ScanSegment(segment, startKey, endKey, func(key, value []byte) bool {
		if expectedKey, expectedValue := buildRow(first); !bytes.Equal(key, expectedKey) || !bytes.Equal(value, expectedValue) {
			f.Fatalf("row %d has key %q and value %.20q", first, key, value)
		}
		first++
		return true
	})
	if err == nil && first != end || err != nil && !errors.Is(err, shard.ErrSegmentUnavailable) {
		f.Fatalf("the scan ended at row %d with error %v, expected row %d or ErrSegmentUnavailable", first, err, end)
	}
	return err
}

func TestReadsTakeFewRequests(t *testing.T) {
	runWithFixture(t, func(f fixture) {
		segment, store := f.writeSegment(), f.openNode(vfs.NewMem())
		for _, step := range [][3]int{{2000, 2001, 2}, {2000, 2002, 0}, {0, testRowCount, 25}} {
			before := store.GetStatistics().ReadCount
			f.requireNoError(f.scanRows(store, segment, step[0], step[1]))
			if count := store.GetStatistics().ReadCount - before; count > uint64(step[2]) {
				t.Errorf("rows %d to %d took %d requests, expected at most %d", step[0], step[1], count, step[2])
			}
		}
	})
}

func TestDamagedUploadFailsAndIsReplaced(t *testing.T) {
	runWithFixture(t, func(f fixture) {
		f.backend.truncatesWrites.Store(true)
		_, err := f.openNode(vfs.NewMem()).OpenShard(testShard).WriteSegment(f.Context(), 1, produceRows)
		if !errors.Is(err, objectstore.ErrCorrupted) {
			t.Fatalf("WriteSegment returned %v, expected ErrCorrupted", err)
		}
		f.backend.truncatesWrites.Store(false)
		f.requireNoError(f.scanRows(f.openNode(vfs.NewMem()), f.writeSegment(), 0, testRowCount))
	})
}

func TestLostPartFailsOnlyItsRows(t *testing.T) {
	runWithFixture(t, func(f fixture) {
		segment, store := f.writeSegment(), f.openNode(vfs.NewMem())
		f.requireNoError(f.backend.Delete(f.Context(), buildPartKey(store.buildKeyPrefix(testShard, segment), partBytes)))
		if f.scanRows(store, segment, 0, testRowCount) == nil {
			t.Fatal("the scan of a lost part succeeded")
		}
		f.requireNoError(f.scanRows(store, segment, 0, 100), f.scanRows(store, segment, testRowCount-100, testRowCount))
	})
}

func TestSilentArchiveHoldsOnlyTheFirstRead(t *testing.T) {
	runWithFixture(t, func(f fixture) {
		segment, store, start := f.writeSegment(), f.openNode(vfs.NewMem()), time.Now()
		f.backend.isSilent.Store(true)
		for range 10 {
			if err := f.scanRows(store, segment, 0, 1); err == nil || time.Since(start) != readTimeout {
				t.Fatalf("the scan returned %v after %v, expected an error after %v", err, time.Since(start), readTimeout)
			}
		}
		time.Sleep(2 * readTimeout)
		f.backend.isSilent.Store(false)
		_ = f.scanRows(store, segment, 0, 1) // It starts a probe.
		synctest.Wait()
		f.requireNoError(f.scanRows(store, segment, 0, 1))
	})
}

// sizedFS reports availableBytes of free space.
type sizedFS struct {
	vfs.FS
	availableBytes *atomic.Uint64
}

func (f sizedFS) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{AvailBytes: f.availableBytes.Load()}, nil
}

func TestWriterReadsItsFileUntilThatIsOldOrTheDiskFills(t *testing.T) {
	for name, evict := range map[string]func(sizedFS){
		"old":  func(sizedFS) { time.Sleep(maxRecentAge) },
		"full": func(disk sizedFS) { disk.availableBytes.Store(20 << 20) },
	} {
		t.Run(name, func(t *testing.T) {
			runWithFixture(t, func(f fixture) {
				disk := sizedFS{vfs.NewMem(), &atomic.Uint64{}}
				disk.availableBytes.Store(1 << 30)
				store := f.openNode(disk)
				store.Start()
				segment, err := store.OpenShard(testShard).WriteSegment(f.Context(), 1, produceRows)
				time.Sleep(time.Hour)
				f.backend.isSilent.Store(true)
				f.requireNoError(err, f.scanRows(store, segment, 0, testRowCount))
				f.backend.isSilent.Store(false)
				evict(disk)
				time.Sleep(2 * evictionInterval)
				if names, err := disk.List("/staging"); len(names) > 0 || err != nil {
					t.Fatalf("the files are %v with error %v, expected none", names, err)
				}
				f.requireNoError(f.scanRows(store, segment, 0, testRowCount))
			})
		})
	}
}

// createLocalFile returns a disk as an earlier release leaves it.
func (f fixture) createLocalFile(isDamaged bool) (vfs.FS, shard.Segment) {
	disk := vfs.NewMem()
	digest, err := f.openNode(disk).writeTable("/table", produceRows)
	segment := shard.Segment{Number: 1, Size: digest.Size, Checksum: digest.Checksum}
	f.requireNoError(err, disk.MkdirAll("/segments/group-0", 0o700))
	if isDamaged {
		file, err := disk.OpenReadWrite("/table", vfs.WriteCategoryUnspecified)
		f.requireNoError(err)
		_, err = file.WriteAt([]byte("damage"), segment.Size/2)
		f.requireNoError(err, file.Close())
	}
	f.requireNoError(disk.Rename("/table", "/segments/group-0/"+segment.FileName()))
	return disk, segment
}

func TestMigrationUploadsOnlyIntactFilesAndKeepsThemUntilVerified(t *testing.T) {
	runWithFixture(t, func(f fixture) {
		damagedDisk, segment := f.createLocalFile(true)
		intactDisk, _ := f.createLocalFile(false)
		damaged, intact := f.openNode(damagedDisk), f.openNode(intactDisk)
		f.backend.truncatesWrites.Store(true)
		intact.Start()
		time.Sleep(time.Minute)
		if reason := intact.ExplainWait(); !strings.Contains(reason, "truncated") {
			t.Fatalf("the wait is %q, expected the damage of the upload", reason)
		}
		f.requireNoError(f.scanRows(intact, segment, 0, testRowCount))
		f.backend.truncatesWrites.Store(false)
		time.Sleep(time.Minute)
		f.requireNoError(f.scanRows(damaged, segment, 0, testRowCount))
		damaged.Start()
		time.Sleep(time.Minute)
		for _, store := range []*Store{damaged, intact} {
			if names, err := store.config.FS.List("/segments/group-0"); len(names) > 0 || store.ExplainWait() != "" {
				t.Fatalf("the files are %v with error %v and wait %q, expected none", names, err, store.ExplainWait())
			}
			f.requireNoError(f.scanRows(store, segment, 0, testRowCount))
		}
		_, err := damagedDisk.Stat("/quarantined")
		f.requireNoError(err)
	})
}
