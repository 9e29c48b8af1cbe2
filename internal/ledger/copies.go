package ledger

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	"korvel.example/korvel/internal/ledger/ledgerpb"
	"korvel.example/korvel/internal/shard"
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
	slices.SortStableFunc(copies, func(a, b ledgerCopy) int { return cmp.Compare(b.head.Position, a.head.Position) })
	return Copies{id, startTime, copies}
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
func (c Copies) HasMajority() bool {
	voters, count := c.GetNewestHead().GetVoterNodeIds(), 0
	for _, voter := range voters {
		if slices.ContainsFunc(c.copies, func(c ledgerCopy) bool { return c.head.NodeId == voter }) {
			count++
		}
	}
	return 2*count > len(voters)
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

// PreferLongest is for a shard that has served after a rollback, so that positions no longer order its copies.
// It makes the copy with the highest entry the newest. It returns false unless that one also has the last entry
// of state and of each other copy of the same or a later incarnation: two histories cannot be merged.
func (c Copies) PreferLongest(ctx context.Context, state *ledgerpb.State) bool {
	slices.SortStableFunc(c.copies, func(a, b ledgerCopy) int { return cmp.Compare(b.head.LastIndex, a.head.LastIndex) })
	readEntry := func(source Source, index uint64) *ledgerpb.Entry {
		response, _ := source.ReadLedger(ctx, &ledgerpb.ReadRequest{ShardId: uint32(c.id), AfterIndex: index - 1})
		if entries := response.GetEntries(); len(entries) > 0 && entries[0].Index == index {
			return entries[0]
		}
		return nil
	}
	for _, other := range c.copies {
		index := other.head.LastIndex
		if index == 0 || korvelv1.GetIncarnation(other.head.Position) < korvelv1.GetIncarnation(state.Position) {
			continue
		}
		if entry := readEntry(other, index); entry == nil || !proto.Equal(entry, readEntry(c.copies[0], index)) {
			return false
		}
	}
	// A running node's copy is a prefix of the shard's own ledger.
	isOwnLongest := slices.ContainsFunc(c.copies, func(other ledgerCopy) bool {
		_, isNode := other.Source.(NodeSource)
		return isNode && other.head.LastIndex == c.copies[0].head.LastIndex
	})
	return isOwnLongest || state.LastIndex == 0 || len(c.copies) == 0 || readEntry(c.copies[0], state.LastIndex) != nil
}

// CheckContinuation returns nil if the copies continue the history in destination. The Head of destination serves
// as a receipt, so a cluster that has lost that history is fenced.
func (c Copies) CheckContinuation(ctx context.Context, router shard.Router, destination *Store) error {
	response, err := destination.ReadLedger(ctx, newHeadRequest(c.id))
	own, newest := response.GetHead(), c.GetNewestHead()
	if own.GetOriginUnixMs() == 0 || newest == nil || own.HistoryHash == newest.HistoryHash && own.Position <= newest.Position {
		return err
	}
	status, err := callCheck(ctx, router, c.id, buildReceipt(c.id, own))
	if status.GetRollbackCause() == string(shard.CauseLostHistory) {
		return errLostHistory
	}
	return err
}

// UpdateStore brings the copy in destination up to the newest Head, and dates it if that is of a majority.
func (c Copies) UpdateStore(ctx context.Context, destination *Store) error {
	newest := c.GetNewestHead().CloneVT()
	if newest == nil {
		return nil
	} else if c.HasMajority() {
		newest.CurrentUnixMs = c.startTime.UnixMilli()
	}
	response, err := destination.ReadLedger(ctx, newHeadRequest(c.id))
	for head := response.GetHead(); err == nil && head.LastIndex < newest.LastIndex; {
		request := &ledgerpb.AppendRequest{ShardId: uint32(c.id), AfterIndex: head.LastIndex}
		if request.Entries, err = c.ReadEntries(ctx, head.LastIndex); err != nil || len(request.Entries) == 0 {
			return cmp.Or(err, errors.New("no reachable node has the next entry"))
		}
		head, err = destination.AppendEntries(ctx, request)
	}
	if err == nil {
		_, err = destination.AppendEntries(ctx, &ledgerpb.AppendRequest{ShardId: uint32(c.id), Head: newest})
	}
	return err
}

// FollowSource appends each entry of the shard id as soon as source has it, until a call fails.
func (s *Store) FollowSource(ctx context.Context, id shard.ID, source Source) error {
	for ctx.Err() == nil {
		own, err := s.ReadLedger(ctx, newHeadRequest(id))
		if err != nil {
			return err
		}
		poll := &ledgerpb.ReadRequest{ShardId: uint32(id), AfterIndex: own.Head.LastIndex, IsLongPoll: true}
		response, err := source.ReadLedger(ctx, poll)
		entries := response.GetEntries()
		switch {
		case err != nil:
			return err
		case len(entries) == 0:
			continue
		case entries[0].PreviousIndex > poll.AfterIndex:
			return fmt.Errorf("the source lacks the entry after index %d", poll.AfterIndex)
		}
		request := &ledgerpb.AppendRequest{ShardId: poll.ShardId, AfterIndex: poll.AfterIndex, Entries: entries}
		if head := response.Head; entries[len(entries)-1].Index == head.LastIndex && head.Position >= head.LastIndex {
			request.Head = head
		}
		if _, err := s.AppendEntries(ctx, request); err != nil {
			return err
		}
	}
	return ctx.Err()
}
