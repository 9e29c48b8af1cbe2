//go:build faulttest

package accountservice

import (
	"testing"

	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

// The phone approves a thief's code, and replaces it with the owner's. A gateway then repeats the first request.
func TestFaultGatewayRepeatsASiblingsApproval(t *testing.T) {
	for _, name := range []string{"control", "as the phone", "as the laptop"} {
		t.Run(name, func(t *testing.T) {
			runWithFixture(t, func(f *fixture) {
				approveRecovery := func(device *testDevice) *korvelv1.Request {
					fingerprint := korvelv1.ComputeKeyFingerprint(testUser, device.key)
					request := &korvelv1.Request{Body: &korvelv1.Request_ApproveRecovery{ApproveRecovery: &korvelv1.ApproveRecoveryRequest{
						SignIn: buildSignIn(testUser, korvelv1.SignIn_APPROVE_RECOVERY, &testDevice{key: fingerprint}), KeyFingerprint: fingerprint,
					}}}
					f.callService(f.phone, request, 0)
					return request
				}
				isApproved := func(device *testDevice) bool {
					request := &korvelv1.Request{Body: &korvelv1.Request_GetLink{GetLink: &korvelv1.GetLinkRequest{}}}
					return f.callAsUser(testUser, device, request).GetLink().GetIsRecoveryApproved()
				}
				thief, owner := newTestDevice(), newTestDevice()
				mistake := approveRecovery(thief)
				approveRecovery(owner)
				if caller := map[string]*testDevice{"as the phone": f.phone, "as the laptop": f.laptop}[name]; caller != nil {
					f.callAsUser(testUser, caller, mistake)
				}
				requireEqual(f, "the approval of the replaced code", isApproved(thief), false)
				requireEqual(f, "the approval of the owner's code", isApproved(owner), true)
			})
		})
	}
}
