package group

import (
	"bytes"
	"cmp"
	"errors"
	"slices"

	"korvel.example/korvel/internal/protocol/escrow"
	"korvel.example/korvel/internal/service/group/grouppb"
	"korvel.example/korvel/mls"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
	"korvel.example/korvel/virtualclient"
)

// Handshake is a parsed commit or Update proposal whose signature has not been checked.
type Handshake struct {
	User  string
	Epoch uint64
	// AttemptHash identifies a commit request and its sender. It is nil for a proposal.
	AttemptHash []byte
	message     *mls.Message
	encoded     []byte
	request     *korvelv1.CommitRequest
	// newLeaf is nil for a commit without a path.
	newLeaf *mls.LeafNode
	// isCertified is set once the credential of newLeaf is known to be valid and of User.
	isCertified bool
}

func parseHandshake(id ID, user, field string, encoded []byte, maxBytes int) (*Handshake, error) {
	if err := checkSize(field, encoded, maxBytes); err != nil {
		return nil, err
	}
	message, err := mls.ParseMessage(encoded)
	switch {
	case err != nil:
		return nil, convertValidationError(field, err)
	case message.Public == nil:
		return nil, newInvalidError("%s is not a PublicMessage", field)
	case !bytes.Equal(message.Public.GroupID, id[:]):
		return nil, newInvalidError("%s is for group %.32x, expected %x", field, message.Public.GroupID, id)
	}
	dataLimit := maxAuthenticatedDataBytes
	if commit := message.Public.Commit; commit != nil {
		dataLimit += maxCarriedBytesPerProposal * len(commit.Proposals)
	}
	return &Handshake{User: user, Epoch: message.Public.Epoch, message: message, encoded: encoded},
		checkSize("authenticated_data", message.Public.AuthenticatedData, dataLimit)
}

// ParseCommit checks the shape of a commit request.
func ParseCommit(id ID, user string, request *korvelv1.CommitRequest) (*Handshake, error) {
	handshake, err := parseHandshake(id, user, "commit", request.Commit, maxCommitBytes)
	if err = cmp.Or(err, checkSize("welcome", request.Welcome, maxWelcomeBytes),
		checkSize("compact_group_info", request.CompactGroupInfo, maxGroupInfoBytes)); err != nil {
		return nil, err
	}
	commit := handshake.message.Public.Commit
	if commit == nil {
		return nil, newInvalidError("commit has content type %d", handshake.message.Public.ContentType)
	}
	if len(commit.Proposals) > 2*korvelv1.MaxGroupMembers {
		return nil, korvelv1.Errorf(korvelv1.Error_TOO_LARGE, "commit has %d proposals, the limit is %d",
			len(commit.Proposals), 2*korvelv1.MaxGroupMembers)
	}
	for _, entry := range commit.Proposals {
		if p := entry.Proposal; p != nil && p.Type != mls.ProposalAdd && p.Type != mls.ProposalRemove && p.Type != mls.ProposalExternalInit {
			return nil, newInvalidError("commit has a proposal of type %d, expected Add, Remove or ExternalInit", p.Type)
		}
	}
	if commit.Path != nil {
		handshake.newLeaf = commit.Path.Leaf
	}
	if err := checkRecoveryEntries(request.KeyTable, commit, handshake.Epoch); err != nil {
		return nil, err
	}
	handshake.request, handshake.AttemptHash = request, hashAttempt(user, request.Commit, request.Welcome, request.GroupInfo, request.CompactGroupInfo)
	return handshake, nil
}

// measurePathCiphertexts takes a nil path too.
func measurePathCiphertexts(path *mls.UpdatePath) (byteCount int) {
	if path != nil {
		for _, node := range path.Nodes {
			byteCount += len(node.EncryptedPathSecrets)
		}
	}
	return byteCount
}

