package handshake

import (
	"fmt"
	"log/slog"
	"slices"

	"korvel.example/korvel/internal/engine/account"
	"korvel.example/korvel/internal/engine/api"
	"korvel.example/korvel/internal/engine/failure"
	"korvel.example/korvel/internal/engine/groupstate"
	"korvel.example/korvel/internal/engine/replica"
	"korvel.example/korvel/internal/engine/trust"
	"korvel.example/korvel/mls"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
	"korvel.example/korvel/virtualclient"
)

// Session is the part of a session.Session that a handshake needs.
type Session interface {
	User() string
	GetRoundTripMs() uint32
}

// Author builds the handshake messages of one device.
type Author struct {
	Session   Session
	Keyring   *virtualclient.Keyring
	MLSConfig *mls.Config
	Logger    *slog.Logger
}

// Builder builds handshake messages on the state of one transaction.
type Builder struct {
	author  *Author
	replica *replica.Replica
	t       *replica.Transaction
}

// NewBuilder takes a transaction of r, which must be active.
func (a *Author) NewBuilder(r *replica.Replica, t *replica.Transaction) Builder {
	return Builder{a, r, t}
}

// Submission is a handshake message that is ready to be sent.
type Submission struct {
	Request       *korvelv1.Request
	Observation   api.Observation
	Operation     *virtualclient.Operation
	HeldProposals [][]byte
	Proposal      *replica.OwnProposal
	// ServesOtherUser marks a commit that refreshes or evicts the leaf of another user.
	ServesOtherUser bool
	// BaseSequence is the log position of the state from which the message was built.
	BaseSequence uint64
	// RevocationCount is that of the new own leaf.
	RevocationCount uint64
}

// Revalidate applies the records that arrived during the wait for a CPU slot, which would make the
// commit lose. It returns ErrStateChanged if plan is then impossible or obsolete.
func (b Builder) Revalidate(plan Plan) error {
	if err := b.t.ApplyQueuedRecords(0); err != nil || !b.t.IsActive() {
		return ErrStateChanged
	}
	view := b.replica.GetView()
	if view.Progress = b.t.Progress; plan.IsObsolete != nil && plan.IsObsolete(view) {
		return ErrStateChanged
	}
	return nil
}

// Prepare builds the commit of plan, without a path if generation is zero, or the Update
// proposal that conflict asks for.
func (b Builder) Prepare(plan Plan, conflict *korvelv1.Conflict, generation account.Generation) (*Submission, error) {
	if generation.EpochID != nil && generation.CredentialEpoch < b.t.CredentialEpoch {
		return nil, failure.ErrAccountBehind
	}
	if conflict.GetEpoch() != b.t.Epoch {
		conflict = nil
	}
	// Only an own commit is certain to give the device a recovery key.
	canPropose := plan.CanPropose() && b.t.HasRecoveryKey()
	if conflict.GetSubmitProposal() && canPropose {
		return b.prepareUpdateProposal(generation)
	}
	held := b.verifyHeldProposals(conflict.GetProposals())
	options, err := b.buildCommitOptions(plan, held, conflict)
	if err != nil {
		return nil, err
	}
	committed, err := b.createCommit(options, generation)
	if err != nil && len(held)+len(conflict.GetChanges()) > 0 {
		// Held proposals and changes can be valid alone and invalid together. Nothing was sent.
		return b.Prepare(plan, nil, generation)
	} else if err != nil {
		return nil, err
	}
	prepared := newCommitSubmission(committed, b.t.Sequence, generation)
	if prepared.Request.GetCommit().AbridgedSignature, err = b.signAbridgedCommit(committed.CommitResult); err != nil {
		return nil, err
	}
	if prepared.Request.GetCommit().PendingChange, err = b.signEdit(plan); err != nil {
		return nil, err
	}
	prepared.Request.GetCommit().RoundTripMs = b.author.Session.GetRoundTripMs()
	prepared.BaseSequence, prepared.ServesOtherUser = b.t.Sequence, servesOtherUser(committed.Summary)
	prepared.HeldProposals, prepared.Request.GetCommit().CanPropose = slices.Concat(held, plan.evictions), canPropose
	prepared.Request.GetCommit().OnlyEndsEpoch = plan.OnlyEndsEpoch
	prepared.Request.GetCommit().ConfirmsEpoch = !b.t.Repair.IsPending()
	addRecoveryEntries(prepared.Request.GetCommit(), plan.RecoveryKeys, committed.RecoveryEntries)
	b.t.SetPendingCommit(prepared.Observation.Commit, committed)
	return prepared, nil
}

