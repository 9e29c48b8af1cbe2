package group

import (
	"cmp"
	"korvel.example/korvel/internal/cluster/shard"
	"korvel.example/korvel/internal/service/group/grouppb"
	"korvel.example/korvel/internal/service/servicepb"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

const (
	// maxSpans is the number of a user's latest memberships in its row. See member_history.go for the rest.
	maxSpans = 8
	// maxJoins is below maxSpans, so that the membership before each retained join is known.
	maxJoins = maxSpans - 1
)

// applyCommit is the compare-and-set on the epoch that orders a group's commits (P4).
func (t *transaction) applyCommit(id ID, commit *grouppb.Commit) error {
	group, record, hash := t.loadGroup(id), commit.Record, commit.Next.AttemptHash
	isCreation, nextEpoch := record.Kind == korvelv1.Record_CREATION, record.Epoch+1
	isOpen := group != nil && group.Epoch == record.Epoch
	if isCreation {
		isOpen, nextEpoch = group == nil, 0
	}
	if !isOpen || t.isFenced(id, group, hash) || !isCreation && !t.isEntitled(group, record.User) {
		t.reportClosedAttempt(id, record.Epoch, BuildIntentID(commit), ListJoiningUsers(commit.Changes))
		return t.answerFromHistory(id, nextEpoch, hash)
	}
	if err := t.checkAuditFence(commit); err != nil {
		return err
	}
	if isCreation {
		if commit.CreationClock < t.loadCounters().ExpiryCutoff { // Its fence may have been deleted.
			return korvelv1.Errorf(korvelv1.Error_UNAVAILABLE, "the creation of group %x was delayed beyond the retention period", id)
		}
		group = newGroupState(id)
		// A lost group may have had this ID, and its sequences are never used again.
		group.head = korvelv1.ComputeIncarnationStart(t.loadCounters().Incarnation)
		group.FirstSequence = group.head + 1
	}
	err := cmp.Or(t.checkReplacements(id, commit), t.checkUpdatedKeys(commit.UpdatedKeys))
	if err == nil && group.Rebuild != nil {
		err = t.admitDuringRebuild(group, commit)
	}
	if err != nil {
		t.reportClosedAttempt(id, record.Epoch, BuildIntentID(commit), ListJoiningUsers(commit.Changes))
		return err
	}
	t.result.Sequence = t.appendHandshake(group, record, commit.LeafReferences)
	record.Body = t.insertLeaves(record.Body, commit.LeafReferences, commit.Tree)
	t.result.AbridgementPlan = commit.Next.AbridgementPlan
	t.startEpoch(group, nextEpoch, commit)
	t.saveRecoveryEntries(group, commit)
	t.logCommit(group, commit)
	t.changeMembers(group, commit)
	t.saveUpdatedKeys(id, commit.UpdatedKeys)
	t.saveEvidence(group, record)
	t.replaceRemovals(group, commit.Removals)
	t.saveGroup(group)
	t.machine.cacheGroup(group)
	return nil
}

func (t *transaction) changeMembers(group *groupState, commit *grouppb.Commit) {
	reports, unrecorded := make([]*servicepb.MembershipReport, len(commit.Changes)), commit.DeviceCommit
	for index, change := range commit.Changes {
		var deviceCommit *grouppb.DeviceCommits
		if change.User == commit.Record.User {
			deviceCommit, unrecorded = unrecorded, nil
		}
		reports[index] = buildReport(group.id, change.User, t.changeCommitter(group, change, deviceCommit))
		if hasIntent(change) {
			reports[index].ClosedAttempt = buildAttempt(group.id, change.User, commit.Record.Epoch, BuildIntentID(commit))
		}
	}
	if unrecorded != nil {
		t.recordUnchangedCommitter(group, commit.Record.User, unrecorded)
	}
	t.recordProposers(group, commit.Proposers)
	t.queueReports(reports...)
}

func (t *transaction) isEntitled(group *groupState, user string) bool {
	return t.isMember(group, []byte(user)) || t.GetMember(group.id, user).GetState() == korvelv1.Membership_EVICTED
}

// answerFromHistory answers an attempt that cannot be applied now: it either started epoch
// earlier or never will.
func (t *transaction) answerFromHistory(id ID, epoch uint64, attemptHash []byte) error {
	if t.result.Sequence = t.FindAttempt(id, epoch, attemptHash); t.result.Sequence == 0 {
		return ErrConflict
	}
	return nil
}

func (t *transaction) startEpoch(group *groupState, epoch uint64, commit *grouppb.Commit) {
	group.Epoch, commit.Next.Sequence, t.hasStartedEpoch = epoch, group.head, true
	if commit.EndsMessageWindow {
		group.FirstMessageEpoch = epoch
	}
	t.queueEscrowExpiry(group)
	t.saveRow(epochTable.buildNumberKey(group.id, epoch), commit.Next)
	t.store.Set(treeTable.buildNumberKey(group.id, epoch), commit.Tree)
	for index, part := range commit.WelcomeParts {
		t.store.Set(buildWelcomeKey(group.id, epoch, index), part)
	}
	if group.HasFences {
		t.deleteFences(group.id)
		group.HasFences = false
	}
}

// changeMember applies change as of the group's head and returns the new row.
func (t *transaction) changeMember(group *groupState, change *grouppb.MemberChange) *grouppb.Member {
	return t.changeCommitter(group, change, nil)
}

// changeCommitter is changeMember that also records the user's own commit, unless that is nil.
func (t *transaction) changeCommitter(
	group *groupState, change *grouppb.MemberChange, commit *grouppb.DeviceCommits,
) *grouppb.Member {
	var member *grouppb.Member
	if !change.IsNewLeaf || group.LastRemovalSequence != 0 { // Only a removal leaves a row without a leaf.
		member = t.GetMember(group.id, change.User)
	}
	if member == nil {
		member = &grouppb.Member{}
	}
	if change.JoinKind != korvelv1.GetJoinResponse_UNSPECIFIED {
		t.archiveMember(group, change.User, member)
	}
	wasMember, isMember := member.State == korvelv1.Membership_MEMBER, change.State == korvelv1.Membership_MEMBER
	isRefresh := wasMember && change.RevocationCount > member.RevocationCount
	var evictionSequence uint64
	switch {
	case isMember && !wasMember:
		group.MemberCount++
		group.LastAdditionSequence = group.head
		t.result.AddedUsers = append(t.result.AddedUsers, change.User)
		group.addSender([]byte(change.User))
		evictionSequence = openSpan(member, group)
		if member.State == korvelv1.Membership_REMOVED && t.rulesVersion > 0 {
			member.ReadmissionSequence = group.head
		}
	case isMember && change.JoinKind != korvelv1.GetJoinResponse_UNSPECIFIED && t.store.GetCommandVersion() < shard.Version3:
		group.LastRejoinSequence = group.head
	case wasMember && !isMember:
		group.MemberCount--
		span := member.Spans[len(member.Spans)-1]
		span.LastSequence, span.LastEpoch = group.head, max(span.FirstEpoch+1, group.Epoch)-1
		if !t.hasStartedEpoch && t.store.GetCommandVersion() >= shard.Version3 {
			span.LastEpoch = group.Epoch
		}
		group.LastRemovalSequence = group.head
		group.removeSender(change.User)
		t.result.RemovedUsers = append(t.result.RemovedUsers, change.User)
	case isEvicted(member) && change.State == korvelv1.Membership_REMOVED && t.store.GetCommandVersion() >= shard.Version3:
		member.Spans[len(member.Spans)-1].EvictionEndSequence = group.head
	}
	member.State, member.RevocationCount, member.Sequence = change.State, change.RevocationCount, group.head
	if change.JoinKind != korvelv1.GetJoinResponse_UNSPECIFIED {
		t.resetLeafHolders(member)
		kept := member.Joins[max(0, len(member.Joins)+1-maxJoins):]
		member.Joins = append(kept, &grouppb.Join{
			Sequence: group.head, Epoch: group.Epoch, Kind: change.JoinKind, WelcomeIndex: change.WelcomeIndex,
			EvictionSequence: evictionSequence, IsReplacement: isReplacement(change),
		})
	}
	if isMember {
		member.DistrustedKeyCount = t.loadCounters().DistrustedKeyCount
	}
	member.Organization = cmp.Or(change.Organization, member.Organization)
	member.IsDelegated, member.IsReinstated, member.EscrowKey, member.FallbackKey = change.IsDelegated, change.IsReinstated, nil, nil
	if isEvicted(member) {
		member.EscrowKey, member.FallbackKey = change.EscrowKey, change.FallbackKey
	}
	minimum := t.GetMinimum(change.User)
	if isRefresh && minimum.GetRevocationCount() < change.RevocationCount { // No seal has named the revoked device yet.
		markRevokedCommits(group, member, func(keyDigest uint64) bool { return keyDigest != commit.GetKeyDigest() })
	} else if isRefresh && t.rulesVersion >= partialSealRulesVersion {
		// A seal that has raised the minimum may lack this group, and later seals omit a refreshed leaf.
		markUnlistedDevices(group, member, minimum)
	}
	if commit != nil {
		t.recordCommittingHolder(member, commit)
		addDeviceCommit(group, member, commit)
	}
	if commit != nil && change.RevocationCount < minimum.GetRevocationCount() {
		markUnlistedDevices(group, member, minimum)
	}
	t.enforceMinimum(group, change.User, member, minimum, minimum != nil)
	t.saveRow(memberTable.buildNameKey(group.id, change.User), member)
	return member
}

// isEvicted reports whether member has no leaf, but is entitled to the group's new messages (P7).
func isEvicted(member *grouppb.Member) bool {
	return member.GetState() == korvelv1.Membership_EVICTED && !member.GetIsReinstated()
}

// openSpan lets member, who has no leaf, read from the group's head. An eviction does not interrupt
// a membership (P7), so the span that it closed continues instead.
func openSpan(member *grouppb.Member, group *groupState) (evictionSequence uint64) {
	if isEvicted(member) {
		span := member.Spans[len(member.Spans)-1]
		evictionSequence, span.LastSequence, span.LastEpoch = span.LastSequence, 0, 0
		return evictionSequence
	}
	kept := member.Spans[max(0, len(member.Spans)+1-maxSpans):]
	member.Spans = append(kept, &grouppb.Span{FirstSequence: group.head, FirstEpoch: group.Epoch})
	return 0
}

// ListJoiningUsers returns the users whose accounts have recorded a join attempt for changes.
func ListJoiningUsers(changes []*grouppb.MemberChange) (users []string) {
	for _, change := range changes {
		if hasIntent(change) {
			users = append(users, change.User)
		}
	}
	return users
}
