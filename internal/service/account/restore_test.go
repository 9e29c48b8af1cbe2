package account

import (
	"fmt"
	"testing"

	"korvel.example/korvel/internal/cluster/ledger/ledgerpb"
	"korvel.example/korvel/internal/cluster/shard"
	"korvel.example/korvel/internal/service/account/accountpb"
	"korvel.example/korvel/internal/service/servicepb"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

const testIncarnation = 7

func listLedgerCommands(reader shard.Reader) (commands [][]byte) {
	scanRows(reader, []byte{shard.ReservedPrefix, 'e'}, nil, func(entry *ledgerpb.Entry) bool {
		commands = append(commands, entry.Command)
		return true
	})
	return commands
}

func (f *fixture) applyRestoreStep(kind servicepb.RestoreStep_Kind, reports ...*servicepb.MembershipReport) {
	step := &servicepb.RestoreStep{
		Kind: kind, Incarnation: testIncarnation, Reports: reports, IsRolledBack: true, IsGroupShardRolledBack: []bool{false},
	}
	body := &accountpb.Command_Restore{Restore: step}
	f.requireSuccess(Apply(f.store, &accountpb.Command{FormatVersion: FormatVersion, UnixMs: f.unixMs, Body: body}))
}

// restoreBackup returns to backup, and replays the later ledger entries except the first skippedCount.
func (f *fixture) restoreBackup(backup *shard.MemoryStore, skippedCount int, reports ...*servicepb.MembershipReport) {
	commands := listLedgerCommands(f.store)[len(listLedgerCommands(backup))+skippedCount:]
	f.store = backup
	restoredCount := len(listLedgerCommands(backup))
	f.applyRestoreStep(servicepb.RestoreStep_BEGIN)
	for _, command := range commands {
		f.requireSuccess(ApplyEncoded(f.store, command))
	}
	requireEqual(f, "the number of ledger entries after the replay", len(listLedgerCommands(f.store)), restoredCount)
	for range 2 { // A step may be repeated.
		f.applyRestoreStep(servicepb.RestoreStep_APPLY_MEMBERS, reports...)
		f.applyRestoreStep(servicepb.RestoreStep_RESTORE_ACCOUNTS)
	}
}

func (f *fixture) reserveGeneration() *Result {
	request := &korvelv1.ReserveGenerationsRequest{EpochId: f.getAccount().EpochId, OperationType: operationLeafNode, Count: 1}
	return f.applyCommand("phone", &accountpb.Command{Body: &accountpb.Command_ReserveGenerations{ReserveGenerations: request}})
}

func TestRestoreIssuesNoGenerationOrKeyPackageAgain(t *testing.T) {
	f := newFixture(t)
	f.requireSuccess(f.uploadKeyPackages(0, "single-use", lastResortRef))
	backup := f.store.Clone()
	f.requireSuccess(f.reserveGeneration())
	f.requireSuccess(f.claimKeyPackage("first"))
	f.requireSuccess(f.uploadKeyPackages(0, "lost"))
	f.restoreBackup(backup, 0)

	f.requireCode(f.reserveGeneration(), korvelv1.Error_GENERATIONS_EXHAUSTED)
	f.requireCode(f.uploadKeyPackages(0, "lost"), korvelv1.Error_STALE_CREDENTIAL)
	requireEqual(t, "the claimed package",
		string(f.requireSuccess(f.claimKeyPackage("second")).Claim.KeyPackage), lastResortRef)
}

func TestRestoreRepeatsADeactivation(t *testing.T) {
	f := newFixture(t)
	backup := f.store.Clone()
	f.requireSuccess(f.applyCommand("", &accountpb.Command{
		Body: &accountpb.Command_Deactivate{Deactivate: &accountpb.Deactivate{}},
	}))
	f.restoreBackup(backup, 0)
	f.requireCode(f.requestLink("watch", 3), korvelv1.Error_ACCOUNT_DEACTIVATED)
	requireEqual(t, "the revocation count", f.getAccount().RevocationCount, 3)
}

func TestRestoreRevokesAllDevicesOnEvidenceOfALostRevocation(t *testing.T) {
	evidence := buildReport(1, korvelv1.Membership_MEMBER, 0, 1)
	evidence.KnownRevocationCount = 1
	for name, restore := range map[string]func(*fixture, *shard.MemoryStore){
		"a later entry": func(f *fixture, backup *shard.MemoryStore) { f.restoreBackup(backup, 1) },
		"a group":       func(f *fixture, backup *shard.MemoryStore) { f.restoreBackup(backup, 2, evidence) },
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			backup := f.store.Clone()
			f.revokeDevice("laptop")
			f.revokeDevice("tablet")
			restore(f, backup)
			requireEqual(t, "the number of active devices", len(f.getAccount().ActiveKeys), 0)
			requireEqual(t, "the count's incarnation", korvelv1.GetIncarnation(f.getAccount().RevocationCount), testIncarnation)
		})
	}
}

func TestLogIsTrimmedByCountAcrossARestore(t *testing.T) {
	f := newFixture(t)
	f.restoreBackup(f.store.Clone(), 0)
	listRecords := func() []*korvelv1.AccountRecord { return BuildUpdate(f.store, testUser, nil, 1<<30, f.unixMs).Records }
	records := listRecords()
	requireEqual(t, "the number of records", len(records), 4)
	requireEqual(t, "previous_sequence", records[3].PreviousSequence, 3)
	for index := range maxLogRecords {
		body := &accountpb.Command_InnerMessage{InnerMessage: &korvelv1.InnerMessageRequest{Message: fmt.Append(nil, index)}}
		f.requireSuccess(Apply(f.store, &accountpb.Command{
			Caller: &servicepb.Caller{User: testUser, DeviceKey: []byte("phone")}, Body: body,
		}))
	}
	requireEqual(t, "the number of records", len(listRecords()), maxLogRecords)
	requireEqual(t, "skipped_sequence_count", f.getAccount().SkippedSequenceCount, 0)
}

func TestRestoreKeepsTheAuditLog(t *testing.T) {
	for _, isReportInBackup := range []bool{false, true} {
		f := newFixture(t)
		listEntries := func() (lines string) {
			query := &servicepb.AuditQuery{Organization: korvelv1.DefaultOrganization, Request: &korvelv1.ReadAuditLogRequest{}}
			for _, entry := range ReadAuditLog(f.store, query) {
				lines += fmt.Sprintln(entry.UnixMs, entry.Action, string(entry.DeviceKey), entry.Administrator)
			}
			return lines
		}
		f.joinGroup(0, "")
		backup := f.store.Clone()
		f.revokeDevice("laptop")
		if isReportInBackup {
			backup = f.store.Clone()
		}
		f.confirmLeases()
		undo := &accountpb.Command_RecordUndo{RecordUndo: &accountpb.RecordUndo{DeviceKey: []byte("laptop")}}
		f.requireSuccess(f.applyCommand("", &accountpb.Command{Body: undo}))
		expected := listEntries()
		f.unixMs += dayMs
		f.restoreBackup(backup, 0)
		f.confirmLeases()
		requireEqual(t, "the audit log", listEntries(), expected)
	}
}
