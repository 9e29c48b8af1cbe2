//go:build faulttest

package stress

import (
	"testing"
	"time"

	"korvel.example/korvel/internal/sim/localcluster"
	"korvel.example/korvel/internal/sim/stolen"
)

// TestFaultHijackedLeafCostsItsOwnerMessages checks P7. The thief gives the user's leaf a key that the siblings cannot
// derive, and a colleague sends before the theft is reported. In the control, the thief commits nothing.
func TestFaultHijackedLeafCostsItsOwnerMessages(t *testing.T) {
	for name, isHijacked := range map[string]bool{"hijack": true, "control": false} {
		t.Run(name, func(t *testing.T) {
			e := newEnv(t, 3*time.Minute, localcluster.Options{})
			laptop, colleague := e.enrol("alice"), e.enrol("bob")
			phone := e.link(laptop, "phone")
			id := e.group(colleague, laptop, phone)
			e.ok(laptop.Sync(e.ctx))
			e.ok(phone.Sync(e.ctx))
			phone.Disconnect()
			thief := e.steal(laptop)
			e.ok(laptop.Close())
			if isHijacked {
				e.ok2(thief.Perform(e.ctx, stolen.ActionHijackLeaf))
			}
			e.ok(colleague.SyncGroup(e.ctx, id))
			e.send(colleague, id, "before the report")
			phone.Connect()
			e.ok2(phone.Revoke(e.ctx, laptop.ID()))
			e.ok2(phone.WatchRevocation(e.ctx, laptop.ID(), nil))
			e.send(colleague, id, "after the report")
			e.expectTexts(phone, id, "after the report")
			if !t.Failed() && phone.count(id, "before the report") == 0 {
				t.Errorf("the owner lacks the message from before the report: %s", phone.describe(id))
			}
		})
	}
}
