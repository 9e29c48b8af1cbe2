package continuous

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/protobuf/encoding/protowire"

	"korvel.example/korvel/internal/cluster/archive/objectstore"
	"korvel.example/korvel/internal/cluster/shard"
	"korvel.example/korvel/internal/test/bubble"
)

var testShard = shard.NewID(shard.KindAccount, 0)

// testLog is a Source whose state has one row for each entry. An entry's data is its term and index.
type testLog struct {
	mutex sync.Mutex
	// terms has the term of each entry from index 1 on. The entries up to compactedIndex are only in the state.
	terms          []uint64
	compactedIndex int
	isFenced       atomic.Bool
	// segments has the rows that list them.
	segments *shard.MemoryStore
}

func formatEntry(term uint64, index int) string { return fmt.Sprint(term, "/", index) }

func (l *testLog) ReadEntries(after EntryID, _ int) (Batch, error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	last, start := EntryID{l.terms[len(l.terms)-1], uint64(len(l.terms))}, int(after.Index)
	if start < max(l.compactedIndex, 1) || start > len(l.terms) || l.terms[start-1] != after.Term {
		return Batch{Last: last, IsComplete: true}, ErrEntryMissing
	}
	batch := Batch{Last: after}
	for index := start + 1; index <= min(len(l.terms), start+50); index++ {
		batch.Entries = append(batch.Entries, []byte(formatEntry(l.terms[index-1], index)))
		batch.Last = EntryID{l.terms[index-1], uint64(index)}
	}
	batch.IsComplete = batch.Last == last
	return batch, nil
}

func (l *testLog) listEntries() (entries []string) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for offset, term := range l.terms {
		entries = append(entries, formatEntry(term, offset+1))
	}
	return entries
}

func (l *testLog) StreamRows(_ context.Context, writePart func([]byte) error) (uint64, error) {
	entries := l.listEntries()
	for rows := range slices.Chunk(entries, 100) {
		var part []byte
		for _, row := range rows {
			part = protowire.AppendString(protowire.AppendString(part, row), "")
		}
		if err := writePart(part); err != nil {
			return 0, err
		}
	}
	var part []byte
	if l.modify(func() {
		if l.segments != nil {
			l.segments.Scan(nil, nil, func(key, value []byte) bool {
				part = protowire.AppendBytes(protowire.AppendBytes(part, key), value)
				return true
			})
		}
	}); part != nil {
		return uint64(len(entries)), writePart(part)
	}
	return uint64(len(entries)), nil
}

func (l *testLog) IsFenced() bool { return l.isFenced.Load() }

func (l *testLog) modify(action func()) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	action()
}

// faultyBackend takes 20 ms for each write.
type faultyBackend struct {
	objectstore.Memory
	// refusedText fails the writes of keys that contain it.
	refusedText  atomic.Pointer[string]
	losesReplies atomic.Bool
}

func (b *faultyBackend) PutIfAbsent(ctx context.Context, key string, data []byte) error {
	time.Sleep(20 * time.Millisecond)
	if text := b.refusedText.Load(); text != nil && strings.Contains(key, *text) {
		return objectstore.ErrFull
	}
	err := b.Memory.PutIfAbsent(ctx, key, data)
	if b.losesReplies.Load() && rand.IntN(2) == 0 {
		return errors.New("the reply is lost")
	}
	return err
}

func (b *faultyBackend) Get(ctx context.Context, key string) ([]byte, error) {
	if b.losesReplies.Load() && rand.IntN(10) != 0 {
		return nil, errors.New("the reply is lost")
	}
	return b.Memory.Get(ctx, key)
}

type fixture struct {
	*testing.T
	log     *testLog
	backend *faultyBackend
	store   *objectstore.Store
	term    uint64
	writer  *Writer
	// stopWriter returns when the latest writer has.
	stopWriter func()
}

