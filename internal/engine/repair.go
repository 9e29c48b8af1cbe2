package engine

import (
	"context"
	"errors"
	"time"

	"korvel.example/korvel/internal/engine/cpulimit"
	"korvel.example/korvel/internal/engine/failure"
	"korvel.example/korvel/internal/engine/groupstate"
	"korvel.example/korvel/internal/engine/inbox"
	"korvel.example/korvel/internal/engine/trust"
	"korvel.example/korvel/internal/platform/backoff"
	"korvel.example/korvel/mls"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

// A malformed commit can desynchronize every member, and each resync takes an epoch. So one desynchronized
// device, which the service selects, resyncs. Its next commit replaces the offender's leaf and has recovery entries
// for the other members. A device does that only for a commit that it has itself failed to process, never because
// another one asks. See journal/group-repair.md.
const (
	// repairDelayPerMember spreads the requests for the lease, and so bounds their rate.
	repairDelayPerMember  = time.Millisecond
	minRepairPollInterval = 500 * time.Millisecond
	// maxSiblingResyncDelay spreads the resyncs of one user's devices, so that usually one commits.
	maxSiblingResyncDelay = 500 * time.Millisecond
	// repairWaitTimeout is how long a call of the application waits for a repair before it resyncs.
	repairWaitTimeout = 20 * time.Second
	// replacementTimeout ends a replacement of leaves, which the next desynchronized device then repeats.
	replacementTimeout = 2 * time.Minute
)

// applyMalformedCommit reports a commit that failed with cause, and drops the state.
func (t *transaction) applyMalformedCommit(record *korvelv1.Record, cause error) {
	t.addEvent(inbox.EventMalformedCommit, record, nil)
	updatedLeaf := t.findOwnUpdate(record)
	if updatedLeaf != nil {
		// The leaf is in the log whatever else is wrong, so a running refresh must not resync.
		count := trust.ReadCredential(updatedLeaf.Credential).RevocationCount
		t.group.handleEvent(groupstate.CommitAccepted{RevocationCount: count})
	}
	switch {
	case record.User == t.group.device.User() || updatedLeaf != nil && !isCommitterDefect(cause):
		// Only siblings derive the keys of the user's leaf, so the other members may have accepted the commit.
		t.loseSecrets(maxSiblingResyncDelay)
		if failure.IsAny(cause, mls.ErrMembershipTag, mls.ErrConfirmationTag) { // Every member makes these checks.
			t.Repair.UnrepairedEpoch = record.Epoch + 1
		}
	case isSecretDefect(cause):
		earlierKey := t.earlierRecoveryKey
		t.loseSecrets(t.scaleByMembers(repairDelayPerMember))
		t.Desynchronize(record.Epoch + 1)
		if earlierKey != nil { // The fault is that of the commit which published the first wrong external_pub.
			t.Repair.UnrepairedEpoch = earlierKey.Epoch + 1
		}
	default:
		t.loseSecrets(t.scaleByMembers(resyncDelayPerMember))
	}
}

// findOwnUpdate returns the new own leaf if the commit in record covers an Update of it.
func (t *transaction) findOwnUpdate(record *korvelv1.Record) *mls.LeafNode {
	for _, body := range record.Proposals {
		message, err := parseProposal(body, mls.SenderMember, mls.ProposalUpdate)
		if err == nil && mls.LeafIndex(message.Public.Sender.Index) == t.mls.OwnIndex() {
			return message.Public.Proposal.Leaf
		}
	}
	return nil
}

// malformedWelcomeError is a secret defect in the Welcome of epoch.
type malformedWelcomeError struct {
	error
	epoch uint64
}

func (e *malformedWelcomeError) Unwrap() error { return e.error }

// recordMalformedWelcome treats a replacement whose Welcome failed with cause like a malformed commit.
func (t *transaction) recordMalformedWelcome(cause error) {
	if malformed, found := errors.AsType[*malformedWelcomeError](cause); found && t.group.getView().MayRepairAfterWelcome() {
		t.Desynchronize(malformed.epoch)
	}
}

// isSecretDefect reports a failed check that needs a secret of the group. The service makes all other
// checks too, so their failure suggests a fault of this device, such as a wrong clock.
func isSecretDefect(err error) bool {
	return isCommitterDefect(err) || failure.IsAny(err, mls.ErrKeyMismatch, mls.ErrMissingSecret)
}

// isCommitterDefect reports a secret defect that no Update proposal of a sibling can have caused.
func isCommitterDefect(err error) bool {
	return failure.IsAny(err, mls.ErrMembershipTag, mls.ErrConfirmationTag, mls.ErrDecrypt)
}

// repairGroup is the background work of a desynchronized device. It ends when another device has restored
// this one, or this one the others.
func (g *group) repairGroup(ctx context.Context) error {
	err := g.device.session.WaitUntilResumed(ctx)
	for err == nil {
		switch view := g.getView(); view.PlanRepairStep() {
		case groupstate.StepJoin:
			err = g.device.session.RunDeferred(ctx, g.join)
		case groupstate.StepRequestLease:
			err = g.attemptRepair(ctx, view)
		default:
			return nil
		}
	}
	if errors.Is(err, failure.ErrNotMember) {
		return errors.Join(err, g.device.account.Sync(ctx))
	}
	return err
}

func (g *group) attemptRepair(ctx context.Context, view groupstate.State) error {
	var lease *korvelv1.LeaseRepairResponse
	err := g.device.session.RunDeferred(ctx, func(ctx context.Context) (err error) {
		lease, err = g.callLeaseRepair(ctx, &korvelv1.LeaseRepairRequest{
			AfterSequence: max(view.Sequence-1, view.UnusableJoin), AfterKeyTable: new(max(view.Sequence, view.TriedKeyTable)),
		})
		return err
	})
	if err != nil {
		return err
	} else if lease.GetGranted() {
		return g.restoreMembers(ctx, view)
	} else if g.handleEvent(groupstate.KeyTableReported{Sequence: lease.GetLastKeyTableSequence()}).PlanRepairStep() == groupstate.StepJoin {
		return nil
	}
	pollInterval := minRepairPollInterval + backoff.DrawJitter(2*repairDelayPerMember*time.Duration(view.MemberCount))
	return g.waitForRepair(ctx, pollInterval, groupstate.State.IsDesynchronized)
}

func (g *group) callLeaseRepair(ctx context.Context, request *korvelv1.LeaseRepairRequest) (*korvelv1.LeaseRepairResponse, error) {
	response, err := g.call(ctx, &korvelv1.Request{Body: &korvelv1.Request_LeaseRepair{LeaseRepair: request}})
	g.handleEvent(groupstate.JoinReported{Sequence: response.GetRepairLease().GetLatestJoinSequence()})
	return response.GetRepairLease(), err
}

// restoreMembers is the work of the lease's holder. After a failure the lease is left to expire, which
// limits the rate at which repairs claim KeyPackages.
func (g *group) restoreMembers(ctx context.Context, lost groupstate.State) error {
	if korvelv1.GetIncarnation(lost.Sequence) > 0 {
		if wasPending, err := g.ensureRebuilt(ctx); wasPending || err != nil {
			return err
		}
	}
	g.handleEvent(groupstate.RepairStarted{})
	defer g.handleEvent(groupstate.RepairEnded{})
	ctx = cpulimit.WithPriority(ctx, cpulimit.PriorityRefresh)
	if err := g.ensureCurrentWithoutRepair(ctx); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, replacementTimeout)
	defer cancel()
	// Without a resync of its own, an earlier holder has restored this device after its term.
	if g.getView().ResyncSequence > lost.ResyncSequence && lost.Repair.UnrepairedEpoch != 0 {
		if err := g.repairMalformedCommit(ctx, lost.Repair.UnrepairedEpoch); err != nil {
			return err
		}
	}
	_, err := g.callLeaseRepair(ctx, &korvelv1.LeaseRepairRequest{Release: true})
	return err
}

// awaitRepair starts the repair of a desynchronized group now, and waits up to repairWaitTimeout. A resync
// would compete with the repair for an epoch, and the other members could not read what follows it.
func (g *group) awaitRepair(ctx context.Context) error {
	g.handleEvent(groupstate.WorkRequested{Work: groupstate.Repair})
	return g.waitForRepair(ctx, repairWaitTimeout, groupstate.State.AwaitsRepair)
}

// waitForRepair returns when isPending is false or after timeout, neither of which is an error.
func (g *group) waitForRepair(ctx context.Context, timeout time.Duration, isPending func(groupstate.State) bool) error {
	c, err := g.device.session.GetConnection()
	if err != nil {
		return err
	}
	for expired := time.After(timeout); ; {
		changed := g.device.repairChanged.GetChannel()
		if !isPending(g.getView()) {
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