// checkPathSize refuses padding, which the other checks cannot see in a ciphertext.
func checkPathSize(path *mls.UpdatePath, memberCount int) error {
	if path == nil {
		return nil
	} else if size, limit := measurePathCiphertexts(path), korvelv1.MaxPathCiphertextBytes*memberCount; size > limit {
		return korvelv1.Errorf(korvelv1.Error_TOO_LARGE, "the encrypted path secrets have %d bytes, the limit is %d", size, limit)
	} else if size := path.MeasureLargestCiphertext(); size > korvelv1.MaxPathCiphertextBytes {
		return korvelv1.Errorf(korvelv1.Error_TOO_LARGE, "an encrypted path secret has %d bytes, the limit is %d",
			size, korvelv1.MaxPathCiphertextBytes)
	}
	return nil
}

// ParseUpdate checks the shape of an Update proposal.
func ParseUpdate(id ID, user string, encoded []byte) (*Handshake, error) {
	handshake, err := parseHandshake(id, user, "proposal", encoded, maxProposalBytes)
	if err != nil {
		return nil, err
	}
	proposal := handshake.message.Public.Proposal
	if proposal == nil || proposal.Type != mls.ProposalUpdate {
		return nil, newInvalidError("proposal is not an Update")
	}
	handshake.newLeaf = proposal.Leaf
	return handshake, nil
}

// IsCommit reports whether h is a commit rather than a proposal.
func (h *Handshake) IsCommit() bool { return h.request != nil }

// IsHedged returns CommitRequest.hedged.
func (h *Handshake) IsHedged() bool { return h.request.GetHedged() }

// IsExternal reports whether h is an external commit.
func (h *Handshake) IsExternal() bool {
	return h.message.Public.Sender.Type == mls.SenderNewMemberCommit
}

// GetClaimedCount returns the unverified revocation count of the sender's new leaf, or zero if it has none.
func (h *Handshake) GetClaimedCount() uint64 {
	if h.newLeaf == nil {
		return 0
	}
	return parseCredential(h.newLeaf.Credential).RevocationCount
}

// IsRefresh reports whether the sender's new leaf has a certified revocation count above currentCount.
// It needs no epoch, so it also works for a commit that has lost its epoch.
func (a *Admitter) IsRefresh(h *Handshake, currentCount uint64) bool {
	if h.GetClaimedCount() <= currentCount {
		return false
	}
	if !h.isCertified {
		verified, err := a.issuerKeys.VerifyLeaf(h.newLeaf.Credential.Identity, h.newLeaf.SignatureKey)
		h.isCertified = err == nil && verified.User == h.User
	}
	return h.isCertified
}

// AdmitCommit validates a commit of epoch. It may refer to the proposals of removals and to held
// proposals. It returns ErrConflict if it refers to another one, since a previous leader may have
// held it. The caller completes the result with SettleRemovals.
func (a *Admitter) AdmitCommit(epoch *Epoch, h *Handshake, removals []*grouppb.Removal, held HeldProposals) (*Admission, error) {
	if err := checkPathSize(h.message.Public.Commit.Path, epoch.Public.Tree().MemberCount()); err != nil {
		return nil, err
	}
	record := &korvelv1.Record{Kind: korvelv1.Record_COMMIT, Epoch: h.Epoch, User: h.User, Body: h.encoded}
	var proposals []*mls.Message
	var proposers []string
	for _, proposal := range held.listCovered(h) {
		record.Proposals = append(record.Proposals, proposal.Record.Body)
		if proposals = append(proposals, proposal.message); proposal.eviction == nil {
			proposers = append(proposers, proposal.Record.User)
		}
	}
	for _, removal := range removals {
		if message, err := mls.ParseMessage(removal.Proposal); err == nil {
			proposals = append(proposals, message)
		}
	}
	public, summary, err := epoch.Public.ProcessCommit(h.message, proposals)
	switch {
	case errors.Is(err, mls.ErrMissingProposal):
		return nil, ErrConflict
	case err != nil:
		return nil, convertValidationError("commit", err)
	}
	err = cmp.Or(checkLeafCount(epoch.Public.Tree().MemberCount(), public.Tree().MemberCount(), summary.External),
		checkSigner("the committer", summary.CommitterLeaf, h.User))
	if err != nil {
		return nil, err
	}
	groupInfo, err := admitGroupInfo(public, summary.Committer, h)
	if err != nil {
		return nil, err
	}
	record.ExternalPub, _ = groupInfo.ExternalPublicKey() // VerifyGroupInfo has validated the key.
	encodedInfo := groupInfo.Marshal()                    // The compact form is shorter than the one that a resync downloads.
	admission, err := newAdmission(epoch, public, record, h.AttemptHash, encodedInfo)
	if err = cmp.Or(err, checkSize("group_info", encodedInfo, maxGroupInfoBytes)); err != nil {
		return nil, err
	}
	record.Body, admission.Command.LeafReferences = extractLeaves(record.Body, summary.Added, admission.Command.Tree)
	recordConfirmation(epoch.Row, admission.Command.Next, h)
	admission.addRecoveryEntries(h.request)
	admission.Command.Proposers, admission.summary = proposers, summary
	if err := cmp.Or(admission.addAbridgement(epoch.Public, h), admission.addChanges(summary)); err != nil {
		return nil, err
	}
	admission.addKeyUpdate()
	return admission, admission.addWelcome(h.request.Welcome, summary.Added)
}

