package groupservice

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"korvel.example/korvel/internal/service/group"
	"korvel.example/korvel/internal/service/group/grouppb"
	"korvel.example/korvel/internal/service/group/scheduler"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

// The groups with at least minExpeditedLeafCount stale leaves are validated first, because their commits take longest.
const minExpeditedLeafCount = 64

// handshakeCall is a commit or an Update proposal. Its methods are called with the group's lock held,
// except those that run inside runUnlocked.
type handshakeCall struct {
	*call
	coordinator   *coordinator
	handshake     *group.Handshake
	afterSequence uint64
	// The request's flags.
	canPropose, isInvited, onlyEndsEpoch bool

	// The state that readRows read last, and the coordinator's lockCount for which it is current.
	readLockCount   uint64
	epoch           uint64
	memberCount     int
	staleLeafCount  int
	isSenderStale   bool
	hasEvictedUsers bool
	member          *grouppb.Member
	removals        []*grouppb.Removal
	cancellations   []*grouppb.MemberChange
	appliedSequence uint64
	hints           []*grouppb.Hint
	// These are from the group's row.
	lastRemovalSequence, restoreSequence    uint64
	needsRepair, isEpochClosed, hasRemovals bool

	ordinaryWait
	carriedEdits
	// replacedUsers are those whose Replacements or held evictions the commit carries.
	replacedUsers []string
	// evictions are the held ones. They are not in removals.
	evictions []*grouppb.Removal
	// awaitsOtherAccount is set for a refresh that only its removal of a leaving user has delayed.
	awaitsOtherAccount bool

	// The result of validating a commit or a proposal.
	admission *group.Admission
	proposal  *group.HeldProposal
}

// readRows reads the group's state, unless no other request has held the lock since it last did.
func (c *handshakeCall) readRows() error {
	if c.readLockCount == c.coordinator.lockCount {
		return nil
	}
	err := c.readSnapshot(c.copyRows)
	if err == nil {
		c.readLockCount = c.coordinator.lockCount
	}
	return err
}

func (c *handshakeCall) copyRows(view *group.View) (err error) {
	row := view.GetGroup(c.id)
	c.epoch, c.memberCount, c.staleLeafCount = row.GetEpoch(), int(row.GetMemberCount()), int(row.GetStaleLeafCount())
	c.lastRemovalSequence = row.GetLastRemovalSequence()
	c.restoreSequence = row.GetRebuild().GetRestoreSequence()
	c.isEpochClosed, c.hasRemovals = row.GetFirstMessageEpoch() > row.GetEpoch(), row.GetHasRemovals()
	c.isSenderStale = view.HasStaleLeaf(c.id, row, c.caller.User)
	c.hasEvictedUsers, c.needsRepair = row.GetEscrowUserCount() > 0, row.GetRevokedCommits() != nil
	if c.member = view.GetMember(c.id, c.caller.User); c.epoch == c.handshake.Epoch {
		c.removals = view.ListRemovals(c.id, row)
		if c.handshake.IsCommit() {
			c.hints = view.CompleteHints(c.hints, c.id, c.caller.User)
		}
		c.cancellations, err = view.ListCancellations(c.id, c.handshake)
	} else if c.handshake.IsCommit() {
		c.appliedSequence = view.FindAttempt(c.id, c.handshake.Epoch+1, c.handshake.AttemptHash)
	}
	return err
}

// readGroup returns group.ErrConflict if the handshake can no longer be applied.
func (c *handshakeCall) readGroup() error {
	if err := c.readRows(); err != nil {
		return err
	}
	c.coordinator.ObserveEpoch(c.epoch)
	return c.checkRows()
}

