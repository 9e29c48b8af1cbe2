package gateway

import (
	"strings"
	"testing"
	"testing/synctest"

	"korvel.example/korvel/internal/servicepb"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

func TestConfirmationReportsTheRevokedDevicesUnansweredWrite(t *testing.T) {
	for name, expected := range map[string]uint64{"answered": 0, "unanswered": 1, "closed": 1, "closed and answered": 0} {
		runWithGateway(t, Limits{}, func(t *testing.T, b *backend, g *Gateway) {
			b.appendRecord(testGroup, nil, []string{"kofi"}, nil)
			client := connectClient(t, g)
			laptop, phone := client.openSession("kofi", testGroup), client.openSession("kofi", testGroup)
			held := b.holdReplies(servicepb.MethodDeviceRequest)
			laptop.sendRequest(buildSend(testGroup, 1))
			sendReply := <-held
			b.interceptReply.Store(nil)
			if strings.HasPrefix(name, "closed") {
				laptop.sendRequest(&korvelv1.Request{Body: &korvelv1.Request_CloseSession{CloseSession: &korvelv1.CloseSessionRequest{}}})
				synctest.Wait()
			}
			if expected == 0 {
				sendReply()
			} else {
				defer sendReply()
			}
			synctest.Wait()

			b.revokeDevice("kofi", laptop.getPublicKey())
			synctest.Wait()
			phone.expectCode(buildSend(testGroup, 1), codeSuccess)
			b.mutex.Lock()
			defer b.mutex.Unlock()
			if b.confirmedCursor != 1 || b.unresolvedCursor != expected {
				t.Errorf("%s: cursor is %d and unresolved_cursor %d, expected 1 and %d", name, b.confirmedCursor, b.unresolvedCursor, expected)
			}
			if count := b.served[1].Caller.ActiveRevocationCount; count != 1 {
				t.Errorf("the sibling's active_revocation_count is %d, expected 1", count)
			}
		})
	}
}
