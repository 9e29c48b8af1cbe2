package outergroup

import (
	"context"
	"errors"
	"math"
	"slices"
	"time"

	"korvel.example/korvel/internal/engine/failure"
	"korvel.example/korvel/internal/engine/groupclient"
	"korvel.example/korvel/internal/engine/groupstate"
	"korvel.example/korvel/internal/engine/handshake"
	"korvel.example/korvel/internal/engine/replica"
	"korvel.example/korvel/internal/engine/trust"
	"korvel.example/korvel/internal/platform/backoff"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

// A device can hold the group's secrets while other members are desynchronized: after an external commit of its user,
// or after a Welcome from such a device. Before its next message, each of them must have a recovery entry, have joined again
// or be evicted (P7).

// maxClaimDoublings bounds the growth of a round of claims, which must outlast the queues of an overload.
const maxClaimDoublings = 4

// buildRepairRequest returns the request for the members whom r concerns.
func buildRepairRequest(r groupstate.PendingRepair) *korvelv1.LeaseRepairRequest {
	return &korvelv1.LeaseRepairRequest{
		UnrepairedEpoch: r.UnrepairedEpoch, UnconfirmedEpoch: r.UnconfirmedEpoch, AfterRevokedCommit: r.AfterRevokedCommit,
	}
}

// buildLeaseRequest also takes the lease. The service releases it with an empty list or an error.
func buildLeaseRequest(r groupstate.PendingRepair) *korvelv1.LeaseRepairRequest {
	request := buildRepairRequest(r)
	request.AfterSequence = math.MaxUint64
	return request
}

// sealedRepairError ends the rounds of a repair in a group that was sealed in epoch. The wait for the seal's end may
// commit, so it needs locks that precede rebuildMutex.
type sealedRepairError struct {
	error
	epoch uint64
}

// finishRepair is called until Progress.Repair is no longer pending.
func (g *Group) finishRepair(ctx context.Context) error {
	err := g.runRepairRounds(ctx)
	if sealed, isSealed := errors.AsType[*sealedRepairError](err); isSealed {
		err = g.awaitUnseal(ctx, sealed.epoch, 0)
	}
	if failure.HasCode(err, korvelv1.Error_REBUILD_REQUIRED) {
		_, err = g.ensureRebuilt(ctx)
	}
	return err
}

// repairAfterRevokedCommit follows REPAIR_REQUIRED.
func (g *Group) repairAfterRevokedCommit(ctx context.Context) error {
	if err := g.requireRepairAfterRevokedCommit(); err != nil {
		return err
	}
	return g.finishRepair(ctx)
}

func (g *Group) requireRepairAfterRevokedCommit() error {
	return g.Update(func(t *replica.Transaction) error {
		t.Repair.AfterRevokedCommit = true
		return nil
	})
}

// runRepairRounds returns once Progress.Repair has been cleared, or replaced by a later reason.
func (g *Group) runRepairRounds(ctx context.Context) error {
	if err := g.rebuildMutex.Lock(ctx); err != nil {
		return err
	}
	defer g.rebuildMutex.Unlock()
	// A desynchronized member can confirm nothing, so the confirmation comes last.
	repair := g.GetView().Repair
	unconfirmed := groupstate.PendingRepair{UnconfirmedEpoch: repair.UnconfirmedEpoch}
	repair.UnconfirmedEpoch = 0
	if err := g.runRoundsFor(ctx, repair); err != nil || g.GetView().Repair != unconfirmed {
		return err
	} else if err := g.awaitConfirmation(ctx, unconfirmed, repair.UnrepairedEpoch != 0); err != nil {
		return err
	}
	return g.runRoundsFor(ctx, unconfirmed)
}

// runRoundsFor returns once Progress.Repair lacks a reason of repair.
func (g *Group) runRoundsFor(ctx context.Context, repair groupstate.PendingRepair) error {
	for roundIndex, start := 0, time.Now(); repair.IsPending() && g.GetView().Repair.Contains(repair); {
		epoch := g.GetView().Epoch
		leaves, reply, err := g.listUnjoinedLeaves(ctx, buildLeaseRequest(repair))
		if failure.HasCode(err, korvelv1.Error_GROUP_SEALED) {
			return &sealedRepairError{err, epoch}
		} else if err != nil || reply.IsRepairComplete() {
			return err
		} else if reply.Granted {
			err = g.restoreUnjoinedUsers(ctx, repair, leaves, reply, roundIndex)
			roundIndex++
		} else {
			pollInterval := min(time.Since(start)/2, minRepairPollInterval) // A repair of a few leaves takes a few round trips.
			err = backoff.Sleep(ctx, pollInterval+backoff.DrawJitter(pollInterval))
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// queryUnjoinedUsers sends the result of buildRepairRequest. Only a reply that asks for nothing clears Progress.Repair.
func (g *Group) queryUnjoinedUsers(
	ctx context.Context, request *korvelv1.LeaseRepairRequest,
) (*korvelv1.LeaseRepairResponse, error) {
	reply, err := g.callLeaseRepair(ctx, request)
	if err != nil || !reply.IsRepairComplete() {
		return reply, err
	}
	return reply, g.Update(func(t *replica.Transaction) error {
		t.ConfirmRepair(groupstate.PendingRepair{
			UnrepairedEpoch: request.UnrepairedEpoch, UnconfirmedEpoch: request.UnconfirmedEpoch,
			AfterRevokedCommit: request.AfterRevokedCommit,
		})
		return nil
	})
}

// restoreUnjoinedUsers is one round of replacements. It evicts the users whose KeyPackage is missing or refused.
func (g *Group) restoreUnjoinedUsers(
	ctx context.Context, repair groupstate.PendingRepair, leaves []handshake.Replacement, reply *korvelv1.LeaseRepairResponse,
	roundIndex int,
) error {
	if err := backoff.Sleep(ctx, backoff.ComputeDelay(roundIndex, minRepairPollInterval)); err != nil {
		return err
	} else if err := g.ensureCurrentWithoutRepair(ctx); err != nil || !g.GetView().Repair.Contains(repair) {
		return err
	}
	claimed, unanswered := g.pool.claimReplacements(ctx, leaves, claimRoundTimeout<<min(roundIndex, maxClaimDoublings))
	if isDone, err := g.commitWholeRepair(ctx, reply, claimed); isDone || err != nil {
		return err
	} else if err := g.commitReplacements(ctx, claimed); err != nil || len(unanswered) > 0 {
		return err
	}
	skipped, err := g.selectUnchangedLeaves(ctx, leaves)
	if err != nil || len(skipped) == 0 {
		return err
	}
	return g.evictSkippedUsers(ctx, repair, skipped)
}

// listUnjoinedLeaves reads the tree before it asks the service, so it returns no leaf that a concurrent repair added.
func (g *Group) listUnjoinedLeaves(
	ctx context.Context, request *korvelv1.LeaseRepairRequest,
) ([]handshake.Replacement, *korvelv1.LeaseRepairResponse, error) {
	leaves, err := g.listLeaves(ctx)
	if err != nil {
		return nil, nil, err
	}
	reply, err := g.queryUnjoinedUsers(ctx, request)
	return slices.DeleteFunc(leaves, func(entry handshake.Replacement) bool {
		_, isUnjoined := slices.BinarySearch(reply.GetUnjoinedUsers(), trust.ReadCredential(entry.Leaf.Credential).User)
		return !isUnjoined
	}), reply, err
}

// evictSkippedUsers lets the users of skipped read the next messages from escrow. The service ignores a user who has
// joined again, as one has whose leaf was replaced by the same last-resort KeyPackage.
func (g *Group) evictSkippedUsers(ctx context.Context, repair groupstate.PendingRepair, skipped []handshake.Replacement) error {
	epoch := g.GetView().Epoch
	for chunk := range slices.Chunk(skipped, korvelv1.MaxSkippedUsers) {
		request := buildLeaseRequest(repair)
		for _, entry := range chunk {
			request.SkippedUsers = append(request.SkippedUsers, trust.ReadCredential(entry.Leaf.Credential).User)
		}
		reply, err := g.queryUnjoinedUsers(ctx, request)
		if failure.HasCode(err, korvelv1.Error_GROUP_SEALED) {
			return &sealedRepairError{err, epoch}
		} else if err != nil || len(reply.GetUnjoinedUsers()) == 0 {
			return err
		}
	}
	if err := g.Follower.FetchRecords(ctx, groupclient.ForegroundFetchBytes); err != nil {
		return err
	} else if err := g.ensureCurrentWithoutRepair(ctx); err != nil || g.GetView().RepairTime == 0 {
		return err // Another member has committed the proposals.
	}
	_, err := g.submitUntilAccepted(ctx, handshake.PlanEpochEnd(g.GetView().Epoch), g.ensureCurrentWithoutRepair)
	return err
}
