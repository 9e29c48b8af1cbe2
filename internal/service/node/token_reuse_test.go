package node_test

import (
	"context"
	"crypto/rand"
	"net/http"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"korvel.example/korvel/internal/service/account/accountpb"
	"korvel.example/korvel/internal/service/account/accountservice"
	"korvel.example/korvel/internal/service/admin"
	"korvel.example/korvel/internal/service/servicepb"
	"korvel.example/korvel/internal/service/signin"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
	"korvel.example/korvel/proto/korvel/v1/korvelgrpc"
)

func (g compromisedGateway) dialAdmin(nodeIndex int) korvelgrpc.AdminClient {
	option := grpc.WithTransportCredentials(credentials.NewTLS(g.Cluster.ClientTLSConfig()))
	connection := mustSucceed(grpc.NewClient(g.Cluster.Nodes()[nodeIndex].ClientAddress, option))
	g.Cleanup(func() { connection.Close() })
	return korvelgrpc.NewAdminClient(connection)
}

// readSentProof returns all that a node sees of the credentials of a call with ctx.
func readSentProof(ctx context.Context) *servicepb.AdministratorProof {
	sent, _ := metadata.FromOutgoingContext(ctx)
	proof := &servicepb.AdministratorProof{IdToken: sent.Get("authorization")[0][len("Bearer "):]}
	for _, value := range sent.Get("korvel-request-bin") {
		proof.SignedRequest = []byte(value)
	}
	return proof
}

