package admin_test

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"korvel.example/korvel/device/store"
	"korvel.example/korvel/internal/engine"
	"korvel.example/korvel/internal/service/admin"
	"korvel.example/korvel/internal/service/signin"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
	"korvel.example/korvel/proto/korvel/v1/korvelgrpc"
)

func TestErasureNeedsATokenForThatDevice(t *testing.T) {
	client, ctx := korvelgrpc.NewAdminClient(dialNode(t)), newSignedInContext(t, signin.DevelopmentAdministrator)
	target, other := enrolRevocationTarget(t, "erasure"), enrolRevocationTarget(t, "other-erasure")
	buildRequest := func(device *korvelv1.RevokeDeviceRequest, count uint64) *korvelv1.RequestErasureRequest {
		return &korvelv1.RequestErasureRequest{User: device.User, DeviceKey: device.DeviceKey, SignIn: &korvelv1.SignIn{RevocationCount: count}}
	}
	requestErasure := func(user string, request, signedRequest *korvelv1.RequestErasureRequest) (*korvelv1.AccountSummary, error) {
		token, err := shared.Cluster.SignIn(user)(ctx, signedRequest.ComputeAdministratorNonce())
		requireNoError(t, err)
		return client.RequestErasure(admin.AttachToken(newTestContext(t), token), request)
	}
	request, earlyRequest := buildRequest(target, 1), buildRequest(target, 0)
	if _, err := requestErasure(signin.DevelopmentAdministrator, request, request); status.Code(err) != codes.InvalidArgument {
		t.Fatalf("the erasure of an active device returned %v, expected InvalidArgument", err)
	}
	requireNoError(t, selectError(client.DeactivateAccount(ctx, &korvelv1.DeactivateAccountRequest{User: target.User})))
	for name, err := range map[string]error{
		"an ordinary token":             selectError(client.RequestErasure(ctx, request)),
		"the token for another device":  selectError(requestErasure(signin.DevelopmentAdministrator, request, buildRequest(other, 1))),
		"a token before the revocation": selectError(requestErasure(signin.DevelopmentAdministrator, earlyRequest, earlyRequest)),
		"a user's token":                selectError(requestErasure("other-erasure", request, request)),
	} {
		if err == nil {
			t.Errorf("RequestErasure accepted %s", name)
		}
	}
	summary, err := client.GetAccount(ctx, &korvelv1.GetAccountRequest{User: target.User})
	if err != nil || summary.Devices[0].Erasure != nil {
		t.Fatalf("GetAccount returned %v, %v, expected no erasure", summary, err)
	}
	summary, err = requestErasure(signin.DevelopmentAdministrator, request, request)
	if err != nil || summary.Devices[0].Erasure.GetState() != korvelv1.Erasure_PENDING {
		t.Fatalf("RequestErasure returned %v, %v, expected a pending erasure", summary, err)
	}
}

func testErasureSignsInAgain(p consolePage) {
	const user = "erased"
	config := p.BuildConfig(user, "laptop")
	config.Store = store.NewMemory()
	laptop, err := p.StartDevice(p.ctx, engine.Enrol, config)
	requireNoError(p.TB, err)
	phone := p.startDevice(laptop.LinkSibling, user, "phone")
	requireNoError(p.TB, laptop.Close())
	p.requireSuccess(phone.Revoke(p.ctx, laptop.ID()))
	p.requireSuccess(phone.WatchRevocation(p.ctx, laptop.ID(), nil))
	p.openUser(user)
	p.WaitForText("#revocations", "Done")
	p.ClickElement(fmt.Sprintf("#erase-%s", laptop.ID()))
	p.ClickElement("#confirm")
	p.ClickElement("input[name=user]")
	p.PressKeys(signin.DevelopmentAdministrator + "\r")
	p.WaitForText("#revocations", "not yet confirmed")
	reopened, err := engine.Open(config)
	requireNoError(p.TB, err)
	defer reopened.Close()
	for !errors.Is(reopened.Err(), engine.ErrErased) && p.ctx.Err() == nil {
		time.Sleep(10 * time.Millisecond)
	}
	p.WaitForText("#revocations", "Erasure confirmed")
}
