package outergroup

import (
	"context"
	"errors"
	"time"

	"korvel.example/korvel/internal/engine/cpulimit"
	"korvel.example/korvel/internal/engine/failure"
	"korvel.example/korvel/internal/engine/groupstate"
	"korvel.example/korvel/internal/engine/replica"
	"korvel.example/korvel/internal/platform/backoff"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

// A malformed commit can desynchronize every member, and each resync takes an epoch. So one desynchronized
// device, which the service selects, resyncs. Its next commit replaces the offender's leaf and has recovery entries
// for the other members. A device does that only for a commit that it has itself failed to process, never because
// another one asks. See journal/group-repair.md.
const (
	minRepairPollInterval = 500 * time.Millisecond
	// repairWaitTimeout is how long a call of the application waits for a repair before it resyncs.
	repairWaitTimeout = 20 * time.Second
	// replacementTimeout ends a replacement of leaves, which the next desynchronized device then repeats.
	replacementTimeout = 2 * time.Minute
)

// repairGroup is the background work of a desynchronized device. It ends when another device has restored
// this one, or this one the others.
func (g *Group) repairGroup(ctx context.Context) error {
	err := g.pool.session.WaitUntilResumed(ctx)
	for err == nil {
		switch view := g.GetView(); view.PlanRepairStep() {
		case groupstate.StepJoin:
			err = g.pool.session.RunDeferred(ctx, g.Follower.Join)
		case groupstate.StepRequestLease:
			err = g.attemptRepair(ctx, view)
		default:
			return nil
		}
	}
	if errors.Is(err, failure.ErrNotMember) {
		return errors.Join(err, g.pool.account.Sync(ctx))
	}
	return err
}

func (g *Group) attemptRepair(ctx context.Context, view groupstate.State) error {
	var lease *korvelv1.LeaseRepairResponse
	err := g.pool.session.RunDeferred(ctx, func(ctx context.Context) (err error) {
		lease, err = g.callLeaseRepair(ctx, &korvelv1.LeaseRepairRequest{
			AfterSequence: max(view.Sequence-1, view.UnusableJoin), AfterKeyTable: new(max(view.Sequence, view.TriedKeyTable)),
		})
		return err
	})
	if err != nil {
		return err
	} else if lease.GetGranted() {
		return g.restoreMembers(ctx, view)
	} else if g.HandleEvent(groupstate.KeyTableReported{Sequence: lease.GetLastKeyTableSequence()}).PlanRepairStep() == groupstate.StepJoin {
		return nil
	}
	pollInterval := minRepairPollInterval + backoff.DrawJitter(2*replica.RepairDelayPerMember*time.Duration(view.MemberCount))
	return g.waitForRepair(ctx, pollInterval, groupstate.State.IsDesynchronized)
}

func (g *Group) callLeaseRepair(ctx context.Context, request *korvelv1.LeaseRepairRequest) (*korvelv1.LeaseRepairResponse, error) {
	response, err := g.client.Call(ctx, &korvelv1.Request{Body: &korvelv1.Request_LeaseRepair{LeaseRepair: request}})
	g.HandleEvent(groupstate.JoinReported{Sequence: response.GetRepairLease().GetLatestJoinSequence()})
	return response.GetRepairLease(), err
}

// restoreMembers is the work of the lease's holder. After a failure the lease is left to expire, which
// limits the rate at which repairs claim KeyPackages.
func (g *Group) restoreMembers(ctx context.Context, lost groupstate.State) error {
	if korvelv1.GetIncarnation(lost.Sequence) > 0 {
		if wasPending, err := g.ensureRebuilt(ctx); wasPending || err != nil {
			return err
		}
	}
	g.HandleEvent(groupstate.RepairStarted{})
	defer g.HandleEvent(groupstate.RepairEnded{})
	ctx = cpulimit.WithPriority(ctx, cpulimit.PriorityRefresh)
	if err := g.ensureCurrentWithoutRepair(ctx); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, replacementTimeout)
	defer cancel()
	// Without a resync of its own, an earlier holder has restored this device after its term.
	if g.GetView().ResyncSequence > lost.ResyncSequence && lost.Repair.UnrepairedEpoch != 0 {
		if err := g.repairMalformedCommit(ctx, lost.Repair.UnrepairedEpoch); err != nil {
			return err
		}
	}
	_, err := g.callLeaseRepair(ctx, &korvelv1.LeaseRepairRequest{Release: true})
	return err
}

// awaitRepair starts the repair of a desynchronized group now, and waits up to repairWaitTimeout. A resync
// would compete with the repair for an epoch, and the other members could not read what follows it.
func (g *Group) awaitRepair(ctx context.Context) error {
	g.HandleEvent(groupstate.WorkRequested{Work: groupstate.Repair})
	return g.waitForRepair(ctx, repairWaitTimeout, groupstate.State.AwaitsRepair)
}

// waitForRepair returns when isPending is false or after timeout, neither of which is an error.
func (g *Group) waitForRepair(ctx context.Context, timeout time.Duration, isPending func(groupstate.State) bool) error {
	c, err := g.pool.session.GetConnection()
	if err != nil {
		return err
	}
	for expired := time.After(timeout); ; {
		changed := g.pool.repairChanged.GetChannel()
		if !isPending(g.GetView()) {
			return nil
		}
		select {
		case <-changed:
		case <-expired:
			return nil
		case <-ctx.Done():
			return context.Cause(ctx)
		case <-c.Context().Done():
			return context.Cause(c.Context())
		}
	}
}
