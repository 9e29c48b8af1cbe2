package account

import (
	"fmt"
	"testing"

	"korvel.example/korvel/internal/service/account/accountpb"
	"korvel.example/korvel/internal/service/servicepb"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

// applyWithLimits applies command with the quota that a leader adds.
func (f *fixture) applyWithLimits(device string, command *accountpb.Command) *Result {
	command.DefaultQuota = &servicepb.Quota{LinksPerDay: DefaultLinksPerDay}
	return f.applyCommand(device, command)
}

func (f *fixture) reportDevice(reporter, device string) {
	f.Helper()
	revoke := &accountpb.Revoke{DeviceKey: []byte(device), SignInRevocationCount: f.getAccount().RevocationCount}
	f.requireSuccess(f.applyWithLimits(reporter, &accountpb.Command{Body: &accountpb.Command_Revoke{Revoke: revoke}}))
}

func (f *fixture) recoverAccount(device string) *Result {
	account := f.getAccount()
	creation := f.buildTransition(account.RevocationCount+uint64(len(account.ActiveKeys)), device)
	enrol := &accountpb.Enrol{Recover: true, SignInRevocationCount: account.RevocationCount, Creation: creation}
	return f.applyWithLimits(device, &accountpb.Command{Body: &accountpb.Command_Enrol{Enrol: enrol}})
}

func (f *fixture) approveRecovery(approver, device string, signInCount uint64) *Result {
	body := &accountpb.Command_ApproveRecovery{ApproveRecovery: &accountpb.ApproveRecovery{
		SignInRevocationCount: signInCount, KeyFingerprint: korvelv1.ComputeKeyFingerprint(testUser, []byte(device)),
	}}
	return f.applyWithLimits(approver, &accountpb.Command{Body: body})
}

func (f *fixture) requestLimitedLink(device string) *Result {
	request := &accountpb.RequestLink{SignInRevocationCount: f.getAccount().RevocationCount, KeyPackage: []byte(device)}
	return f.applyWithLimits(device, &accountpb.Command{Body: &accountpb.Command_RequestLink{RequestLink: request}})
}

func TestEveryReportHoldsRecoveryForAWeek(t *testing.T) {
	for name, report := range map[string]func(*fixture){
		"sibling":   func(f *fixture) { f.reportDevice("phone", "laptop") },
		"help desk": func(f *fixture) { f.reportDevice("", "laptop") },
		"recovery":  func(f *fixture) { f.requireSuccess(f.recoverAccount("new phone")) },
		"sibling after a self-revocation": func(f *fixture) {
			f.reportDevice("laptop", "laptop")
			f.reportDevice("phone", "laptop")
		},
		"help desk after a self-revocation": func(f *fixture) {
			f.reportDevice("laptop", "laptop")
			f.reportDevice("", "laptop")
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			report(f)
			f.advanceDays(6)
			f.requireCode(f.recoverAccount("new"), korvelv1.Error_APPROVAL_REQUIRED)
			f.reportDevice("", "laptop") // A repetition does not extend the hold.
			f.advanceDays(1)
			f.requireSuccess(f.recoverAccount("new"))
		})
	}
}

func TestWrongWallClockNeitherEndsNorSkipsTheHold(t *testing.T) {
	for name, offsets := range map[string]struct{ reportMs, recoveryMs int64 }{
		"behind at the report": {-8 * dayMs, 0}, "ahead at the recovery": {0, 8 * dayMs}, "ahead at the report": {8 * dayMs, 0},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			startMs := f.unixMs
			setRetentionClock := func(elapsedMs int64) {
				body := &accountpb.Command_ExpireRows{ExpireRows: &accountpb.ExpireRows{RetentionClockMs: startMs + elapsedMs}}
				f.requireSuccess(f.applyCommand("", &accountpb.Command{Body: body}))
			}
			setRetentionClock(0)
			f.unixMs = startMs + offsets.reportMs
			f.reportDevice("phone", "laptop")
			setRetentionClock(7*dayMs - 1)
			f.unixMs = startMs + offsets.recoveryMs
			f.requireCode(f.recoverAccount("new"), korvelv1.Error_APPROVAL_REQUIRED)
			setRetentionClock(7 * dayMs)
			f.requireSuccess(f.recoverAccount("new"))
		})
	}
}

func TestSelfRevocationHoldsNoRecovery(t *testing.T) {
	f := newFixture(t)
	f.reportDevice("laptop", "laptop")
	f.requireSuccess(f.recoverAccount("new"))
}

func TestReportSetsIsReported(t *testing.T) {
	f := newFixture(t)
	backup := f.store.Clone()
	f.reportDevice("laptop", "laptop")
	requireEqual(t, "is_reported after a self-revocation", f.getStatus("laptop").IsReported, false)
	f.reportDevice("phone", "laptop")
	f.reportDevice("phone", "tablet")
	f.reportDevice("", "phone")
	requireReports := func() {
		t.Helper()
		for _, device := range []string{"laptop", "tablet", "phone"} {
			requireEqual(t, "is_reported of "+device, f.getStatus(device).IsReported, true)
		}
	}
	requireReports()
	f.restoreBackup(backup, 0) // The ledger has the reports.
	requireReports()
}

func TestReportToAnEarlierReleaseHoldsRecoveryForAWeek(t *testing.T) {
	f := newFixture(t)
	revoke := &accountpb.Command_Revoke{Revoke: &accountpb.Revoke{DeviceKey: []byte("tablet")}}
	f.requireSuccess(f.applyCommand("", &accountpb.Command{FormatVersion: 2, Body: revoke}))
	requireEqual(t, "the stored end of the hold", f.getAccount().RecoveryHoldEndClockMs, 0)
	f.requireCode(f.recoverAccount("new"), korvelv1.Error_APPROVAL_REQUIRED)
	f.reportDevice("laptop", "laptop")
	f.confirmLeases()
	f.advanceDays(6)
	f.requireCode(f.recoverAccount("new"), korvelv1.Error_APPROVAL_REQUIRED)
	f.advanceDays(1)
	f.requireSuccess(f.recoverAccount("new"))
}

