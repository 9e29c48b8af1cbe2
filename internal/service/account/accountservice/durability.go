package accountservice

import (
	"context"

	"korvel.example/korvel/internal/cluster/ledger"
	"korvel.example/korvel/internal/cluster/shard"
	"korvel.example/korvel/internal/service/account/accountpb"
	"korvel.example/korvel/internal/service/servicepb"
)

// confirmDurability follows the seals of state. It records that the account's ledger has the revocations and late
// reports of state, and that the ledgers of groupShards would reveal the loss of a seal (P9).
// It fails only if ctx ends.
func (t revocationTask) confirmDurability(ctx context.Context, state *accountpb.Account, groupShards map[shard.ID]bool) error {
	groupShards[t.replica.ShardID()] = true
	successes := make(chan struct{}, len(groupShards))
	onSuccess := func() { successes <- struct{}{} }
	for id := range groupShards {
		if t.jobs != nil {
			t.jobs.checkpoints[id].addRequest(ctx, nil, func(bool) { onSuccess() })
			continue
		}
		go func() {
			if t.waitForCheckpoint(ctx, id) {
				onSuccess()
			}
		}()
	}
	for range groupShards {
		select {
		case <-successes:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	t.retryUntilSuccess(ctx, "record durability", func() error {
		return t.proposeStep(ctx, &accountpb.Command{
			Body:              &accountpb.Command_ConfirmDurability{ConfirmDurability: state.RevocationCount},
			DurableReportKeys: state.UnacknowledgedReportKeys,
		})
	})
	return ctx.Err()
}

// waitForCheckpoint waits for the ledger of a group shard or of this shard. It returns false if ctx ends first.
func (s *service) waitForCheckpoint(ctx context.Context, id shard.ID) bool {
	if id == s.replica.ShardID() {
		return s.retryUntilSuccess(ctx, "wait for the ledger", func() error {
			return ledger.WaitForReplicationInBackground(ctx, s.replica)
		})
	}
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
	return checkpoint.IsArchived
}
