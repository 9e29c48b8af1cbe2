package node_test

import (
	"context"
	"time"

	"google.golang.org/grpc/codes"

	"korvel.example/korvel/internal/service/admin"
	"korvel.example/korvel/internal/service/servicepb"
	"korvel.example/korvel/internal/service/signin"
	"korvel.example/korvel/internal/sim/fixture"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

// The help desk approves a thief's code, and replaces it with the owner's. The gateway then repeats the first request.
func testGatewayRepeatsNoApproval(g compromisedGateway) {
	const user = "kojo"
	stolenKey := new(enrolUser(g.ctx, g.T, g.Fixture, user).ID())[:]
	signIn, dataNode, gateway := g.Cluster.SignIn(signin.DevelopmentAdministrator), g.dialAdmin(0), g.dialAdmin(1)
	token := mustSucceed(admin.ObtainBoundToken(g.ctx, signIn))
	expectSignedCall(g, token, gateway.RevokeDevice, &korvelv1.RevokeDeviceRequest{User: user, DeviceKey: stolenKey}, codes.OK)
	startUnixMs := time.Now().Add(-time.Minute).UnixMilli()
	buildApproval := func(code string, delayMs int64) *korvelv1.ApproveAccountRecoveryRequest {
		return &korvelv1.ApproveAccountRecoveryRequest{User: user, RecoveryCode: code, RequestedUnixMs: startUnixMs + delayMs}
	}
	fingerprint := korvelv1.ComputeKeyFingerprint(user, []byte("a key of the thief"))
	mistake := buildApproval(korvelv1.FormatRecoveryCode(user, fingerprint), 2)
	expectShardCode := func(requestedUnixMs int64, expected korvelv1.Error_Code) {
		g.Helper()
		forwarded := &korvelv1.ApproveRecoveryRequest{KeyFingerprint: fingerprint, RequestedUnixMs: requestedUnixMs}
		g.expectCode("the repeated approval", &servicepb.DeviceRequest{
			Caller:             &servicepb.Caller{User: user, Administrator: "admin"},
			Request:            &korvelv1.Request{Body: &korvelv1.Request_ApproveRecovery{ApproveRecovery: forwarded}},
			AdministratorProof: readSentProof(mustSucceed(admin.AttachSignedRequest(g.ctx, token, mistake))),
		}, expected)
	}
	recoverAccount := fixture.RecoverWithApprover(func(_, ownerCode string) error {
		for _, request := range []*korvelv1.ApproveAccountRecoveryRequest{
			buildApproval(ownerCode, 1), mistake, mistake, buildApproval(ownerCode, 3), buildApproval(ownerCode, 1),
		} {
			expectSignedCall(g, token, gateway.ApproveRecovery, request, codes.OK)
		}
		expectSignedCall(g, token, dataNode.ApproveRecovery, mistake, codes.InvalidArgument)
		expectShardCode(mistake.RequestedUnixMs, korvelv1.Error_INVALID_ARGUMENT)
		expectShardCode(0, korvelv1.Error_PERMISSION_DENIED)
		expectShardCode(startUnixMs+4, korvelv1.Error_PERMISSION_DENIED)
		expectSignedCall(g, token, dataNode.ApproveRecovery, buildApproval(mistake.RecoveryCode, -startUnixMs), codes.Unauthenticated)

		// The console's approval has no requested_unix_ms, so the service's time counts.
		directToken := mustSucceed(signIn(g.ctx, korvelv1.DirectNoncePrefix))
		expectSignedCall(g, directToken, dataNode.ApproveRecovery, buildApproval(ownerCode, -startUnixMs), codes.OK)
		expectShardCode(mistake.RequestedUnixMs, korvelv1.Error_INVALID_ARGUMENT)
		return nil
	})
	ctx, cancel := context.WithTimeout(g.ctx, time.Minute)
	defer cancel()
	if _, err := g.StartDevice(ctx, recoverAccount, g.BuildConfig(user, "new phone")); err != nil {
		g.Errorf("the owner's recovery returned %v", err)
	}
}
