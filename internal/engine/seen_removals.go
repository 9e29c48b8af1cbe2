package engine

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"unicode/utf8"

	"korvel.example/korvel/internal/engine/failure"
	"korvel.example/korvel/internal/engine/groupstate"
	"korvel.example/korvel/internal/engine/session"
	"korvel.example/korvel/internal/platform/backoff"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

// The service repeats lost removals from its ledgers. In case the operator has trusted one that lacks a
// removal, a device also remembers those that it has seen, and repeats them before it sends (P9).

const (
	// maxRemovalQueryNameBytes keeps a request below the gateway's limit of 64 KiB.
	maxRemovalQueryNameBytes = 32 << 10
	maxTransferredRemovals   = 16384
)

// repeatLostRemovals does nothing unless cursor has passed a restore since its last success.
func (g *group) repeatLostRemovals(ctx context.Context, cursor uint64) error {
	if !g.GetView().NeedsRemovalCheck(cursor) {
		return nil
	} else if err := g.device.writer.Flush(ctx); err != nil {
		return err
	}
	seen, err := g.ReadSeenRemovals()
	maps.DeleteFunc(seen, func(_ string, sequence uint64) bool { return !groupstate.IsLaterIncarnation(cursor, sequence) })
	for _, request := range buildRemovalQueries(seen) {
		err = errors.Join(err, g.removeRemainingUsers(ctx, request))
	}
	if err == nil {
		g.HandleEvent(groupstate.RemovalsRepeated{Cursor: cursor})
	}
	return err
}

func buildRemovalQueries(seen map[string]uint64) (requests []*korvelv1.LeaseRepairRequest) {
	var batch map[string]uint64
	nameBytes := 0
	for user, sequence := range seen {
		if batch == nil || len(batch) == korvelv1.MaxSeenRemovals || nameBytes > maxRemovalQueryNameBytes {
			batch, nameBytes = map[string]uint64{}, 0
			requests = append(requests, &korvelv1.LeaseRepairRequest{SeenRemovals: batch})
		}
		batch[user], nameBytes = sequence, nameBytes+len(user)
	}
	return requests
}

// limitTransferredRemovals keeps the newest removals with a valid name, so that an approver cannot make their check
// fail or take long (P3).
func limitTransferredRemovals(seen map[string]uint64) {
	maps.DeleteFunc(seen, func(user string, _ uint64) bool { return len(user) > korvelv1.MaxNameBytes || !utf8.ValidString(user) })
	users := slices.SortedFunc(maps.Keys(seen), func(a, b string) int { return cmp.Compare(seen[b], seen[a]) })
	for _, user := range users[min(len(users), maxTransferredRemovals):] {
		delete(seen, user)
	}
}

// listRemainingUsers returns the users whose membership has outlasted their removal in seen. A former member cannot
// check that, and gets all users of seen.
func (g *group) listRemainingUsers(ctx context.Context, seen map[string]uint64) (users []string, err error) {
	for _, request := range buildRemovalQueries(seen) {
		response, err := g.call(ctx, &korvelv1.Request{Body: &korvelv1.Request_LeaseRepair{LeaseRepair: request}})
		if errors.Is(err, failure.ErrNotMember) {
			return slices.Collect(maps.Keys(seen)), nil
		} else if err != nil {
			return nil, err
		}
		users = append(users, response.GetRepairLease().GetRemovedUsers()...)
	}
	return users, nil
}

func (g *group) removeRemainingUsers(ctx context.Context, request *korvelv1.LeaseRepairRequest) error {
	for attemptCount := 0; ; attemptCount++ {
		response, err := g.callLeaseRepair(ctx, request)
		if errors.Is(err, failure.ErrNotMember) {
			return nil
		} else if len(response.GetRemovedUsers()) == 0 {
			return err
		}
		// With ErrNotMember, another device has removed one of them first.
		if _, err := g.device.RemoveMembers(ctx, g.ID, response.RemovedUsers...); !errors.Is(err, failure.ErrNotMember) {
			return err
		} else if err := backoff.Sleep(ctx, backoff.ComputeDelay(attemptCount, session.MaxConflictDelay)); err != nil {
			return err
		}
	}
}
