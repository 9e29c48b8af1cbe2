package archive_test

import (
	"context"
	"errors"
	"slices"
	"testing"

	"korvel.example/korvel/internal/cluster/archive"
	"korvel.example/korvel/internal/cluster/archive/archivepb"
	"korvel.example/korvel/internal/cluster/archive/archivetest"
	"korvel.example/korvel/internal/cluster/archive/objectstore"
	"korvel.example/korvel/internal/cluster/ledger/ledgerpb"
	"korvel.example/korvel/internal/cluster/shard"
)

var testShard = shard.NewID(shard.KindAccount, 0)

func requireNoError(t *testing.T, errs ...error) {
	t.Helper()
	if err := errors.Join(errs...); err != nil {
		t.Fatal(err)
	}
}

func startWriter(t *testing.T, store *archivetest.Store) *archive.Writer {
	writer := store.Open().OpenChain(1, testShard).NewWriter()
	requireNoError(t, writer.Refresh(t.Context()))
	return writer
}

// appendEntry writes a chunk with one ledger entry.
func appendEntry(t *testing.T, writer *archive.Writer, index uint64) error {
	next := writer.GetHead().NewSuccessor()
	next.Entries, next.Ledger = []*ledgerpb.Entry{{Index: index}}, &ledgerpb.Head{Position: index, LastIndex: index}
	return writer.Append(t.Context(), next)
}

// listChunkKeys returns the newest chunk first.
func listChunkKeys(t *testing.T, store *archivetest.Store) []string {
	keys, err := store.List(t.Context(), "0000000000000000/", "", objectstore.MaxListedKeys)
	requireNoError(t, err)
	return keys
}

func corruptObject(t *testing.T, store *archivetest.Store, key string) {
	data, err := store.Get(t.Context(), key)
	requireNoError(t, store.Delete(t.Context(), key))
	requireNoError(t, err, store.PutIfAbsent(t.Context(), key, data[:len(data)-1]))
}

func TestHeadIsFoundAcrossDirectories(t *testing.T) {
	store := archivetest.NewStore()
	writer, chain := startWriter(t, store), store.Open().OpenChain(1, testShard)
	for index := uint64(1); index <= 260; index++ {
		requireNoError(t, appendEntry(t, writer, index))
		if head, err := chain.ReadHead(t.Context()); err != nil || head.Number != index {
			t.Fatalf("the head is %v with error %v, expected number %d", head.Chunk, err, index)
		}
	}
	requireNoError(t, writer.Refresh(t.Context()))
	other, err := store.Open().OpenPrivateChain(2, testShard).ReadHead(t.Context())
	if writer.HasMissingChunks() || err != nil || other.GetNumber() != 0 {
		t.Errorf("HasMissingChunks is %t, and another cluster has head %v with error %v", writer.HasMissingChunks(), other.Chunk, err)
	}
}

func TestOnlyOneOfTwoWritersExtendsTheHead(t *testing.T) {
	store := archivetest.NewStore()
	first, second := startWriter(t, store), startWriter(t, store)
	requireNoError(t, appendEntry(t, first, 1))
	if err := appendEntry(t, second, 2); !errors.Is(err, archive.ErrConflict) {
		t.Fatalf("the second writer returned %v, expected ErrConflict", err)
	}
	requireNoError(t, second.Refresh(t.Context()))
	if actual := second.GetHead().Ledger.LastIndex; actual != 1 {
		t.Errorf("the head has entry %d, expected 1", actual)
	}
}

func TestStartChunkRaisesTheTermAndKeepsTheHistory(t *testing.T) {
	store := archivetest.NewStore()
	writer, chain := startWriter(t, store), store.Open().OpenChain(1, testShard)
	requireNoError(t, appendEntry(t, writer, 1))
	first, err := chain.AppendChunk(t.Context(), writer.GetHead().NewStartChunk(3<<32+7, map[uint64]uint64{1: 5, 2: 5}))
	requireNoError(t, err)
	second, err := chain.AppendChunk(t.Context(), first.NewStartChunk(9, map[uint64]uint64{2: 4}))
	requireNoError(t, err)
	if first.Term != 4<<32 || second.Term != 5<<32 || second.Epochs[1] != 5 || second.Epochs[2] != 5 ||
		second.Ledger.LastIndex != 1 || second.PreviousEntries.Number != 1 {
		t.Errorf("the start chunks are %v and %v", first.Chunk, second.Chunk)
	}
	if err := appendEntry(t, writer, 2); !errors.Is(err, archive.ErrConflict) {
		t.Errorf("the deposed writer returned %v, expected ErrConflict", err)
	}
}

func TestWriterContinuesAfterAnUnknownOutcome(t *testing.T) {
	store := archivetest.NewStore()
	writer := startWriter(t, store)
	requireNoError(t, appendEntry(t, writer, 1))
	store.FailsAfterWrite.Store(true)
	if err := appendEntry(t, writer, 2); err == nil || errors.Is(err, archive.ErrConflict) {
		t.Fatalf("the write returned %v, expected an unknown outcome", err)
	}
	store.IsUnavailable.Store(false)
	requireNoError(t, writer.Refresh(t.Context()))
	if next := writer.GetHead().NewSuccessor(); next.Number != 3 || next.Ledger.GetLastIndex() != 2 || next.PreviousEntries.GetNumber() != 2 {
		t.Errorf("the next chunk is %v, expected number 3 after entry 2", next)
	}
}

