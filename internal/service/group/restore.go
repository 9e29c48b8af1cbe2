package group

import (
	"bytes"
	"slices"

	"korvel.example/korvel/internal/cluster/ledger"
	"korvel.example/korvel/internal/cluster/shard"
	"korvel.example/korvel/internal/service/group/grouppb"
	"korvel.example/korvel/internal/service/servicepb"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

// rowsPerGroup is the weight of a group without members in a step of a restore.
const rowsPerGroup = 8

// recordRemovals adds the removals among reports to the ledger, so that no restore reverses them (P9).
func (t *transaction) recordRemovals(reports []*servicepb.MembershipReport) {
	var removals []*servicepb.MembershipReport
	for _, report := range reports {
		// Under its later sequence, a repeated removal would also end the membership in a newer backup.
		isRemoval := report.Membership.GetState() == korvelv1.Membership_REMOVED && report.ClosedAttempt == nil
		if isRemoval && !slices.Contains(t.repeatedRemovals, report.User) {
			removals = append(removals, report)
		}
	}
	if len(removals) > 0 {
		t.appendToLedger(removals, t.getLoggedRemovals()...)
	}
}

// appendToLedger takes removals or reinstatements, and their entries of the change log.
func (t *transaction) appendToLedger(reports []*servicepb.MembershipReport, changes ...*servicepb.ChangeLogEntry) {
	step := &servicepb.RestoreStep{Kind: servicepb.RestoreStep_APPLY_REMOVALS, Reports: reports, Changes: changes}
	if t.rulesVersion >= tracedLedgerRulesVersion {
		step.UndoneRanges, step.PrecedingChanges = t.undoneRanges, t.takePrecedingChanges(reports)
	}
	command, err := marshalCommand(&grouppb.Command{Body: &grouppb.Command_Restore{Restore: step}})
	t.recordError(err)
	ledger.Append(t.store, command)
	t.result.NeedsLedger = true
}

func (t *transaction) applyRestoreStep(step *servicepb.RestoreStep) {
	result := &servicepb.RestoreResult{}
	t.result.Restore = result
	switch step.Kind {
	case servicepb.RestoreStep_APPLY_REMOVALS:
		t.logLostChanges(step.PrecedingChanges, step.Reports)
		applied := slices.DeleteFunc(step.Reports, func(report *servicepb.MembershipReport) bool {
			if report.Membership.GetState() == korvelv1.Membership_EVICTED {
				return !t.repeatReinstatement(report)
			}
			return !t.repeatRemoval(report)
		})
		t.logRepeatedRemovals(step.Changes, applied)
		t.applyUndoneRanges(step.UndoneRanges)
		if step.Incarnation != 0 { // An entry of the ledger has none.
			t.recordRemovals(applied)
		}
	case servicepb.RestoreStep_APPLY_SEALS:
		for _, seal := range step.Seals {
			t.applySeal(seal)
		}
	case servicepb.RestoreStep_ACCEPT_LOST_SEGMENTS:
		for _, number := range step.LostSegmentNumbers {
			shard.MarkSegmentLost(t.store, number)
		}
	case servicepb.RestoreStep_RESTORE_GROUPS:
		counters := t.loadCounters()
		counters.Incarnation = max(counters.Incarnation, step.Incarnation)
		t.saveRow(buildCountersKey(), counters)
		result.NextCursor = t.visitGroups(step.Cursor, func(id ID) int {
			t.restoreGroup(t.loadGroup(id), korvelv1.ComputeIncarnationStart(step.Incarnation))
			result.RestoredCount++
			return 0
		})
	}
}

// visitGroups calls visit, which returns a number of rows, for about servicepb.MaxRestoreRows rows of
// the groups from cursor. It returns nil after the last group.
func (v *View) visitGroups(cursor []byte, visit func(ID) (rowCount int)) (nextCursor []byte) {
	start := append([]byte{byte(groupKeyspace)}, cursor...)
	for rowCount := 0; ; rowCount += rowsPerGroup {
		var prefix []byte
		v.reader.Scan(start, []byte{byte(groupKeyspace) + 1}, func(key, _ []byte) bool {
			prefix = bytes.Clone(key[:1+len(ID{})])
			return false
		})
		if prefix == nil {
			return nil
		} else if rowCount >= servicepb.MaxRestoreRows {
			return prefix[1:]
		}
		if id := ID(prefix[1:]); v.GetGroup(id) != nil { // A refused creation leaves rows too.
			rowCount += visit(id)
		}
		start = shard.ComputePrefixEnd(prefix)
	}
}

// repeatRemoval ends a membership at once. The leaf stays in the tree until the rebuild.
func (t *transaction) repeatRemoval(report *servicepb.MembershipReport) (isApplied bool) {
	id, _ := ParseID(report.Membership.GetGroupId()) // The service has built the report.
	group, member := t.loadGroup(id), t.GetMember(id, report.User)
	if group == nil || member == nil || member.State == korvelv1.Membership_REMOVED ||
		member.Sequence > report.Membership.Sequence {
		return false
	}
	if member.State == korvelv1.Membership_MEMBER {
		group.Rebuild = &grouppb.Rebuild{RemovedUsers: append(slices.Clip(group.Rebuild.GetRemovedUsers()), report.User)}
	}
	t.changeMember(group, &grouppb.MemberChange{
		User: report.User, State: korvelv1.Membership_REMOVED, RevocationCount: member.RevocationCount,
	})
	t.saveGroup(group)
	return true
}

// restoreGroup appends the RESTORE record at start, which is above every sequence that the group has lost.
func (t *transaction) restoreGroup(group *groupState, start uint64) {
	if group == nil || group.head >= start {
		return
	}
	group.Rebuild = &grouppb.Rebuild{RestoreSequence: start, Epoch: group.Epoch, RemovedUsers: group.Rebuild.GetRemovedUsers()}
	restore := &korvelv1.Restore{PreviousSequence: group.head, HasRemovedLeaves: len(group.Rebuild.RemovedUsers) > 0}
	body, err := restore.MarshalVT()
	t.recordError(err)
	group.head, group.fingerprints = start-1, group.fingerprints[:0]
	record := &korvelv1.Record{Kind: korvelv1.Record_RESTORE, Epoch: group.Epoch, Body: body}
	t.appendEncodedRecord(group, appendRecord(nil, record, messageSender{}, nil, nil), fingerprint{})
	t.saveGroup(group)
}

// ListRestoredMembers answers LIST_MEMBERS. In a restored group, each statement is dated at the RESTORE
// record, so it replaces any that an account has from the lost history.
// A leaf's count proves no revocation if one of the distrustedKeyCount keys may have forged it.
func (v *View) ListRestoredMembers(cursor []byte, distrustedKeyCount int) *servicepb.RestoreResult {
	result, start := &servicepb.RestoreResult{}, korvelv1.ComputeIncarnationStart(v.readCounters().Incarnation)
	result.NextCursor = v.visitGroups(cursor, func(id ID) (rowCount int) {
		prefix := memberTable.buildPrefix(id)
		v.scanPrefix(prefix, func(key, value []byte) {
			member := decodeRow[grouppb.Member](v, value)
			report := buildReport(id, string(key[len(prefix):]), member)
			report.Organization = member.Organization
			report.Membership.Sequence = max(report.Membership.Sequence, start)
			report.KnownRevocationCount = v.GetMinimum(report.User).GetRevocationCount()
			if int(member.DistrustedKeyCount) >= distrustedKeyCount {
				report.KnownRevocationCount = max(report.KnownRevocationCount, member.RevocationCount)
			}
			result.Reports = append(result.Reports, report)
			rowCount++
		})
		return rowCount
	})
	return result
}
