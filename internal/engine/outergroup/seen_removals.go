package outergroup

import (
	"context"
	"errors"
	"maps"

	"korvel.example/korvel/internal/engine/failure"
	"korvel.example/korvel/internal/engine/groupclient"
	"korvel.example/korvel/internal/engine/groupstate"
	"korvel.example/korvel/internal/engine/session"
	"korvel.example/korvel/internal/platform/backoff"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

// The service repeats lost removals from its ledgers. In case the operator has trusted one that lacks a
// removal, a device also remembers those that it has seen, and repeats them before it sends (P9).

// repeatLostRemovals does nothing unless cursor has passed a restore since its last success.
func (g *Group) repeatLostRemovals(ctx context.Context, cursor uint64) error {
	if !g.GetView().NeedsRemovalCheck(cursor) {
		return nil
	} else if err := g.pool.writer.Flush(ctx); err != nil {
		return err
	}
	seen, err := g.ReadSeenRemovals()
	maps.DeleteFunc(seen, func(_ string, sequence uint64) bool { return !groupstate.IsLaterIncarnation(cursor, sequence) })
	for _, request := range groupclient.BuildRemovalQueries(seen) {
		err = errors.Join(err, g.removeRemainingUsers(ctx, request))
	}
	if err == nil {
		g.HandleEvent(groupstate.RemovalsRepeated{Cursor: cursor})
	}
	return err
}

func (g *Group) removeRemainingUsers(ctx context.Context, request *korvelv1.LeaseRepairRequest) error {
	for attemptCount := 0; ; attemptCount++ {
		response, err := g.callLeaseRepair(ctx, request)
		if errors.Is(err, failure.ErrNotMember) {
			return nil
		} else if len(response.GetRemovedUsers()) == 0 {
			return err
		}
		// With ErrNotMember, another device has removed one of them first.
		if _, err := g.Commit(ctx, Change{Remove: response.RemovedUsers}); !errors.Is(err, failure.ErrNotMember) {
			return err
		} else if err := backoff.Sleep(ctx, backoff.ComputeDelay(attemptCount, session.MaxConflictDelay)); err != nil {
			return err
		}
	}
}