func (c *handshakeCall) checkRows() error {
	switch {
	case c.member != nil && (c.handshake.Epoch < c.epoch || c.isJoinFromLostHistory()):
		return group.ErrConflict
	case c.member == nil || c.member.State == korvelv1.Membership_REMOVED:
		return group.NewNotMemberError(c.id, c.caller.User)
	case c.member.IsReinstated && !c.handshake.IsExternal(): // The leaf of the ended membership may remain.
		return group.NewNotMemberError(c.id, c.caller.User)
	case c.handshake.Epoch > c.epoch:
		return korvelv1.Errorf(korvelv1.Error_INVALID_ARGUMENT, "epoch %d is ahead of the group's epoch %d",
			c.handshake.Epoch, c.epoch)
	}
	return nil
}

func (c *call) submitCommit(request *korvelv1.CommitRequest) (*korvelv1.CommitResponse, error) {
	handshake, err := group.ParseCommit(c.id, c.caller.User, request)
	if err == nil && !c.caller.HandlesDeposits {
		err = c.inferConfirmation(request)
	}
	var edit *group.PendingEdit
	if err == nil {
		edit, err = group.ParsePendingEdit(handshake, c.caller.DeviceKey)
	}
	if err != nil {
		return nil, err
	}
	c.commit = handshake
	if request.Invited && handshake.HasReplacement() {
		c.invitationLoad.RecordAnswer(time.Now())
	}
	coordinator, unlock := c.coordinators.lockGroup(c.id)
	defer unlock()
	h := &handshakeCall{call: c, coordinator: coordinator, handshake: handshake, afterSequence: request.AfterSequence}
	h.canPropose, h.isInvited, h.onlyEndsEpoch = request.CanPropose, request.Invited, request.OnlyEndsEpoch
	h.ordinaryWait = h.startOrdinaryWait(edit, request.RoundTripMs)
	defer h.exitOrdinaryQueue()
	h.hints = c.FindHints(c.id[:])
	err = h.tryCommit()
	coordinator.DeferEdits(h.refusedEdits, time.Now())
	isEpochOpen, mayHaveIntents := h.member != nil && h.epoch == handshake.Epoch, h.admission != nil
	if isRefusal(err) && (isEpochOpen || mayHaveIntents) {
		err = coordinator.runUnlocked(func() (refusal error) {
			h.appliedSequence, refusal = c.refuseAttempt(handshake.Epoch, handshake.AttemptHash, h.admission, err)
			return refusal
		})
	}
	if err != nil && !errors.Is(err, group.ErrConflict) && !h.isInvited {
		coordinator.ReleaseTurn(h.key)
	}
	if h.appliedSequence != 0 {
		isRejoin := err == nil && h.member.GetState() == korvelv1.Membership_EVICTED
		return &korvelv1.CommitResponse{Sequence: h.appliedSequence, NeedsAttestation: h.mayLeaveEvictedUsers(), IsRejoin: isRejoin}, nil
	}
	return h.answerConflict(err)
}

func isRefusal(err error) bool {
	code := korvelv1.GetErrorCode(err)
	return errors.Is(err, group.ErrConflict) || code != korvelv1.Error_UNSPECIFIED && !code.IsRetryable()
}

func (c *handshakeCall) tryCommit() (err error) {
	if err := c.acquireTurn(); err != nil {
		return err
	} else if c.edits, err = c.coordinator.FindCarriedEdits(c.handshake); err != nil {
		return err
	}
	var devices map[string]*korvelv1.ListDevicesResponse
	held := c.coordinator.CopyHeldProposals()
	c.evictions = held.AddEvictions(c.coordinator.Offers.GetEvictions(), c.handshake, c.removals)
	err = c.coordinator.runUnlocked(func() (err error) {
		if err = c.admitCommit(held); err == nil {
			devices, err = c.consultAccounts()
		}
		return err
	})
	c.readLockCount++ // This request's own acquisition changed nothing.
	if err == nil {
		err = c.yieldToSenders()
	}
	// A commit that has lost its epoch meanwhile, or that a copy has applied, is answered as such.
	if err := cmp.Or(c.checkTurn(), err); err != nil {
		return err
	} else if err := c.checkAuthors(); err != nil {
		return err
	}
	for _, removal := range c.removals {
		err = c.applyDeviceList(removal, devices[removal.User])
		if err != nil {
			return err
		}
	}
	if err = c.appendCommit(); isRefusal(err) && !errors.Is(err, group.ErrConflict) {
		return c.refuseEdits(err)
	}
	return err
}

