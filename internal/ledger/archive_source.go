package ledger

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sort"

	"korvel.example/korvel/internal/archive"
	"korvel.example/korvel/internal/archive/archivepb"
	"korvel.example/korvel/internal/archive/objectstore"
	"korvel.example/korvel/internal/ledger/ledgerpb"
)

// archiveSource is the ledger of one head of a chain. It is not safe for concurrent use.
type archiveSource struct {
	chain archive.Reader
	head  *ledgerpb.Head
	// chunks has the chunks with entries that were read, newest first. next precedes them.
	chunks []entryChunk
	next   *archivepb.Link
}

type entryChunk struct {
	link       *archivepb.Link
	firstIndex uint64
}

// IncludeArchive adds the ledger in chain, unless another copy has its last entry: reading it takes one request for
// each chunk. Unlike FindCopies it fails if that source does, because the nodes' copies may all have been rolled back.
func (c Copies) IncludeArchive(ctx context.Context, chain archive.Reader) (Copies, error) {
	head, err := chain.ReadHead(ctx)
	if head.GetLedger().GetLastIndex() == 0 {
		return c, err
	}
	for _, found := range c.copies {
		if isIncluded, _ := found.hasLastEntry(ctx, c.id, head.Ledger); isIncluded {
			return c, nil
		}
	}
	source := &archiveSource{chain: chain, head: head.Ledger, next: head.LinkLastEntries()}
	c.copies = append(slices.Clone(c.copies), ledgerCopy{source, head.Ledger})
	slices.SortStableFunc(c.copies, func(a, b ledgerCopy) int { return compareHeads(b.head, a.head) })
	return c, nil
}

// String implements Source.
func (*archiveSource) String() string { return "the archive" }

// ReadLedger implements Source. Entries in chunks that have expired are absent, as in a node's copy.
func (s *archiveSource) ReadLedger(ctx context.Context, request *ledgerpb.ReadRequest) (*ledgerpb.ReadResponse, error) {
	response := &ledgerpb.ReadResponse{Head: s.head}
	if request.AfterIndex > s.head.LastIndex {
		return response, nil
	}
	err := s.followLinks(ctx, request.AfterIndex)
	if err != nil {
		return nil, err
	}
	position := sort.Search(len(s.chunks), func(index int) bool { return s.chunks[index].firstIndex <= request.AfterIndex })
	for position = min(position, len(s.chunks)-1); position >= 0 && len(response.Entries) == 0; position-- {
		chunk, err := s.chain.ReadLinkedChunk(ctx, s.chunks[position].link)
		if err != nil {
			return nil, err
		}
		for _, entry := range chunk.Entries {
			if entry.Index == request.AfterIndex {
				encoded, encodingErr := entry.MarshalVT()
				response.AfterDigest, err = computeEntryDigest(encoded), cmp.Or(err, encodingErr)
			} else if entry.Index > request.AfterIndex {
				response.Entries = append(response.Entries, entry)
			}
		}
		if err != nil {
			return nil, err
		}
	}
	return response, nil
}

// followLinks reads backwards until a chunk starts at or before index, or no earlier one exists.
func (s *archiveSource) followLinks(ctx context.Context, index uint64) error {
	for s.next != nil && (len(s.chunks) == 0 || s.chunks[len(s.chunks)-1].firstIndex > index) {
		chunk, err := s.chain.ReadLinkedChunk(ctx, s.next)
		if errors.Is(err, objectstore.ErrNotFound) && len(s.chunks) > 0 {
			s.next = nil
			return nil
		} else if err != nil {
			return fmt.Errorf("read the entries after %d: %w", index, err)
		}
		s.chunks, s.next = append(s.chunks, entryChunk{s.next, chunk.Entries[0].Index}), chunk.PreviousEntries
	}
	return nil
}
