package accountservice

import (
	"context"
	"sync"

	"korvel.example/korvel/internal/cluster/ledger"
	"korvel.example/korvel/internal/cluster/shard"
	"korvel.example/korvel/internal/service/account/accountpb"
	"korvel.example/korvel/internal/service/servicepb"
)

// confirmDurability follows the seals of revocationCount. It records that the account's ledger has the revocation, and
// that the ledgers of groupShards would reveal the loss of a seal (P9). It fails only if ctx ends.
func (s sealer) confirmDurability(ctx context.Context, revocationCount uint64, groupShards map[shard.ID]bool) error {
	var calls sync.WaitGroup
	for id := range groupShards {
		calls.Go(func() { s.waitForCheckpoint(ctx, id) })
	}
	s.retryUntilSuccess(ctx, "wait for the ledger", func() error { return ledger.WaitForReplicationInBackground(ctx, s.replica) })
	calls.Wait()
	if ctx.Err() == nil {
		s.retryUntilSuccess(ctx, "record durability", func() error {
			body := &accountpb.Command_ConfirmDurability{ConfirmDurability: revocationCount}
			_, err := s.proposeCommand(ctx, &accountpb.Command{Caller: &servicepb.Caller{User: s.user}, Body: body})
			return err
		})
	}
	return ctx.Err()
}

// waitForCheckpoint returns early only if ctx ends.
func (s sealer) waitForCheckpoint(ctx context.Context, id shard.ID) {
	checkpoint := &servicepb.LedgerCheckpoint{}
	for !checkpoint.IsArchived && ctx.Err() == nil {
		s.retryUntilSuccess(ctx, "wait for a group shard's ledger", func() error {
			reply, err := servicepb.Checkpoint.Call(ctx, s.router, id, checkpoint)
			if err == nil {
				checkpoint = reply
			}
			return err
		})
	}
}
