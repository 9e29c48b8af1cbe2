package rafthost

import (
	"errors"
	"fmt"
	"log/slog"
	"runtime"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"golang.org/x/time/rate"

	"korvel.example/korvel/internal/platform/resourceusage"
)

func buildPebbleOptions(config HostConfig, disk *stateFS) *pebble.Options {
	failureLog := rate.Sometimes{Interval: 10 * time.Second}
	options := &pebble.Options{
		FS:                          disk,
		DisableWAL:                  true,
		FormatMajorVersion:          pebble.FormatValueSeparation,
		CacheSize:                   int64(config.BlockCacheBytes),
		MaxOpenFiles:                resourceusage.ReadFileBudget().TableCount,
		MemTableSize:                uint64(config.MemTableBytes),
		MemTableStopWritesThreshold: 4,
		L0CompactionThreshold:       12,
		L0StopWritesThreshold:       64,
		LBaseMaxBytes:               512 << 20,
		CompactionConcurrencyRange:  func() (lower, upper int) { return 1, max(3, runtime.GOMAXPROCS(0)/4) },
		Logger:                      pebbleLogger{config.Logger},
		EventListener: &pebble.EventListener{
			BackgroundError: func(err error) {
				if isDamage(err) {
					disk.reportDamage(err)
				} else if !errors.Is(err, pebble.ErrCancelledCompaction) { // expected when a snapshot is installed
					disk.failureTime.Store(new(time.Now()))
					failureLog.Do(func() { config.Logger.Error("a flush or compaction failed and will be retried", "error", err) })
				}
			},
			DataCorruption: func(info pebble.DataCorruptionInfo) { disk.reportDamage(info.Details) },
		},
	}
	options.Levels[0].BlockSize = 16 << 10
	options.Levels[0].FilterPolicy = bloom.FilterPolicy(10)
	options.TargetFileSizes[0] = 16 << 20
	// A flushable ingestion relies on Pebble's log for durability.
	options.Experimental.DisableIngestAsFlushable = func() bool { return true }
	configureValueSeparation(options, func() bool { return false })
	// Archiving deletes every record, so all tables are dense in tombstones. See journal/segments.md.
	options.Experimental.TombstoneDenseCompactionThreshold = -1
	// Most values are ciphertext, keys and signatures.
	options.ApplyCompressionSettings(func() pebble.DBCompressionSettings { return pebble.DBCompressionNone })
	options.EnsureDefaults()
	return options
}

// configureValueSeparation makes compactions move references instead of message bodies.
// See journal/message-storage.md.
func configureValueSeparation(options *pebble.Options, isDiskLow func() bool) {
	// A snapshot's excise leaves virtual tables. Pebble counts their excised values as garbage, but a rewrite of the blob
	// file keeps them, so it would repeat without end. After a rewrite that frees nothing, the tables must change first.
	var areRewritesPaused atomic.Bool
	listener := options.EventListener
	listener.BlobFileRewriteBegin = func(pebble.BlobFileRewriteInfo) { areRewritesPaused.Store(true) }
	listener.BlobFileRewriteEnd = func(info pebble.BlobFileRewriteInfo) {
		if info.Err != nil || info.Output.ValueSize < info.Input.ValueSize {
			areRewritesPaused.Store(false)
		}
	}
	listener.FlushEnd = func(pebble.FlushInfo) { areRewritesPaused.Store(false) }
	listener.CompactionEnd = func(pebble.CompactionInfo) { areRewritesPaused.Store(false) }
	options.Experimental.ValueSeparationPolicy = func() pebble.ValueSeparationPolicy {
		policy := pebble.ValueSeparationPolicy{Enabled: true, MinimumSize: 256, MaxBlobReferenceDepth: 1000, TargetGarbageRatio: 0.5}
		if areRewritesPaused.Load() {
			policy.TargetGarbageRatio = 1
		} else if isDiskLow() {
			policy.TargetGarbageRatio = 0.02
		}
		return policy
	}
}

type pebbleLogger struct{ logger *slog.Logger }

func (l pebbleLogger) Infof(format string, arguments ...any) {
	l.logger.Debug(fmt.Sprintf(format, arguments...))
}

func (l pebbleLogger) Errorf(format string, arguments ...any) {
	l.logger.Error(fmt.Sprintf(format, arguments...))
}

// Fatalf must not return, by Pebble's contract.
func (l pebbleLogger) Fatalf(format string, arguments ...any) {
	panic(fmt.Sprintf(format, arguments...))
}
