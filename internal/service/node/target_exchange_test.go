package node_test

import (
	"context"
	"fmt"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"korvel.example/korvel/internal/service/admin"
	"korvel.example/korvel/internal/service/servicepb"
	"korvel.example/korvel/internal/service/signin"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

// The command takes a device's key from the gateway's reply, which lists Efua's device under the names that the
// administrator has typed. The gateway sends each signed request to Efua's account, and to a data node's client port.
func testGatewayExchangesNoTarget(g compromisedGateway) {
	enrolUser(g.ctx, g.T, g.Fixture, "kwame")
	victim := enrolUser(g.ctx, g.T, g.Fixture, "efua")
	victimKey, signIn, dataNode := new(victim.ID())[:], g.Cluster.SignIn(signin.DevelopmentAdministrator), g.dialAdmin(0)
	token := mustSucceed(admin.ObtainBoundToken(g.ctx, signIn))
	expectShardCode := func(ctx context.Context, description string, request *korvelv1.Request, expected korvelv1.Error_Code) {
		g.Helper()
		g.expectCode(description, &servicepb.DeviceRequest{
			Caller: &servicepb.Caller{User: "efua", Administrator: "admin"}, Request: request, AdministratorProof: readSentProof(ctx),
		}, expected)
	}
	for _, typed := range []struct {
		user, selector string
		shardCode      korvelv1.Error_Code
		nodeCode       codes.Code
	}{
		{"kwame", "", korvelv1.Error_PERMISSION_DENIED, codes.NotFound},
		{"kwame", victim.Config.Name, korvelv1.Error_INVALID_ARGUMENT, codes.InvalidArgument},
		{"efua", "another device", korvelv1.Error_INVALID_ARGUMENT, codes.InvalidArgument},
		{"Efua", victim.Config.Name, 0, codes.OK},
	} {
		description := fmt.Sprintf(" of user %q and device %q", typed.user, typed.selector)
		expectNodeCode := func(action string, err error) {
			if status.Code(err) != typed.nodeCode {
				g.Errorf("a data node answered %s with %v, expected code %s", action+description, err, typed.nodeCode)
			}
		}
		revocation := &korvelv1.RevokeDeviceRequest{User: typed.user, Selector: typed.selector, DeviceKey: victimKey}
		ctx := mustSucceed(admin.AttachSignedRequest(g.ctx, token, revocation))
		forwarded := &korvelv1.Request_Revoke{Revoke: &korvelv1.RevokeRequest{DeviceKey: victimKey}}
		expectShardCode(ctx, "a revocation"+description, &korvelv1.Request{Body: forwarded}, typed.shardCode)
		_, err := dataNode.RevokeDevice(ctx, revocation)
		expectNodeCode("a revocation", err)

		erasure := &korvelv1.RequestErasureRequest{
			User: typed.user, Selector: typed.selector, DeviceKey: victimKey, SignIn: &korvelv1.SignIn{RevocationCount: 1},
		}
		ctx = admin.AttachToken(g.ctx, mustSucceed(signIn(g.ctx, erasure.ComputeAdministratorNonce())))
		request := &korvelv1.Request{Body: &korvelv1.Request_RequestErasure{RequestErasure: erasure}}
		expectShardCode(ctx, "an erasure"+description, request, typed.shardCode)
		_, err = dataNode.RequestErasure(ctx, erasure)
		expectNodeCode("an erasure", err)
		erasure.User, erasure.Selector = "efua", ""
		expectShardCode(ctx, "an altered erasure"+description, request, korvelv1.Error_PERMISSION_DENIED)

		if typed.selector != "" {
			job := &korvelv1.StartRevocationJobRequest{
				Devices: []*korvelv1.DeviceReference{{Name: typed.user, Selector: typed.selector, User: "efua", DeviceKey: victimKey}},
			}
			_, err = dataNode.StartRevocationJob(mustSucceed(admin.AttachSignedRequest(g.ctx, token, job)), job)
			expectNodeCode("a job", err)
		}
	}

	// Kwame gives the help desk a code for Efua's account, and the gateway skips the check digits.
	fingerprint := korvelv1.ComputeKeyFingerprint("efua", []byte("a key of Kwame"))
	approval := &korvelv1.ApproveAccountRecoveryRequest{
		User: "kwame", RecoveryCode: korvelv1.FormatRecoveryCode("efua", fingerprint), RequestedUnixMs: 1,
	}
	expectShardCode(mustSucceed(admin.AttachSignedRequest(g.ctx, token, approval)), "an approval for Kwame", &korvelv1.Request{
		Body: &korvelv1.Request_ApproveRecovery{ApproveRecovery: &korvelv1.ApproveRecoveryRequest{KeyFingerprint: fingerprint, RequestedUnixMs: 1}},
	}, korvelv1.Error_PERMISSION_DENIED)
}
