//go:build faulttest

package stress

import (
	"testing"
	"time"

	"korvel.example/korvel/internal/sim/localcluster"
)

// Revoke builds the inner Remove before the device has synced, so it seals the epoch to a catch-up key that a sibling
// has since deleted. The service must refuse it: after an expired log, that sibling cannot follow the Remove (P7).
// In the control, the reporter syncs first.
func TestFaultReportSealsToADeletedCatchUpKey(t *testing.T) {
	run := func(t *testing.T, syncsBeforeReport bool) {
		e := newEnv(t, 3*time.Minute, localcluster.Options{})
		laptop, colleague := e.enrol("laptop"), e.enrol("colleague")
		tablet := e.link(laptop, "tablet")
		tablet.Disconnect()
		phone := e.link(laptop, "phone", e.withRoundTrip(100*time.Millisecond, 0))
		id := e.group(colleague, laptop, phone)
		e.ok(phone.Sync(e.ctx))
		phone.Disconnect()
		tablet.Connect()
		e.ok(tablet.Sync(e.ctx)) // It follows the phone's link, and announces its next catch-up key.
		tablet.Disconnect()
		e.submitInnerMessages(e.exportSecretsAndClose(laptop), 4200)
		phone.Connect()
		if syncsBeforeReport {
			e.ok(phone.Sync(e.ctx))
		}
		e.ok2(phone.Revoke(e.ctx, laptop.ID()))
		e.ok2(phone.WatchRevocation(e.ctx, laptop.ID(), nil))
		e.send(colleague, id, "after the revocation")
		e.expectTexts(phone, id, "after the revocation")
		e.ok(phone.Close())
		tablet.Connect()
		e.ok(tablet.Sync(e.ctx))
		e.expectTexts(tablet, id, "after the revocation")
	}
	t.Run("fault", func(t *testing.T) { run(t, false) })
	t.Run("control", func(t *testing.T) { run(t, true) })
}
