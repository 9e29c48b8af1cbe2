package gateway

import (
	"testing"
	"testing/synctest"

	"korvel.example/korvel/internal/service/servicepb"
)

// A seal refuses the writes whose active_revocation_count is below its count.
func TestWritesCarryTheRevocationCountAtWhichTheirDeviceWasActive(t *testing.T) {
	runWithGateway(t, Limits{}, func(t *testing.T, b *backend, g *Gateway) {
		b.appendRecord(testGroup, nil, []string{"kofi"}, nil)
		client := connectClient(t, g)
		laptop, phone := client.openSession("kofi", testGroup), client.openSession("kofi", testGroup)
		held := b.holdReplies(servicepb.MethodDeviceRequest)
		laptop.sendRequest(buildSend(testGroup, 1))
		sendReply := <-held
		defer sendReply()
		b.interceptReply.Store(nil)

		b.revokeDevice("kofi", laptop.getPublicKey())
		synctest.Wait()
		phone.expectCode(buildSend(testGroup, 1), codeSuccess)
		b.mutex.Lock()
		defer b.mutex.Unlock()
		if b.confirmedCursor != 1 {
			t.Errorf("cursor is %d, expected 1", b.confirmedCursor)
		}
		for index, expected := range []uint64{0, 1} {
			if count := b.served[index].Caller.ActiveRevocationCount; count != expected {
				t.Errorf("active_revocation_count of write %d is %d, expected %d", index, count, expected)
			}
		}
	})
}
