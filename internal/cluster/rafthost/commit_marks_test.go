package rafthost

import (
	"cmp"
	"context"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"korvel.example/korvel/internal/cluster/shard"
	"korvel.example/korvel/internal/test/bubble"
)

// measureMarkWrites returns the duration of two consecutive writes to a volume whose syncs take syncDuration.
func measureMarkWrites(t *testing.T, syncDuration time.Duration) time.Duration {
	disk := errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpFileSyncData {
			time.Sleep(syncDuration)
		}
		return nil
	}))
	h := &Host{commitMarks: commitMarkFile{writes: newQueue[*markWrite](), latest: map[shard.ID]commitMark{}}}
	h.config.LedgerFS, h.config.LedgerDirectory = disk, "/ledger"
	h.ctx, h.cancel = context.WithCancel(t.Context())
	defer h.cancel()
	if err := cmp.Or(disk.MkdirAll("/ledger", 0o700), h.openCommitMarks()); err != nil {
		t.Fatal(err)
	}
	go h.runCommitMarkWriter()
	start := time.Now()
	for index := range uint64(2) {
		write := h.writeCommitMark(shard.ID(0), 1, EntryID{1, index + 1}, true)
		if <-write.done; write.err != nil {
			t.Fatal(write.err)
		}
	}
	return time.Since(start)
}

func TestMarkWriterLeavesASlowVolumeToTheLedgers(t *testing.T) {
	bubble.RunTest(t, func(t *testing.T) {
		if duration := measureMarkWrites(t, markTimeout); duration != 2*markTimeout {
			t.Errorf("two syncs of %v took %v, expected no pause", markTimeout, duration)
		}
		if duration := measureMarkWrites(t, 2*time.Second); duration < 14*time.Second {
			t.Errorf("two syncs of 2s took %v, expected a pause of at least 10s", duration)
		}
	})
}