// runWithFixture starts a leader that has backed up 300 entries, of which the first snapshot has 150.
func runWithFixture(t *testing.T, test func(*fixture)) {
	bubble.RunTest(t, func(t *testing.T) {
		f := &fixture{T: t, log: &testLog{terms: slices.Repeat([]uint64{1}, 150)}, backend: &faultyBackend{}, stopWriter: func() {}}
		store, err := objectstore.New(f.backend, make([]byte, 32))
		f.requireNoError(err)
		f.store = store
		f.startLeader(1)
		time.Sleep(time.Second)
		f.appendForSeconds(15)
		f.requireCompleteRecovery()
		test(f)
	})
}

func (f *fixture) requireNoError(errs ...error) {
	f.Helper()
	if err := cmp.Or(errs...); err != nil {
		f.Fatal(err)
	}
}

// startLeader leaves the previous writer running.
func (f *fixture) startLeader(clusterID uint64) {
	f.term++
	ctx, cancel := context.WithCancel(f.Context())
	writer := NewBackups(f.store).NewWriter(WriterConfig{
		ClusterID: clusterID, Layout: shard.Layout{AccountShardCount: 1}, Shard: testShard, Term: f.term, Source: f.log,
		Interval: time.Second, Logger: slog.New(slog.DiscardHandler),
	})
	var run sync.WaitGroup
	run.Go(func() { writer.Run(ctx) })
	f.writer, f.stopWriter = writer, func() { cancel(); run.Wait() }
	f.Cleanup(f.stopWriter)
}

func (f *fixture) appendForSeconds(secondCount int) {
	for range 10 * secondCount {
		f.log.modify(func() { f.log.terms = append(f.log.terms, f.term) })
		time.Sleep(100 * time.Millisecond)
	}
}

func (f *fixture) recoverEntries(clusterIDs ...uint64) (entries []string, _ *RecoveryPoint, _ error) {
	point, err := FindRecoveryPoint(f.Context(), f.store, clusterIDs...)
	if err != nil {
		return nil, nil, err
	}
	reader := point.OpenShard(f.store, testShard)
	for err = ErrRetryWithOlderSnapshot; errors.Is(err, ErrRetryWithOlderSnapshot); {
		entries = nil
		err = reader.ReadRows(f.Context(), func(key, _ []byte) error { entries = append(entries, string(key)); return nil })
	}
	if err == nil {
		err = reader.ReadEntries(f.Context(), func(_ uint64, data []byte) error { entries = append(entries, string(data)); return nil })
	}
	return entries, point, err
}

func (f *fixture) requireRecovery(expected []string, expectedWarning string, clusterIDs ...uint64) {
	f.Helper()
	actual, point, err := f.recoverEntries(append(clusterIDs, 1)...)
	f.requireNoError(err)
	warning := strings.Join(point.Warnings, "\n")
	if !slices.Equal(actual, expected) || (warning == "") != (expectedWarning == "") || !strings.Contains(warning, expectedWarning) {
		f.Fatalf("recovered %d entries up to %s with the warning %q; expected %d up to %s with %q",
			len(actual), actual[len(actual)-1], warning, len(expected), expected[len(expected)-1], expectedWarning)
	}
}

func (f *fixture) requireCompleteRecovery() {
	f.Helper()
	time.Sleep(1200 * time.Millisecond)
	f.requireRecovery(f.log.listEntries(), "")
	if lag, err := f.writer.GetLag(), f.writer.GetFailure(); lag > 1200*time.Millisecond || err != nil {
		f.Fatalf("the lag is %v and the failure %v, expected at most an interval and none", lag, err)
	}
}

func (f *fixture) listKeys(text string) []string {
	keys, err := f.backend.List(f.Context(), rootPrefix, "", 1<<20)
	f.requireNoError(err)
	return slices.DeleteFunc(keys, func(key string) bool { return !strings.Contains(key, text) })
}

func (f *fixture) truncateObject(key string) {
	data, err := f.backend.Get(f.Context(), key)
	f.requireNoError(err)
	f.requireNoError(f.backend.Delete(f.Context(), key), f.backend.Memory.PutIfAbsent(f.Context(), key, data[:len(data)-1]))
}

