package archive

import (
	"context"
	"errors"

	"korvel.example/korvel/internal/cluster/archive/archivepb"
	"korvel.example/korvel/internal/cluster/archive/objectstore"
)

// Writer extends a chain for one leader. It is not safe for concurrent use.
//
// The caller calls Refresh first, at intervals, and after each error. In between it may call Append with a successor
// of GetHead.
type Writer struct {
	chain Chain
	head  Chunk
	// listedNumber is the head's number at the last Refresh, or 0.
	listedNumber     uint64
	hasMissingChunks bool
}

// NewWriter does no I/O.
func (c Chain) NewWriter() *Writer { return &Writer{chain: c} }

// GetHead returns the last chunk that the writer knows.
func (w *Writer) GetHead() Chunk { return w.head }

// HasMissingChunks reports whether the chain has lost entries. It is true until a chunk without PreviousEntries starts
// the ledger again, which only a shard that has all archived entries may write.
func (w *Writer) HasMissingChunks() bool { return w.hasMissingChunks }

// Refresh finds the head. It also checks that the chunks since the previous call still exist: a chunk that is created
// in a bucket that has just been emptied would hide the loss of its predecessors.
func (w *Writer) Refresh(ctx context.Context) error {
	known := w.head.GetNumber()
	count := int(min(known+1-max(w.listedNumber, 1), objectstore.MaxListedKeys))
	numbers, err := w.chain.listNumbers(ctx, max(count, 1))
	if err != nil {
		return err
	}
	if len(numbers) == 0 {
		*w = Writer{chain: w.chain}
		return nil
	}
	hasGap := len(numbers) < count || numbers[0]-numbers[len(numbers)-1] >= uint64(len(numbers))
	if numbers[0] != known {
		if err := w.adoptHead(ctx, numbers[0]); err != nil {
			return err
		}
	} else if hasGap {
		w.hasMissingChunks = true
	}
	w.listedNumber = numbers[0]
	return nil
}

// adoptHead also checks the last chunk with entries.
func (w *Writer) adoptHead(ctx context.Context, number uint64) error {
	head, err := w.chain.readChunk(ctx, number)
	if link := head.GetPreviousEntries(); link != nil {
		_, err = w.chain.ReadLinkedChunk(ctx, link)
		if errors.Is(err, objectstore.ErrNotFound) || errors.Is(err, objectstore.ErrCorrupted) {
			w.hasMissingChunks, err = true, nil
		}
	}
	if err == nil {
		w.head = head
	}
	return err
}

// Append makes next the head.
func (w *Writer) Append(ctx context.Context, next *archivepb.Chunk) error {
	head, err := w.chain.AppendChunk(ctx, next)
	if err == nil {
		w.head, w.hasMissingChunks = head, w.hasMissingChunks && next.PreviousEntries != nil
	}
	return err
}
