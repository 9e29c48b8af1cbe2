package ledger

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sort"

	"korvel.example/korvel/internal/cluster/archive"
	"korvel.example/korvel/internal/cluster/archive/archivepb"
	"korvel.example/korvel/internal/cluster/archive/objectstore"
	"korvel.example/korvel/internal/cluster/ledger/ledgerpb"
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

// OpenArchivedCopy returns the ledger of chunk, the head of chain. Reading it takes one request for each chunk.
func OpenArchivedCopy(chain archive.Reader, chunk archive.Chunk) Copy {
	source := &archiveSource{chain: chain, head: chunk.GetLedger(), next: chunk.LinkLastEntries()}
	return Copy{source, source.head}
}

// String implements Source.
func (*archiveSource) String() string { return "The archive" }

// ReadLedger implements Source. The entries up to a chunk that is absent or damaged are absent, as expired ones
// are. If that leaves none, an entry with FollowsLoss stands for them.
func (s *archiveSource) ReadLedger(ctx context.Context, request *ledgerpb.ReadRequest) (*ledgerpb.ReadResponse, error) {
	response := &ledgerpb.ReadResponse{Head: s.head}
	if request.AfterIndex > s.head.LastIndex {
		return response, nil
	}
	err := s.followLinks(ctx, request.AfterIndex)
	if err != nil {
		return nil, err
	} else if last := s.head.LastIndex; len(s.chunks) == 0 && request.AfterIndex < last {
		response.Entries = []*ledgerpb.Entry{{Index: last, PreviousIndex: last - 1, FollowsLoss: true}}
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
		if errors.Is(err, objectstore.ErrNotFound) || errors.Is(err, objectstore.ErrCorrupted) {
			s.next = nil
			return nil
		} else if err != nil {
			return fmt.Errorf("read the entries after %d: %w", index, err)
		}
		s.chunks, s.next = append(s.chunks, entryChunk{s.next, chunk.Entries[0].Index}), chunk.PreviousEntries
	}
	return nil
}