func TestCompetingLeadersWithLostRepliesWriteOneLog(t *testing.T) {
	runWithFixture(t, func(f *fixture) {
		f.backend.losesReplies.Store(true)
		for round := range 20 {
			f.startLeader(1)
			f.appendForSeconds(3)
			if round%5 == 0 {
				f.log.modify(func() { f.log.compactedIndex = len(f.log.terms) })
			}
		}
		f.backend.losesReplies.Store(false)
		f.appendForSeconds(10)
		f.requireCompleteRecovery()
	})
}

func TestSnapshotBridgesALogThatWasCompactedDuringAnOutage(t *testing.T) {
	runWithFixture(t, func(f *fixture) {
		beforeOutage := f.log.listEntries()
		f.backend.refusedText.Store(new(""))
		f.appendForSeconds(20)
		f.log.modify(func() { f.log.compactedIndex = len(f.log.terms) })
		f.backend.refusedText.Store(new("/snapshots/"))
		f.appendForSeconds(5)
		f.startLeader(1)
		f.appendForSeconds(5)
		f.requireRecovery(beforeOutage, "the next snapshot is incomplete")
		if lag, err := f.writer.GetLag(), f.writer.GetFailure(); lag < 30*time.Second || !errors.Is(err, objectstore.ErrFull) {
			t.Fatalf("the lag is %v and the failure %v, expected 30 s and a full archive", lag, err)
		}
		f.backend.refusedText.Store(nil)
		f.appendForSeconds(7)
		f.requireCompleteRecovery()

		parts := f.listKeys("/snapshots/")
		last := parts[len(parts)-1]
		f.truncateObject(last)
		if _, _, err := f.recoverEntries(1); err == nil || !strings.Contains(err.Error(), last+": ") || !strings.Contains(err.Error(), "delete it") {
			t.Fatalf("error is %v, expected the advice to delete %s", err, last)
		}
		f.requireNoError(f.backend.Delete(f.Context(), last))
		f.requireRecovery(beforeOutage, last+" does not exist")
	})
}

func TestRolledBackLogReplacesTheBackupOnlyAfterItsFence(t *testing.T) {
	runWithFixture(t, func(f *fixture) {
		original := f.log.listEntries()
		f.log = &testLog{terms: slices.Repeat([]uint64{1}, 200)} // The former leader keeps running.
		f.log.isFenced.Store(true)
		f.startLeader(1)
		f.appendForSeconds(15)
		f.requireRecovery(original, "")
		f.log.isFenced.Store(false)
		f.appendForSeconds(30)
		f.requireCompleteRecovery()
	})
}

func TestRecoveredClusterSuppliesAShardOnceItHasASnapshot(t *testing.T) {
	runWithFixture(t, func(f *fixture) {
		original := f.log.listEntries()
		f.stopWriter()
		f.backend.refusedText.Store(new("/snapshots/"))
		f.startLeader(2)
		f.appendForSeconds(3)
		f.requireRecovery(original, "has no complete snapshot", 2)
		if _, _, err := f.recoverEntries(2); !errors.Is(err, ErrNoSnapshot) {
			t.Fatalf("error is %v, expected ErrNoSnapshot", err)
		}
		f.backend.refusedText.Store(nil)
		time.Sleep(10 * time.Second)
		f.requireRecovery(f.log.listEntries(), "", 2)
		if ids, err := ListClusters(f.Context(), f.store); !slices.Equal(ids, []uint64{1, 2}) {
			t.Fatalf("ListClusters returned %v and %v, expected 1 and 2", ids, err)
		}
	})
}

func TestRecoveryEndsBeforeALostLogObject(t *testing.T) {
	runWithFixture(t, func(f *fixture) {
		expected, oldCount := f.log.listEntries(), len(f.listKeys("/log/"))
		f.appendForSeconds(5)
		f.stopWriter()
		keys := f.listKeys("/log/")
		keys = keys[:len(keys)-oldCount]
		first := keys[len(keys)-1]
		f.truncateObject(first)
		if _, _, err := f.recoverEntries(1); !errors.Is(err, objectstore.ErrCorrupted) || !strings.Contains(err.Error(), first) {
			t.Fatalf("error is %v, expected one that names the damaged %s", err, first)
		}
		f.requireNoError(f.backend.Delete(f.Context(), first))
		f.requireRecovery(expected, first+" does not exist")
		for _, key := range keys[:len(keys)-1] {
			f.truncateObject(key)
		}
		f.requireRecovery(expected, first)
	})
}

