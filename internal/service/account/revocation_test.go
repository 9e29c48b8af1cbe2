package account

import (
	"fmt"
	"testing"

	"korvel.example/korvel/internal/service/account/accountpb"
	"korvel.example/korvel/internal/service/servicepb"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

func (f *fixture) requireStatus(device, expected string) {
	f.Helper()
	status := f.getStatus(device)
	actual := fmt.Sprintf("acknowledged=%t done=%t refreshed=%d evicted=%d", status.Acknowledged,
		status.Done, status.RefreshedCount, status.EvictedCount)
	for _, group := range status.Pending {
		actual += " " + group.Reason.String()
	}
	requireEqual(f, "status", actual, expected)
}

func TestEvictionHasOneAuditEntryWhoeverProposesIt(t *testing.T) {
	const groupCount = 2
	for requestIndex := range groupCount + 1 { // With the last value, the account requests no eviction.
		f := newFixture(t)
		for index := range groupCount {
			f.joinGroup(index, "")
		}
		f.revokeDevice("laptop")
		for index := range groupCount {
			if index == requestIndex {
				request := &accountpb.RecordEviction{User: testUser, RevocationCount: 1}
				f.applyCommand("", &accountpb.Command{Body: &accountpb.Command_RecordEviction{RecordEviction: request}})
			}
			f.applyReports(buildReport(index, korvelv1.Membership_EVICTED, 0, 7))
		}
		entryCount := 0
		scanRows(f.store, tableUserAudit.buildUserKey(testUser, nil), nil, func(entry *korvelv1.AuditEntry) bool {
			if entry.Action == korvelv1.AuditEntry_EVICTION_PROPOSED {
				entryCount++
			}
			return true
		})
		requireEqual(t, "eviction entries", entryCount, 1)
	}
}

func TestStatusFollowsEachGroup(t *testing.T) {
	f := newFixture(t)
	f.joinGroup(0, "")
	join := buildJoin(1, 0, "", 0)
	f.requireSuccess(f.prepareJoins(join))
	f.revokeDevice("laptop")
	f.confirmLeases()
	f.requireStatus("laptop", "acknowledged=false done=false refreshed=0 evicted=0 JOIN_UNRESOLVED AWAITING_SIBLING")

	report := buildReport(1, korvelv1.Membership_MEMBER, 0, 1)
	report.ClosedAttempt = join.Attempt
	f.applyReports(report)
	f.requireSuccess(f.commitInner("phone", f.buildTransition(1, "phone", "tablet")))
	f.requireStatus("laptop", "acknowledged=true done=false refreshed=0 evicted=0 AWAITING_REFRESH AWAITING_REFRESH")

	refresh := buildReport(0, korvelv1.Membership_MEMBER, 1, 5)
	f.applyReports(refresh, refresh, buildReport(0, korvelv1.Membership_MEMBER, 0, 1))
	f.applyCommand("", &accountpb.Command{
		Body: &accountpb.Command_RecordEviction{RecordEviction: &accountpb.RecordEviction{User: testUser, RevocationCount: 1}},
	})
	f.requireStatus("laptop", "acknowledged=true done=false refreshed=1 evicted=0 EVICTION_PROPOSED")

	f.revokeDevice("tablet")
	f.applyReports(buildReport(1, korvelv1.Membership_EVICTED, 0, 7))
	f.requireStatus("laptop", "acknowledged=true done=false refreshed=1 evicted=1 AWAITING_SEAL")
	f.recordSeal(&accountpb.SealProgress{RevocationCount: 2})
	f.requireStatus("laptop", "acknowledged=true done=true refreshed=1 evicted=1")
	f.requireStatus("tablet", "acknowledged=false done=false refreshed=0 evicted=1 AWAITING_SIBLING")
	requireEqual(t, "revocations in the account row", len(f.getAccount().Revocations), 1)
}

func TestRevocationSurvivesLostInnerCommitAndRetries(t *testing.T) {
	f := newFixture(t)
	revoke := &accountpb.Revoke{DeviceKey: []byte("laptop"), InnerCommit: f.buildTransition(1, "phone", "tablet")}
	f.requireSuccess(f.commitInner("laptop", f.buildTransition(0, "phone", "laptop", "tablet")))
	f.requireSuccess(f.applyRevoke("phone", revoke))
	requireEqual(t, "count of the credential", f.getAccount().CredentialRevocationCount, 0)

	revoke.InnerCommit = f.buildTransition(1, "phone", "tablet")
	f.requireSuccess(f.applyRevoke("phone", revoke))
	requireEqual(t, "counts of account and credential",
		[2]uint64{f.getAccount().RevocationCount, f.getAccount().CredentialRevocationCount}, [2]uint64{1, 1})

	f.requireCode(f.applyRevoke("laptop", &accountpb.Revoke{DeviceKey: []byte("phone"), SignInRevocationCount: 1}),
		korvelv1.Error_DEVICE_REVOKED)
	f.requireCode(f.applyRevoke("phone", &accountpb.Revoke{DeviceKey: []byte("tablet")}), korvelv1.Error_STALE_SIGN_IN)
	f.requireCode(f.applyRevoke("phone", &accountpb.Revoke{DeviceKey: []byte("unknown")}), korvelv1.Error_NOT_FOUND)
	for range 2 {
		f.requireSuccess(f.applyRevoke("tablet", &accountpb.Revoke{DeviceKey: []byte("tablet")}))
	}
	requireEqual(t, "revocation count", f.getAccount().RevocationCount, 2)
}

func TestDeactivationIsPermanent(t *testing.T) {
	f := newFixture(t)
	f.joinGroup(0, "")
	for range 2 {
		f.requireSuccess(f.applyCommand("", &accountpb.Command{Body: &accountpb.Command_Deactivate{Deactivate: &accountpb.Deactivate{}}}))
	}
	f.requireCode(f.enrolDevice("new", &accountpb.Enrol{Recover: true, SignInRevocationCount: 3, Creation: f.buildTransition(3, "new")}), korvelv1.Error_ACCOUNT_DEACTIVATED)
	requireEqual(t, "account_deactivated in a grant",
		BuildLeaseGrant(f.store, &servicepb.LeaseRequest{}).Revoked[0].AccountDeactivated, true)
	f.requireCode(f.prepareJoins(buildJoin(1, 0, "", 3)), korvelv1.Error_STALE_CREDENTIAL)
	f.confirmLeases()
	requireEqual(t, "pending users", len(ListPendingUsers(f.store)), 1)
	f.applyReports(buildReport(0, korvelv1.Membership_REMOVED, 0, 1))
	f.requireStatus("phone", "acknowledged=true done=true refreshed=0 evicted=1")
	requireEqual(t, "pending users", len(ListPendingUsers(f.store)), 0)
}

func TestExpiredTombstoneIsNotResurrected(t *testing.T) {
	f := newFixture(t)
	f.joinGroup(0, "")
	f.joinGroup(1, "")
	f.applyReports(buildReport(0, korvelv1.Membership_REMOVED, 0, 2), buildReport(1, korvelv1.Membership_REMOVED, 0, 2),
		buildReport(1, korvelv1.Membership_MEMBER, 0, 3))
	f.advanceDays(200)
	f.applyReports(buildReport(0, korvelv1.Membership_MEMBER, 0, 1))
	requireEqual(t, "index rows", f.countRows(tableMembership, tableChange), 2)
	requireEqual(t, "leaves", CountAll(f.getAccount().Leaves), 1)
}

func TestLeaseGrantResetsUnknownCursor(t *testing.T) {
	f := newFixture(t)
	f.revokeDevice("laptop")
	f.revokeDevice("tablet")
	requireEqual(t, "first revoked key",
		string(BuildLeaseGrant(f.store, &servicepb.LeaseRequest{Cursor: 1}).Revoked[0].DeviceKey), "tablet")
	requireEqual(t, "revocations in an initial grant", len(BuildLeaseGrant(f.store, &servicepb.LeaseRequest{IsInitial: true}).Revoked), 0)
	requireEqual(t, "reset_sessions for a future cursor", BuildLeaseGrant(f.store, &servicepb.LeaseRequest{Cursor: 3}).ResetSessions, true)
	f.store.Set(tableShard.buildKey(nil), encodeRow(&accountpb.ShardState{LeaseCursor: maxLeaseBacklog + 1}))
	requireEqual(t, "reset_sessions for a trimmed cursor", BuildLeaseGrant(f.store, &servicepb.LeaseRequest{}).ResetSessions, true)
}

// BenchmarkStatus compares applying one report, which updates the status, with scanning the index.
func BenchmarkStatus(b *testing.B) {
	for _, groupCount := range []int{150, 3000, 30000} {
		f := newFixture(b)
		for index := range groupCount {
			f.joinGroup(index, "")
		}
		f.revokeDevice("laptop")
		sequence := uint64(1)
		b.Run(fmt.Sprint("report/", groupCount), func(b *testing.B) {
			for b.Loop() {
				sequence++
				reports := []*servicepb.MembershipReport{
					buildReport(int(sequence)%groupCount, korvelv1.Membership_MEMBER, sequence/uint64(groupCount)%2, sequence),
				}
				Apply(f.store, &accountpb.Command{
					Body: &accountpb.Command_Reports{Reports: &servicepb.MembershipReports{Reports: reports}},
				})
			}
		})
		b.Run(fmt.Sprint("scan/", groupCount), func(b *testing.B) {
			for b.Loop() {
				ListStaleLeaves(f.store, testUser, 1)
			}
		})
	}
}
