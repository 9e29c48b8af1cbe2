package engine

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"korvel.example/korvel/internal/engine/account"
	"korvel.example/korvel/internal/engine/api"
	"korvel.example/korvel/internal/engine/failure"
	"korvel.example/korvel/internal/engine/groupstate"
	"korvel.example/korvel/internal/engine/session"
	"korvel.example/korvel/internal/engine/trust"
	"korvel.example/korvel/internal/platform/backoff"
	"korvel.example/korvel/internal/protocol/pendingchange"
	"korvel.example/korvel/mls"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
	"korvel.example/korvel/virtualclient"
)

const (
	// maxQueuedCommitDelay replaces it for a member's commit, which the service queues and delays itself.
	maxQueuedCommitDelay = 100 * time.Millisecond
	// obsoletePollInterval is the period at which a commit that waits for commitTurn calls isObsolete.
	obsoletePollInterval = 50 * time.Millisecond
)

// errStateChanged reports that the group has changed since the attempt was planned.
var errStateChanged = errors.New("device: the attempt must be planned again")

// commitPlan is the content of a commit. The zero value updates the own leaf.
type commitPlan struct {
	add       []*mls.KeyPackage
	remove    []string
	replace   []replacement
	needsPath bool
	// authenticatedData requires needsPath.
	authenticatedData []byte
	// isObsolete, if set, cancels the commit when another one has had its effect.
	isObsolete func(groupstate.State) bool
	// leafUpdates is nil unless the plan is that of updateLeaf.
	leafUpdates *leafUpdates
	// edit is nil unless the plan is that of commitEdit.
	edit *pendingEdit
	// cancellation is nil unless the plan is that of commitCancellations.
	cancellation *cancellation
	// onlyEndsEpoch marks a plan that any member's commit makes obsolete. A message waits for it, unless isMaintenance
	// is set.
	onlyEndsEpoch, isMaintenance bool
	// finishesRebuild marks the plan of finishRebuild.
	finishesRebuild bool
	// recoveryKeys, if not nil, get recovery entries. The commit then fails if any leaf of replace has changed.
	recoveryKeys *korvelv1.RecoveryKeys
}

// planEpochEnd returns a plan that any member's commit in epoch makes obsolete.
func planEpochEnd(epoch uint64) commitPlan {
	return commitPlan{onlyEndsEpoch: true, isObsolete: func(view groupstate.State) bool { return view.Epoch > epoch }}
}

// canPropose reports that an Update proposal in another member's commit has the effect of p.
func (p commitPlan) canPropose() bool {
	return len(p.add)+len(p.remove)+len(p.replace) == 0 && !p.needsPath && p.recoveryKeys == nil
}

// ownProposal is an Update proposal of this device.
type ownProposal struct {
	body      []byte
	operation *virtualclient.Operation
	// position is set when the device applies a commit that covers the proposal.
	position atomic.Pointer[api.Position]
	// updateCallCount is leafUpdate.callCount for the proposal's leaf.
	updateCallCount uint64
}

// attemptResult is the outcome of one submission. Unless accepted is set, try again.
type attemptResult struct {
	accepted api.Position
	conflict *korvelv1.Conflict
	proposal *ownProposal
}

// submission is a handshake message that is ready to be sent.
type submission struct {
	request       *korvelv1.Request
	observation   api.Observation
	operation     *virtualclient.Operation
	heldProposals [][]byte
	proposal      *ownProposal
	// servesOtherUser marks a commit that refreshes or evicts the leaf of another user.
	servesOtherUser bool
	// baseSequence is the log position of the state from which the message was built.
	baseSequence uint64
	// revocationCount is that of the new own leaf.
	revocationCount uint64
}

// commit submits plan until a commit is accepted.
func (g *group) commit(ctx context.Context, plan commitPlan) (api.Position, error) {
	if err := g.rebuildBeforeCommit(ctx, plan); err != nil {
		return api.Position{}, err
	}
	commitTurn := g.openSendWindow().commitTurn
	defer g.closeSendWindow()
	if !g.acquireUnlessObsolete(ctx, commitTurn, plan) {
		return api.Position{}, context.Cause(ctx)
	}
	defer commitTurn.Release(1)
	return g.submitUntilAccepted(ctx, plan, g.ensureCurrent)
}

