package admin_test

import (
	"context"
	"fmt"
	"testing"
	"time"

	"korvel.example/korvel/internal/engine"
	"korvel.example/korvel/internal/service/admin"
	"korvel.example/korvel/internal/service/signin"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
	"korvel.example/korvel/proto/korvel/v1/korvelgrpc"
)

// maxSignInAge is the default of sign_in.max_age.
const maxSignInAge = 5 * time.Minute

func newAgedContext(t *testing.T, age time.Duration) context.Context {
	token, err := shared.Cluster.IssueAgedToken(signin.DevelopmentAdministrator, age)
	requireNoError(t, err)
	return admin.AttachToken(newTestContext(t), token)
}

func enrolRevocationTarget(t *testing.T, user string) *korvelv1.RevokeDeviceRequest {
	laptop, err := shared.StartDevice(newTestContext(t), engine.Enrol, shared.BuildConfig(user, "laptop"))
	requireNoError(t, err)
	laptop.Disconnect() // A connected device confirms its erasure at once.
	return &korvelv1.RevokeDeviceRequest{User: user, DeviceKey: new(laptop.ID())[:]}
}

func selectError(_ any, err error) error { return err }

func TestOldSignInOnlyReads(t *testing.T) {
	const user = "old-sign-in"
	client, ctx, target := korvelgrpc.NewAdminClient(dialNode(t)), newAgedContext(t, 2*maxSignInAge), enrolRevocationTarget(t, user)
	for name, err := range map[string]error{
		"RevokeDevice":          selectError(client.RevokeDevice(ctx, target)),
		"StartRevocationJob":    selectError(client.StartRevocationJob(ctx, &korvelv1.StartRevocationJobRequest{})),
		"ApproveRecoveries":     selectError(client.ApproveRecoveries(ctx, &korvelv1.ApproveRecoveriesRequest{})),
		"DecideReview":          selectError(client.DecideReview(ctx, &korvelv1.DecideReviewRequest{User: user, DeviceKey: target.DeviceKey})),
		"UndoMembershipChanges": selectError(client.UndoMembershipChanges(ctx, &korvelv1.UndoMembershipChangesRequest{User: user})),
		"ApproveRecovery":       selectError(client.ApproveRecovery(ctx, &korvelv1.ApproveAccountRecoveryRequest{User: user})),
		"DeactivateAccount":     selectError(client.DeactivateAccount(ctx, &korvelv1.DeactivateAccountRequest{User: user})),
	} {
		if !admin.IsStaleSignIn(err) {
			t.Errorf("%s returned %v, expected a refusal of the sign-in's age", name, err)
		}
	}
	summary, err := client.GetAccount(ctx, &korvelv1.GetAccountRequest{User: user})
	if err != nil || summary.Deactivated || len(summary.Revocations) > 0 {
		t.Errorf("GetAccount returned %v, %v, expected an unchanged account", summary, err)
	}
}

func testOldSignInIsRepeated(p consolePage) {
	laptop := p.enrolUser("akosua")
	token, err := p.Cluster.IssueAgedToken(signin.DevelopmentAdministrator, 2*maxSignInAge)
	requireNoError(p.TB, err)
	p.EvaluateScript(fmt.Sprintf(`sessionStorage.setItem("session", JSON.stringify({ idToken: %q, user: "admin" }))`, token))
	p.openUser(laptop.User())
	p.ClickElement(buildRevokeSelector(laptop))
	p.ClickElement("#confirm")
	p.WaitForText("#action-error", "This action needs a recent sign-in")
	p.signInAs(signin.DevelopmentAdministrator)
	p.ClickElement(buildRevokeSelector(laptop))
	p.ClickElement("#confirm")
	p.WaitForText("#revocations", "Done")
}
