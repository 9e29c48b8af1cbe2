package account

import (
	"testing"

	"korvel.example/korvel/internal/service/account/accountpb"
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