// The help desk acts on Yaw's account through the gateway, which then tries the same credentials on Abena's.
func testGatewayReusesNoToken(g compromisedGateway) {
	lostKey, victimKey := new(enrolUser(g.ctx, g.T, g.Fixture, "yaw").ID())[:], new(enrolUser(g.ctx, g.T, g.Fixture, "abena").ID())[:]
	signIn, dataNode, gateway := g.Cluster.SignIn(signin.DevelopmentAdministrator), g.dialAdmin(0), g.dialAdmin(1)
	token := mustSucceed(admin.ObtainBoundToken(g.ctx, signIn))
	calls := map[string]context.Context{
		"a link of the administrator's own device": admin.AttachToken(g.ctx,
			mustSucceed(signIn(g.ctx, korvelv1.ComputeSignInNonce(korvelv1.SignIn_LINK, lostKey, 0, nil)))),
		"a client that binds no token": admin.AttachToken(g.ctx, mustSucceed(signIn(g.ctx, rand.Text()))),
	}
	code := korvelv1.FormatRecoveryCode("yaw", korvelv1.ComputeKeyFingerprint("yaw", victimKey))
	forwardCall(g, calls, token, gateway.GetAccount, &korvelv1.GetAccountRequest{User: "abena"})
	forwardCall(g, calls, token, gateway.RevokeDevice, &korvelv1.RevokeDeviceRequest{User: "yaw", DeviceKey: lostKey})
	forwardCall(g, calls, token, gateway.StartRevocationJob,
		&korvelv1.StartRevocationJobRequest{Devices: []*korvelv1.DeviceReference{{User: "yaw", DeviceKey: lostKey}}})
	forwardCall(g, calls, token, gateway.ApproveRecoveries, &korvelv1.ApproveRecoveriesRequest{Rows: []*korvelv1.ListRow{{User: "yaw", Value: code}}})
	forwardCall(g, calls, token, gateway.UndoMembershipChanges,
		&korvelv1.UndoMembershipChangesRequest{User: "yaw", DeviceKey: lostKey, GroupIds: [][]byte{make([]byte, korvelv1.GroupIDBytes)}})
	forwardCall(g, calls, token, gateway.DecideReview, &korvelv1.DecideReviewRequest{User: "yaw", DeviceKey: lostKey, ClosingRevocationCount: 1})
	forwardCall(g, calls, token, gateway.ApproveRecovery,
		&korvelv1.ApproveAccountRecoveryRequest{User: "yaw", RecoveryCode: code, RequestedUnixMs: 1})
	forwardCall(g, calls, token, gateway.DeactivateAccount, &korvelv1.DeactivateAccountRequest{User: "Yaw"})

	revocation := &korvelv1.RevokeDeviceRequest{User: "abena", DeviceKey: victimKey}
	approval := &korvelv1.ApproveRecoveryRequest{KeyFingerprint: korvelv1.ComputeKeyFingerprint("abena", lostKey), RequestedUnixMs: 1}
	for name, ctx := range calls {
		for action, request := range map[string]*korvelv1.Request{
			"a revocation":   {Body: &korvelv1.Request_Revoke{Revoke: &korvelv1.RevokeRequest{DeviceKey: victimKey}}},
			"an approval":    {Body: &korvelv1.Request_ApproveRecovery{ApproveRecovery: approval}},
			"an undo":        {Body: &korvelv1.Request_UndoMembershipChanges{UndoMembershipChanges: &korvelv1.UndoMembershipChangesRequest{DeviceKey: victimKey}}},
			"a decision":     {Body: &korvelv1.Request_DecideReview{DecideReview: &korvelv1.DecideReviewRequest{DeviceKey: victimKey}}},
			"a deactivation": nil,
		} {
			input := &servicepb.DeviceRequest{
				Caller: &servicepb.Caller{User: "abena", Administrator: "admin"}, Request: request, AdministratorProof: readSentProof(ctx),
			}
			g.expectCode(action+" with the credentials of "+name, input, korvelv1.Error_PERMISSION_DENIED)
		}
		for _, call := range []*accountpb.ListCall{
			{StartJob: &korvelv1.StartRevocationJobRequest{Devices: []*korvelv1.DeviceReference{{User: "abena", DeviceKey: victimKey}}}},
			{ApproveRecoveries: &korvelv1.ApproveRecoveriesRequest{Rows: []*korvelv1.ListRow{{User: "abena", Value: code}}}},
		} {
			for _, call.Proof = range []*servicepb.AdministratorProof{readSentProof(ctx), nil} {
				reply := mustSucceed(accountservice.ServeList.Call(g.ctx, g.router, servicepb.LocateAccount(g.router.Layout(), "abena"), call))
				if reply.Error.GetCode() != korvelv1.Error_PERMISSION_DENIED {
					g.Errorf("another list with the credentials of %s returned %v, expected a refusal", name, reply)
				}
			}
		}
		_, revocationErr := dataNode.RevokeDevice(ctx, revocation)
		_, deactivationErr := dataNode.DeactivateAccount(ctx, &korvelv1.DeactivateAccountRequest{User: "abena"})
		if status.Code(revocationErr) != codes.Unauthenticated || status.Code(deactivationErr) != codes.Unauthenticated {
			g.Errorf("with the credentials of %s, a data node returned %v and %v, expected refusals", name, revocationErr, deactivationErr)
		}
	}
	if _, err := gateway.RevokeDevice(admin.AttachToken(g.ctx, token), revocation); err != nil {
		g.Errorf("a revocation with the token and its private key returned %v", err)
	}
}

// forwardCall requires that the administrator's own request succeeds, and adds its context to calls.
func forwardCall[Request proto.Message, Response any](
	g compromisedGateway, calls map[string]context.Context, token string,
	invoke func(context.Context, Request, ...grpc.CallOption) (Response, error), request Request,
) {
	g.Helper()
	name, ctx := string(proto.MessageName(request)), mustSucceed(admin.AttachSignedRequest(g.ctx, token, request))
	if _, err := invoke(ctx, request); err != nil {
		g.Errorf("the administrator's %s returned %v", name, err)
	}
	calls[name] = ctx
}

func testGatewayServesNoConsole(g compromisedGateway) {
	client := &http.Client{Transport: &http.Transport{TLSClientConfig: g.Cluster.ClientTLSConfig()}}
	defer client.CloseIdleConnections()
	for index, expected := range []int{http.StatusOK, http.StatusNotFound} {
		request := mustSucceed(http.NewRequestWithContext(g.ctx, http.MethodGet, "https://"+g.Cluster.Nodes()[index].WebAddress, nil))
		response := mustSucceed(client.Do(request))
		response.Body.Close()
		if response.StatusCode != expected {
			g.Errorf("the console of node %d has status %d, expected %d", index+1, response.StatusCode, expected)
		}
	}
}
