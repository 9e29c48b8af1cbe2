//go:build faulttest

package stress

import (
	"testing"
	"time"

	"korvel.example/korvel/internal/sim/localcluster"
)

// The thief withholds the sealed epoch of its inner commit, and the user enters a group with a secret of that epoch. An
// offline sibling has no state of that group, and must join at the refresh (P7). In the control, the log does not expire.
func TestFaultWithheldEpochHidesANewGroupAfterTheRefresh(t *testing.T) {
	run := func(t *testing.T, messageCount int) {
		e := newEnv(t, 3*time.Minute, localcluster.Options{})
		laptop, colleague := e.enrol("laptop"), e.enrol("colleague")
		phone, tablet := e.link(laptop, "phone"), e.link(laptop, "tablet")
		e.ok(tablet.Sync(e.ctx))
		tablet.Disconnect()
		secrets := e.exportSecretsAndClose(laptop)
		e.submitInnerCommit(secrets, false)
		e.ok(phone.Sync(e.ctx))
		id := e.group(phone, colleague)
		colleague.Disconnect() // The phone then refreshes by its own commit.
		e.submitInnerMessages(secrets, messageCount)
		e.ok(phone.Sync(e.ctx))
		e.ok2(phone.Revoke(e.ctx, laptop.ID()))
		e.ok2(phone.WatchRevocation(e.ctx, laptop.ID(), nil))
		colleague.Connect()
		e.send(colleague, id, "after the revocation")
		e.expectTexts(phone, id, "after the revocation")
		e.ok(phone.Close())
		tablet.Connect()
		e.expectTexts(tablet, id, "after the revocation")
	}
	t.Run("fault", func(t *testing.T) { run(t, 4200) })
	t.Run("control", func(t *testing.T) { run(t, 4000) })
}
