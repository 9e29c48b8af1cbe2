package group

import (
	"maps"
	"slices"

	"korvel.example/korvel/internal/group/grouppb"
	"korvel.example/korvel/internal/servicepb"
	"korvel.example/korvel/internal/shard"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

// buildReport takes a nil member for a user who has never been in the group.
func buildReport(id ID, user string, member *grouppb.Member) *servicepb.MembershipReport {
	report := &servicepb.MembershipReport{User: user}
	if member != nil {
		report.Membership = &korvelv1.Membership{
			GroupId: id[:], State: member.State, RevocationCount: member.RevocationCount,
			Sequence: member.Sequence, JoinSequence: member.Joins[len(member.Joins)-1].Sequence,
		}
	}
	return report
}

// reportBatch holds the reports of one command. The outbox is a queue for each account shard, so
// that an unavailable shard delays no other.
type reportBatch map[shard.ID][]*servicepb.MembershipReport

func (b reportBatch) add(layout shard.Layout, report *servicepb.MembershipReport) {
	destination := layout.LocateKey(shard.KindAccount, []byte(report.User))
	b[destination] = append(b[destination], report)
}

func (t *transaction) queueReports(batch reportBatch) {
	if len(batch) == 0 {
		return
	}
	counters := t.loadCounters()
	counters.LastOutboxId++
	t.saveRow(buildCountersKey(), counters)
	t.result.OutboxShards = slices.Sorted(maps.Keys(batch))
	for _, destination := range t.result.OutboxShards {
		t.saveRow(buildOutboxKey(uint32(destination), counters.LastOutboxId), &servicepb.MembershipReports{Reports: batch[destination]})
	}
}

func (t *transaction) applyAcknowledgeReports(command *grouppb.AcknowledgeReports) {
	for _, outboxID := range command.OutboxIds {
		t.store.Delete(buildOutboxKey(command.AccountShard, outboxID))
	}
}

// ReadOutbox returns about maxReports of the undelivered reports for destination that were
// queued after afterID, and their outbox IDs in ascending order.
func (v *View) ReadOutbox(destination shard.ID, afterID uint64, maxReports int) (reports *servicepb.MembershipReports, outboxIDs []uint64) {
	reports = &servicepb.MembershipReports{}
	v.reader.Scan(buildOutboxKey(uint32(destination), afterID+1), buildOutboxKey(uint32(destination)+1, 0), func(key, value []byte) bool {
		v.unmarshalRow(reports, value) // Decoding appends to a repeated field.
		outboxIDs = append(outboxIDs, parseKeyNumber(key))
		return len(reports.Reports) < maxReports
	})
	return reports, outboxIDs
}
