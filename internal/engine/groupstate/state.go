package groupstate

import (
	"cmp"

	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

// repairRole is this device's part in the repairs of the group since it started.
type repairRole uint8

const (
	roleNone repairRole = iota
	roleRepairing
	roleFormerRepairer
)

// State is what is known about a group without loading its secrets. The zero value is an unknown group.
// Only HandleEvent writes its fields.
type State struct {
	Progress
	// Membership is the entry in the account's index, which may be behind or ahead of Progress.
	Membership *korvelv1.Membership
	// Head is the highest sequence known to exist.
	Head uint64
	// UnusableJoin is the sequence of the latest join that the device could not follow.
	UnusableJoin uint64
	// StaleJoin is a sequence up to which every join had a lower revocation count than Membership has.
	StaleJoin uint64
	// TriedKeyTable is the sequence up to which the device can use no recovery entry. There may be one up to reportedKeyTable.
	TriedKeyTable, reportedKeyTable uint64
	// ResyncSequence and acceptedCount describe this device's accepted commits, applied or not.
	ResyncSequence, acceptedCount uint64
	// fetchTarget is the sequence up to which background work fetches, because the node does not push.
	fetchTarget uint64
	// completeCommit is the sequence of the latest commit whose abridged form did not apply.
	completeCommit uint64
	// reportedJoin is the sequence of the latest join that the group has reported.
	reportedJoin uint64
	// reportedRemoval is the sequence at which, according to the group, the membership ended.
	reportedRemoval uint64
	// removalsRepeatedAt is the cursor of the latest RemovalsRepeated.
	removalsRepeatedAt uint64
	// timerTime is the due time of the latest SetTimer.
	timerTime int64

	// running is the work that has not ended, and repeated the part of it that starts again when it does.
	running, repeated Actions
	// checks must precede the next message or commit.
	checks checks
	role   repairRole
	// LossCount counts the recent losses of the secrets, for the backoff between resyncs.
	LossCount uint8
	// isKnownStale reports that the refresh scheduler knows the leaf as stale.
	isKnownStale bool
}

// checks is a set of questions to the service.
type checks uint8

const (
	// checkHead is due from loading until the head is read, since the store may be a backup.
	checkHead checks = 1 << iota
	// checkRebuild is due from a RESTORE record until the service reports the group as rebuilt.
	checkRebuild
)

// IsMember reports whether, as far as the device knows, the user has a leaf or may rejoin.
func (s State) IsMember() bool {
	isIndexed := s.Membership != nil && s.Membership.State != korvelv1.Membership_REMOVED
	switch s.phase {
	case phaseActive:
		return true
	case phaseRemoved:
		return isIndexed && s.Membership.Sequence >= s.Sequence && s.Membership.Sequence > s.reportedRemoval
	default:
		return isIndexed
	}
}

// isEvicted reports that the log and the account agree on an eviction, and that no later join is known.
func (s State) isEvicted() bool {
	return s.IsRemoved() && s.Membership.GetState() == korvelv1.Membership_EVICTED && s.IsMember() && !s.NeedsJoin()
}

// IsRemovalUnindexed reports that the log has ended the membership that the account's index still lists.
func (s State) IsRemovalUnindexed() bool {
	return s.IsRemoved() && s.Membership.GetState() == korvelv1.Membership_MEMBER && s.Membership.GetSequence() < s.Sequence
}

// GetLatestJoin returns the sequence of the user's latest known Welcome, creation or external commit.
func (s State) GetLatestJoin() uint64 {
	return max(s.Membership.GetJoinSequence(), s.ResyncSequence, s.reportedJoin)
}

// NeedsJoin reports a join that the device has neither followed nor found unusable.
func (s State) NeedsJoin() bool {
	return !s.IsActive() && s.GetLatestJoin() >= s.Sequence && s.GetLatestJoin() > s.UnusableJoin
}

// GetLatestKeyTable returns the latest sequence at which a record may have a recovery entry, as far as the device knows.
func (s State) GetLatestKeyTable() uint64 { return s.reportedKeyTable }

// needsJoinOrRecovery is NeedsJoin, or reports that a lost group has not tried every recovery entry. A refresh does not
// wait for those, because it would replay any number of commits.
func (s State) needsJoinOrRecovery() bool {
	return s.NeedsJoin() || s.IsLost() && s.reportedKeyTable > max(s.Sequence, s.TriedKeyTable)
}

// GetLatestRemoval returns the sequence of the user's latest known removal, or zero.
func (s State) GetLatestRemoval() uint64 {
	if s.Membership.GetState() == korvelv1.Membership_REMOVED {
		return max(s.Membership.Sequence, s.reportedRemoval)
	}
	return s.reportedRemoval
}

// NeedsRemoval reports a removal that the device cannot read in the log.
func (s State) NeedsRemoval() bool {
	if s.IsActive() {
		// The service removes the last member without a commit.
		return s.Sequence != 0 && s.Sequence == s.GetLatestRemoval()
	}
	// An evicted user can be removed later, without a commit.
	endsEviction := s.IsRemoved() && s.Membership.GetJoinSequence() != 0 && s.Membership.GetSequence() > s.Sequence
	return (s.IsLost() || endsEviction) && !s.NeedsJoin() && s.Membership.GetState() == korvelv1.Membership_REMOVED
}

// NeedsRecords reports that the log has records which the device could apply.
func (s State) NeedsRecords() bool { return s.IsActive() && s.Head > s.Sequence }

// NeedsFetch is NeedsRecords for records that the node does not push.
func (s State) NeedsFetch() bool { return s.NeedsRecords() && s.Sequence < s.fetchTarget }

// AcceptsAbridgedFetch is false until the cursor has passed the latest AbridgedCommitFailed.
func (s State) AcceptsAbridgedFetch() bool { return s.Sequence >= s.completeCommit }

// IsCurrent reports that an Activation has nothing to do.
func (s State) IsCurrent() bool {
	return s.IsActive() && !s.NeedsRecords() && !s.NeedsRemoval() && !s.AwaitsRepair()
}

// AwaitsRepair reports that this device is desynchronized, or is restoring the other members.
func (s State) AwaitsRepair() bool { return s.IsDesynchronized() || s.role == roleRepairing }

// MayRepairAfterWelcome reports whether a malformed Welcome desynchronizes the group. The defect may instead be in
// the own KeyPackage, and two such users would replace each other without end, so a former repairer only resyncs.
func (s State) MayRepairAfterWelcome() bool { return s.role == roleNone }

// NeedsHeadCheck reports that a send must first read the head, or it could repeat the key of an earlier message.
func (s State) NeedsHeadCheck() bool { return s.checks&checkHead != 0 }

// NeedsRebuildCheck reports that a commit must first wait for the rebuild that follows a restore.
func (s State) NeedsRebuildCheck() bool { return s.checks&checkRebuild != 0 }

// NeedsRemovalCheck reports that cursor has passed a restore since the latest RemovalsRepeated.
func (s State) NeedsRemovalCheck(cursor uint64) bool {
	return IsLaterIncarnation(cursor, s.removalsRepeatedAt)
}

// IsRefreshing reports a running attempt of a refresh, which fetches the records that it needs.
func (s State) IsRefreshing() bool { return s.running.Contains(refreshing) }

// NeedsRefreshReport reports that the refresh scheduler must learn of a change.
func (s State) NeedsRefreshReport(revocationCount uint64) bool {
	return s.isKnownStale || s.IsStale(revocationCount)
}

// IsStale implements I2 for the newest leaf that any source has reported.
func (s State) IsStale(revocationCount uint64) bool {
	return s.GetLeafCount() < revocationCount && s.HasLeaf()
}

// HasLeaf reports that the user has a leaf, according to the later of the log and the account's index.
func (s State) HasLeaf() bool {
	return s.Membership.GetState() == korvelv1.Membership_MEMBER && s.IsMember() ||
		s.IsActive() && s.Membership.GetSequence() <= s.Sequence
}

// GetLeafCount returns the revocation count of the user's leaf.
func (s State) GetLeafCount() uint64 {
	return max(s.RevocationCount, s.acceptedCount, s.Membership.GetRevocationCount())
}

// MayBeSkippedByRebuild reports that the user has not joined since the group's latest restore.
func (s State) MayBeSkippedByRebuild() bool {
	return s.HasLeaf() && IsLaterIncarnation(s.Head, s.GetLatestJoin())
}

// GetMaintenanceTime returns when, in Unix milliseconds, the group needs a background commit.
func (s State) GetMaintenanceTime() (dueTime int64, isNeeded bool) {
	if s.IsActive() {
		dueTime = cmp.Or(s.RepairTime, s.UpdateTime)
		return dueTime, dueTime != 0
	}
	return s.RepairTime, s.IsMember() && !s.NeedsJoin()
}

// IsMaintenanceDue reports that Maintain must commit at now. A stale leaf is left to the refresh, which may be
// a sibling's.
func (s State) IsMaintenanceDue(now int64, revocationCount uint64) bool {
	dueTime, isNeeded := s.GetMaintenanceTime()
	return isNeeded && dueTime <= now && !s.IsStale(revocationCount)
}
