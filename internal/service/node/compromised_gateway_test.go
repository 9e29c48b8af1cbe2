package node_test

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"fmt"
	"testing"
	"time"

	"korvel.example/korvel/device/transport"
	"korvel.example/korvel/internal/cluster"
	"korvel.example/korvel/internal/cluster/shard"
	"korvel.example/korvel/internal/engine"
	"korvel.example/korvel/internal/service/account/accountservice"
	"korvel.example/korvel/internal/service/node"
	"korvel.example/korvel/internal/service/servicepb"
	"korvel.example/korvel/internal/service/signin"
	"korvel.example/korvel/internal/sim/fixture"
	"korvel.example/korvel/internal/sim/localcluster"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
	"korvel.example/korvel/virtualclient"
)

// compromisedGateway sends any request with the certificate of a gateway.
type compromisedGateway struct {
	*testing.T
	*fixture.Fixture
	ctx    context.Context
	router shard.Router
}

func mustSucceed[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func (g compromisedGateway) callAccount(request *servicepb.DeviceRequest) *korvelv1.Response {
	stub := servicepb.ServeDevice
	if request.Request == nil {
		stub = accountservice.DeactivateAccount
	}
	return mustSucceed(stub.Call(g.ctx, g.router, servicepb.LocateAccount(g.router.Layout(), request.Caller.User), request))
}

func (g compromisedGateway) expectCode(name string, request *servicepb.DeviceRequest, expected korvelv1.Error_Code) {
	g.Helper()
	if refusal := g.callAccount(request).GetError(); refusal.GetCode() != expected {
		g.Errorf("%s returned %v, expected code %s", name, refusal, expected)
	}
}

func TestCompromisedGateway(t *testing.T) {
	ctx, f := startFixture(t, localcluster.Options{NodeCount: 1, GatewayCount: 1})
	requireNoError(t, node.RunWithAnyRole(ctx, f.Cluster.Nodes()[1].ConfigPath, func(client *cluster.Node) error {
		for name, test := range map[string]func(compromisedGateway){
			"is no administrator": testGatewayIsNoAdministrator, "gets no credential of an unsigned request": testGatewayGetsNoCredential,
			"revokes no device in its name": testGatewayRevokesNoDevice, "reuses no token": testGatewayReusesNoToken,
			"serves no console": testGatewayServesNoConsole, "exchanges no target": testGatewayExchangesNoTarget,
			"exchanges no device of the user": testGatewayExchangesNoDeviceOfTheUser, "repeats no approval": testGatewayRepeatsNoApproval,
		} {
			t.Run(name, func(t *testing.T) { test(compromisedGateway{t, f, ctx, client.Router()}) })
		}
		return nil
	}))
}

func testGatewayIsNoAdministrator(g compromisedGateway) {
	const administrator = signin.DevelopmentAdministrator
	deviceKey := new(enrolUser(g.ctx, g.T, g.Fixture, "ama").ID())[:]
	oldToken, token := mustSucceed(g.Cluster.IssueAgedToken(administrator, 10*time.Minute)), mustSucceed(g.Cluster.IssueAgedToken(administrator, 0))
	revocation := &korvelv1.Request{Body: &korvelv1.Request_Revoke{Revoke: &korvelv1.RevokeRequest{DeviceKey: deviceKey}}}
	approval := &korvelv1.ApproveRecoveryRequest{KeyFingerprint: korvelv1.ComputeKeyFingerprint("ama", deviceKey)}
	buildRequest := func(request *korvelv1.Request, proof *servicepb.AdministratorProof) *servicepb.DeviceRequest {
		return &servicepb.DeviceRequest{Caller: &servicepb.Caller{User: "ama", Administrator: "kofi"}, Request: request, AdministratorProof: proof}
	}
	for _, request := range []*korvelv1.Request{{Body: &korvelv1.Request_ApproveRecovery{ApproveRecovery: approval}}, revocation, nil} {
		for name, proof := range map[string]*servicepb.AdministratorProof{
			"no token": nil, "a user's token": {IdToken: mustSucceed(g.Cluster.IssueAgedToken("kofi", 0))},
			"an old sign-in": {IdToken: oldToken},
		} {
			g.expectCode(fmt.Sprintf("%T with %s", request.GetBody(), name), buildRequest(request, proof), korvelv1.Error_PERMISSION_DENIED)
		}
	}
	message := &korvelv1.Request{Body: &korvelv1.Request_InnerMessage{InnerMessage: &korvelv1.InnerMessageRequest{Message: []byte{1}}}}
	g.expectCode("a device's request", buildRequest(message, &servicepb.AdministratorProof{IdToken: oldToken}), korvelv1.Error_PERMISSION_DENIED)
	accountShard := servicepb.LocateAccount(g.router.Layout(), "ama")
	if _, err := accountservice.SaveDeactivations.Call(g.ctx, g.router, accountShard, &servicepb.LookupResponse{}); !isRefusal(err) {
		g.Errorf("saving a deactivation returned %v, expected a refusal", err)
	}

	g.expectCode("a recent sign-in", buildRequest(revocation, &servicepb.AdministratorProof{IdToken: token}), 0)
	query := &servicepb.AuditQuery{Organization: korvelv1.DefaultOrganization, Request: &korvelv1.ReadAuditLogRequest{User: "ama", Limit: 10}}
	var names []string
	for _, entry := range mustSucceed(accountservice.ReadAuditLog.Call(g.ctx, g.router, accountShard, query)).Entries {
		if entry.Action == korvelv1.AuditEntry_REVOKED {
			names = append(names, entry.Administrator)
		}
	}
	if len(names) != 1 || names[0] != administrator {
		g.Errorf("the audit log has revocations by %q, expected one by the token's user %q", names, administrator)
	}
}

func testGatewayRevokesNoDevice(g compromisedGateway) {
	config := g.BuildConfig("esi", "laptop")
	config.Client = g.Dial(transport.Config{Addresses: []string{g.Cluster.Nodes()[1].ClientAddress}})
	laptop := mustSucceed(g.StartDevice(g.ctx, engine.Enrol, config))
	deviceKey := new(laptop.ID())[:]
	_, gatewayKey, _ := ed25519.GenerateKey(nil)
	for name, signature := range map[string][]byte{"no signature": nil, "the gateway's signature": korvelv1.SignSelfRevocation(gatewayKey)} {
		for _, version := range []uint32{korvelv1.ClientVersion3, korvelv1.ClientVersion4} {
			g.expectCode(fmt.Sprintf("a revocation with %s and client version %d", name, version), &servicepb.DeviceRequest{
				Caller:  &servicepb.Caller{User: "esi", DeviceKey: deviceKey, ClientVersion: version},
				Request: &korvelv1.Request{Body: &korvelv1.Request_Revoke{Revoke: &korvelv1.RevokeRequest{DeviceKey: deviceKey, Signature: signature}}},
			}, korvelv1.Error_PERMISSION_DENIED)
		}
	}
	if _, err := laptop.ListDevices(g.ctx); err != nil {
		g.Fatalf("ListDevices returned %v, expected an active device", err)
	}
	if _, err := laptop.Revoke(g.ctx, laptop.ID()); err != nil {
		g.Errorf("the device's own revocation returned %v", err)
	}
}

// testGatewayGetsNoCredential sends the requests of the SDK of 0.3.0, whose GroupInfo does not cover them.
func testGatewayGetsNoCredential(g compromisedGateway) {
	deviceKey, privateKey, _ := ed25519.GenerateKey(nil)
	gatewayKey, gatewayPrivateKey, _ := ed25519.GenerateKey(nil)
	caller := &servicepb.Caller{User: "kofi", DeviceKey: deviceKey}
	creation := mustSucceed(virtualclient.CreateInnerGroup(deviceKey[:16], privateKey))
	token := mustSucceed(g.Cluster.SignIn("kofi")(g.ctx, korvelv1.ComputeSignInNonce(korvelv1.SignIn_ENROL, deviceKey, 0, nil)))
	enrolment := &korvelv1.EnrolRequest{
		SignIn: &korvelv1.SignIn{IdToken: token}, GroupInfo: creation.GroupInfo.Marshal(),
		Credential: &korvelv1.CredentialRequest{EpochId: creation.Epoch.ID(), SigningKey: gatewayKey},
	}
	request := &korvelv1.Request{Body: &korvelv1.Request_Enrol{Enrol: enrolment}}
	g.expectCode("an enrolment", &servicepb.DeviceRequest{Caller: caller, Request: request}, korvelv1.Error_PERMISSION_DENIED)
	firstKey := creation.Epoch.SigningPublicKey()
	enrolment.Credential.SigningKey = firstKey
	mustSucceed(g.OpenSession("kofi", privateKey, g.Cluster.Nodes()[0].ClientAddress).Call(g.ctx, request))

	transition := mustSucceed(creation.Inner.Commit(virtualclient.InnerChange{}))
	key := transition.Epoch.SigningPublicKey()
	buildCommit := func(signingKey, endorsement []byte) *korvelv1.InnerCommitRequest {
		return &korvelv1.InnerCommitRequest{
			Commit: transition.Commit.Marshal(), GroupInfo: transition.GroupInfo.Marshal(),
			Credential: &korvelv1.CredentialRequest{EpochId: transition.Epoch.ID(), SigningKey: signingKey, EscrowKeyEndorsement: endorsement},
		}
	}
	buildRequest := func(commit *korvelv1.InnerCommitRequest) *servicepb.DeviceRequest {
		return &servicepb.DeviceRequest{Caller: caller, Request: &korvelv1.Request{Body: &korvelv1.Request_InnerCommit{InnerCommit: commit}}}
	}
	for name, commit := range map[string]*korvelv1.InnerCommitRequest{
		"another key":               buildCommit(gatewayKey, korvelv1.EndorseKey(privateKey, key)),
		"no endorsement":            buildCommit(gatewayKey, nil),
		"the gateway's endorsement": buildCommit(gatewayKey, korvelv1.EndorseKey(gatewayPrivateKey, gatewayKey)),
		"an earlier endorsement":    buildCommit(firstKey, korvelv1.EndorseKey(privateKey, firstKey)),
	} {
		g.expectCode("an inner commit with "+name, buildRequest(commit), korvelv1.Error_PERMISSION_DENIED)
	}
	for range 2 { // The second call is a retry.
		response := g.callAccount(buildRequest(buildCommit(key, korvelv1.EndorseKey(privateKey, key))))
		if records := response.GetAccount().GetRecords(); len(records) != 1 || !bytes.Contains(records[0].Credential, key) {
			g.Errorf("the device's own request returned %v, expected a credential of its key", response)
		}
	}

	revocation := &korvelv1.Request{Body: &korvelv1.Request_Revoke{Revoke: &korvelv1.RevokeRequest{DeviceKey: deviceKey}}}
	g.expectCode("an unsigned revocation", &servicepb.DeviceRequest{Caller: caller, Request: revocation}, korvelv1.Error_PERMISSION_DENIED)
	mustSucceed(g.OpenSession("kofi", privateKey, g.Cluster.Nodes()[0].ClientAddress).Call(g.ctx, revocation))
}