// signAbridgedCommit returns CommitRequest.abridged_signature for result, a commit of the current epoch.
func (b Builder) signAbridgedCommit(result *mls.CommitResult) ([]byte, error) {
	if !result.Summary.IsAbridgeable {
		return nil, nil
	}
	return b.t.MLS().SignAbridgedCommit(result)
}

// addRecoveryEntries completes request with the entries for keys, which may be nil.
func addRecoveryEntries(request *korvelv1.CommitRequest, keys *korvelv1.RecoveryKeys, entries [][]byte) {
	if keys == nil {
		return
	}
	request.KeyTable = &korvelv1.KeyTable{Entries: entries}
	for _, epoch := range keys.Epochs {
		request.KeyTable.Recipients = append(request.KeyTable.Recipients, korvelv1.EncodeRecoveryRecipient(epoch))
	}
	request.ConfirmsEpoch = request.ConfirmsEpoch || keys.ConfirmsEpoch
}

func (b Builder) createCommit(options mls.CommitOptions, generation account.Generation) (*virtualclient.Committed, error) {
	if generation.EpochID != nil {
		return b.author.Keyring.Commit(generation.Generation, b.t.MLS(), options)
	} else if len(options.References) > 0 {
		return nil, ErrStateChanged
	}
	options.OmitPath = true
	result, err := b.t.MLS().Commit(options)
	return &virtualclient.Committed{CommitResult: result}, err
}

func (b Builder) buildCommitOptions(
	plan Plan, held [][]byte, conflict *korvelv1.Conflict,
) (options mls.CommitOptions, err error) {
	options.AuthenticatedData = plan.AuthenticatedData
	var removed []mls.LeafIndex
	if options.Proposals, removed, err = b.proposeReplacements(plan.Replace); err != nil {
		return options, err
	}
	if options.RecoveryKeys = plan.RecoveryKeys.GetKeys(); plan.RecoveryKeys != nil && len(removed) < len(plan.Replace) {
		return options, ErrNothingToReplace
	}
	var evictedUsers []string
	for _, user := range plan.Remove {
		switch index, _, err := b.t.MLS().Tree().FindLeaf([]byte(user)); {
		case err != nil:
			return options, err
		case index != mls.NoLeaf:
			removed, options.Proposals = append(removed, index), append(options.Proposals, mls.NewRemoveProposal(index))
		case plan.Cancellation == nil || plan.AddsUser(user):
			return options, &api.MissingLeafError{User: user, Group: b.replica.ID}
		default:
			evictedUsers = append(evictedUsers, user)
		}
	}
	if plan.Cancellation != nil {
		options.AuthenticatedData = plan.Cancellation.encodeUsers(evictedUsers, len(plan.Remove))
	}
	for _, keyPackage := range plan.Add {
		user := trust.ReadIdentity(keyPackage.Leaf.Credential)
		if index, _, err := b.t.MLS().Tree().FindLeaf(user); err != nil {
			return options, err
		} else if index != mls.NoLeaf && !slices.Contains(removed, index) {
			if b.hasRemoveProposal(index) {
				return options, ErrRemovalProposed
			}
			return options, fmt.Errorf("%w: user %q, group %s", failure.ErrAlreadyMember, user, b.replica.ID)
		}
		options.Proposals = append(options.Proposals, mls.NewAddProposal(keyPackage))
	}
	removed = append(removed, b.carryEdits(&options, plan, conflict.GetChanges())...)
	if !conflict.GetOmitServiceProposals() && !b.defersEvictions(plan) {
		held = slices.Concat(b.t.ServiceProposals(), plan.evictions, held)
	}
	options.References, err = b.t.SelectProposals(held, removed)
	return options, err
}

// ErrRemovalProposed reports that an added user's leaf must be removed first. Its membership may already have ended.
var ErrRemovalProposed = fmt.Errorf("%w: the service has proposed the user's removal", failure.ErrAlreadyMember)

