package rafthost

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"korvel.example/korvel/internal/cluster/archive/continuous"
	"korvel.example/korvel/internal/cluster/shard"
)

// From backupLagTicks of lag, the status reports the backup.
const backupLagTicks = 100

// backupSource implements continuous.Source.
type backupSource struct{ *replica }

// newBackupWriter returns nil for the placement shard, which a recovery creates anew.
func (r *replica) newBackupWriter(term uint64) *continuous.Writer {
	config := &r.host.config
	if config.NewBackupWriter == nil || r.id.Kind() == shard.KindPlacement {
		return nil
	}
	return config.NewBackupWriter(continuous.WriterConfig{
		Shard: r.id, Term: term, Source: backupSource{r}, Interval: archiveRefreshTicks * config.TickInterval, Logger: r.logger,
	})
}

// getBackedUpIndex returns the index after which the replicas should retain their entries for the backup. They do so
// within the limits that apply to an absent voter, so an outage of the archive cannot fill their disks.
func (l *leadership) getBackedUpIndex() uint64 {
	if l.backup == nil {
		return math.MaxUint64
	}
	return l.backup.GetLastIndex()
}

// explainBackupWait leaves a fence to the service, and an unconfirmed archive to explainArchiveWait.
func (r *replica) explainBackupWait() string {
	l := r.leadership.Load()
	if l == nil || l.backup == nil || l.backup.IsPaused() || l.backup.GetLag() < backupLagTicks*r.host.config.TickInterval {
		return ""
	}
	lag := l.backup.GetLag().Round(time.Second)
	if err := l.backup.GetFailure(); err != nil {
		return fmt.Sprintf("the backup is %s behind: %v", lag, err)
	}
	return fmt.Sprintf("the backup is %s behind; uploading a snapshot or the log", lag)
}

func (s backupSource) ReadEntries(after continuous.EntryID, maxBytes int) (continuous.Batch, error) {
	var entries []*raftpb.Entry
	var uncached []uncachedEntry
	var applied EntryID
	isMissing := false
	if err := s.host.runOnLoop(func() (err error) {
		applied, isMissing = s.applied, after.Index == 0 || after.Index > s.applied.Index || !s.log.hasEntry(EntryID(after))
		if !isMissing {
			entries, err = s.log.Entries(after.Index+1, applied.Index+1, uint64(maxBytes))
			uncached, _ = s.listUncachedEntries(&raftpb.Message{Entries: entries})
		}
		return err
	}); err != nil {
		return continuous.Batch{}, err
	} else if isMissing {
		return continuous.Batch{Last: continuous.EntryID(applied), IsComplete: true}, continuous.ErrEntryMissing
	} else if !s.host.loadEntries(uncached) {
		return continuous.Batch{}, errors.New("the write-ahead log was truncated during a read, or is unreadable")
	}
	batch := continuous.Batch{Last: after}
	for _, entry := range entries {
		data := entry.Data
		if entry.GetType() != raftpb.EntryNormal || bytes.HasPrefix(data, []byte(digestEntryHeader)) {
			data = nil
		}
		batch.Entries, batch.Last = append(batch.Entries, data), continuous.EntryID{Term: entry.GetTerm(), Index: entry.GetIndex()}
	}
	batch.IsComplete = batch.Last.Index == applied.Index
	return batch, nil
}

func (s backupSource) StreamRows(ctx context.Context, writePart func([]byte) error) (appliedIndex uint64, _ error) {
	state, err := s.streamState(ctx, writePart)
	return state.Applied.Index, err
}

func (s backupSource) IsFenced() bool {
	isFenced := true
	_ = s.View(func(reader shard.Reader) error { // A stopped replica counts as fenced.
		isFenced = shard.GetRollbackCause(reader) != ""
		return nil
	})
	return isFenced || !s.IsArchiveConfirmed()
}
