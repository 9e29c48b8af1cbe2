package ledger

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"korvel.example/korvel/internal/cluster/ledger/ledgerpb"
	"korvel.example/korvel/internal/cluster/shard"
)

var errOtherHistory = errors.New("the cluster's ledger does not continue the copy; " +
	"unless a restore is in progress, the directory is from another history, so use an empty one")

// CopyLedger brings the store's copy of the shard id up to date with nodes. If it returns nil, the copy has every entry
// that was acknowledged before the call. It returns the shard's voters if their history continues the copy.
func (s *Store) CopyLedger(ctx context.Context, router shard.Router, id shard.ID, nodes []Source) (voters []uint64, _ error) {
	// FollowSource may extend the copy at any time, so a Head that is read later could be ahead of the nodes' heads.
	own, err := s.ReadLedger(ctx, newHeadRequest(id))
	if err != nil {
		return nil, err
	}
	copies := FindCopies(ctx, id, nodes)
	if err := copies.prepareStore(ctx, router, s, own.Head); err != nil {
		return nil, err
	}
	if err = copies.UpdateStore(ctx, s); err == nil && !copies.HasMajority() {
		err = errors.New("a majority of the copies is unreachable")
	}
	return copies.GetNewestHead().GetVoterNodeIds(), err
}

// prepareStore returns nil once the newest copy continues the one in destination, whose Head is own. That Head serves as
// a receipt, so a cluster that has lost its history is fenced. If a resume has accepted the loss, the copy is archived.
func (c Copies) prepareStore(ctx context.Context, router shard.Router, destination *Store, own *ledgerpb.Head) error {
	newest := c.GetNewestHead()
	if newest == nil {
		return nil
	}
	if own.OriginUnixMs != 0 && (own.HistoryHash != newest.HistoryHash || own.Position > newest.Position) {
		status, err := callCheck(ctx, router, c.id, buildReceipt(c.id, own))
		if err != nil {
			return err
		} else if status.RollbackCause == string(shard.CauseLostHistory) {
			return errLostHistory
		}
	}
	switch isContinued, err := c.copies[0].hasLastEntry(ctx, c.id, own); {
	case err != nil:
		return err
	case isContinued && own.Position <= newest.Position:
		return nil
	case !isLaterIncarnation(newest.Position, own.Position) || !c.HasMajority():
		return errOtherHistory
	}
	_, err := destination.AppendEntries(ctx, newArchiveRequest(c.id, own))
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
	head := response.GetHead()
	for err == nil && head.LastIndex < newest.LastIndex {
		request := newAppendRequest(c.id, head)
		if request.Entries, err = c.ReadEntries(ctx, head.LastIndex); err != nil || len(request.Entries) == 0 {
			return cmp.Or(err, errors.New("no reachable node has the next entry"))
		}
		head, err = destination.AppendEntries(ctx, request)
	}
	if err == nil {
		request := newAppendRequest(c.id, head)
		request.Head = newest
		_, err = destination.AppendEntries(ctx, request)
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
		case response.AfterDigest != own.Head.LastDigest || !hasSameOrigin(response.Head, own.Head) ||
			isLaterIncarnation(own.Head.Position, response.Head.Position):
			return fmt.Errorf("%s does not continue the copy after index %d", source, poll.AfterIndex)
		}
		request := newAppendRequest(id, own.Head)
		request.Entries = entries
		if head := response.Head; entries[len(entries)-1].Index == head.LastIndex && head.Position >= head.LastIndex {
			request.Head = head
		}
		if _, err := s.AppendEntries(ctx, request); err != nil {
			return err
		}
	}
	return ctx.Err()
}
