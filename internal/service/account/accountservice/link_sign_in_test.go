package accountservice

import (
	"testing"
	"time"

	korvelv1 "korvel.example/korvel/proto/korvel/v1"
	"korvel.example/korvel/virtualclient"
)

// A new device cannot read the account's revocation count, so its first token binds 0.
func TestLinkAfterARevocationNeedsOneSignIn(t *testing.T) {
	runWithFixture(t, func(f *fixture) {
		device := newTestDevice()
		request := &korvelv1.Request{Body: &korvelv1.Request_RequestLink{RequestLink: &korvelv1.RequestLinkRequest{
			SignIn:     buildSignIn(testUser, korvelv1.SignIn_LINK, device),
			KeyPackage: mustSucceed(virtualclient.CreateJoinRequest(device.privateKey)).KeyPackage.Marshal(),
		}}}
		f.verifier.notBefore = time.Now()
		f.revokeLaptop(&korvelv1.RevokeRequest{}, 0)
		advanceClock(time.Minute)
		f.callService(device, request, korvelv1.Error_STALE_SIGN_IN) // The token may have been used before the revocation.
		f.verifier.notBefore = time.Now()
		f.callService(device, request, 0)
	})
}
