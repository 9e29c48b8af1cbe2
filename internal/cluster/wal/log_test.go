package wal

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

const (
	testDirectory    = "/node/log"
	testSegmentBytes = 16 << 10
)

// buildRecord returns the record that these tests store at position.
func buildRecord(position uint64) []byte {
	return bytes.Repeat([]byte{byte(position), byte(position >> 8)}, int(position*7919%2500))
}

// openAndVerify checks that the log holds a contiguous run of the written
// records, and returns the position of the first.
func openAndVerify(t testing.TB, fs vfs.FS) (log *Log, first uint64, err error) {
	var next uint64
	log, err = Open(fs, testDirectory, testSegmentBytes, func(position uint64, record []byte) error {
		if next == 0 {
			first, next = position, position
		}
		if position != next || !bytes.Equal(record, buildRecord(position)) {
			t.Fatalf("replayed a wrong record at position %d, expected position %d", position, next)
		}
		next += recordHeaderBytes + uint64(len(record))
		return nil
	})
	return log, first, err
}

func mustOpen(t testing.TB, fs vfs.FS) (*Log, uint64) {
	log, first, err := openAndVerify(t, fs)
	if err != nil {
		t.Fatal(err)
	}
	return log, first
}

func writeRecords(t testing.TB, log *Log, count int) {
	var batch Batch
	batch.Reset(log.GetEndMark().Position)
	for range count {
		batch.AppendRecord(nil, buildRecord(batch.EndPosition()))
	}
	if err := log.WriteBatch(&batch); err != nil {
		t.Fatal(err)
	}
}

func TestPowerLossBeforeEveryFileOperation(t *testing.T) {
	random, disk := rand.New(rand.NewPCG(1, 2)), vfs.NewCrashableMem()
	log, _ := mustOpen(t, disk)
	type crash struct {
		disk      *vfs.MemFS
		synced    Mark
		truncated uint64
	}
	current := crash{disk, log.GetEndMark(), 0}
	for range 20 { // each generation continues from a crash of the previous one
		var crashes []crash
		log, _ := mustOpen(t, errorfs.Wrap(current.disk, errorfs.InjectorFunc(func(errorfs.Op) error {
			clone := current.disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50 * random.IntN(3), RNG: random})
			crashes = append(crashes, crash{clone, current.synced, current.truncated})
			return nil
		})))
		for range 15 {
			writeRecords(t, log, 1+random.IntN(5))
			current.synced = log.GetEndMark()
			current.truncated = max(current.truncated, current.synced.Position-min(current.synced.Position, 2*testSegmentBytes))
			if err := log.TruncateBefore(current.truncated); err != nil {
				t.Fatal(err)
			}
		}
		for _, crash := range crashes {
			if recovered, first := mustOpen(t, crash.disk); !recovered.ContainsMark(crash.synced) || first > crash.truncated {
				t.Fatalf("recovered positions %d to %d, expected at least %d to %d", first, recovered.end, crash.truncated, crash.synced.Position)
			}
		}
		current = crashes[random.IntN(len(crashes))]
	}
}

func TestTruncationRecyclesFiles(t *testing.T) {
	disk := vfs.NewMem()
	log, _ := mustOpen(t, disk)
	reader := log.NewReader()
	defer reader.Close()
	for range 100 {
		position := log.GetEndMark().Position
		writeRecords(t, log, 4)
		record, err := reader.ReadRecord(position, len(buildRecord(position)))
		if err = errors.Join(err, log.TruncateBefore(position)); err != nil || !bytes.Equal(record, buildRecord(position)) {
			t.Fatalf("reading position %d returned %d bytes and error %v", position, len(record), err)
		}
	}
	if names, _ := disk.List(testDirectory); len(names) > 3 {
		t.Errorf("the directory holds %v, expected at most 3 files", names)
	}
	if _, err := reader.ReadRecord(0, 0); !errors.Is(err, errTruncated) {
		t.Errorf("reading position 0 returned %v, expected errTruncated", err)
	}
}

func TestMarkRejectsOldAndForkedCopies(t *testing.T) {
	disk := vfs.NewCrashableMem()
	log, _ := mustOpen(t, disk)
	writeRecords(t, log, 1)
	copied, _ := mustOpen(t, disk.CrashClone(vfs.CrashCloneCfg{}))
	writeRecords(t, log, 1)
	for range 3 {
		if copied.ContainsMark(log.GetEndMark()) {
			t.Fatalf("a copy that ends at %d contains the original's mark %+v", copied.end, log.GetEndMark())
		}
		writeRecords(t, copied, 1)
	}
}

// Any damage is either reported, detected by the mark, or harmless.
func FuzzRecovery(f *testing.F) {
	for fileIndex := range uint8(4) {
		f.Add(fileIndex, uint16(9), []byte{1}, false)
		f.Add(fileIndex, uint16(36), []byte{0xff, 0xff, 0xff, 0xff}, false)
		f.Add(fileIndex, uint16(3000), []byte("damage"), true)
	}
	original := vfs.NewCrashableMem()
	log, _ := mustOpen(f, original)
	for len(log.segments) < 4 {
		writeRecords(f, log, 3)
	}
	f.Fuzz(func(t *testing.T, fileIndex uint8, offset uint16, damage []byte, truncate bool) {
		disk, path := original.CrashClone(vfs.CrashCloneCfg{}), log.getSegmentPath(uint64(fileIndex%4)+1)
		contents, readErr := disk.UnsafeGetFileDataBuffer(path)
		file, createErr := disk.Create(path, vfs.WriteCategoryUnspecified)
		if err := errors.Join(readErr, createErr); err != nil {
			t.Fatal(err)
		}
		start := int(offset) % len(contents)
		if contents = slices.Clone(contents); truncate {
			contents = append(contents[:start], damage...)
		}
		copy(contents[start:], damage)
		if _, err := file.Write(contents); err != nil {
			t.Fatal(err)
		}
		recovered, first, err := openAndVerify(t, disk)
		if errors.Is(err, ErrCorrupt) {
			return
		}
		if err != nil || first != 0 || recovered.ContainsMark(log.GetEndMark()) != (recovered.end == log.end) {
			t.Fatalf("undetected loss: first position %d, error %v", first, err)
		}
	})
}
