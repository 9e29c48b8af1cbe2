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
	ctx, cancel := context.WithTimeout(ctx, waitTimeout)
	defer cancel()
	return WaitForReplicationInBackground(ctx, replica)
}

// StartReplication stores the entries that replica has applied as soon as WaitForReplication does, but does not block.
func StartReplication(ctx context.Context, replica shard.Replica) {
	go func() { _ = WaitForReplication(ctx, replica) }() // The archive's writer continues after a timeout.
}

// WaitForReplicationInBackground is WaitForReplication without the timeout, for a task that nobody repeats. A repetition
// would wait for later entries, so on a busy shard with a slow archive none would succeed.
func WaitForReplicationInBackground(ctx context.Context, replica shard.Replica) error {
	return callArchival(ctx, replica, (*archival).waitForLastEntry)
}

// AdvanceCheckpoint is called with position 0, and then with its own result until isArchived. The archive would then
// reveal the loss of any command that the shard had committed before the first call, even of one without an entry.
// Each call has the timeout of WaitForReplication, and a repeated one waits for the same position.
func AdvanceCheckpoint(ctx context.Context, replica shard.Replica, position uint64) (_ uint64, isArchived bool, _ error) {
	ctx, cancel := context.WithTimeout(ctx, waitTimeout)
	defer cancel()
	isNew := false
	err := callArchival(ctx, replica, func(current *archival, ctx context.Context) error {
		status, err := current.guard.readStatus()
		if err != nil {
			return errLeadershipEnded
		} else if isNew = position == 0 || position > status.State.Position; !isNew {
			return current.waitForPosition(ctx, position)
		}
		status, err = current.guard.executeTick(ctx, &ledgerpb.Tick{IsCheckpoint: true})
		position = status.GetState().GetPosition()
		sendSignal(current.guard.archiveRequests)
		return err
	})
	return position, err == nil && !isNew, err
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
	return wait(current, ctx)
}