func TestLeaderReplacesLostObjectsWithASnapshot(t *testing.T) {
	deleteKeys := func(f *fixture, keys []string) {
		for _, key := range keys {
			f.requireNoError(f.backend.Delete(f.Context(), key))
		}
	}
	for name, test := range map[string]struct {
		damage   func(*fixture)
		duration time.Duration
	}{
		"emptied archive":     {func(f *fixture) { deleteKeys(f, f.listKeys("")) }, 15 * time.Second},
		"rolled-back archive": {func(f *fixture) { deleteKeys(f, f.listKeys("/log/")[:3]) }, 15 * time.Second},
		"damaged head": {func(f *fixture) {
			f.stopWriter()
			f.truncateObject(f.listKeys("/log/")[0])
			f.startLeader(1)
		}, time.Second},
		"damaged snapshot": {func(f *fixture) { f.truncateObject(f.listKeys("/snapshots/")[1]) }, 3 * time.Hour},
	} {
		t.Run(name, func(t *testing.T) {
			runWithFixture(t, func(f *fixture) {
				test.damage(f)
				f.appendForSeconds(2)
				time.Sleep(test.duration)
				f.requireCompleteRecovery()
			})
		})
	}
}

func TestExpiryKeepsTwoSnapshotsThatLeadToTheSameRows(t *testing.T) {
	runWithFixture(t, func(f *fixture) {
		original := f.listKeys("")
		for range 2 {
			time.Sleep(maxSnapshotAge)
			f.appendForSeconds(5)
		}
		f.requireCompleteRecovery()
		f.stopWriter()
		if kept := slices.DeleteFunc(f.listKeys(""), func(key string) bool { return !slices.Contains(original, key) }); len(kept) > 0 {
			t.Fatalf("the archive keeps %v after two days", kept)
		}
		parts := f.listKeys("/snapshots/")
		f.truncateObject(parts[len(parts)-1])
		f.requireRecovery(f.log.listEntries(), "")
	})
}

func TestLongLogStartsASnapshot(t *testing.T) {
	runWithFixture(t, func(f *fixture) {
		f.appendForSeconds(minReplayCost / objectCostBytes)
		f.requireCompleteRecovery()
		_, point, err := f.recoverEntries(1)
		f.requireNoError(err)
		if head := point.Shards[testShard].Head; len(head.Snapshots) != 2 || head.Number-head.Snapshots[0].FirstNumber > 100 {
			t.Fatalf("the head is %v, expected a recent second snapshot", head)
		}
	})
}

func TestExpiryDeletesOnlySegmentsThatNoSnapshotLists(t *testing.T) {
	runWithFixture(t, func(f *fixture) {
		buildKey := func(clusterID, number uint64) string {
			return fmt.Sprintf("segments/%016x/account-0/00000000/%02x-00000000-0000", clusterID, number)
		}
		rows := shard.NewMemoryStore()
		for number := uint64(1); number <= 3; number++ {
			f.requireNoError(f.store.Create(f.Context(), buildKey(1, number), nil), f.store.Create(f.Context(), buildKey(2, number), nil))
		}
		shard.AddSegment(rows, shard.Segment{Number: 1})
		shard.AddSegment(rows, shard.Segment{Number: 2}) // The leader is about to add the third.
		f.log.modify(func() { f.log.segments = rows })
		// Each step ends with a snapshot.
		for step, expectedFirst := range []uint64{1, 1, 2, 3, 3} {
			f.log.modify(func() {
				shard.RemoveSegment(rows, uint64(step))
				f.log.terms = append(f.log.terms, f.term)
				f.log.compactedIndex = len(f.log.terms)
			})
			time.Sleep(5 * time.Second)
			keys, err := f.store.List(f.Context(), "segments/", "", 10)
			if err != nil || keys[0] != buildKey(1, expectedFirst) || len(keys) != 7-int(expectedFirst) {
				t.Fatalf("after step %d the segments are %v with error %v, expected those from %d on", step, keys, err, expectedFirst)
			}
		}
	})
}
