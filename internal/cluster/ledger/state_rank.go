package ledger

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"

	"korvel.example/korvel/internal/cluster/ledger/ledgerpb"
	"korvel.example/korvel/internal/cluster/shard"
	"korvel.example/korvel/internal/cluster/traffic"
)

// ledgerTail is the head of a node's copy and its last entry, which is nil if it has none.
type ledgerTail struct {
	head      *ledgerpb.Head
	lastEntry *ledgerpb.Entry
}

// readTail returns nil after a failure.
func (g *guard) readTail(ctx context.Context, node shard.NodeID) *ledgerTail {
	ctx, cancel := context.WithTimeout(traffic.WithClass(ctx, traffic.Control), 2*comparisonTimeout)
	defer cancel()
	source, id := NodeSource{g.router, node}, g.replica.ShardID()
	response, err := source.ReadLedger(ctx, newHeadRequest(id))
	if lastIndex := response.GetHead().GetLastIndex(); lastIndex > 0 {
		response, err = source.ReadLedger(ctx, &ledgerpb.ReadRequest{ShardId: uint32(id), AfterIndex: lastIndex - 1})
	}
	if err != nil {
		return nil
	}
	tail := &ledgerTail{head: response.Head}
	if len(response.Entries) > 0 {
		tail.lastEntry = response.Entries[0]
	}
	return tail
}

// RankState implements shard.StateRanker. The newest copy of the ledger is that of the last leader that served.
func (g *guard) RankState(ctx context.Context, voters []shard.NodeID) (rank shard.StateRank, _ error) {
	tails := make([]*ledgerTail, len(voters))
	var calls sync.WaitGroup
	for index, voter := range voters {
		calls.Go(func() { tails[index] = g.readTail(ctx, voter) })
	}
	calls.Wait()
	tails = slices.DeleteFunc(tails, func(tail *ledgerTail) bool { return tail == nil })
	if 2*len(tails) <= len(voters) {
		return 0, fmt.Errorf("only %d of nodes %v have supplied their ledger", len(tails), voters)
	}
	newest := slices.MaxFunc(tails, func(a, b *ledgerTail) int { return cmp.Compare(a.head.GetPosition(), b.head.GetPosition()) })
	err := g.replica.View(func(reader shard.Reader) error {
		rank = newest.rankState(reader)
		return nil
	})
	return rank, err
}

func (t *ledgerTail) rankState(reader shard.Reader) shard.StateRank {
	if t.head.GetPosition() > readState(reader).Position {
		return shard.RankRolledBack
	}
	own := &ledgerpb.Entry{}
	value, _ := reader.Get(buildEntryKey(t.lastEntry.GetIndex()))
	requireCoded(own.UnmarshalVT(value))
	if !bytes.Equal(own.Command, t.lastEntry.GetCommand()) {
		return shard.RankDivergent
	}
	return shard.RankCurrent
}
