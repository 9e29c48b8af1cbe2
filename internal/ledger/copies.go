package ledger

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"

	"korvel.example/korvel/internal/ledger/ledgerpb"
	"korvel.example/korvel/internal/shard"
)

// Source holds copies of ledgers.
type Source interface {
	// ReadLedger returns an empty Head for a shard of which the source has no copy.
	ReadLedger(context.Context, *ledgerpb.ReadRequest) (*ledgerpb.ReadResponse, error)
}

// Copies is the reachable copies of one shard's ledger.
type Copies struct {
	id shard.ID
	// copies is in descending order of position.
	copies []ledgerCopy
}

type ledgerCopy struct {
	Source
	head *ledgerpb.Head
}

// FindCopies asks every source for the ledger of the shard id. It skips those that fail.
func FindCopies(ctx context.Context, id shard.ID, sources []Source) Copies {
	copies := make([]ledgerCopy, len(sources))
	var reads sync.WaitGroup
	for index, source := range sources {
		reads.Go(func() {
			if response, err := source.ReadLedger(ctx, newHeadRequest(id)); err == nil {
				copies[index] = ledgerCopy{source, response.Head}
			}
		})
	}
	reads.Wait()
	copies = slices.DeleteFunc(copies, func(c ledgerCopy) bool { return c.head.GetPosition() == 0 })
	slices.SortStableFunc(copies, func(a, b ledgerCopy) int { return cmp.Compare(b.head.Position, a.head.Position) })
	return Copies{id, copies}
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

// UpdateStore brings the copy in destination up to the newest Head.
func (c Copies) UpdateStore(ctx context.Context, destination *Store) error {
	response, err := destination.ReadLedger(ctx, newHeadRequest(c.id))
	for head, newest := response.GetHead(), c.GetNewestHead(); err == nil && head.Position < newest.GetPosition(); {
		request := &ledgerpb.AppendRequest{ShardId: uint32(c.id), AfterIndex: head.LastIndex}
		if head.LastIndex >= newest.LastIndex {
			request.Head = newest
		} else if request.Entries, err = c.ReadEntries(ctx, head.LastIndex); err != nil || len(request.Entries) == 0 {
			return cmp.Or(err, errors.New("no reachable node has the next entry"))
		}
		head, err = destination.AppendEntries(ctx, request)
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
