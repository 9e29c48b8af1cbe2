package ledger

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"korvel.example/korvel/internal/cluster/ledger/ledgerpb"
	"korvel.example/korvel/internal/cluster/shard"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

// Source holds copies of ledgers.
type Source interface {
	// String names the source for the operator.
	String() string
	// ReadLedger returns an empty Head for a shard of which the source has no copy.
	ReadLedger(context.Context, *ledgerpb.ReadRequest) (*ledgerpb.ReadResponse, error)
}

// Copies is the reachable copies of one shard's ledger.
type Copies struct {
	id shard.ID
	// startTime precedes the reads of the heads.
	startTime time.Time
	// copies is in descending order of position.
	copies []ledgerCopy
	// archivedHeads are those of the archive, whose entries are among the copies.
	archivedHeads []*ledgerpb.Head
}

type ledgerCopy struct {
	Source
	head *ledgerpb.Head
}

// FindCopies asks every source for the ledger of the shard id. It skips those that fail.
func FindCopies(ctx context.Context, id shard.ID, sources []Source) Copies {
	startTime := time.Now()
	copies := readHeads(ctx, newHeadRequest(id), sources)
	copies = slices.DeleteFunc(copies, func(c ledgerCopy) bool { return c.head.GetPosition() == 0 })
	slices.SortStableFunc(copies, func(a, b ledgerCopy) int { return compareHeads(b.head, a.head) })
	return Copies{id: id, startTime: startTime, copies: copies}
}

// ReportCurrentCopy resets the lag in the metrics of the reachable sources.
func ReportCurrentCopy(ctx context.Context, sources []Source) {
	request := newHeadRequest(0)
	request.ReportsCurrentCopy = true
	ctx, cancel := context.WithTimeout(ctx, comparisonTimeout)
	defer cancel()
	readHeads(ctx, request, sources)
}

func readHeads(ctx context.Context, request *ledgerpb.ReadRequest, sources []Source) []ledgerCopy {
	copies := make([]ledgerCopy, len(sources))
	var reads sync.WaitGroup
	for index, source := range sources {
		reads.Go(func() {
			if response, err := source.ReadLedger(ctx, request); err == nil {
				copies[index] = ledgerCopy{source, response.Head}
			}
		})
	}
	reads.Wait()
	return copies
}

// VisitHeads iterates over the copies.
func (c Copies) VisitHeads(yield func(Source, *ledgerpb.Head) bool) {
	for _, found := range c.copies {
		if !yield(found.Source, found.head) {
			return
		}
	}
}

// GetNewestHead returns nil if there is no copy.
func (c Copies) GetNewestHead() *ledgerpb.Head {
	if len(c.copies) == 0 {
		return nil
	}
	return c.copies[0].head
}

// HasMajority reports whether the copies include those of a majority of the shard's last known voters.
// One of them then has every acknowledged entry.
func (c Copies) HasMajority() bool { return c.checkMajority(c.GetNewestHead().GetPosition()) == nil }

// checkMajority is HasMajority for the copies in the incarnation of position. A replaced machine has the node ID of
// its successor, but another replica ID.
func (c Copies) checkMajority(position uint64) error {
	var heads []*ledgerpb.Head
	for _, found := range c.copies {
		if isSameIncarnation(found.head.Position, position) {
			heads = append(heads, found.head)
		}
	}
	incarnation := korvelv1.GetIncarnation(position)
	if len(heads) == 0 {
		return fmt.Errorf("no copy of incarnation %d was found", incarnation)
	}
	latest := slices.MaxFunc(heads, func(a, b *ledgerpb.Head) int { return cmp.Compare(a.MembershipVersion, b.MembershipVersion) })
	if len(latest.VoterNodeIds) == 0 {
		return fmt.Errorf("no node's copy of incarnation %d was found", incarnation)
	}
	count := 0
	for _, voter := range latest.VoterNodeIds {
		if slices.ContainsFunc(heads, func(head *ledgerpb.Head) bool {
			return head.NodeId == voter && (len(latest.VoterReplicaIds) == 0 || slices.Contains(latest.VoterReplicaIds, head.ReplicaId))
		}) {
			count++
		}
	}
	if 2*count <= len(latest.VoterNodeIds) {
		return fmt.Errorf("a majority of the copies on nodes %v was not found for incarnation %d", latest.VoterNodeIds, incarnation)
	}
	return nil
}

// ReadEntries returns some of the entries after afterIndex, from the newest copy that has the next one.
// If none has, they are the oldest later entries of any copy.
func (c Copies) ReadEntries(ctx context.Context, afterIndex uint64) (entries []*ledgerpb.Entry, err error) {
	for _, source := range c.copies {
		response, readErr := source.ReadLedger(ctx, &ledgerpb.ReadRequest{ShardId: uint32(c.id), AfterIndex: afterIndex})
		switch found := response.GetEntries(); {
		case readErr != nil || len(found) == 0:
			err = errors.Join(err, readErr)
		case found[0].PreviousIndex <= afterIndex:
			return found, nil
		case entries == nil || found[0].Index < entries[0].Index:
			entries = found
		}
	}
	return entries, err
}
