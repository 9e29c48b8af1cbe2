package refresh

import "slices"

const (
	// maxCommitFailures is the number of errors after which a refresh stops using the local state.
	maxCommitFailures = 2
	// After maxDesynchronizations replays have ended at a commit that the device cannot follow, it replays no more.
	maxDesynchronizations = 8
	// membersPerReplayRecord scales the replay limit with the size of the tree that a resync needs.
	membersPerReplayRecord = 8
)

// planAttempt chooses the cheapest method, whose cost does not depend on the backlog.
func (s *Scheduler) planAttempt(l *leaf) StartAttempt {
	attempt := StartAttempt{ID: l.ID, RevocationCount: l.targetCount, Conflict: l.conflict, IsHedge: l.isHedge}
	attempt.IsUrgent, attempt.Replacements = l.hasWaitingSender || l.hadConflict, l.replacements
	if l.outcome == OutcomeError {
		attempt.FailureCount = l.failureCount
	}
	switch {
	case l.failureCount >= maxCommitFailures || l.State == StateLost || l.outcome == OutcomeLargeBacklog:
		attempt.Method = MethodResync
	case l.State == StateInvited && slices.Contains(s.revokedTags, l.CreatorTag):
		// Joining at the creation would leave all that the revoked device did since then to replay.
		attempt.Method = MethodResync
	case l.State == StateInvited:
		attempt.Method = MethodJoin
	default:
		s.planReplay(l, &attempt)
	}
	return attempt
}

func (s *Scheduler) getMaxRecords(l *leaf) uint64 {
	return s.Config.MaxReplayRecords + uint64(l.MemberCount/membersPerReplayRecord)
}

// planReplay commits if the backlog takes at most one fetch of few records and bytes, and otherwise
// resyncs. See journal/replay-or-resync.md.
func (s *Scheduler) planReplay(l *leaf, attempt *StartAttempt) {
	attempt.TargetSequence = l.HeadSequence
	if l.conflict.GetReservedMs() > 0 {
		// While the epoch is held, later records are messages, which are not worth a round trip.
		attempt.TargetSequence = l.conflict.HeadSequence
	}
	switch {
	case l.ReceivedSequence >= attempt.TargetSequence:
	case len(l.conflict.GetReplacements()) > 0:
		// A resync takes an epoch of its own, so where other users wait, a larger fetch is cheaper.
		attempt.FetchLimit = FetchLimitResponse
	case l.ReceivedSequence < l.conflict.GetHeadSequence(), attempt.TargetSequence-l.ReceivedSequence > s.getMaxRecords(l):
		// A conflict lacks records only after a resync, or if they exceed the service's replay limit.
		attempt.Method = MethodResync
	case s.desynchronizationCount >= maxDesynchronizations:
		attempt.Method = MethodResync
	}
}
