package account

import (
	"strings"
	"testing"

	"korvel.example/korvel/internal/service/account/accountpb"
	"korvel.example/korvel/internal/service/servicepb"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

func TestReplayKeepsARecoveryAfterAHoldThatTheBackupStillHas(t *testing.T) {
	f := newFixture(t)
	f.reportDevice("phone", "laptop")
	tick := &accountpb.Command_ExpireRows{ExpireRows: &accountpb.ExpireRows{RetentionClockMs: f.unixMs + 6*dayMs}}
	f.requireSuccess(f.applyCommand("", &accountpb.Command{Body: tick}))
	account, key := f.getAccount(), []byte("new")
	outcome := &accountpb.Account{
		RevocationCount: account.RevocationCount + uint64(len(account.ActiveKeys)), ActiveKeys: [][]byte{key},
	}
	recovery := &accountpb.Command{
		FormatVersion: FormatVersion, UnixMs: f.unixMs + 8*dayMs, Caller: &servicepb.Caller{User: testUser, DeviceKey: key},
		Body: &accountpb.Command_Enrol{Enrol: &accountpb.Enrol{
			Recover: true, SignInRevocationCount: account.RevocationCount, Creation: f.buildTransition(outcome.RevocationCount, "new"),
		}},
	}
	replay := &accountpb.Replay{User: testUser, Command: recovery, Outcome: outcome}
	f.requireSuccess(f.applyCommand("", &accountpb.Command{Body: &accountpb.Command_Replay{Replay: replay}}))
	if keys := f.getAccount().ActiveKeys; len(keys) != 1 || string(keys[0]) != "new" {
		t.Fatalf("the active keys are %q, expected only the recovered device", keys)
	}
}

// A group on another shard may have used the KeyPackage, whose keys the siblings derive from the record.
func TestRestoreKeepsTheRecordOfEachUpload(t *testing.T) {
	f := newFixture(t)
	f.requireSuccess(f.uploadKeyPackages(0, "kept"))
	f.requireSuccess(f.claimKeyPackage("claim"))
	f.joinGroup(1, "kept")
	backup := f.store.Clone()
	f.requireSuccess(f.uploadKeyPackages(0, "single-use"))
	f.revokeDevice("laptop")
	for range 2 {
		f.requireSuccess(f.uploadReplacement(1, "replacement"))
	}
	f.restoreBackup(backup, 0)
	var uploads []string
	for _, record := range BuildUpdate(f.store, testUser, nil, 1<<30, f.unixMs).Records {
		if record.Kind == korvelv1.AccountRecord_KEY_PACKAGE_UPLOAD {
			uploads = append(uploads, string(record.DeviceKey)+":"+string(record.Body))
		}
	}
	requireEqual(t, "the uploads", strings.Join(uploads, " "), "phone:[kept] phone:[single-use] phone:replacement")
}

func TestReplayedRevocationStaysAcknowledgedAndSealed(t *testing.T) {
	f := newFixture(t)
	f.joinGroup(1, "")
	backup := f.store.Clone()
	f.revokeDevice("laptop")
	f.restoreBackup(backup, 0)
	if status := f.getStatus("laptop"); !status.Acknowledged || !status.Sealed || status.Done {
		t.Fatalf("the status is %v, expected acknowledged, sealed and pending", status)
	}
}

func TestReportOfADeviceThatARestoreRevokedHoldsRecovery(t *testing.T) {
	for _, isReported := range []bool{false, true} {
		f := newFixture(t)
		backup := f.store.Clone()
		f.reportDevice("laptop", "laptop")
		evidence := buildReport(1, korvelv1.Membership_MEMBER, 0, 1)
		evidence.KnownRevocationCount = 1
		f.restoreBackup(backup, 1, evidence)
		if isReported {
			f.reportDevice("", "tablet")
			f.requireCode(f.recoverAccount("new"), korvelv1.Error_APPROVAL_REQUIRED)
		} else {
			f.requireSuccess(f.recoverAccount("new"))
		}
	}
}

func TestReplayKeepsARecoveryWithTheKeyOfAnExpiredLinkRequest(t *testing.T) {
	f := newFixture(t)
	backup := f.store.Clone()
	f.requireSuccess(f.requestLink("new", 0))
	f.advanceDays(1)
	f.requireSuccess(f.recoverAccount("new"))
	f.restoreBackup(backup, 0)
	if keys := f.getAccount().ActiveKeys; len(keys) != 1 || string(keys[0]) != "new" {
		t.Fatalf("the active keys are %q, expected only the recovered device", keys)
	}
}
