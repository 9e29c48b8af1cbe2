package node_test

import (
	"context"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"korvel.example/korvel/internal/service/admin"
	"korvel.example/korvel/internal/service/servicepb"
	"korvel.example/korvel/internal/service/signin"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

// expectSignedCall signs request with token, and sends it with invoke.
func expectSignedCall[Request proto.Message, Response any](
	g compromisedGateway, token string, invoke func(context.Context, Request, ...grpc.CallOption) (Response, error),
	request Request, expected codes.Code,
) {
	g.Helper()
	if _, err := invoke(mustSucceed(admin.AttachSignedRequest(g.ctx, token, request)), request); status.Code(err) != expected {
		g.Errorf("%T{%v} returned %v, expected code %s", request, request, err, expected)
	}
}

// The gateway's reply hides or renames devices of the right user, so the command signs another key than the name means.
func testGatewayExchangesNoDeviceOfTheUser(g compromisedGateway) {
	const user = "adwoa"
	phone := enrolUser(g.ctx, g.T, g.Fixture, user)
	linkDevice := func(name string) []byte {
		return new(mustSucceed(g.StartDevice(g.ctx, phone.LinkSibling, g.BuildConfig(user, name))).ID())[:]
	}
	tablet, oldLaptop, newLaptop := linkDevice("tablet"), linkDevice("laptop"), linkDevice("laptop")
	signIn, dataNode := g.Cluster.SignIn(signin.DevelopmentAdministrator), g.dialAdmin(0)
	token := mustSucceed(admin.ObtainBoundToken(g.ctx, signIn))
	expectShardRefusal := func(signed proto.Message, forwarded *korvelv1.Request) {
		g.Helper()
		g.expectCode(string(proto.MessageName(signed)), &servicepb.DeviceRequest{
			Caller: &servicepb.Caller{User: user, Administrator: "admin"}, Request: forwarded,
			AdministratorProof: readSentProof(mustSucceed(admin.AttachSignedRequest(g.ctx, token, signed))),
		}, korvelv1.Error_INVALID_ARGUMENT)
	}
	expectRevocation := func(selector string, key []byte, expected codes.Code) {
		g.Helper()
		request := &korvelv1.RevokeDeviceRequest{User: user, Selector: selector, DeviceKey: key}
		expectSignedCall(g, token, dataNode.RevokeDevice, request, expected)
		if expected != codes.OK {
			expectShardRefusal(request, &korvelv1.Request{Body: &korvelv1.Request_Revoke{Revoke: &korvelv1.RevokeRequest{DeviceKey: key}}})
		}
	}
	expectJob := func(selector string, key []byte, savedUnixMs int64, expected codes.Code) {
		g.Helper()
		devices := []*korvelv1.DeviceReference{{User: user, Selector: selector, DeviceKey: key}}
		expectSignedCall(g, token, dataNode.StartRevocationJob, &korvelv1.StartRevocationJobRequest{Devices: devices, SavedUnixMs: savedUnixMs}, expected)
	}
	expectUndoAndDecision := func(selector string, key []byte, expected codes.Code) {
		g.Helper()
		undo := &korvelv1.UndoMembershipChangesRequest{
			User: user, Selector: selector, DeviceKey: key, GroupIds: [][]byte{make([]byte, korvelv1.GroupIDBytes)},
		}
		decision := &korvelv1.DecideReviewRequest{User: user, Selector: selector, DeviceKey: key, ClosingRevocationCount: 1}
		expectSignedCall(g, token, dataNode.UndoMembershipChanges, undo, expected)
		expectSignedCall(g, token, dataNode.DecideReview, decision, expected)
		if expected != codes.OK {
			expectShardRefusal(undo, &korvelv1.Request{Body: &korvelv1.Request_UndoMembershipChanges{UndoMembershipChanges: undo}})
			expectShardRefusal(decision, &korvelv1.Request{Body: &korvelv1.Request_DecideReview{DecideReview: decision}})
		}
	}

	expectRevocation("laptop", newLaptop, codes.InvalidArgument) // Two active devices have that name.
	expectRevocation("", oldLaptop, codes.OK)
	expectUndoAndDecision("tablet", oldLaptop, codes.InvalidArgument)
	expectUndoAndDecision("laptop", oldLaptop, codes.OK)
	expectRevocation("laptop", oldLaptop, codes.InvalidArgument) // The name means the active device.
	expectJob("laptop", newLaptop, 0, codes.InvalidArgument)     // It may be a replacement.
	expectJob("tablet", tablet, 1, codes.InvalidArgument)        // It is newer than the file.
	for range 2 {                                                // The second calls are retries.
		expectRevocation("laptop", newLaptop, codes.OK)
		expectJob("tablet", tablet, 0, codes.OK)
	}
	expectUndoAndDecision("laptop", newLaptop, codes.InvalidArgument) // Two revoked devices have that name.
	erasure := &korvelv1.RequestErasureRequest{User: user, Selector: "laptop", DeviceKey: oldLaptop, SignIn: &korvelv1.SignIn{RevocationCount: 1}}
	expectSignedCall(g, mustSucceed(signIn(g.ctx, erasure.ComputeAdministratorNonce())), dataNode.RequestErasure, erasure, codes.InvalidArgument)
}