// admitGroupInfo checks that the sender of h signed a GroupInfo of the epoch public.
func admitGroupInfo(public *mls.PublicGroup, committer mls.LeafIndex, h *Handshake) (info *mls.GroupInfo, err error) {
	if len(h.request.GroupInfo) > 0 {
		if info, err = parseGroupInfo(h.request.GroupInfo); err != nil {
			return nil, err
		}
	} else if info, err = public.ExpandGroupInfo(h.request.CompactGroupInfo, committer); err != nil {
		return nil, convertValidationError("compact_group_info", err)
	}
	if err := public.VerifyGroupInfo(info); err != nil {
		return nil, convertValidationError("group_info", err)
	}
	signer, _ := public.Tree().Leaf(info.Signer) // VerifyGroupInfo has found the leaf.
	return info, checkSigner("the signer of group_info", signer, h.User)
}

// addChanges derives at most one change for each user from the leaves that the commit touches.
func (a *Admission) addChanges(summary *mls.CommitSummary) (err error) {
	command, additions := a.Command, map[string]*grouppb.MemberChange{}
	for index, change := range summary.Added {
		joiner := parseCredential(change.New.Credential)
		var addition *grouppb.MemberChange
		if change.KeyPackage == nil {
			addition = a.addJoin(joiner, korvelv1.GetJoinResponse_EXTERNAL_COMMIT, nil)
		} else if !virtualclient.IsReplacement(change.KeyPackage) {
			addition = a.addJoin(joiner, korvelv1.GetJoinResponse_WELCOME, change.KeyPackage.Ref())
		} else if addition, err = a.addReplacement(change, summary); err != nil {
			return err
		}
		addition.IsNewLeaf, addition.WelcomeIndex, additions[joiner.User] = true, uint32(index), addition
	}
	for _, change := range summary.Updated {
		next := parseCredential(change.New.Credential)
		isRefresh := next.Refreshes(parseCredential(change.Old.Credential))
		command.EndsMessageWindow = command.EndsMessageWindow || isRefresh
		if summary.External {
			a.addJoin(next, korvelv1.GetJoinResponse_EXTERNAL_COMMIT, nil)
		} else if isRefresh {
			a.addChange(next.User, korvelv1.Membership_MEMBER, next.RevocationCount).IsDelegated = change.Index != summary.Committer
		}
	}
	proposedByService := map[mls.LeafIndex]bool{}
	for _, entry := range summary.Proposals {
		if entry.Sender.Type == mls.SenderExternal {
			proposedByService[entry.Proposal.Removed] = true
		}
	}
	evictions := escrow.Evictions{}
	if len(proposedByService) > 0 {
		evictions.ApplyCommit(a.Next.Public.Context(), summary, 0)
	}
	a.removedByService = map[string]bool{}
	for _, change := range summary.Removed {
		command.EndsMessageWindow = true
		removed, isByService := parseCredential(change.Old.Credential), proposedByService[change.Index]
		a.removedByService[removed.User] = isByService
		if addition := additions[removed.User]; addition != nil {
			addition.IsNewLeaf = false
			if addition.RevocationCount <= removed.RevocationCount && !summary.External {
				a.ReplacedUsers = append(a.ReplacedUsers, removed.User)
			}
		} else {
			removal := a.addChange(removed.User, korvelv1.Membership_REMOVED, removed.RevocationCount)
			if removal.IsRemovedByMember = !isByService; isByService {
				removal.EscrowKey, removal.FallbackKey = removed.GetEscrowKey(), evictions[removed.User].GetFallbackKey()
			}
		}
	}
	for _, join := range a.Joins {
		join.IsInvitation = len(join.KeyPackageRef) > 0 && additions[join.Attempt.User].IsNewLeaf
	}
	return nil
}

