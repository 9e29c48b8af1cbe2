//go:build faulttest

package stress

import (
	"bytes"
	"crypto/ed25519"
	"sync/atomic"
	"testing"
	"time"

	"korvel.example/korvel/credential"
	"korvel.example/korvel/internal/sim/localcluster"
	kv "korvel.example/korvel/proto/korvel/v1"
)

// TestFaultGatewayObtainsAUsersCredential checks S8 for a gateway, which holds no signing key. It changes only the
// signing key in a request that it forwards. No signature of the device covers that field.
func TestFaultGatewayObtainsAUsersCredential(t *testing.T) {
	for name, isEdited := range map[string]bool{"trigger": true, "control": false} {
		t.Run(name, func(t *testing.T) {
			e := newEnv(t, time.Minute, localcluster.Options{})
			gatewayKey, _, _ := ed25519.GenerateKey(nil)
			var hasEdited atomic.Bool
			var obtained atomic.Pointer[credential.Credential]
			editRequests := func(frame *kv.ClientFrame) {
				for index, request := range frame.Requests {
					if request.GetInnerCommit().GetCredential() != nil && isEdited && !hasEdited.Swap(true) {
						frame.Requests[index] = request.CloneVT()
						frame.Requests[index].GetInnerCommit().Credential.SigningKey = gatewayKey
					}
				}
			}
			readResponses := func(frame *kv.ServerFrame) {
				for _, response := range frame.Responses {
					for _, record := range response.GetAccount().GetRecords() {
						if issued, err := credential.Parse(record.Credential); err == nil && bytes.Equal(issued.SigningKey, gatewayKey) {
							obtained.Store(issued)
						}
					}
				}
			}
			phone := e.enrol("alice", e.withStream(readResponses, editRequests))
			_, err := e.tryStart(e.ctx, linkFunc(phone), phone.User(), "laptop")
			t.Log("the link returned", err)
			if issued := obtained.Load(); issued != nil {
				t.Errorf("the issuer has certified the gateway's key for %q, in epoch %d", issued.User, issued.Epoch)
			}
		})
	}
}
