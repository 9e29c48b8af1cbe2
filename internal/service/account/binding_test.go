package account

import (
	"testing"

	"korvel.example/korvel/internal/cluster/shard"
	"korvel.example/korvel/internal/service/account/accountpb"
	"korvel.example/korvel/internal/service/servicepb"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

func TestHelpDeskApprovesRecoveryOfAnAccountWhoseCreationIsLost(t *testing.T) {
	f := newFixture(t)
	approveAsAcme := func() *Result {
		fingerprint := korvelv1.ComputeKeyFingerprint(testUser, []byte("new phone"))
		approval, err := AdmitRecoveryApproval(&korvelv1.ApproveRecoveryRequest{KeyFingerprint: fingerprint})
		requireEqual(t, "the error", err, nil)
		return Apply(f.store, &accountpb.Command{
			FormatVersion: FormatVersion, UnixMs: f.unixMs, Body: &accountpb.Command_ApproveRecovery{ApproveRecovery: approval},
			Caller: &servicepb.Caller{User: testUser, Administrator: "admin", Organization: "acme"},
		})
	}
	recoverAccount := func() *Result {
		count := f.getAccount().RevocationCount
		enrol := &accountpb.Enrol{Recover: true, SignInRevocationCount: count, Creation: f.buildTransition(count, "new phone")}
		return f.applyCommand("new phone", &accountpb.Command{Body: &accountpb.Command_Enrol{Enrol: enrol}, SignIn: &servicepb.VerifiedSignIn{
			Binding:      &servicepb.Binding{SubjectDigest: []byte("subject"), Version: 1, Name: testUser},
			Organization: "acme", IsFromFirstProvider: true, NeedsApprovalToBind: true,
		}})
	}
	f.requireCode(approveAsAcme(), korvelv1.Error_NOT_FOUND)
	f.restoreBackup(shard.NewMemoryStore(), len(listLedgerCommands(f.store)), &servicepb.MembershipReport{
		User: testUser, Membership: &korvelv1.Membership{GroupId: []byte("group"), State: korvelv1.Membership_MEMBER, Sequence: 1},
	})
	f.requireCode(recoverAccount(), korvelv1.Error_APPROVAL_REQUIRED)
	f.requireSuccess(approveAsAcme())
	f.requireSuccess(recoverAccount())
}