// acquireTurn waits for the commits that have priority.
func (c *handshakeCall) acquireTurn() (err error) {
	if err := c.readGroup(); err != nil {
		return err
	} else if c.replacedUsers, err = c.coordinator.Offers.CheckReplacements(c.handshake); err != nil {
		return err
	}
	c.yieldToInvitation()
	if err := c.checkTurn(); err != nil {
		return err
	}
	switch {
	case c.isSenderStale && !c.isRefresh():
		return newStaleLeafError(c.caller.User)
	case c.isRefreshCommit():
		c.isAwaited = c.coordinator.IsRefreshAwaited(time.Now())
		return nil
	case c.isInvited && c.coordinator.HasWaiters(time.Now()): // It only fills the tree, and yields to all.
		return group.ErrConflict
	}
	if err := c.acquireOrdinaryTurn(); err != nil || len(c.removals) == 0 {
		return err
	}
	return c.yieldToSenders() // The removed users' device lists should be read after the pause.
}

func (c *handshakeCall) isBlockedByRefresh() bool {
	return c.coordinator.IsBlockedByRefresh(c.caller.User, c.replacedUsers, time.Now())
}

func (c *handshakeCall) checkTurn() error {
	err := c.readGroup()
	if err == nil && (c.getCommitDelay() > 0 || c.isBlockedByRefresh()) {
		return group.ErrConflict
	}
	return err
}

func (c *handshakeCall) admitCommit(held group.HeldProposals) error {
	return c.validateInEpoch(func(epoch *group.Epoch) error {
		admission, err := c.admitter.AdmitCommit(epoch, c.handshake, c.removals, held)
		if err == nil {
			err = admission.AddCancellations(c.cancellations)
		}
		if err == nil && admission.AddsLeaf() {
			err = c.readSnapshot(func(view *group.View) error { return view.CheckMemberLimit(c.id, admission, c.removals) })
		}
		if err == nil {
			err = c.verifyKeyCoverage(admission.Command)
		}
		if err == nil {
			err = c.checkDiskSpace(admission)
		}
		if errors.Is(err, group.ErrConflict) {
			return err
		} else if err != nil {
			return c.refuseEdits(err)
		} else if err = c.admitEdits(epoch, admission); err == nil {
			c.admission = admission
			admission.SetCommitter(c.handshake, c.caller.DeviceKey, c.member)
		}
		return err
	})
}

// validateInEpoch runs validate on a worker, unless the epoch ends while it is queued.
func (c *handshakeCall) validateInEpoch(validate func(*group.Epoch) error) error {
	workers := c.ordinaryWorkers
	if c.isAwaited || c.staleLeafCount >= minExpeditedLeafCount && c.isUrgent() {
		workers = c.awaitedWorkers
	} else if c.isUrgent() {
		workers = c.refreshWorkers
	}
	return c.runOnWorker(workers, func() error {
		if cached := c.epochs.getNewestEpoch(c.id); cached != nil && cached.Public.Epoch() > c.epoch {
			return group.ErrConflict
		}
		epoch, err := c.loadEpoch(c.epoch)
		if err != nil {
			return err
		}
		return validate(epoch)
	})
}

// isRefresh reports whether the handshake raises the revocation count of its sender's leaf.
func (c *handshakeCall) isRefresh() bool {
	return c.member.State != korvelv1.Membership_REMOVED && c.admitter.IsRefresh(c.handshake, c.member.RevocationCount)
}

