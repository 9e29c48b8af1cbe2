package refresh

import "slices"

const (
	// maxCommitFailures is the number of errors after which a refresh stops using the local state.
	maxCommitFailures = 2
	// After maxLockouts replays have ended at a commit that the device cannot follow, it replays no more.
	maxLockouts = 32
	// membersPerReplayRecord scales the replay limit with the size of the tree that a resync needs.
	membersPerReplayRecord = 8
	// A larger group than maxUncontendedMembers replays even if a resync is smaller, because many of its
	// users may refresh at once, and each resync takes an epoch of its own.
	maxUncontendedMembers = 512
	// A device that has time for commits with minReplayCiphertexts has time to replay a short backlog too.
	minReplayCiphertexts = 128
)

// planAttempt chooses the cheapest method, whose cost does not depend on the backlog.
func (s *Scheduler) planAttempt(l *leaf) StartAttempt {
	attempt := StartAttempt{ID: l.ID, RevocationCount: l.targetCount, Conflict: l.conflict, IsContended: s.isContended(l)}
	attempt.IsUrgent = l.hasWaitingSender || l.hadConflict
	if l.outcome == OutcomeError {
		attempt.FailureCount = l.failureCount
	}
	maxCiphertexts := 0
	if l.allowsDelegation() {
		maxCiphertexts = s.computeMaxCiphertexts(&l.Group, attempt.IsUrgent)
		attempt.HasCPUPriority = !s.pace.isMeasuring && maxCiphertexts > 0 && maxCiphertexts < int(l.MemberCount)
	}
	switch {
	case l.failureCount >= maxCommitFailures || l.State == StateLost,
		l.outcome == OutcomeLargeBacklog || l.outcome == OutcomeLeafReplaced && !attempt.IsContended:
		attempt.Method = MethodResync
	case l.State == StateInvited && slices.Contains(s.revokedTags, l.CreatorTag):
		// Joining at the creation would leave all that the revoked device did since then to replay.
		attempt.Method = MethodResync
	case l.State == StateInvited:
		attempt.Method = MethodJoin
	case l.allowsDelegation() && (l.conflict != nil || attempt.IsContended || s.Config.AlwaysDelegate),
		maxCiphertexts > 0 && s.isDownloadSlower(l, maxCiphertexts):
		attempt.Method = MethodDelegate
	default:
		attempt.MaxCiphertexts = maxCiphertexts
		s.planReplay(l, &attempt)
	}
	return attempt
}

// isContended reports whether other users probably refresh the group too. Only one of their commits could
// win an epoch, whereas one commit carries all their proposals. See journal/recall.md.
func (s *Scheduler) isContended(l *leaf) bool {
	return s.contendedMemberCount > 0 && l.MemberCount >= s.contendedMemberCount
}

// allowsDelegation reports whether the device can sign a proposal for the epoch of the last conflict.
func (l *leaf) allowsDelegation() bool {
	if l.needsOwnCommit || l.conflict == nil || l.conflict.GroupContext != nil {
		return !l.needsOwnCommit
	}
	return l.conflict.Epoch == l.Epoch && len(l.conflict.Proposals) == 0
}

// isDownloadSlower reports whether a delegation is faster than obtaining the current state of l.
func (s *Scheduler) isDownloadSlower(l *leaf, maxCiphertexts int) bool {
	if l.ReceivedSequence >= l.HeadSequence || l.MemberCount <= minDelegatedCiphertexts+1 {
		return false
	}
	isBusy := maxCiphertexts < min(int(l.MemberCount), minReplayCiphertexts)
	return isBusy || l.HeadSequence-l.ReceivedSequence > s.getMaxRecords(l)
}

func (s *Scheduler) getMaxRecords(l *leaf) uint64 {
	return s.Config.MaxReplayRecords + uint64(l.MemberCount/membersPerReplayRecord)
}

// planReplay commits if the backlog takes at most one fetch of few records and bytes, and otherwise
// resyncs. See journal/replay-or-resync.md.
func (s *Scheduler) planReplay(l *leaf, attempt *StartAttempt) {
	attempt.TargetSequence = l.HeadSequence
	if l.conflict.GetReservedMs() > 0 || l.conflict.GetSubmitProposal() {
		// While the epoch is held, later records are messages, which are not worth a round trip.
		attempt.TargetSequence = l.conflict.HeadSequence
	}
	switch {
	case l.ReceivedSequence >= attempt.TargetSequence:
	case l.conflict.GetSubmitProposal() || len(l.conflict.GetProposals()) > 0:
		// A resync takes an epoch of its own, so where other users wait, a larger fetch is cheaper.
		attempt.FetchLimit = FetchLimitResponse
	case l.ReceivedSequence < l.conflict.GetHeadSequence(), attempt.TargetSequence-l.ReceivedSequence > s.getMaxRecords(l):
		// A conflict lacks records only after a resync, or if they exceed the service's replay limit.
		attempt.Method = MethodResync
	case s.pace.lockoutCount >= maxLockouts && !attempt.IsContended:
		attempt.Method = MethodResync
	case l.MemberCount > maxUncontendedMembers:
		attempt.FetchLimit = FetchLimitReplay
	}
}
