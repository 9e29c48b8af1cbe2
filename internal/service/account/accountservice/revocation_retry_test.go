package accountservice

import (
	"testing"

	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

func TestRetryOfAnAppliedRevocationNeedsNoValidToken(t *testing.T) {
	runWithFixture(t, func(f *fixture) {
		refusedSignIn := buildSignIn(testUser, korvelv1.SignIn_REVOKE, f.phone)
		f.revokeLaptop(&korvelv1.RevokeRequest{SignIn: refusedSignIn}, korvelv1.Error_PERMISSION_DENIED)
		f.revokeLaptop(&korvelv1.RevokeRequest{}, 0)
		for _, cursors := range []*korvelv1.SyncAccountRequest{nil, {}} {
			response := f.revokeLaptop(&korvelv1.RevokeRequest{SignIn: refusedSignIn, Sync: cursors}, 0)
			requireEqual(f, "revocation count", response.GetAccount().GetRevocationCount(), 1)
		}
	})
}