// replacesStaleLeaf is isRefresh without the return of an evicted user, for which no revocation and no sender waits.
func (c *handshakeCall) replacesStaleLeaf() bool {
	return c.member.State == korvelv1.Membership_MEMBER && c.isRefresh()
}

// isRefreshCommit reports whether the handshake replaces any user's stale leaf.
func (c *handshakeCall) isRefreshCommit() bool {
	return len(c.replacedUsers) > 0 || c.replacesStaleLeaf()
}

// coversRemoval reports whether the commit removes the leaf of removal. Before its validation, it is expected to.
func (c *handshakeCall) coversRemoval(removal *grouppb.Removal) bool {
	if c.admission == nil {
		return true
	}
	change := c.admission.FindChange(removal.User)
	return change != nil && (change.State != korvelv1.Membership_MEMBER || change.RevocationCount >= max(removal.EvictBelowCount, 1))
}

// isEviction reports whether the commit removes a stale leaf.
func (c *handshakeCall) isEviction() bool {
	return c.staleLeafCount > 0 && slices.ContainsFunc(c.removals, func(removal *grouppb.Removal) bool {
		return removal.EvictBelowCount > 0 && c.coversRemoval(removal)
	})
}

// isUrgent is isRefreshCommit, or the return of an evicted user.
func (c *handshakeCall) isUrgent() bool { return len(c.replacedUsers) > 0 || c.isRefresh() }

// consultAccounts records the commit's joins (I5). It returns the devices of the leaving users whom the commit
// affects, and of the users whom it evicts for a repair.
func (c *handshakeCall) consultAccounts() (map[string]*korvelv1.ListDevicesResponse, error) {
	if err := c.checkNewCredentials(c.admission, c.removals); isRefusal(err) {
		return nil, c.refuseEdits(err)
	} else if err != nil {
		return nil, err
	}
	if err := c.checkAbridgedForm(c.admission); err != nil {
		return nil, err
	}
	var users []string
	for _, removal := range c.removals {
		change := c.admission.FindChange(removal.User)
		isAffected := removal.User == c.caller.User || change != nil
		lacksSeal := removal.AwaitsJoin || len(removal.UnverifiableCredential) > 0
		if len(removal.LeavingDevices) > 0 && isAffected || lacksSeal && change.GetState() == korvelv1.Membership_REMOVED {
			users = append(users, removal.User)
		}
	}
	devices, err := c.listDevices(users)
	if c.awaitsOtherAccount = err != nil && c.replacesStaleLeaf(); c.awaitsOtherAccount {
		return nil, group.ErrConflict
	} else if err != nil {
		return nil, err
	}
	return devices, c.recordAllJoins()
}

func (c *handshakeCall) appendCommit() error {
	// The log may have proposed one of the evictions during the validation.
	evictions := slices.DeleteFunc(c.evictions, func(eviction *grouppb.Removal) bool { return group.HasRemoval(c.removals, eviction.User) })
	err := c.admitter.SettleRemovals(c.admission, slices.Concat(c.removals, evictions))
	if err == nil {
		c.appliedSequence, err = c.proposeAdmission(c.admission, c.hints)
	}
	if err == nil {
		c.coordinator.EndEpoch(scheduler.Commit{
			Key: c.key, IsRefresh: c.isRefreshCommit() || c.isEviction(), IsExternal: c.handshake.IsExternal(),
			Changes: c.admission.Command.Changes, Proposers: c.admission.Command.Proposers,
		}, time.Now())
		c.queueTreeFill()
	}
	if err == nil && c.staleLeafCount > 0 {
		c.jobBacklog.RecordRefresh(c.id)
	}
	return err
}