func (a *Admission) addChange(user string, state korvelv1.Membership_State, revocationCount uint64) *grouppb.MemberChange {
	change := &grouppb.MemberChange{User: user, State: state, RevocationCount: revocationCount}
	a.Command.Changes = append(a.Command.Changes, change)
	return change
}

// FindChange returns the commit's effect on user, or nil if it has none.
func (a *Admission) FindChange(user string) *grouppb.MemberChange {
	if index := slices.IndexFunc(a.Command.Changes, func(change *grouppb.MemberChange) bool { return change.User == user }); index >= 0 {
		return a.Command.Changes[index]
	}
	return nil
}

// MarkReadditions makes an invitation of each join that [Admitter.SettleRemovals] takes for the new membership of an
// expelled user, although it replaces a leaf. The user's account then checks the inviter's organization.
func (a *Admission) MarkReadditions(removals []*grouppb.Removal) {
	isReadded := map[string]bool{}
	for _, removal := range removals {
		isReadded[removal.User] = removal.IsExpelled && !removal.IsReinstated && a.removedByService[removal.User]
	}
	for _, join := range a.Joins {
		join.IsInvitation = join.IsInvitation || len(join.KeyPackageRef) > 0 && isReadded[join.Attempt.User]
	}
}

// SettleRemovals decides what becomes of each pending removal: the commit carries it out, makes it
// unnecessary, or leaves it to be proposed again in the next epoch.
func (a *Admitter) SettleRemovals(admission *Admission, removals []*grouppb.Removal) error {
	tree := admission.Next.Public.Tree()
	for _, removal := range removals {
		change := admission.FindChange(removal.User)
		_, leaf, err := tree.FindLeaf([]byte(removal.User))
		if err != nil {
			return err
		}
		if leaf == nil {
			if admission.removedByService[removal.User] && (mayRejoin(removal) || removal.IsReinstated) {
				change.State, change.IsReinstated = korvelv1.Membership_EVICTED, removal.IsReinstated
			}
			continue
		}
		count := parseCredential(leaf.Credential).RevocationCount
		hasJoined := change.GetJoinKind() != korvelv1.GetJoinResponse_UNSPECIFIED
		removal.AwaitsJoin = removal.AwaitsJoin && !hasJoined
		isEvictable := isStillUnverifiable(removal, leaf) || count < removal.EvictBelowCount || removal.AwaitsJoin
		if mayRejoin(removal) && !isEvictable || removal.IsReinstated && hasJoined {
			continue
		}
		if removal.IsExpelled && admission.removedByService[removal.User] { // The committer adds the user anew.
			continue
		}
		// The proposal outlasts the last member, because an evicted user may rejoin and then commit it.
		if err := a.signRemoval(admission.Next.Public, removal); err != nil {
			return err
		}
		admission.Command.Removals = append(admission.Command.Removals, removal)
		switch {
		case removal.IsExpelled && change != nil: // Replacing the leaf, as a repair does, restores no membership.
			change.State = korvelv1.Membership_REMOVED
		case removal.IsExpelled || !isLastMemberLeaving(tree, removal):
		case change != nil:
			removal.IsExpelled, change.State = true, korvelv1.Membership_REMOVED
		default:
			removal.IsExpelled = true
			admission.addChange(removal.User, korvelv1.Membership_REMOVED, count)
		}
	}
	return nil
}