// acquireUnlessObsolete acquires commitTurn, unless ctx ends or plan becomes obsolete first. The holder can lose
// many epochs, and a Send that needed only one of them to end must not wait for it.
func (g *group) acquireUnlessObsolete(ctx context.Context, commitTurn *semaphore.Weighted, plan commitPlan) bool {
	if commitTurn.TryAcquire(1) {
		return true
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	if plan.isObsolete != nil {
		go func() {
			defer cancel()
			for backoff.Sleep(ctx, obsoletePollInterval) == nil && !plan.isObsolete(g.getView()) {
			}
		}()
	}
	return commitTurn.Acquire(ctx, 1) == nil
}

// submitUntilAccepted is commit without commitTurn. prepareState precedes each attempt.
func (g *group) submitUntilAccepted(
	ctx context.Context, plan commitPlan, prepareState func(context.Context) error,
) (api.Position, error) {
	defer g.schedule()
	var result attemptResult
	var proposals []*ownProposal
	for attemptCount := 1; ; attemptCount++ {
		ctx := ctx
		if result.conflict != nil || plan.onlyEndsEpoch && !plan.isMaintenance {
			ctx = session.WithConflict(ctx)
		}
		if result.conflict.GetReservedMs() > 0 {
			ctx = session.WithRetryPriority(ctx)
		}
		err := prepareState(ctx)
		if err != nil || plan.isObsolete != nil && plan.isObsolete(g.getView()) {
			return api.Position{}, err
		}
		for _, proposal := range proposals {
			if position := proposal.position.Load(); position != nil {
				plan.leafUpdates.recordAcceptance(*position, proposal.updateCallCount)
				return *position, nil
			}
		}
		updateCallCount, epoch := plan.leafUpdates.getCallCount(), g.getView().Epoch
		if result, err = g.attemptCommit(ctx, plan, result.conflict); result.proposal != nil {
			result.proposal.updateCallCount = updateCallCount
			proposals = append(proposals, result.proposal)
		} else if errors.Is(err, errRemovalProposed) {
			_, err = g.submitUntilAccepted(ctx, planEpochEnd(epoch), prepareState)
		} else if failure.IsAny(err, failure.ErrNotMember, failure.ErrAlreadyMember) && attemptCount == 1 {
			// The state may be behind, or the leaf evicted.
			err = g.syncLeaves(ctx, err)
		} else if failure.HasCode(err, korvelv1.Error_REBUILD_REQUIRED) && len(plan.add) > 0 {
			_, err = g.ensureRebuilt(ctx)
		}
		if err != nil {
			return api.Position{}, err
		}
		if result.accepted.Sequence != 0 {
			// The commit is accepted whatever happens here, and followLog repeats a failed catch-up.
			_ = g.catchUp(ctx)
			plan.leafUpdates.recordAcceptance(result.accepted, updateCallCount)
			return result.accepted, nil
		}
		if err := backoff.Sleep(ctx, computeConflictDelay(result.conflict, attemptCount)); err != nil {
			return api.Position{}, err
		}
	}
}

func computeConflictDelay(conflict *korvelv1.Conflict, attemptCount int) time.Duration {
	if conflict.GetReservedMs() > 0 || conflict.GetSubmitProposal() {
		return 0
	}
	return max(time.Duration(conflict.GetRetryAfterMs())*time.Millisecond, backoff.ComputeDelay(attemptCount-1, maxQueuedCommitDelay))
}

// attemptCommit submits plan once, on the local state. conflict is the previous attempt's.
func (g *group) attemptCommit(ctx context.Context, plan commitPlan, conflict *korvelv1.Conflict) (result attemptResult, err error) {
	attempt := func(generation account.Generation) error {
		var prepared *submission
		err := g.compute(ctx, func(t *transaction) (err error) {
			if err := t.revalidatePlan(plan); err != nil {
				return err
			}
			prepared, err = t.prepareHandshake(plan, conflict, generation)
			return err
		})
		if err == nil && prepared.servesOtherUser {
			g.device.config.Hooks.delayInvitedRequest(ctx, conflict.SizeVT()+prepared.request.SizeVT())
		}
		if err == nil {
			result, err = g.submit(ctx, prepared)
		}
		return err
	}
	a, view := g.device.account, g.getView()
	onlyAdds := len(plan.add) > 0 && len(plan.remove) == 0 && !plan.needsPath &&
		len(conflict.GetProposals()) == 0 && !slices.ContainsFunc(conflict.GetChanges(), pendingchange.HasRemoval)
	if onlyAdds && view.RepairTime == 0 && view.RevocationCount >= a.GetRevocationCount() {
		if err = attempt(account.Generation{}); failure.HasCode(err, korvelv1.Error_STALE_CREDENTIAL) {
			err = a.Sync(ctx)
		}
	} else {
		err = a.UseGeneration(ctx, virtualclient.OperationLeafNode, attempt)
	}
	if failure.IsAny(err, errNotActive, errStateChanged) {
		return attemptResult{}, nil
	}
	return result, err
}

// revalidatePlan applies the records that arrived during the wait for a CPU slot, which would make the
// commit lose. It returns errStateChanged if plan is then impossible or obsolete.
func (t *transaction) revalidatePlan(plan commitPlan) error {
	if err := t.applyQueuedRecords(0); err != nil || !t.IsActive() {
		return errStateChanged
	}
	view := t.group.getView()
	if view.Progress = t.Progress; plan.isObsolete != nil && plan.isObsolete(view) {
		return errStateChanged
	}
	return nil
}

// prepareHandshake builds the commit of plan, without a path if generation is zero, or the Update
// proposal that conflict asks for.
func (t *transaction) prepareHandshake(plan commitPlan, conflict *korvelv1.Conflict, generation account.Generation) (*submission, error) {
	if generation.EpochID != nil && generation.CredentialEpoch < t.CredentialEpoch {
		return nil, failure.ErrAccountBehind
	}
	if conflict.GetEpoch() != t.Epoch {
		conflict = nil
	}
	// Only an own commit is certain to give the device a recovery key.
	canPropose := plan.canPropose() && t.hasRecoveryKey()
	if conflict.GetSubmitProposal() && canPropose {
		return t.prepareUpdateProposal(generation)
	}
	held := t.verifyHeldProposals(conflict.GetProposals())
	options, err := t.buildCommitOptions(plan, held, conflict)
	if err != nil {
		return nil, err
	}
	committed, err := t.createCommit(options, generation)
	if err != nil && len(held)+len(conflict.GetChanges()) > 0 {
		// Held proposals and changes can be valid alone and invalid together. Nothing was sent.
		return t.prepareHandshake(plan, nil, generation)
	} else if err != nil {
		return nil, err
	}
	prepared := newCommitSubmission(committed, t.Sequence, generation)
	if prepared.request.GetCommit().AbridgedSignature, err = t.signAbridgedCommit(committed.CommitResult); err != nil {
		return nil, err
	}
	if prepared.request.GetCommit().PendingChange, err = t.signEdit(plan); err != nil {
		return nil, err
	}
	prepared.request.GetCommit().RoundTripMs = t.group.device.session.GetRoundTripMs()
	prepared.baseSequence, prepared.servesOtherUser = t.Sequence, servesOtherUser(committed.Summary)
	prepared.heldProposals, prepared.request.GetCommit().CanPropose = held, canPropose
	prepared.request.GetCommit().OnlyEndsEpoch = plan.onlyEndsEpoch
	prepared.request.GetCommit().ConfirmsEpoch = !t.Repair.IsPending()
	addRecoveryEntries(prepared.request.GetCommit(), plan.recoveryKeys, committed.RecoveryEntries)
	t.pendingCommit = &pendingCommit{prepared.observation.Commit, committed.Group, committed.Summary, committed.Operation}
	return prepared, nil
}

func (t *transaction) createCommit(options mls.CommitOptions, generation account.Generation) (*virtualclient.Committed, error) {
	if generation.EpochID != nil {
		return t.group.device.keyring.Commit(generation.Generation, t.mls, options)
	} else if len(options.References) > 0 {
		return nil, errStateChanged
	}
	options.OmitPath = true
	result, err := t.mls.Commit(options)
	return &virtualclient.Committed{CommitResult: result}, err
}

func (t *transaction) buildCommitOptions(
	plan commitPlan, held [][]byte, conflict *korvelv1.Conflict,
) (options mls.CommitOptions, err error) {
	options.AuthenticatedData = plan.authenticatedData
	var removed []mls.LeafIndex
	if options.Proposals, removed, err = t.proposeReplacements(plan.replace); err != nil {
		return options, err
	}
	if options.RecoveryKeys = plan.recoveryKeys.GetKeys(); plan.recoveryKeys != nil && len(removed) < len(plan.replace) {
		return options, errNothingToReplace
	}
	var evictedUsers []string
	for _, user := range plan.remove {
		switch index, _, err := t.mls.Tree().FindLeaf([]byte(user)); {
		case err != nil:
			return options, err
		case index != mls.NoLeaf:
			removed, options.Proposals = append(removed, index), append(options.Proposals, mls.NewRemoveProposal(index))
		case plan.cancellation == nil || plan.addsUser(user):
			return options, &missingLeafError{user, t.group.id}
		default:
			evictedUsers = append(evictedUsers, user)
		}
	}
	if plan.cancellation != nil {
		options.AuthenticatedData = plan.cancellation.encodeUsers(evictedUsers, len(plan.remove))
	}
	for _, keyPackage := range plan.add {
		user := trust.ReadIdentity(keyPackage.Leaf.Credential)
		if index, _, err := t.mls.Tree().FindLeaf(user); err != nil {
			return options, err
		} else if index != mls.NoLeaf && !slices.Contains(removed, index) {
			if t.hasRemoveProposal(index) {
				return options, errRemovalProposed
			}
			return options, fmt.Errorf("%w: user %q, group %s", failure.ErrAlreadyMember, user, t.group.id)
		}
		options.Proposals = append(options.Proposals, mls.NewAddProposal(keyPackage))
	}
	removed = append(removed, t.carryEdits(&options, plan, conflict.GetChanges())...)
	if !conflict.GetOmitServiceProposals() && !t.defersEvictions(plan) {
		held = slices.Concat(t.proposals, held)
	}
	options.References, err = t.selectProposals(held, removed)
	return options, err
}

// errRemovalProposed reports that an added user's leaf must be removed first. Its membership may already have ended.
var errRemovalProposed = fmt.Errorf("%w: the service has proposed the user's removal", failure.ErrAlreadyMember)

// hasRemoveProposal reports whether this member can commit a proposal of the service that removes index.
func (t *transaction) hasRemoveProposal(index mls.LeafIndex) bool {
	messages, _ := t.selectProposals(t.proposals, nil)
	return slices.ContainsFunc(messages, func(message *mls.Message) bool {
		return message.Public.Proposal.Type == mls.ProposalRemove && message.Public.Proposal.Removed == index
	})
}

// selectProposals returns the proposals that this member can commit: one per leaf, and none for the
// own leaf or for one in removed (RFC 9420, section 12.2).
func (t *transaction) selectProposals(proposals [][]byte, removed []mls.LeafIndex) ([]*mls.Message, error) {
	messages, err := parseMessages(proposals)
	covered := append(slices.Clip(removed), t.mls.OwnIndex())
	return slices.DeleteFunc(messages, func(message *mls.Message) bool {
		if message.Public == nil || message.Public.Proposal == nil {
			return true
		}
		target := mls.LeafIndex(message.Public.Sender.Index)
		if proposal := message.Public.Proposal; proposal.Type == mls.ProposalRemove {
			target = proposal.Removed
		}
		isCovered := slices.Contains(covered, target)
		covered = append(covered, target)
		return isCovered
	}), err
}

func (t *transaction) prepareUpdateProposal(generation account.Generation) (*submission, error) {
	proposed, err := t.group.device.keyring.ProposeUpdate(generation.Generation, t.mls)
	if err != nil {
		return nil, err
	}
	proposal := &ownProposal{body: proposed.Message.Marshal(), operation: proposed.Operation}
	t.proposed = append(slices.Clip(t.proposed), proposal)
	request := &korvelv1.ProposeUpdateRequest{Proposal: proposal.body, AfterSequence: t.Sequence, RoundTripMs: t.group.device.session.GetRoundTripMs()}
	return &submission{
		request:         &korvelv1.Request{Body: &korvelv1.Request_ProposeUpdate{ProposeUpdate: request}},
		observation:     api.Observation{Epoch: t.Epoch, Commit: request.Proposal},
		proposal:        proposal,
		baseSequence:    t.Sequence,
		revocationCount: generation.RevocationCount,
	}, nil
}

// markCoveredProposals sets the position of each own proposal that the commit in record covers.
func (t *transaction) markCoveredProposals(record *korvelv1.Record) {
	for _, proposal := range t.proposed {
		if slices.ContainsFunc(record.Proposals, func(body []byte) bool { return bytes.Equal(body, proposal.body) }) {
			proposal.position.Store(&api.Position{Sequence: record.Sequence, Epoch: record.Epoch})
		}
	}
}

func newCommitSubmission(committed *virtualclient.Committed, afterSequence uint64, generation account.Generation) *submission {
	request := &korvelv1.CommitRequest{
		Commit: committed.Message.Marshal(), CompactGroupInfo: committed.GroupInfo.MarshalCompact(), AfterSequence: afterSequence,
	}
	if committed.Welcome != nil {
		request.Welcome = (&mls.Message{Welcome: committed.Welcome}).Marshal()
	}
	return &submission{
		request:         &korvelv1.Request{Body: &korvelv1.Request_Commit{Commit: request}},
		observation:     api.Observation{Epoch: committed.Group.Epoch() - 1, Commit: request.Commit, External: committed.Summary.External},
		operation:       committed.Operation,
		revocationCount: generation.RevocationCount,
	}
}

func (g *group) observeAttempt(prepared *submission) api.Observation {
	attempt := prepared.observation
	attempt.Kind, attempt.Group, attempt.Sender = api.ObservedCommitAttempt, g.id, g.device.User()
	attempt.Refresh = g.getView().IsStale(prepared.revocationCount)
	if operation := prepared.operation; operation != nil {
		attempt.EpochID, attempt.OperationType, attempt.Generation = operation.EpochID, uint8(operation.Type), operation.Generation
	}
	g.device.observe(attempt)
	return attempt
}

// submit sends prepared and queues the records of the reply. It waits for no disk write: an accepted
// commit takes effect through the log, like any other member's.
func (g *group) submit(ctx context.Context, prepared *submission) (attemptResult, error) {
	d, attempt := g.device, g.observeAttempt(prepared)
	response, err := g.call(ctx, prepared.request)
	if err != nil {
		d.account.ConsumeIfRefused(prepared.operation, err)
		if failure.HasCode(err, korvelv1.Error_INVALID_ARGUMENT) {
			// Only the head distinguishes an invalid request from one whose epoch a restore has lost.
			fetchErr := g.fetchRecords(ctx, 1)
			if fetchErr != nil || groupstate.IsLaterIncarnation(g.getView().Head, prepared.baseSequence) {
				return attemptResult{}, fetchErr
			}
		}
		return attemptResult{}, err
	}
	reply := response.GetCommit()
	if conflict := reply.GetConflict(); reply.GetSequence() == 0 {
		d.account.ConsumeOperation(prepared.operation)
		g.enqueue(conflict.GetHeadSequence(), conflict.GetRecords()...)
		return attemptResult{conflict: conflict, proposal: prepared.proposal}, nil
	}
	accepted := groupstate.CommitAccepted{RevocationCount: prepared.revocationCount}
	if attempt.External {
		accepted.ResyncSequence = reply.Sequence
	}
	g.handleEvent(accepted)
	record := &korvelv1.Record{
		Sequence: reply.Sequence, Kind: korvelv1.Record_COMMIT, Epoch: attempt.Epoch, User: d.User(), Body: attempt.Commit,
		Proposals: prepared.heldProposals, UnixMs: d.session.Clock().ReadTime().UnixMilli(),
	}
	if reply.NeedsAttestation {
		g.requestAttestation(attempt.Epoch + 1)
	}
	g.enqueue(reply.Sequence, record)
	return attemptResult{accepted: api.Position{Sequence: reply.Sequence, Epoch: attempt.Epoch}}, nil
}
