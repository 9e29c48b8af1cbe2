package groupservice

import (
	"errors"
	"time"

	"korvel.example/korvel/internal/group"
	"korvel.example/korvel/internal/group/grouppb"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

// blockedRetryMilliseconds is the retry delay of a commit that yields to a reservation.
const blockedRetryMilliseconds = 100

// handshakeCall is a commit or an Update proposal. It holds the group's lock except while it waits
// for an account or for its turn.
type handshakeCall struct {
	*call
	coordinator   *coordinator
	handshake     *group.Handshake
	afterSequence uint64

	// The state that readGroup read last.
	epoch           uint64
	member          *grouppb.Member
	removals        []*grouppb.Removal
	appliedSequence uint64

	admission *group.Admission
}

// readGroup returns group.ErrConflict if the handshake can no longer be applied.
func (c *handshakeCall) readGroup() error {
	err := c.readState(func(view *group.View) error {
		c.epoch, _ = view.GetPosition(c.id)
		if c.member = view.GetMember(c.id, c.caller.User); c.epoch == c.handshake.Epoch {
			c.removals = view.ListRemovals(c.id)
		} else if c.handshake.IsCommit() {
			c.appliedSequence = view.FindAttempt(c.id, c.handshake.Epoch+1, c.handshake.AttemptHash)
		}
		return nil
	})
	if err != nil {
		return err
	}
	switch c.coordinator.observeEpoch(c.epoch); {
	case c.member != nil && c.handshake.Epoch < c.epoch:
		return group.ErrConflict
	case c.member == nil || c.member.State == korvelv1.Membership_REMOVED:
		return group.NewNotMemberError(c.id, c.caller.User)
	case c.handshake.Epoch > c.epoch:
		return korvelv1.Errorf(korvelv1.Error_INVALID_ARGUMENT, "epoch %d is ahead of the group's epoch %d", c.handshake.Epoch, c.epoch)
	}
	return nil
}

func (c *call) submitCommit(request *korvelv1.CommitRequest) (*korvelv1.CommitResponse, error) {
	handshake, err := group.ParseCommit(c.id, c.caller.User, request)
	if err != nil {
		return nil, err
	}
	coordinator, unlock := c.coordinators.lockGroup(c.id)
	defer unlock()
	h := &handshakeCall{call: c, coordinator: coordinator, handshake: handshake, afterSequence: request.AfterSequence}
	err = h.tryCommit()
	isEpochOpen, mayHaveIntents := h.member != nil && h.epoch == handshake.Epoch, h.admission != nil
	if isRefusal(err) && (isEpochOpen || mayHaveIntents) {
		h.appliedSequence, err = c.refuseAttempt(handshake.Epoch, handshake.AttemptHash, h.admission, err)
	}
	if h.appliedSequence != 0 {
		return &korvelv1.CommitResponse{Sequence: h.appliedSequence}, nil
	}
	return h.answerConflict(err)
}

func isRefusal(err error) bool {
	code := korvelv1.GetErrorCode(err)
	return errors.Is(err, group.ErrConflict) || code != korvelv1.Error_UNSPECIFIED && !code.IsRetryable()
}

func (c *handshakeCall) tryCommit() error {
	for _, step := range [...]func() error{c.checkTurn, c.admitCommit, c.consultAccounts, c.appendCommit} {
		if err := step(); err != nil {
			return err
		}
	}
	return nil
}

func (c *handshakeCall) checkTurn() error {
	err := c.readGroup()
	if err == nil && c.coordinator.schedule.Blocks(c.caller.User, time.Now()) {
		return group.ErrConflict
	}
	return err
}

func (c *handshakeCall) admitCommit() error {
	workers := c.ordinaryWorkers
	if _, isRefresh := c.findRefresher(); isRefresh {
		workers = c.refreshWorkers
	}
	workers.acquire()
	defer workers.release()
	epoch, err := c.loadEpoch(c.epoch)
	if err != nil {
		return err
	}
	admission, err := c.admitter.AdmitCommit(epoch, c.handshake, c.removals, c.coordinator.schedule.Held)
	if err == nil {
		c.admission = admission
	}
	return err
}

func (c *handshakeCall) findRefresher() (group.Refresher, bool) {
	if c.member.State == korvelv1.Membership_REMOVED {
		return group.Refresher{}, false
	}
	return c.admitter.FindRefresher(c.handshake, c.member.RevocationCount)
}

// consultAccounts records the commit's joins (I5) and cancels the leaves of revoked devices. It
// releases the lock meanwhile, so that an unavailable account shard delays no other commit.
func (c *handshakeCall) consultAccounts() error {
	var leavers []string
	for _, removal := range c.removals {
		isAffected := removal.User == c.caller.User || c.admission.FindChange(removal.User) != nil
		if len(removal.LeavingDevices) > 0 && isAffected {
			leavers = append(leavers, removal.User)
		}
	}
	if len(c.admission.Joins) == 0 && len(leavers) == 0 {
		return nil
	}
	c.coordinator.Unlock()
	devices, err := c.listDevices(leavers)
	if err == nil {
		err = c.prepareJoins(c.admission.Joins)
	}
	c.coordinator.Lock()
	// A commit that has lost its epoch, or that a concurrent copy has applied, is answered as such.
	if turnErr := c.checkTurn(); turnErr != nil {
		err = turnErr
	}
	for _, removal := range c.removals {
		group.DropRevokedLeavers(removal, devices[removal.User])
	}
	return err
}

func (c *handshakeCall) appendCommit() error {
	err := c.admitter.SettleRemovals(c.admission, c.removals)
	if err == nil {
		c.appliedSequence, err = c.proposeAdmission(c.admission)
	}
	if err == nil {
		c.coordinator.epoch++
		c.coordinator.schedule.EndEpoch(c.admission.Command.Changes)
	}
	return err
}

func (c *call) proposeAdmission(admission *group.Admission) (sequence uint64, err error) {
	result, err := c.proposeCommand(c.ctx, &grouppb.Command{GroupId: c.id[:], Body: &grouppb.Command_Commit{Commit: admission.Command}})
	if err == nil {
		c.epochs.storeEpoch(c.id, admission.Next)
	}
	return result.Sequence, err
}

// refuseAttempt makes the refusal cause final and returns it, unless a copy of the attempt has
// been applied. admission is nil if no account has been called.
func (c *call) refuseAttempt(epoch uint64, attemptHash []byte, admission *group.Admission, cause error) (sequence uint64, err error) {
	refuse := &grouppb.Refuse{Epoch: epoch, AttemptHash: attemptHash}
	if admission != nil {
		refuse.JoiningUsers = group.ListJoiningUsers(admission.Command.Changes)
	}
	result, err := c.proposeCommand(c.ctx, &grouppb.Command{GroupId: c.id[:], Body: &grouppb.Command_Refuse{Refuse: refuse}})
	if errors.Is(err, group.ErrConflict) {
		return 0, cause
	}
	return result.Sequence, err
}

func (c *call) submitUpdate(request *korvelv1.ProposeUpdateRequest) (*korvelv1.CommitResponse, error) {
	handshake, err := group.ParseUpdate(c.id, c.caller.User, request.Proposal)
	if err != nil {
		return nil, err
	}
	coordinator, unlock := c.coordinators.lockGroup(c.id)
	defer unlock()
	h := &handshakeCall{call: c, coordinator: coordinator, handshake: handshake, afterSequence: request.AfterSequence}
	return h.answerConflict(h.readGroup())
}

// answerConflict tells the sender how to make its next attempt. A refresh first waits for its turn.
// An error other than group.ErrConflict is returned as it is.
func (c *handshakeCall) answerConflict(err error) (*korvelv1.CommitResponse, error) {
	if err != nil && !errors.Is(err, group.ErrConflict) {
		return nil, err
	}
	var turn group.Turn
	if refresher, isRefresh := c.findRefresher(); isRefresh {
		if turn, err = c.queueRefresh(refresher); err != nil {
			return nil, err
		}
	}
	var conflict *korvelv1.Conflict
	if err := c.readSnapshot(func(view *group.View) (err error) {
		conflict, err = view.BuildConflict(c.id, c.caller.User, c.afterSequence)
		return err
	}); err != nil {
		return nil, err
	}
	conflict.ReservedMs, conflict.Proposals, conflict.SubmitProposal = roundUpMilliseconds(turn.ReservedFor), turn.Proposals, turn.SubmitProposal
	if !turn.SubmitProposal && turn.ReservedFor == 0 && c.coordinator.schedule.Blocks(c.caller.User, time.Now()) {
		conflict.RetryAfterMs = blockedRetryMilliseconds
	}
	return &korvelv1.CommitResponse{Conflict: conflict}, nil
}

func (c *handshakeCall) queueRefresh(refresher group.Refresher) (group.Turn, error) {
	isCurrent := c.handshake.Epoch == c.epoch
	arrival := group.Arrival{Refresher: refresher, IsCurrentCommit: isCurrent && c.handshake.IsCommit(), IsExternal: c.handshake.IsExternal()}
	c.refreshWorkers.acquire()
	epoch, err := c.loadEpoch(c.epoch)
	if err == nil && isCurrent && !c.handshake.IsCommit() {
		arrival.Proposal, err = group.AdmitUpdate(epoch, c.handshake)
	}
	c.refreshWorkers.release()
	if err != nil {
		return group.Turn{}, err
	}
	return c.coordinator.awaitTurn(c.ctx, arrival, epoch.Public.Tree().MemberCount()), nil
}

func roundUpMilliseconds(duration time.Duration) uint32 {
	return uint32((duration + time.Millisecond - 1) / time.Millisecond)
}

func (c *call) createGroup(request *korvelv1.CreateGroupRequest) (*korvelv1.CommitResponse, error) {
	c.ordinaryWorkers.acquire()
	admission, err := c.admitter.AdmitCreation(c.id, c.caller.User, request)
	c.ordinaryWorkers.release()
	if err != nil {
		return nil, err
	}
	response, head := &korvelv1.CommitResponse{}, uint64(0)
	if err = c.prepareJoins(admission.Joins); err == nil {
		response.Sequence, err = c.proposeAdmission(admission)
	} else if isRefusal(err) {
		response.Sequence, err = c.refuseAttempt(0, admission.Next.Row.AttemptHash, admission, err)
	}
	if !errors.Is(err, group.ErrConflict) {
		return response, err
	}
	if err := c.readState(func(view *group.View) error { _, head = view.GetPosition(c.id); return nil }); err != nil {
		return nil, err
	}
	if head != 0 {
		return nil, korvelv1.Errorf(korvelv1.Error_ALREADY_EXISTS, "group %x already exists", c.id)
	}
	return nil, korvelv1.Errorf(korvelv1.Error_STALE_CREDENTIAL, "the account has cancelled this attempt to create group %x", c.id)
}

func (c *call) publishGroupInfo(request *korvelv1.PublishGroupInfoRequest) error {
	_, unlock := c.coordinators.lockGroup(c.id)
	defer unlock()
	_, epoch, err := c.loadMembership(c.caller.User)
	if err == nil {
		err = group.AdmitGroupInfo(epoch.Public, c.caller.User, request.GroupInfo)
	}
	if err != nil {
		return err
	}
	replace := &grouppb.ReplaceGroupInfo{Epoch: epoch.Public.Epoch(), GroupInfo: request.GroupInfo}
	_, err = c.proposeCommand(c.ctx, &grouppb.Command{GroupId: c.id[:], Body: &grouppb.Command_ReplaceGroupInfo{ReplaceGroupInfo: replace}})
	return err
}

// loadMembership returns the row of a user who has a leaf or may rejoin, and the current epoch.
func (c *call) loadMembership(user string) (member *grouppb.Member, epoch *group.Epoch, err error) {
	var number uint64
	err = c.readState(func(view *group.View) (err error) {
		number, _ = view.GetPosition(c.id)
		member, err = view.GetEntitledMember(c.id, user)
		return err
	})
	if err == nil {
		epoch, err = c.loadEpoch(number)
	}
	return member, epoch, err
}
