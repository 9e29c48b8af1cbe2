package objectstore

import (
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"korvel.example/korvel/internal/platform/backoff"
	"korvel.example/korvel/internal/test/bubble"
)

var testSecret = bytes.Repeat([]byte{7}, minSecretBytes)

func newTestStore(t *testing.T, backend Backend) *Store {
	t.Helper()
	store, err := New(backend, testSecret)
	requireError(t, err, nil)
	return store
}

func requireError(t *testing.T, err, expected error) {
	t.Helper()
	if !errors.Is(err, expected) {
		t.Fatalf("error is %v, expected %v", err, expected)
	}
}

func requireUnavailable(t *testing.T, err error, expectedText string) {
	t.Helper()
	if err == nil || isFinal(err) || !strings.Contains(err.Error(), expectedText) {
		t.Fatalf("error is %v, expected one that is not final and contains %q", err, expectedText)
	}
}

func requireContent(t *testing.T, store *Store, key, expected string) {
	t.Helper()
	if data, err := store.Get(t.Context(), key); err != nil || string(data) != expected {
		t.Fatalf("Get(%s) = %.40q, %v; expected %.40q", key, data, err, expected)
	}
}

func runOnBackends(t *testing.T, test func(t *testing.T, store *Store)) {
	t.Run("memory", func(t *testing.T) { test(t, newTestStore(t, &Memory{})) })
	t.Run("directory", func(t *testing.T) { test(t, newTestStore(t, NewDirectory(vfs.Default, t.TempDir()))) })
	t.Run("s3", func(t *testing.T) { test(t, newS3Store(t, createBucket(t))) })
}

func TestCreateKeepsTheFirstContent(t *testing.T) {
	runOnBackends(t, func(t *testing.T, store *Store) {
		_, err := store.Get(t.Context(), "a/1")
		requireError(t, err, ErrNotFound)
		for index, content := range []string{"", "first", strings.Repeat("large", 1<<20)} {
			key := fmt.Sprint("a/", index)
			requireError(t, store.Create(t.Context(), key, []byte(content)), nil)
			requireError(t, store.Create(t.Context(), key, []byte(content)), nil)
			requireError(t, store.Create(t.Context(), key, []byte(content+"!")), ErrExists)
			requireContent(t, store, key, content)
		}
		requireError(t, store.Probe(t.Context()), nil)
		requireError(t, store.Probe(t.Context()), nil)
	})
}

func TestOneOfConcurrentWritersSucceeds(t *testing.T) {
	runOnBackends(t, func(t *testing.T, store *Store) {
		for round := range 5 {
			key, results := fmt.Sprint("race/", round), make([]error, 8)
			var writers sync.WaitGroup
			for index := range results {
				writers.Go(func() { results[index] = store.Create(t.Context(), key, fmt.Append(nil, index)) })
			}
			writers.Wait()
			winner := slices.Index(results, nil)
			requireContent(t, store, key, fmt.Sprint(winner))
			for _, err := range slices.Delete(results, winner, winner+1) {
				requireError(t, err, ErrExists)
			}
		}
	})
}

func TestListReturnsKeysInByteOrder(t *testing.T) {
	runOnBackends(t, func(t *testing.T, store *Store) {
		all := []string{"a-1", "a/1", "a/2", "a/3/x", "a/4", "a0", "b/1"}
		for _, key := range all {
			requireError(t, store.Create(t.Context(), key, nil), nil)
		}
		for _, prefix := range []string{"", "a/", "a/3/", "c/"} {
			for _, after := range append([]string{"", "a", "a/", "a/25", "z"}, all...) {
				for _, limit := range []int{1, 2, MaxListedKeys} {
					keys, err := store.List(t.Context(), prefix, after, limit)
					expected := slices.DeleteFunc(slices.Clone(all), func(key string) bool { return key <= after || !strings.HasPrefix(key, prefix) })
					if expected = expected[:min(limit, len(expected))]; err != nil || !slices.Equal(keys, expected) {
						t.Errorf("List(%q, %q, %d) = %q, %v; expected %q", prefix, after, limit, keys, err, expected)
					}
				}
			}
		}
	})
}

