package accountservice

import (
	"context"
	"testing"
	"time"

	"korvel.example/korvel/internal/cluster/ledger/ledgertest"
	"korvel.example/korvel/internal/service/servicepb"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
	"korvel.example/korvel/virtualclient"
)

// requireRetrySuccess sends request, which contains signIn, with an expired token before and after it is applied.
func (f *fixture) requireRetrySuccess(device *testDevice, request *korvelv1.Request, signIn *korvelv1.SignIn) *korvelv1.Response {
	f.Helper()
	validToken := signIn.IdToken
	signIn.IdToken = "expired"
	f.callService(device, request, korvelv1.Error_PERMISSION_DENIED)
	signIn.IdToken = validToken
	f.callService(device, request, 0)
	signIn.IdToken = "expired"
	return f.callService(device, request, 0)
}

func TestRetryOfAnAppliedRecoveryNeedsNoValidToken(t *testing.T) {
	runWithFixture(t, func(f *fixture) {
		device := newTestDevice()
		buildRequest := func() *korvelv1.Request {
			creation := mustSucceed(virtualclient.CreateInnerGroup(device.key[:16], device.privateKey))
			return &korvelv1.Request{Body: &korvelv1.Request_Enrol{Enrol: &korvelv1.EnrolRequest{
				SignIn: buildSignIn(testUser, korvelv1.SignIn_RECOVER, device), Recover: true,
				GroupInfo: creation.GroupInfo.Marshal(), Credential: buildCredentialRequest(creation),
			}}}
		}
		request, other := buildRequest(), buildRequest()
		response := f.requireRetrySuccess(device, request, request.GetEnrol().SignIn)
		requireEqual(f, "the record's kind", response.GetAccount().Records[0].Kind, korvelv1.AccountRecord_INNER_CREATION)
		other.GetEnrol().SignIn.IdToken = "expired"
		f.callService(device, other, korvelv1.Error_PERMISSION_DENIED)
	})
}

func TestRetryOfAnAppliedLinkRequestNeedsNoValidToken(t *testing.T) {
	runWithFixture(t, func(f *fixture) {
		device := newTestDevice()
		link := &korvelv1.RequestLinkRequest{
			SignIn:     buildSignIn(testUser, korvelv1.SignIn_LINK, device),
			KeyPackage: mustSucceed(virtualclient.CreateJoinRequest(device.privateKey)).KeyPackage.Marshal(),
		}
		f.requireRetrySuccess(device, &korvelv1.Request{Body: &korvelv1.Request_RequestLink{RequestLink: link}}, link.SignIn)
	})
}

func TestRetryOfAnAppliedApprovalNeedsNoValidToken(t *testing.T) {
	runWithFixture(t, func(f *fixture) {
		fingerprint := korvelv1.ComputeKeyFingerprint(testUser, newTestDevice().key)
		approval := &korvelv1.ApproveRecoveryRequest{
			SignIn: buildSignIn(testUser, korvelv1.SignIn_APPROVE_RECOVERY, &testDevice{key: fingerprint}), KeyFingerprint: fingerprint,
		}
		request := &korvelv1.Request{Body: &korvelv1.Request_ApproveRecovery{ApproveRecovery: approval}}
		f.requireRetrySuccess(f.phone, request, approval.SignIn)
		f.callService(f.laptop, request, korvelv1.Error_PERMISSION_DENIED)
	})
}

func TestRetryWithAnExpiredTokenWaitsForTheLedger(t *testing.T) {
	archive := &ledgertest.Archive{}
	runWithAccountShards(t, 1, func(f *fixture) {
		archive.IsStalled.Store(true)
		fingerprint := korvelv1.ComputeKeyFingerprint(testUser, newTestDevice().key)
		approval := &korvelv1.ApproveRecoveryRequest{
			SignIn: buildSignIn(testUser, korvelv1.SignIn_APPROVE_RECOVERY, &testDevice{key: fingerprint}), KeyFingerprint: fingerprint,
		}
		requireTimeouts := func(request *korvelv1.Request, signIn *korvelv1.SignIn) {
			for _, token := range []string{signIn.IdToken, "expired"} {
				signIn.IdToken = token
				ctx, cancel := context.WithTimeout(f.Context(), 3*time.Second)
				call := &servicepb.DeviceRequest{Caller: &servicepb.Caller{User: testUser, DeviceKey: f.phone.key}, Request: request}
				router := f.cluster.Router(2)
				response, err := servicepb.ServeDevice.Call(ctx, router, servicepb.LocateAccount(router.Layout(), testUser), call)
				cancel()
				if err == nil {
					f.Errorf("%T with the token %q has the response %v, expected a timeout", request.Body, token, response)
				}
			}
		}
		requireTimeouts(&korvelv1.Request{Body: &korvelv1.Request_ApproveRecovery{ApproveRecovery: approval}}, approval.SignIn)
	}, archive.WrapFactory)
}

func TestOnlyARecentChallengeReplacesTheClock(t *testing.T) {
	runWithFixture(t, func(f *fixture) {
		revoke := func(nonceSalt, salt []byte, expected korvelv1.Error_Code) (challenge []byte) {
			token := testUser + "\t" + korvelv1.ComputeSignInNonce(korvelv1.SignIn_REVOKE, f.laptop.key, 0, nonceSalt)
			return f.revokeLaptop(&korvelv1.RevokeRequest{SignIn: &korvelv1.SignIn{IdToken: token, Salt: salt}}, expected).GetError().GetSignInChallenge()
		}
		oldChallenge := revoke(nil, nil, korvelv1.Error_PERMISSION_DENIED)
		advanceClock(6 * time.Minute)
		revoke(oldChallenge, oldChallenge, korvelv1.Error_PERMISSION_DENIED)
		challenge := revoke(nil, nil, korvelv1.Error_PERMISSION_DENIED)
		revoke(oldChallenge, challenge, korvelv1.Error_PERMISSION_DENIED)
		redated := append(challenge[:8:8], oldChallenge[8:]...)
		revoke(redated, redated, korvelv1.Error_PERMISSION_DENIED)
		revoke(challenge, challenge, 0)
	})
}
