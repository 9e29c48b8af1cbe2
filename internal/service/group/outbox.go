package group

import (
	"math"
	"slices"

	"korvel.example/korvel/internal/service/group/grouppb"
	"korvel.example/korvel/internal/service/servicepb"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

// maxAcknowledgedRows bounds the work of one AcknowledgeReports.
const maxAcknowledgedRows = 1024

// buildReport takes a nil member for a user who has never been in the group.
func buildReport(id ID, user string, member *grouppb.Member) *servicepb.MembershipReport {
	report := &servicepb.MembershipReport{User: user}
	if member != nil {
		report.Membership = &korvelv1.Membership{
			GroupId: id[:], State: member.State, RevocationCount: member.RevocationCount,
			Sequence: member.Sequence, JoinSequence: member.Joins[len(member.Joins)-1].Sequence, Delegated: member.IsDelegated,
		}
	}
	return report
}

// BuildLeaveReport tells the account of user, whose row is member, that the user has asked to leave.
func BuildLeaveReport(id ID, user string, member *grouppb.Member) *servicepb.MembershipReport {
	report := buildReport(id, user, member)
	report.IsLeaving = true
	return report
}

// queueReports stores all reports of the command as one outbox row.
func (t *transaction) queueReports(reports ...*servicepb.MembershipReport) {
	if t.undoReport != nil {
		reports, t.undoReport = append(slices.Concat(reports, t.buildAffectedReports(t.undoReport)), t.undoReport), nil
	}
	if len(reports) == 0 {
		return
	}
	counters := t.loadCounters()
	counters.LastOutboxId++
	t.saveRow(buildCountersKey(), counters)
	t.saveRow(buildOutboxKey(counters.LastOutboxId), &servicepb.MembershipReports{Reports: reports})
	t.recordRemovals(reports)
	t.result.OutboxID, t.result.Reports = counters.LastOutboxId, reports
}

func (t *transaction) applyAcknowledgeReports(command *grouppb.AcknowledgeReports) {
	counters := t.loadCounters()
	for lastID := min(command.OutboxId, counters.DeliveredOutboxId+maxAcknowledgedRows); counters.DeliveredOutboxId < lastID; {
		counters.DeliveredOutboxId++
		t.store.Delete(buildOutboxKey(counters.DeliveredOutboxId))
	}
	t.saveRow(buildCountersKey(), counters)
	t.result.HasMore = counters.DeliveredOutboxId < command.OutboxId
}

// ReadOutbox returns about maxReports of the unacknowledged reports that were queued after afterID,
// and the ID after which to continue.
func (v *View) ReadOutbox(afterID uint64, maxReports int) (_ []*servicepb.MembershipReport, lastID uint64) {
	batch, lastID := &servicepb.MembershipReports{}, max(afterID, v.readCounters().DeliveredOutboxId)
	v.reader.Scan(buildOutboxKey(lastID+1), buildOutboxKey(math.MaxUint64), func(key, value []byte) bool {
		v.unmarshalRow(batch, value) // Decoding appends to a repeated field.
		lastID = parseKeyNumber(key)
		return len(batch.Reports) < maxReports
	})
	return batch.Reports, lastID
}

// GetLastOutboxID returns the ID of the newest outbox row.
func (v *View) GetLastOutboxID() uint64 { return v.readCounters().LastOutboxId }