// hasRemoveProposal reports whether this member can commit a proposal of the service that removes index.
func (b Builder) hasRemoveProposal(index mls.LeafIndex) bool {
	messages, _ := b.t.SelectProposals(b.t.ServiceProposals(), nil)
	return slices.ContainsFunc(messages, func(message *mls.Message) bool {
		return message.Public.Proposal.Type == mls.ProposalRemove && message.Public.Proposal.Removed == index
	})
}

// defersEvictions reports whether the commit of plan omits the service's proposals, which the service then repeats.
// A restored leaf may precede its user's recovery, so that no device has its escrow key. The rebuild must therefore
// try a Welcome before any eviction (P7). Removals and replacements do not rely on NeedsRebuildCheck.
func (b Builder) defersEvictions(plan Plan) bool {
	if !groupstate.IsLaterIncarnation(b.t.Sequence, 0) || plan.FinishesRebuild || plan.OnlyEndsEpoch {
		return false
	}
	return len(plan.Remove)+len(plan.Replace) > 0 || b.replica.GetView().NeedsRebuildCheck()
}

// verifyHeldProposals returns the valid Updates among records. The service cannot check a membership tag.
func (b Builder) verifyHeldProposals(records []*korvelv1.Record) (held [][]byte) {
	for _, record := range records {
		message, err := replica.ParseProposal(record.Body, mls.SenderMember, mls.ProposalUpdate)
		if err == nil {
			_, err = b.t.MLS().VerifyProposal(message)
		}
		if err == nil {
			held = append(held, record.Body)
		}
	}
	return held
}

func (b Builder) prepareUpdateProposal(generation account.Generation) (*Submission, error) {
	proposed, err := b.author.Keyring.ProposeUpdate(generation.Generation, b.t.MLS())
	if err != nil {
		return nil, err
	}
	body := proposed.Message.Marshal()
	proposal := b.t.AddOwnProposal(body, proposed.Operation)
	request := &korvelv1.ProposeUpdateRequest{Proposal: body, AfterSequence: b.t.Sequence, RoundTripMs: b.author.Session.GetRoundTripMs()}
	return &Submission{
		Request:         &korvelv1.Request{Body: &korvelv1.Request_ProposeUpdate{ProposeUpdate: request}},
		Observation:     api.Observation{Epoch: b.t.Epoch, Commit: request.Proposal},
		Proposal:        proposal,
		BaseSequence:    b.t.Sequence,
		RevocationCount: generation.RevocationCount,
	}, nil
}

func newCommitSubmission(committed *virtualclient.Committed, afterSequence uint64, generation account.Generation) *Submission {
	request := &korvelv1.CommitRequest{
		Commit: committed.Message.Marshal(), CompactGroupInfo: committed.GroupInfo.MarshalCompact(), AfterSequence: afterSequence,
	}
	if committed.Welcome != nil {
		request.Welcome = (&mls.Message{Welcome: committed.Welcome}).Marshal()
	}
	return &Submission{
		Request:         &korvelv1.Request{Body: &korvelv1.Request_Commit{Commit: request}},
		Observation:     api.Observation{Epoch: committed.Group.Epoch() - 1, Commit: request.Commit, External: committed.Summary.External},
		Operation:       committed.Operation,
		RevocationCount: generation.RevocationCount,
	}
}

// servesOtherUser reports whether a commit has a proposal of the service, or raises the revocation count of
// another user's leaf by an Update or by a Remove and an Add.
func servesOtherUser(summary *mls.CommitSummary) bool {
	previousCounts := map[string]uint64{}
	for _, change := range slices.Concat(summary.Removed, summary.Updated) {
		if change.New == nil || change.Index != summary.Committer {
			previous := trust.ReadCredential(change.Old.Credential)
			previousCounts[previous.User] = previous.RevocationCount
		}
	}
	isRefresh := func(change mls.LeafChange) bool {
		next := trust.ReadCredential(change.New.Credential)
		previousCount, hadLeaf := previousCounts[next.User]
		return hadLeaf && next.RevocationCount > previousCount
	}
	isByService := func(proposal mls.VerifiedProposal) bool { return proposal.Sender.Type == mls.SenderExternal }
	return slices.ContainsFunc(summary.Proposals, isByService) ||
		len(previousCounts) > 0 && slices.ContainsFunc(slices.Concat(summary.Added, summary.Updated), isRefresh)
}
