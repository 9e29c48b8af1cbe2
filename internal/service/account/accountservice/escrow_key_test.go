package accountservice

import (
	"bytes"
	"testing"

	"korvel.example/korvel/credential"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
	"korvel.example/korvel/virtualclient"
)

// The fixture's devices name no escrow key by themselves, like those of release 0.2.0.
func TestEscrowKeyIsFixedOnceAllDevicesHaveNamedIt(t *testing.T) {
	runWithFixture(t, func(f *fixture) {
		nameLatestKey := func(latest *credential.Credential, devices ...*testDevice) {
			for _, device := range devices {
				request := &korvelv1.ReserveGenerationsRequest{
					EpochId: latest.EpochID, OperationType: 1, Count: 1, EscrowKey: latest.SigningKey,
				}
				f.callService(device, &korvelv1.Request{Body: &korvelv1.Request_ReserveGenerations{ReserveGenerations: request}}, 0)
			}
		}
		requireNextKey := func(expected []byte) *credential.Credential {
			f.Helper()
			f.commitInner(f.laptop, f.laptop.buildCommit(virtualclient.InnerChange{}), 0)
			issued := mustSucceed(credential.Parse(f.laptop.credential))
			if !bytes.Equal(issued.EscrowKey, expected) {
				f.Fatalf("credential %d has escrow key %x, expected %x", issued.Epoch, issued.EscrowKey, expected)
			}
			return issued
		}
		nameLatestKey(requireNextKey(nil), f.laptop)
		agreed := requireNextKey(nil)
		nameLatestKey(agreed, f.laptop, f.phone)
		nameLatestKey(requireNextKey(agreed.SigningKey), f.laptop)
		requireNextKey(agreed.SigningKey)
	})
}