func TestDamagedObjectsAreRefused(t *testing.T) {
	runOnBackends(t, func(t *testing.T, store *Store) {
		content := []byte("confidential")
		requireError(t, store.Create(t.Context(), "original", content), nil)
		sealed, err := store.backend.Get(t.Context(), "original")
		if err != nil || bytes.Contains(sealed, content) {
			t.Fatalf("stored bytes are %q, %v; expected a ciphertext", sealed, err)
		}
		otherCipher, _ := newObjectCipher(make([]byte, minSecretBytes))
		for key, damage := range map[string]func(sealed []byte) []byte{
			"empty":     func([]byte) []byte { return nil },
			"truncated": func(sealed []byte) []byte { return sealed[:len(sealed)-1] },
			"flipped":   func(sealed []byte) []byte { sealed[headerBytes]++; return sealed },
			"version":   func(sealed []byte) []byte { sealed[0]++; return sealed },
			"renamed":   func([]byte) []byte { return sealed },
			"foreign":   func([]byte) []byte { return otherCipher.sealObject("foreign", content) },
		} {
			requireError(t, store.backend.PutIfAbsent(t.Context(), key, damage(store.cipher.sealObject(key, content))), nil)
			_, err := store.Get(t.Context(), key)
			requireError(t, err, ErrCorrupted)
			err = store.Create(t.Context(), key, content)
			requireError(t, err, ErrCorrupted)
			requireError(t, err, ErrExists)
		}
	})
}

func TestInvalidArgumentsAreRefused(t *testing.T) {
	store := newTestStore(t, &Memory{})
	for _, key := range []string{"", "/a", "a/", "a//b", "a/../b", "A", strings.Repeat("a", maxKeyBytes+1)} {
		requireUnavailable(t, store.Create(t.Context(), key, nil), "must have at most")
	}
	_, err := store.List(t.Context(), "a", "", 1)
	requireUnavailable(t, err, "prefix")
	_, err = store.List(t.Context(), "a/", "", 0)
	requireUnavailable(t, err, "limit")
	_, err = New(&Memory{}, nil)
	requireUnavailable(t, err, "secret")
}

type overwritingBackend struct{ Memory }

func (b *overwritingBackend) PutIfAbsent(ctx context.Context, key string, data []byte) error {
	_ = b.Delete(ctx, key)
	return b.Memory.PutIfAbsent(ctx, key, data)
}

func TestProbeRefusesABackendThatOverwrites(t *testing.T) {
	requireError(t, newTestStore(t, &overwritingBackend{}).Probe(t.Context()), ErrUnconditional)
}

type unreadableBackend struct{ *Memory }

func (unreadableBackend) Get(context.Context, string) ([]byte, error) { return nil, os.ErrPermission }

// The existing object may be the caller's own, so ErrExists would be a wrong answer.
func TestUnreadableObjectLeavesTheOutcomeUnknown(t *testing.T) {
	store := newTestStore(t, unreadableBackend{&Memory{}})
	requireError(t, store.Create(t.Context(), "a", nil), nil)
	requireUnavailable(t, store.Create(t.Context(), "a", nil), "content is unknown")
}

func TestMissingDirectoryIsNotAnEmptyArchive(t *testing.T) {
	store := newTestStore(t, NewDirectory(vfs.Default, t.TempDir()+"/unmounted"))
	requireUnavailable(t, store.Create(t.Context(), "a/1", nil), "unmounted")
	_, err := store.Get(t.Context(), "a/1")
	requireUnavailable(t, err, "unmounted")
	_, err = store.List(t.Context(), "a/", "", 1)
	requireUnavailable(t, err, "unmounted")
}

func TestDirectorySurvivesAPowerLoss(t *testing.T) {
	disk := vfs.NewCrashableMem()
	requireError(t, newTestStore(t, NewDirectory(disk, "/")).Create(t.Context(), "a/b/1", []byte("kept")), nil)
	requireContent(t, newTestStore(t, NewDirectory(disk.CrashClone(vfs.CrashCloneCfg{}), "/")), "a/b/1", "kept")
}

func TestFullDirectoryStoresNothing(t *testing.T) {
	disk := errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpFileWrite {
			return syscall.ENOSPC
		}
		return nil
	}))
	requireError(t, newTestStore(t, NewDirectory(disk, "/")).Create(t.Context(), "a", nil), ErrFull)
	if names, err := disk.List("/"); err != nil || len(names) > 0 {
		t.Fatalf("the directory has %q, %v; expected no file", names, err)
	}
}

func TestStalledDirectoryTimesOut(t *testing.T) {
	bubble.RunTest(t, func(t *testing.T) {
		disk := errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(errorfs.Op) error {
			<-t.Context().Done()
			return os.ErrClosed
		}))
		start := time.Now()
		_, err := newTestStore(t, NewDirectory(disk, "/")).Get(context.Background(), "a")
		requireError(t, err, context.DeadlineExceeded)
		if elapsed := time.Since(start).Truncate(time.Second); elapsed != 30*time.Second {
			t.Fatalf("Get returned after %v, expected 30 s", elapsed)
		}
	})
}