func TestApprovalAdmitsOneKeyWhileItsApproverIsActive(t *testing.T) {
	f := newFixture(t)
	f.requireSuccess(f.approveRecovery("laptop", "thief", 0))
	f.reportDevice("phone", "laptop")
	f.requireCode(f.recoverAccount("thief"), korvelv1.Error_APPROVAL_REQUIRED)
	f.requireCode(f.approveRecovery("laptop", "thief", 1), korvelv1.Error_DEVICE_REVOKED)
	f.requireCode(f.approveRecovery("thief", "thief", 1), korvelv1.Error_PERMISSION_DENIED)
	f.requireCode(f.approveRecovery("phone", "new", 0), korvelv1.Error_STALE_SIGN_IN)

	f.requireSuccess(f.approveRecovery("phone", "new", 1))
	f.requireCode(f.recoverAccount("thief"), korvelv1.Error_APPROVAL_REQUIRED)
	f.unixMs += recoveryApprovalLifetime.Milliseconds()
	f.requireCode(f.recoverAccount("new"), korvelv1.Error_APPROVAL_REQUIRED)
	f.requireSuccess(f.approveRecovery("phone", "new", 1))
	f.requireSuccess(f.recoverAccount("new"))
	f.requireCode(f.recoverAccount("thief"), korvelv1.Error_APPROVAL_REQUIRED)
}

// exhaustLinkQuota makes reporter link and revoke devices until a link is refused. It returns their number.
func (f *fixture) exhaustLinkQuota(reporter string) int {
	f.Helper()
	for linkCount := range DefaultLinksPerDay {
		device := fmt.Sprint("device ", f.getAccount().RevocationCount)
		if result := f.requestLimitedLink(device); result.Err != nil {
			f.requireCode(result, korvelv1.Error_QUOTA_EXCEEDED)
			return linkCount
		}
		f.reportDevice(reporter, device)
	}
	f.Fatalf("%d links were accepted", DefaultLinksPerDay)
	return 0
}

func TestHelpDeskOverridesAThiefWhoReportedFirst(t *testing.T) {
	f := newFixture(t)
	f.reportDevice("laptop", "phone")
	f.requireSuccess(f.approveRecovery("", "owner", 0))
	f.requireSuccess(f.approveRecovery("laptop", "thief", 1))
	f.requireSuccess(f.recoverAccount("thief"))
	f.exhaustLinkQuota("thief")
	count := f.getAccount().RevocationCount
	f.requireSuccess(f.approveRecovery("thief", "second thief", count))
	f.requireCode(f.recoverAccount("second thief"), korvelv1.Error_QUOTA_EXCEEDED)

	// The owner's token predates all those revocations.
	enrol := &accountpb.Enrol{Recover: true, Creation: f.buildTransition(count+1, "owner")}
	f.requireSuccess(f.applyWithLimits("owner", &accountpb.Command{Body: &accountpb.Command_Enrol{Enrol: enrol}}))
}

func TestLinksAreLimitedAndReportsAreNot(t *testing.T) {
	f := newFixture(t)
	requireEqual(t, "link count", f.exhaustLinkQuota("laptop"), DefaultLinksPerDay-3)
	f.unixMs += dayMs / 24
	requireEqual(t, "link count after an hour", f.exhaustLinkQuota("laptop"), DefaultLinksPerDay/24)
	f.reportDevice("phone", "tablet")
	f.requireCode(f.requestLimitedLink("replacement"), korvelv1.Error_QUOTA_EXCEEDED)
	f.reportDevice("", "laptop")
	f.requireSuccess(f.requestLimitedLink("replacement"))
}

func TestLateReportIsAcknowledgedOnlyOnceItIsDurable(t *testing.T) {
	f := newFixture(t)
	confirmReport := func(keys ...[]byte) {
		body := &accountpb.Command_ConfirmDurability{ConfirmDurability: f.getAccount().RevocationCount}
		f.requireSuccess(f.applyCommand("", &accountpb.Command{Body: body, DurableReportKeys: keys}))
	}
	requireDone := func(device string, expected bool) {
		t.Helper()
		if status := f.getStatus(device); status.Done != expected || status.Acknowledged != expected || !status.Enforced {
			t.Fatalf("the status of %s is %v, expected enforced, with acknowledged and done %t", device, status, expected)
		}
	}
	devices := []string{"laptop", "tablet"} // The account lists only the status of the tablet.
	for _, device := range devices {
		f.reportDevice(device, device)
	}
	f.confirmLeases()
	backup := f.store.Clone()
	for _, device := range devices {
		requireDone(device, true)
		f.reportDevice("phone", device)
		confirmReport() // Its wait for the ledger preceded the report.
		f.reportDevice("", device)
		requireDone(device, false)
		requireEqual(t, "the pending user count", len(ListPendingUsers(f.store)), 1)
		confirmReport([]byte(device))
		f.reportDevice("", device)
		requireDone(device, true)
		requireEqual(t, "the pending user count", len(ListPendingUsers(f.store)), 0)
	}
	f.restoreBackup(backup, 0)
	for _, device := range devices {
		requireDone(device, true)
		requireEqual(t, "is_reported_late", f.getStatus(device).IsReportedLate, true)
	}
}
