package groupservice

import (
	"errors"
	"time"

	"korvel.example/korvel/internal/service/group"
	"korvel.example/korvel/internal/service/group/scheduler"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

// blockedRetryMilliseconds is the retry delay of a commit that yields to a commit lease.
const blockedRetryMilliseconds = 100

// answerConflict waits for the sender's turn and tells it how to make its next attempt. An error other
// than group.ErrConflict is returned as it is.
func (c *handshakeCall) answerConflict(err error) (*korvelv1.CommitResponse, error) {
	if err != nil && !errors.Is(err, group.ErrConflict) {
		return nil, err
	}
	if err := c.catchUp(); err != nil {
		return nil, err
	}
	isRepeated := c.handshake.IsHedged() && c.replacesStaleLeaf()
	if c.isInvited && !isRepeated && c.member.State == korvelv1.Membership_MEMBER { // No other user may learn the current epoch.
		return &korvelv1.CommitResponse{Conflict: &korvelv1.Conflict{Epoch: c.epoch}}, nil
	}
	if c.onlyEndsEpoch && c.hasRemovals && c.handshake.Epoch < c.epoch && c.member.State == korvelv1.Membership_MEMBER {
		c.coordinator.RequestRemovalPause(2*c.roundTrip, time.Now()) // The winner may have omitted them.
	}
	var turn scheduler.Turn
	if c.replacesStaleLeaf() {
		turn = c.awaitRefreshTurn(c.coordinator, c.buildArrival(), c.memberCount)
	} else if c.expectsRetry() {
		turn = c.awaitOrdinaryTurn()
	}
	conflict, err := c.buildConflict(turn)
	return &korvelv1.CommitResponse{Conflict: conflict}, err
}

// catchUp reads the group again if its epoch has ended while the lock was released.
func (c *handshakeCall) catchUp() error {
	if c.epoch == c.coordinator.GetEpoch() {
		return nil
	}
	if err := c.readGroup(); !errors.Is(err, group.ErrConflict) {
		return err
	}
	return nil
}

func (c *handshakeCall) buildArrival() scheduler.Arrival {
	arrival := scheduler.Arrival{
		User: c.caller.User, Epoch: c.handshake.Epoch, CanPropose: c.canPropose, OnlyEndsEpoch: c.onlyEndsEpoch,
		Key: c.key, Edit: c.edit, IsExternal: c.handshake.IsExternal(),
		CarriesEdits: c.roundTrip > 0 && !c.handshake.IsExternal(), RoundTrip: c.roundTrip, Waited: c.waited,
		IsRepair: c.isRepair,
	}
	if c.handshake.Epoch == c.epoch {
		arrival.Proposal = c.proposal
	}
	if c.replacesStaleLeaf() {
		arrival.IsRefresh, arrival.RevocationCount = true, c.handshake.GetClaimedCount()
	}
	return arrival
}

// expectsRetry is false for a commit that a sibling's refresh or the user's removal has overtaken, and
// for a request whose effect another commit has had.
func (c *handshakeCall) expectsRetry() bool {
	if c.onlyEndsEpoch && c.handshake.Epoch < c.epoch {
		return false
	}
	return c.member.State != korvelv1.Membership_REMOVED && c.member.Sequence <= c.afterSequence
}

func (c *handshakeCall) buildConflict(turn scheduler.Turn) (conflict *korvelv1.Conflict, err error) {
	turnEpoch := c.coordinator.GetEpoch()
	var replacements []*korvelv1.Replacement
	if turn.CommitLease > 0 && !turn.IsExclusive && c.isRefresh() && !c.handshake.IsExternal() && !c.awaitsOtherAccount {
		replacements = c.listReplacements()
	}
	if turn.CommitLease > 0 && c.proposal != nil && c.handshake.Epoch == turnEpoch && len(c.removals) == 0 {
		conflict = &korvelv1.Conflict{Epoch: turnEpoch, HeadSequence: c.afterSequence} // It lacks only messages.
	} else {
		c.isAwaited = c.isRefresh() && turn.CommitLease > 0
		err = c.coordinator.runUnlocked(func() (err error) { conflict, err = c.readConflict(turn); return err })
	}
	if err != nil {
		return nil, err
	}
	if c.handshake.IsExternal() { // The sender reads the GroupInfo again, and an evicted user's records end in an earlier epoch.
		conflict.Epoch = max(conflict.Epoch, turnEpoch)
	}
	if conflict.Epoch != turnEpoch {
		turn = scheduler.Turn{SubmitProposal: turn.SubmitProposal}
	}
	conflict.ReservedMs, conflict.Proposals, conflict.SubmitProposal = roundUpMilliseconds(turn.CommitLease), turn.Proposals, turn.SubmitProposal
	conflict.Replacements, conflict.Changes, conflict.OmitServiceProposals = replacements, turn.Changes, c.awaitsOtherAccount
	if !turn.SubmitProposal && turn.CommitLease == 0 && c.isBlockedByRefresh() {
		conflict.RetryAfterMs = blockedRetryMilliseconds
	}
	return conflict, nil
}

// readConflict returns what the sender lacks for its next attempt.
func (c *handshakeCall) readConflict(turn scheduler.Turn) (*korvelv1.Conflict, error) {
	if turn.SubmitProposal { // The sender relies on no later epoch having begun before its request.
		if err := c.replica.ReadBarrier(c.ctx); err != nil {
			return nil, err
		}
	}
	request := &korvelv1.FetchRequest{AfterSequence: c.afterSequence, UseReplayLimit: true}
	if c.hasTimedOut && c.handshake.IsCommit() && !c.onlyEndsEpoch {
		request = buildHeadRequest(c.afterSequence) // The records were pushed while the request waited in vain.
	}
	missed, err := c.fetchReplay(request)
	return &korvelv1.Conflict{Epoch: missed.GetEpoch(), HeadSequence: missed.GetHeadSequence(), Records: missed.GetRecords()}, err
}

func roundUpMilliseconds(duration time.Duration) uint32 {
	return uint32((duration + time.Millisecond - 1) / time.Millisecond)
}
