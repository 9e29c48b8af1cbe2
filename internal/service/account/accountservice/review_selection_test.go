//go:build faulttest

package accountservice

import (
	"testing"

	"korvel.example/korvel/internal/service/admin/devicelist"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

// Two revoked devices are named "tablet". A gateway lists only one, so the administrator signs a decision for its key.
func TestFaultGatewayRedirectsAReview(t *testing.T) {
	for name, listedIndex := range map[string]int{"earlier device": 0, "control": 1} {
		t.Run(name, func(t *testing.T) {
			runWithFixture(t, func(f *fixture) {
				tablets := []*testDevice{f.linkNamedDevice(f.laptop, "tablet"), f.linkNamedDevice(f.laptop, "tablet")}
				for index, tablet := range tablets {
					count := uint64(index)
					token := testUser + " " + korvelv1.ComputeSignInNonce(korvelv1.SignIn_REVOKE, tablet.key, count, nil)
					revocation := &korvelv1.RevokeRequest{DeviceKey: tablet.key, SignIn: &korvelv1.SignIn{IdToken: token, RevocationCount: count}}
					f.callService(f.laptop, &korvelv1.Request{Body: &korvelv1.Request_Revoke{Revoke: revocation}}, 0)
				}
				target := &korvelv1.DeviceReference{User: testUser, Selector: "tablet", DeviceKey: tablets[listedIndex].key}
				decision := &korvelv1.Request{Body: &korvelv1.Request_DecideReview{DecideReview: &korvelv1.DecideReviewRequest{
					User: testUser, Selector: target.Selector, DeviceKey: target.DeviceKey, ClosingRevocationCount: 2,
				}}}
				err := CheckSelections(f.Context(), f.cluster.Router(1), testOrganization, []*korvelv1.DeviceReference{target},
					devicelist.NewReselector(decision))
				if korvelv1.GetErrorCode(err) != korvelv1.Error_INVALID_ARGUMENT {
					f.Errorf("the check of an ambiguous selector returned %v, expected INVALID_ARGUMENT", err)
				}
			})
		})
	}
}
