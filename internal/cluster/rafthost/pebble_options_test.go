package rafthost

import (
	"errors"
	"log/slog"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"korvel.example/korvel/internal/test/bubble"
)

func TestBlobRewriteThatFreesNothingIsNotRepeated(t *testing.T) {
	bubble.RunTest(t, func(t *testing.T) {
		const valueCount, valueBytes, maxRewriteCount = 200, 1000, 10
		config := HostConfig{DataFS: vfs.NewMem(), Logger: slog.New(slog.DiscardHandler)}
		options := buildPebbleOptions(config, newStateFS(config.DataFS, func(err error) { t.Error(err) }))
		options.Levels[0].BlockSize = 1 // Pebble estimates a virtual table's share of the values from its blocks.
		var rewriteCount, blobValueBytes atomic.Uint64
		options.AddEventListener(pebble.EventListener{BlobFileRewriteEnd: func(info pebble.BlobFileRewriteInfo) {
			rewriteCount.Add(1)
			blobValueBytes.Store(info.Output.ValueSize)
		}})
		getPolicy := options.Experimental.ValueSeparationPolicy
		options.Experimental.ValueSeparationPolicy = func() pebble.ValueSeparationPolicy {
			policy := getPolicy()
			if rewriteCount.Load() >= maxRewriteCount { // synctest.Wait would not return.
				policy.TargetGarbageRatio = 1
			}
			return policy
		}
		db, err := pebble.Open("state", options)
		if err != nil {
			t.Fatal(err)
		}
		defer db.Close()
		for key := range byte(valueCount) {
			err = errors.Join(err, db.Set([]byte{key}, make([]byte, valueBytes), pebble.NoSync))
		}
		err = errors.Join(err, db.Flush(), db.Excise(t.Context(), pebble.KeyRange{Start: []byte{10}, End: []byte{valueCount}}))
		synctest.Wait()
		if err != nil || rewriteCount.Load() != 1 {
			t.Fatalf("%d rewrites followed the excise (error %v), expected 1", rewriteCount.Load(), err)
		}

		// A compaction replaces the virtual table, and the next rewrite frees the excised values.
		err = errors.Join(db.Delete([]byte{0}, pebble.NoSync), db.Compact(t.Context(), []byte{0}, []byte{valueCount}, false))
		synctest.Wait()
		if err != nil || blobValueBytes.Load() != 9*valueBytes {
			t.Fatalf("the blob file has %d bytes of values (error %v), expected %d", blobValueBytes.Load(), err, 9*valueBytes)
		}
	})
}
