package account

import (
	"testing"

	"korvel.example/korvel/internal/cluster/shard"
	"korvel.example/korvel/internal/service/account/accountpb"
	"korvel.example/korvel/internal/service/servicepb"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

// The thief leaves a group, and the user is added again before the leader has read the account.
func TestGroupThatIsJoinedAgainAfterTheReportLearnsOfTheRevocation(t *testing.T) {
	f := newFixture(t)
	countRequests := func() int { return len(BuildFormerSealRequests(f.store, testUser, testLayout)) }
	f.joinGroup(1, "")
	f.applyReports(buildReport(1, korvelv1.Membership_REMOVED, 0, 2))
	revocation := &accountpb.Command_Revoke{Revoke: &accountpb.Revoke{DeviceKey: []byte("laptop")}}
	f.requireSuccess(f.applyCommand("phone", &accountpb.Command{AwaitsFormerGroups: true, Body: revocation}))
	f.applyReports(buildReport(1, korvelv1.Membership_MEMBER, 1, 3))
	requireEqual(t, "the number of seals", len(BuildSealRequests(f.store, testUser, testLayout)), 0)
	requireEqual(t, "the number of notifications", countRequests(), 1)

	progress := &accountpb.Command_RecordSeal{RecordSeal: &accountpb.SealProgress{RevocationCount: 1}}
	f.requireSuccess(f.applyCommand("", &accountpb.Command{NotifiedCount: 1, Body: progress}))
	requireEqual(t, "the number of notifications afterwards", countRequests(), 0)
}

// The thief joins a group after the backup and leaves it. The restore applies the seals before the account's shard serves,
// so no leader has to remember them.
func TestRestoreTellsAFormerGroupOfAReplayedRevocation(t *testing.T) {
	for name, report := range map[string]*servicepb.MembershipReport{
		"left":        buildReport(1, korvelv1.Membership_REMOVED, 0, 2),
		"added again": buildReport(1, korvelv1.Membership_MEMBER, 1, 3),
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			backup := f.store.Clone()
			f.joinGroup(1, "")
			f.applyReports(buildReport(1, korvelv1.Membership_REMOVED, 0, 2))
			f.revokeDevice("laptop")
			f.restoreBackup(backup, 0, report)
			seals := ListSeals(f.store, []*Change{{User: testUser, Account: f.getAccount()}}, testLayout)
			requireEqual(t, "the number of seals", len(seals), 1)
			requireEqual(t, "the sealed group", string(seals[0].GroupIds[0]), string(buildGroupID(1)))
			requireEqual(t, "the seal's revocation count", seals[0].RevocationCount, 1)
		})
	}
}

// The groups report in any order. A removal is all that shows which group may have a commit of a lost device.
func TestRestoreTellsTheFormerGroupsOfAnAccountWhoseCreationIsLost(t *testing.T) {
	removal, membership := buildReport(1, korvelv1.Membership_REMOVED, 0, 2), buildReport(2, korvelv1.Membership_MEMBER, 0, 1)
	for name, reports := range map[string][]*servicepb.MembershipReport{
		"control": {membership, removal}, "removal first": {removal, membership}, "only a removal": {removal},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			f.store = shard.NewMemoryStore()
			f.applyRestoreStep(servicepb.RestoreStep_BEGIN)
			f.applyRestoreStep(servicepb.RestoreStep_APPLY_MEMBERS, reports...)
			f.applyRestoreStep(servicepb.RestoreStep_RESTORE_ACCOUNTS)
			requireEqual(t, "IsCreationLost", IsCreationLost(f.getAccount()), true)
			groupCount := 0
			for _, seal := range ListSeals(f.store, []*Change{{User: testUser, Account: f.getAccount()}}, testLayout) {
				groupCount += len(seal.GroupIds)
			}
			requireEqual(t, "the number of sealed groups", groupCount, len(reports))
		})
	}
}
