package ledger

import (
	"context"

	"korvel.example/korvel/internal/cluster/ledger/ledgerpb"
	"korvel.example/korvel/internal/cluster/shard"
)

// The functions of this file return at once for a service that WrapFactory has not wrapped. A caller holds no lock,
// and no step of a lockout, a seal or a refresh calls them: the archive may be unavailable for any time.

// waitTimeout bounds the requests that accumulate while the archive is unavailable. Their callers repeat them.
const waitTimeout = nodeCallTimeout

// WaitForReplication returns once no restore can lose the entries that replica has applied. After waitTimeout it returns
// shard.ErrOutcomeUnknown.
func WaitForReplication(ctx context.Context, replica shard.Replica) error {
	return callArchival(ctx, replica, (*archival).waitForLastEntry)
}

// StartReplication stores the entries that replica has applied as soon as WaitForReplication does, but does not block.
func StartReplication(ctx context.Context, replica shard.Replica) {
	go func() { _ = WaitForReplication(ctx, replica) }() // The archive's writer continues after a timeout.
}

// WaitForCheckpoint returns once the archive would reveal the loss of any command that the shard has committed, even of one
// without an entry. It has the timeout of WaitForReplication.
func WaitForCheckpoint(ctx context.Context, replica shard.Replica) error {
	return callArchival(ctx, replica, func(current *archival, ctx context.Context) error {
		status, err := current.guard.executeTick(ctx, &ledgerpb.Tick{IsCheckpoint: true})
		if err != nil {
			return err
		}
		return current.waitForPosition(ctx, status.State.Position)
	})
}

func callArchival(ctx context.Context, replica shard.Replica, wait func(*archival, context.Context) error) error {
	guarded, isGuarded := replica.(*guardedReplica)
	if !isGuarded {
		return nil
	}
	current := guarded.guard.archival.Load()
	if current == nil {
		return errLeadershipEnded
	}
	ctx, cancel := context.WithTimeout(ctx, waitTimeout)
	defer cancel()
	return wait(current, ctx)
}