// slowBackend delays the replies of the calls that Create and Get make.
type slowBackend struct {
	Memory
	latency time.Duration
}

func (b *slowBackend) PutIfAbsent(ctx context.Context, key string, data []byte) error {
	err := b.Memory.PutIfAbsent(ctx, key, data)
	return cmp.Or(backoff.Sleep(ctx, b.latency), err)
}

func (b *slowBackend) Get(ctx context.Context, key string) ([]byte, error) {
	data, err := b.Memory.Get(ctx, key)
	return data, cmp.Or(backoff.Sleep(ctx, b.latency), err)
}

func TestSlowBackendCostsOnlyItsLatency(t *testing.T) {
	bubble.RunTest(t, func(t *testing.T) {
		for _, latency := range []time.Duration{2100 * time.Millisecond, 20 * time.Second} {
			store, start := newTestStore(t, &slowBackend{latency: latency}), time.Now()
			requireError(t, store.Create(t.Context(), "a", []byte("kept")), nil)
			requireContent(t, store, "a", "kept")
			if elapsed := time.Since(start); elapsed != 2*latency {
				t.Errorf("Create and Get took %v, expected %v", elapsed, 2*latency)
			}
		}
	})
}

func TestFramesAreReadInRangesUntilDeleted(t *testing.T) {
	runOnBackends(t, func(t *testing.T, store *Store) {
		content := make([]byte, 2*FrameBytes+100)
		rand.Read(content)
		requireError(t, store.CreateFramed(t.Context(), "a/b/1", content), nil)
		requireError(t, store.CreateFramed(t.Context(), "a/b/1", content), nil)
		for _, bounds := range [][2]int{{0, FrameBytes}, {1, FrameBytes + 100}, {2, 100}} {
			frames, err := store.ReadFrames(t.Context(), "a/b/1", bounds[0], bounds[1])
			if err != nil || !bytes.Equal(slices.Concat(frames...), content[bounds[0]*FrameBytes:][:bounds[1]]) {
				t.Fatalf("ReadFrames(%v) returned other bytes, or the error %v", bounds, err)
			}
		}
		sealed, err := store.backend.Get(t.Context(), "a/b/1")
		requireError(t, err, nil)
		first := sealed[:storedFrameBytes]
		for _, damaged := range [][]byte{first, sealed[:storedFrameBytes+1], slices.Concat(first, first)} {
			requireError(t, store.Delete(t.Context(), "a/b/1"), nil)
			requireError(t, store.Delete(t.Context(), "a/b/1"), nil)
			_, err = store.ReadFrames(t.Context(), "a/b/1", 1, FrameBytes)
			requireError(t, err, ErrNotFound)
			requireError(t, store.backend.PutIfAbsent(t.Context(), "a/b/1", damaged), nil)
			_, err = store.ReadFrames(t.Context(), "a/b/1", 1, FrameBytes)
			requireError(t, err, ErrCorrupted)
		}
	})
}

func TestStalledBulkWritesDelayNoOtherCall(t *testing.T) {
	bubble.RunTest(t, func(t *testing.T) {
		disk := errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if strings.Contains(operation.Path, "bulk") {
				<-t.Context().Done()
			}
			return nil
		}))
		store, start := newTestStore(t, NewDirectory(disk, "/")), time.Now()
		for index := range 2 * maxDirectoryCalls {
			go func() { _ = store.ForBulk().Create(t.Context(), fmt.Sprint("bulk/", index), nil) }()
		}
		synctest.Wait()
		requireError(t, store.Create(t.Context(), "chunk", nil), nil)
		if elapsed := time.Since(start); elapsed != 0 {
			t.Fatalf("Create waited for %v", elapsed)
		}
	})
}

// A revocation waits for several chunks of each shard, and each sync can wait for a commit of the file system's journal.
func TestWriteToAKnownDirectoryTakesTwoSyncsAndAListingFewStats(t *testing.T) {
	counts := map[errorfs.OpKind]int{}
	store := newTestStore(t, NewDirectory(errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
		counts[operation.Kind]++
		return nil
	})), "/"))
	for index := range 100 {
		clear(counts)
		requireError(t, store.Create(t.Context(), fmt.Sprintf("a/b/c/d/%02d", index), nil), nil)
	}
	_, err := store.List(t.Context(), "a/b/", "", 1)
	if err != nil || counts[errorfs.OpFileSync] != 2 || counts[errorfs.OpStat] > 5 {
		t.Fatalf("%d syncs, %d stats and error %v; expected 2, at most 5 and none", counts[errorfs.OpFileSync], counts[errorfs.OpStat], err)
	}
}