func TestWriterNoticesLostChunks(t *testing.T) {
	for name, damageArchive := range map[string]func(*testing.T, *archivetest.Store, *archive.Writer) *archive.Writer{
		"emptied before a refresh": func(_ *testing.T, store *archivetest.Store, writer *archive.Writer) *archive.Writer {
			store.Objects.Store(&objectstore.Memory{})
			return writer
		},
		"emptied before a write": func(t *testing.T, store *archivetest.Store, writer *archive.Writer) *archive.Writer {
			store.Objects.Store(&objectstore.Memory{})
			requireNoError(t, appendEntry(t, writer, 2))
			return writer
		},
		"truncated before a failover": func(t *testing.T, store *archivetest.Store, _ *archive.Writer) *archive.Writer {
			corruptObject(t, store, listChunkKeys(t, store)[1])
			return startWriter(t, store)
		},
	} {
		t.Run(name, func(t *testing.T) {
			store := archivetest.NewStore()
			writer := startWriter(t, store)
			requireNoError(t, appendEntry(t, writer, 1), writer.Append(t.Context(), writer.GetHead().NewSuccessor()), writer.Refresh(t.Context()))
			writer = damageArchive(t, store, writer)
			requireNoError(t, writer.Refresh(t.Context()))
			requireNoError(t, writer.Append(t.Context(), writer.GetHead().NewSuccessor()))
			if head := writer.GetHead(); head.Ledger != nil && !writer.HasMissingChunks() {
				t.Errorf("the head is %v, expected an empty ledger or missing chunks", head.Chunk)
			}
		})
	}
}

func TestDamagedOrReplacedChunkIsAnError(t *testing.T) {
	store := archivetest.NewStore()
	writer, chain := startWriter(t, store), store.Open().OpenChain(1, testShard)
	requireNoError(t, appendEntry(t, writer, 1))
	if _, err := chain.ReadLinkedChunk(t.Context(), &archivepb.Link{Number: 1}); !errors.Is(err, objectstore.ErrCorrupted) {
		t.Errorf("a link with another hash returned %v, expected ErrCorrupted", err)
	}
	corruptObject(t, store, listChunkKeys(t, store)[0])
	if _, err := chain.ReadHead(t.Context()); !errors.Is(err, objectstore.ErrCorrupted) {
		t.Errorf("ReadHead returned %v, expected ErrCorrupted", err)
	}
}

// overwritingBackend ignores the condition of a write.
type overwritingBackend struct{ objectstore.Memory }

func (b *overwritingBackend) PutIfAbsent(ctx context.Context, key string, data []byte) error {
	_ = b.Delete(ctx, key)
	return b.Memory.PutIfAbsent(ctx, key, data)
}

func TestStoreWithoutConditionalWritesGetsNoChunk(t *testing.T) {
	store, err := objectstore.New(&overwritingBackend{}, make([]byte, 32))
	requireNoError(t, err)
	if err := appendEntry(t, archive.New(store, 0).OpenChain(1, testShard).NewWriter(), 1); !errors.Is(err, objectstore.ErrUnconditional) {
		t.Errorf("the write returned %v, expected ErrUnconditional", err)
	}
}

func TestRecoveryChunkChangesTheOwner(t *testing.T) {
	store := archivetest.NewStore()
	writer := startWriter(t, store)
	requireNoError(t, appendEntry(t, writer, 1))
	head := writer.GetHead()
	for _, clusterID := range []uint64{2, 3, 1} {
		chain := store.Open().OpenChain(clusterID, testShard)
		if !chain.HasOtherOwner(head, 0) {
			t.Fatalf("cluster %d owns the chunk %v", clusterID, head.Chunk)
		}
		var err error
		head, err = chain.AppendChunk(t.Context(), chain.NewRecoveryChunk(head, 0, 0))
		if requireNoError(t, err); chain.HasOtherOwner(head, 0) || !chain.HasOtherOwner(head, 1) {
			t.Fatalf("the chunk is %v, expected only recovery 0 of cluster %d to own it", head.Chunk, clusterID)
		}
	}
	if owners := head.ListOwners(); !slices.Equal(owners, []uint64{1, 3, 2}) || head.Ledger.LastIndex != 1 {
		t.Errorf("the head is %v, expected the owners 1, 3 and 2, and the ledger", head.Chunk)
	}
}

func TestRecoveryReadsPastADamagedHead(t *testing.T) {
	store := archivetest.NewStore()
	writer, chain := startWriter(t, store), store.Open().OpenChain(1, testShard)
	requireNoError(t, appendEntry(t, writer, 1), appendEntry(t, writer, 2))
	start, err := chain.AppendChunk(t.Context(), writer.GetHead().NewStartChunk(0, nil))
	requireNoError(t, err)
	for damagedCount, expectedIndex := range []uint64{2, 2, 1, 0} {
		if damagedCount > 0 {
			corruptObject(t, store, listChunkKeys(t, store)[damagedCount-1])
		}
		head, err := chain.ReadHeadForRecovery(t.Context())
		requireNoError(t, err)
		if head.Number != 3 || head.FollowsLoss != (damagedCount > 0) || head.Ledger.GetLastIndex() != expectedIndex || head.Term < start.Term {
			t.Errorf("with %d damaged chunks the head is %v, expected entry %d", damagedCount, head.Chunk, expectedIndex)
		}
	}
}
