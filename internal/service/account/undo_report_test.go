package account

import (
	"testing"

	"korvel.example/korvel/internal/service/account/accountpb"
	"korvel.example/korvel/internal/service/servicepb"
)

func TestUndoHasOneAuditEntryFromItsReportOrItsReply(t *testing.T) {
	f := newFixture(t)
	undo := &servicepb.UndoReport{UndoId: []byte("undo"), DeviceKey: []byte("laptop"), RemovedUsers: []string{"accomplice"}}
	expectedCount := f.countRows(tableUserAudit) + 1
	for range 2 {
		f.applyReports(&servicepb.MembershipReport{User: testUser, Undo: undo})
		requireEqual(t, "the entry count after a report", f.countRows(tableUserAudit), expectedCount)
	}
	reply := &accountpb.RecordUndo{
		UndoId: undo.UndoId, DeviceKey: undo.DeviceKey, RemovedUsers: undo.RemovedUsers, ReinstatedUsers: []string{"colleague"},
	}
	f.requireSuccess(f.applyCommand("", &accountpb.Command{Body: &accountpb.Command_RecordUndo{RecordUndo: reply}}))
	requireEqual(t, "the entry count with the reinstatement", f.countRows(tableUserAudit), expectedCount+1)
}
