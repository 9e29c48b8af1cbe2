//go:build faulttest

package stress

import (
	"errors"
	"sync"
	"testing"
	"time"

	"korvel.example/korvel/internal/sim/localcluster"
	kv "korvel.example/korvel/proto/korvel/v1"
)

// TestFaultEvictionDuringALinkCostsTheNewDeviceMessages checks P7 and C2. While the link's inner commit is delayed in the
// network, a repair evicts the user and a colleague sends. In the control, nobody is evicted.
func TestFaultEvictionDuringALinkCostsTheNewDeviceMessages(t *testing.T) {
	for name, isEvicted := range map[string]bool{"eviction": true, "control": false} {
		t.Run(name, func(t *testing.T) {
			e := newEnv(t, 3*time.Minute, localcluster.Options{})
			isDelayed, isReleased := make(chan struct{}), make(chan struct{})
			delayCommit := sync.OnceFunc(func() {
				close(isDelayed)
				<-isReleased
			})
			colleague, phone := e.enrol("bob"), e.enrol("alice", e.withStream(func(*kv.ServerFrame) {}, func(frame *kv.ClientFrame) {
				for _, request := range frame.Requests {
					if len(request.GetInnerCommit().GetWelcome()) > 0 {
						delayCommit()
					}
				}
			}))
			id, session := e.group(colleague, phone), e.OpenSession(colleague.User(), colleague.PrivateKey())
			var repairErr, syncErr, sendErr error
			go func() {
				defer close(isReleased)
				if <-isDelayed; isEvicted {
					request := &kv.LeaseRepairRequest{UnrepairedEpoch: 1, SkippedUsers: []string{phone.User()}}
					_, repairErr = session.Call(e.ctx, &kv.Request{GroupId: id[:], Body: &kv.Request_LeaseRepair{LeaseRepair: request}})
				}
				syncErr = colleague.SyncGroup(e.ctx, id) // With the proposal, Send first commits the eviction.
				_, sendErr = colleague.Send(e.ctx, id, []byte("during the link"))
			}()
			tablet := e.link(phone, "tablet")
			<-isReleased
			e.ok(errors.Join(repairErr, syncErr, sendErr))
			e.send(colleague, id, "after the link")
			e.expectTexts(phone, id, "during the link", "after the link")
			e.expectTexts(tablet, id, "after the link")
			if !t.Failed() && tablet.count(id, "during the link") == 0 {
				t.Errorf("the new device lacks the message from during the link: %s", tablet.describe(id))
			}
		})
	}
}