func (c *call) proposeAdmission(admission *group.Admission, hints []*grouppb.Hint) (sequence uint64, err error) {
	unixMs := c.config.readUnixMs()
	admission.Command.Record.UnixMs, admission.Command.Next.UnixMs = unixMs, unixMs
	admission.RecordOrganizations()
	command := &grouppb.Command{Hints: hints, Body: &grouppb.Command_Commit{Commit: admission.Command}}
	if group.NeedsActor(admission.Command) {
		command.Actor = c.buildActor()
	}
	result, err := c.proposeWrite(command)
	if err == nil {
		admission.Next.Row.Sequence = result.Sequence
		c.epochs.storeEpoch(c.id, admission.Next)
	}
	return result.Sequence, err
}

// refuseAttempt makes the refusal cause final and returns it, unless a copy of the attempt has
// been applied. admission is nil if no account has been called.
func (c *call) refuseAttempt(epoch uint64, intentID []byte, admission *group.Admission, cause error) (sequence uint64, err error) {
	refuse := &grouppb.Refuse{Epoch: epoch, IntentId: intentID}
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
	h.canPropose = true
	h.ordinaryWait = h.startOrdinaryWait(nil, request.RoundTripMs)
	defer h.exitOrdinaryQueue()
	err = coordinator.runUnlocked(h.admitUpdate)
	coordinator.ObserveEpoch(max(h.epoch, coordinator.GetEpoch()))
	return h.answerConflict(err)
}

// admitUpdate needs no lock, for which the proposals of a collection would queue.
func (c *handshakeCall) admitUpdate() error {
	if err := c.readSnapshot(c.copyRows); err != nil {
		return err
	} else if err := c.checkRows(); err != nil {
		return err
	}
	if err := c.checkCredentials(c.handshake.GetProposedCredential()); err != nil {
		return err
	}
	return c.validateInEpoch(func(epoch *group.Epoch) (err error) {
		c.proposal, err = group.AdmitUpdate(epoch, c.handshake)
		return err
	})
}

func (c *call) createGroup(request *korvelv1.CreateGroupRequest) (*korvelv1.CommitResponse, error) {
	if err := c.replica.CheckDiskSpace(); err != nil {
		return nil, err
	}
	var admission *group.Admission
	err := c.runOnWorker(c.ordinaryWorkers, func() error {
		return c.readSnapshot(func(view *group.View) (err error) {
			admission, err = c.admitter.AdmitCreation(c.id, c.caller.User, request, view.GetClock())
			return err
		})
	})
	if err != nil {
		return nil, err
	}
	admission.Joins[0].CreatorTag = korvelv1.ComputeDeviceTag(c.caller.DeviceKey)
	response, exists := &korvelv1.CommitResponse{}, false
	if err = c.checkNewCredentials(admission, nil); err == nil {
		err = c.prepareJoins(admission.Joins, nil)
	}
	if err == nil {
		response.Sequence, err = c.proposeAdmission(admission, nil)
	} else if isRefusal(err) {
		response.Sequence, err = c.refuseAttempt(0, group.BuildIntentID(admission.Command), admission, err)
	}
	if !errors.Is(err, group.ErrConflict) {
		return response, err
	}
	if err := c.readSnapshot(func(view *group.View) error { exists = view.GetGroup(c.id) != nil; return nil }); err != nil {
		return nil, err
	}
	if exists {
		return nil, korvelv1.Errorf(korvelv1.Error_ALREADY_EXISTS, "group %x already exists", c.id)
	}
	return nil, korvelv1.Errorf(korvelv1.Error_STALE_CREDENTIAL, "the account has cancelled this attempt to create group %x", c.id)
}

// loadMembership returns the row of a user who has a leaf or may rejoin, and the current epoch.
func (c *call) loadMembership(user string) (member *grouppb.Member, epoch *group.Epoch, err error) {
	var number uint64
	err = c.readSnapshot(func(view *group.View) (err error) {
		number = view.GetGroup(c.id).GetEpoch()
		member, err = view.GetEntitledMember(c.id, user)
		return err
	})
	if err == nil {
		epoch, err = c.loadEpoch(number)
	}
	return member, epoch, err
}
