package ledger

import (
	"context"
	"fmt"
	"time"

	"korvel.example/korvel/internal/cluster/archive/archivepb"
	"korvel.example/korvel/internal/cluster/ledger/ledgerpb"
	"korvel.example/korvel/internal/cluster/shard"
)

// GetArchiveRequests wakes the leader's archive writer.
func (g *guard) GetArchiveRequests() <-chan struct{} { return g.archiveRequests }

// FillChunk takes a chunk that describes what is archived, and adds what the shard has applied since. It fences a
// shard whose history lacks the archived one. A fenced shard archives nothing, so resume finds the chain unchanged.
func (g *guard) FillChunk(ctx context.Context, next *archivepb.Chunk, hasMissingChunks bool) (isExtended bool, err error) {
	current := g.archival.Load()
	if current == nil || current.ctx.Err() != nil {
		return false, nil
	}
	archived, relation, isFenced := next.Ledger, copyIsPrefix, false
	if archived == nil {
		archived = &ledgerpb.Head{}
	}
	err = g.replica.ViewSnapshot(func(reader shard.Reader) error {
		if isFenced = shard.GetRollbackCause(reader) != ""; isFenced {
			return nil
		}
		if relation = classifyCopy(reader, archived); relation == copyIsObsolete {
			archived, next.PreviousEntries, next.FormerLastIndex = &ledgerpb.Head{}, nil, 0
		} else if relation == copyIsPrefix && hasMissingChunks {
			next.FormerLastIndex = max(next.FormerLastIndex, archived.LastIndex)
			archived, next.PreviousEntries = &ledgerpb.Head{}, nil
		}
		if isExtended = relation != copyIsAhead && readState(reader).Position != archived.Position; isExtended {
			next.Ledger, next.Entries = readExtension(reader, archived)
		}
		return nil
	})
	if err != nil || isFenced {
		return false, err
	} else if relation == copyIsAhead {
		g.fenceShard(ctx, shard.CauseBehindLedger)
		return false, fmt.Errorf("the shard's history lacks position %d of the archive", archived.Position)
	}
	current.recordArchivedHead(archived)
	next.FollowsLoss = next.FollowsLoss && !isExtended
	return isExtended, nil
}

// ReportOtherOwner fences a shard whose chain belongs to another cluster, or to another recovery of this one.
func (g *guard) ReportOtherOwner(ctx context.Context, cause shard.RollbackCause) {
	if g.ExplainFence() == "" {
		g.fenceShard(ctx, cause)
	}
}

// readExtension returns the next entries after archived, and the head of a copy that has them too.
func readExtension(reader shard.Reader, archived *ledgerpb.Head) (*ledgerpb.Head, []*ledgerpb.Entry) {
	state, entries := readState(reader), readBatch(reader, archived.LastIndex)
	head := buildHead(state)
	if count := len(entries); count > 0 && entries[count-1].Index < state.LastIndex {
		head = archived.CloneVT()
		head.LastIndex = entries[count-1].Index
	}
	head.LastDigest, head.CurrentUnixMs = readEntryDigest(reader, head.LastIndex), time.Now().UnixMilli()
	return head, entries
}
