package groupservice

import (
	"errors"
	"slices"
	"time"

	"korvel.example/korvel/internal/group"
	"korvel.example/korvel/internal/group/grouppb"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

// blockedRetryMilliseconds is the retry delay of a commit that yields to a reservation.
const blockedRetryMilliseconds = 100

// A sender delegates because its link is slow. If that fails, it gets its backlog only up to about the size of a
// resync. Hundreds of delegations can fail at once, so the replay limit would let a thief fill that link (P3).
const baseDelegatedReplayBytes, delegatedReplayBytesPerMember = 2 << 10, 100

// answerConflict waits for the sender's turn and tells it how to make its next attempt. An error other
// than group.ErrConflict is returned as it is.
func (c *handshakeCall) answerConflict(err error) (*korvelv1.CommitResponse, error) {
	if err != nil && !errors.Is(err, group.ErrConflict) {
		return nil, err
	}
	if err := c.catchUp(); err != nil {
		return nil, err
	}
	if c.isInvited {
		return &korvelv1.CommitResponse{Conflict: &korvelv1.Conflict{Epoch: c.epoch}}, nil
	}
	var turn group.Turn
	if c.isRefresh() {
		turn = c.awaitTurn(c.coordinator, c.buildArrival(), c.memberCount)
	} else if !c.delegates && c.expectsRetry() {
		turn = c.awaitOrdinaryTurn()
	}
	if c.delegates {
		if sequence, err := c.findDelegatedRefresh(); sequence != 0 || err != nil {
			return &korvelv1.CommitResponse{Sequence: sequence}, err
		}
	}
	conflict, err := c.buildConflict(turn)
	return &korvelv1.CommitResponse{Conflict: conflict}, err
}

// findDelegatedRefresh returns the sequence of a commit that has refreshed the sender's leaf, or zero.
func (c *handshakeCall) findDelegatedRefresh() (sequence uint64, err error) {
	claimedCount := c.handshake.GetClaimedCount()
	if slices.ContainsFunc(c.coordinator.lastChanges, func(change *grouppb.MemberChange) bool {
		return change.User == c.caller.User && change.State == korvelv1.Membership_MEMBER && change.RevocationCount >= claimedCount
	}) {
		return c.coordinator.lastSequence, nil
	}
	if err := c.catchUp(); err != nil || c.member.State != korvelv1.Membership_MEMBER || c.member.RevocationCount < claimedCount {
		return 0, err
	}
	return c.member.Sequence, nil
}

// catchUp reads the group again if its epoch has ended while the lock was released.
func (c *handshakeCall) catchUp() error {
	if c.epoch == c.coordinator.epoch {
		return nil
	}
	if err := c.readGroup(); !errors.Is(err, group.ErrConflict) {
		return err
	}
	return nil
}

func (c *handshakeCall) buildArrival() group.Arrival {
	arrival := group.Arrival{
		User: c.caller.User, Class: group.ClassOrdinary, CanPropose: c.canPropose, OnlyEndsEpoch: c.onlyEndsEpoch,
		Waited: c.waited,
	}
	if c.handshake.Epoch == c.epoch {
		arrival.IsCurrent, arrival.Proposal = true, c.proposal
	}
	if c.isRefresh() {
		arrival.Class, arrival.RevocationCount, arrival.Delegates = group.ClassRefresh, c.handshake.GetClaimedCount(), c.delegates
		arrival.IsResync, arrival.CanPropose = c.handshake.IsExternal(), !c.handshake.IsExternal()
	}
	if arrival.Delegates && c.isContended { // Unlike an invited member, the sibling has a generation at hand.
		arrival.StaleLeafCount, arrival.Delegates = c.staleLeafCount, c.isBehind
	}
	return arrival
}

// expectsRetry is false for a commit that a sibling's refresh or the user's removal has overtaken, and
// for a request whose effect another commit has had.
func (c *handshakeCall) expectsRetry() bool {
	if c.onlyEndsEpoch && c.handshake.Epoch < c.epoch {
		return false
	}
	isPending := c.handshake.IsCommit() || c.coordinator.scheduler.HasOrdinaryWaiter(c.caller.User)
	return isPending && c.member.State != korvelv1.Membership_REMOVED && c.member.Sequence <= c.afterSequence
}

func (c *handshakeCall) buildConflict(turn group.Turn) (conflict *korvelv1.Conflict, err error) {
	turnEpoch := c.coordinator.epoch
	if turn.ReservedFor > 0 && c.proposal != nil && c.handshake.Epoch == turnEpoch && !c.isBehind && len(c.removals) == 0 {
		conflict = &korvelv1.Conflict{Epoch: turnEpoch, HeadSequence: c.afterSequence} // It lacks only messages.
	} else {
		c.isAwaited = c.isRefresh() && (turn.ReservedFor > 0 || turn.SubmitProposal)
		err = c.coordinator.runUnlocked(func() (err error) { conflict, err = c.readConflict(turn, turnEpoch); return err })
	}
	if err != nil {
		return nil, err
	}
	if conflict.Epoch != turnEpoch {
		turn = group.Turn{SubmitProposal: turn.SubmitProposal}
	}
	conflict.ReservedMs, conflict.Proposals, conflict.SubmitProposal = roundUpMilliseconds(turn.ReservedFor), turn.Proposals, turn.SubmitProposal
	if !turn.SubmitProposal && turn.ReservedFor == 0 && c.isBlockedBy(group.ClassRefresh) {
		conflict.RetryAfterMs = blockedRetryMilliseconds
	}
	return conflict, nil
}

// readConflict returns what the sender lacks for an attempt in turnEpoch or later.
func (c *handshakeCall) readConflict(turn group.Turn, turnEpoch uint64) (*korvelv1.Conflict, error) {
	// A delegating sender with the turn for its own proposal's epoch must commit, and needs the records.
	canSignAhead := c.delegates && c.handshake.Epoch < turnEpoch && c.member.State == korvelv1.Membership_MEMBER
	// A member who had to rejoin is the only sign of a malformed commit, at which the replay would end.
	if canSignAhead && c.lastRejoinSequence <= c.afterSequence {
		if conflict, err := c.readSigningContext(); conflict != nil || err != nil {
			return conflict, err
		}
	}
	request := &korvelv1.FetchRequest{AfterSequence: c.afterSequence, UseReplayLimit: true}
	if c.ordinaryTurn != nil && c.handshake.IsCommit() && !c.onlyEndsEpoch && turn.ReservedFor == 0 && !turn.SubmitProposal {
		request = buildHeadRequest(c.afterSequence) // The records were pushed while the request waited in vain.
	} else if c.delegates && !turn.SubmitProposal && len(turn.Proposals) == 0 {
		maxBytes := baseDelegatedReplayBytes + delegatedReplayBytesPerMember*uint32(c.memberCount)
		request = &korvelv1.FetchRequest{AfterSequence: c.afterSequence, MaxBytes: maxBytes, OnlyIfComplete: true}
	}
	missed, err := c.fetchReplay(request)
	return &korvelv1.Conflict{Epoch: missed.GetEpoch(), HeadSequence: missed.GetHeadSequence(), Records: missed.GetRecords()}, err
}

// readSigningContext returns what a sender that is behind needs to propose without a replay. It returns
// nil if the sender could not replay afterwards, and would lose the messages that follow its refresh.
func (c *handshakeCall) readSigningContext() (conflict *korvelv1.Conflict, err error) {
	err = c.runRead(func() error {
		backlog, err := c.fetchRecords(buildHeadRequest(c.afterSequence))
		if err != nil || backlog.FirstSequence != c.afterSequence+1 {
			return err
		}
		epoch, err := c.loadEpoch(backlog.Epoch)
		if err != nil {
			return err
		}
		_, leaf, err := epoch.Public.Tree().FindLeaf([]byte(c.caller.User))
		if leaf != nil {
			conflict = &korvelv1.Conflict{
				Epoch: backlog.Epoch, HeadSequence: backlog.HeadSequence,
				GroupContext: epoch.Public.Context().Marshal(), LeafKey: leaf.EncryptionKey,
			}
		}
		return err
	})
	return conflict, err
}

func roundUpMilliseconds(duration time.Duration) uint32 {
	return uint32((duration + time.Millisecond - 1) / time.Millisecond)
}
