package ledger

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"korvel.example/korvel/internal/cluster/archive"
	"korvel.example/korvel/internal/cluster/archive/archivetest"
	"korvel.example/korvel/internal/cluster/archive/objectstore"
	"korvel.example/korvel/internal/cluster/ledger/ledgerpb"
	"korvel.example/korvel/internal/cluster/shard"
)

// archivingGuard runs the archive writer that package rafthost gives a leader.
type archivingGuard struct {
	*guard
	store *archivetest.Store
}

func (g archivingGuard) RunLeader(ctx context.Context) {
	var tasks sync.WaitGroup
	defer tasks.Wait()
	tasks.Go(func() { g.guard.RunLeader(ctx) })
	for writer := g.store.Open().OpenChain(1, testShard).NewWriter(); shard.SleepContext(ctx, time.Millisecond); {
		if writer.Refresh(ctx) != nil {
			continue
		}
		next := writer.GetHead().NewSuccessor()
		if isExtended, _ := g.FillChunk(ctx, next, writer.HasMissingChunks()); isExtended {
			_ = writer.Append(ctx, next) // The next round repeats it.
		}
	}
}

func (f fixture) openChain() archive.Chain { return f.archive.Open().OpenChain(1, testShard) }

// readArchivedCommands returns the first bytes of each command, and whether an earlier entry is missing.
func (f fixture) readArchivedCommands() (commands []string, hasMissingEntries bool) {
	head, err := f.openChain().ReadHead(f.Context())
	requireNoError(f.T, err)
	var previousIndex uint64
	if source := OpenArchivedCopy(f.openChain(), head); source.Head != nil {
		requireNoError(f.T, source.visitEntries(f.Context(), testShard, 0, func(entry *ledgerpb.Entry) error {
			hasMissingEntries, previousIndex = hasMissingEntries || entry.PreviousIndex != previousIndex, entry.Index
			commands = append(commands, string(entry.Command[len("replay "):][:1]))
			return nil
		}))
	}
	return commands, hasMissingEntries
}

func TestEntryIsAcknowledgedOnlyOnceItIsArchived(t *testing.T) {
	f := newFixture(t)
	f.startNode(1)
	f.startNode(2)
	requireNoError(t, f.submitEntry(t.Context(), "a"))
	f.archive.IsUnavailable.Store(true)
	ctx, cancel := context.WithTimeout(t.Context(), 300*time.Millisecond)
	defer cancel()
	if err := f.submitEntry(ctx, "b"); !errors.Is(err, context.DeadlineExceeded) {
		t.Fatalf("without the archive the error is %v, expected a timeout", err)
	}
	f.archive.IsUnavailable.Store(false)
	requireNoError(t, f.submitEntry(t.Context(), "c"))
	if actual, hasMissingEntries := f.readArchivedCommands(); !slices.Equal(actual, []string{"a", "b", "c"}) || hasMissingEntries {
		t.Errorf("the archive has %q, expected a, b and c", actual)
	}
}

func TestEmptiedArchiveIsFilledInBatches(t *testing.T) {
	f := newFixture(t)
	f.startNode(1)
	f.startNode(2)
	var expected []string
	for index := range 5 {
		expected = append(expected, fmt.Sprint(index))
		requireNoError(t, f.submitEntry(t.Context(), strings.Repeat(expected[index], maxBatchBytes/2)))
	}
	f.archive.Objects.Store(&objectstore.Memory{})
	f.waitUntil("the archive has all entries again", func() bool {
		actual, hasMissingEntries := f.readArchivedCommands()
		return slices.Equal(actual, expected) && !hasMissingEntries
	})
}

func TestShardIsFencedByAnArchiveOfAnotherHistory(t *testing.T) {
	f := newFixture(t)
	f.startNode(1)
	f.startNode(2)
	requireNoError(t, f.submitEntry(t.Context(), "a"))
	f.waitUntil("another writer has extended the chain", func() bool {
		writer := f.openChain().NewWriter()
		requireNoError(t, writer.Refresh(t.Context()))
		next := writer.GetHead().NewSuccessor()
		next.Ledger = next.Ledger.CloneVT()
		next.Ledger.HistoryHash++
		return writer.Append(t.Context(), next) == nil
	})
	f.waitUntil("the shard is fenced", func() bool { return f.readStatus().RollbackCause == string(shard.CauseBehindLedger) })
}
