//go:build faulttest

package stress

import (
	"context"
	"sync"
	"testing"
	"time"

	"korvel.example/korvel/internal/sim/localcluster"
)

// The thief withholds the sealed epoch of its inner commit, so the offline tablet can enter the phone's new group only at
// the refresh. A message after the seal must wait for that (P7). In the control, the account's log does not expire.
func TestFaultWrappedMessageSkipsASiblingThatJoinsAtTheRefresh(t *testing.T) {
	run := func(t *testing.T, messageCount int) {
		e := newEnv(t, 3*time.Minute, localcluster.Options{})
		laptop, sender, committer := e.enrol("laptop"), e.enrol("sender"), e.enrol("committer")
		phone, tablet := e.link(laptop, "phone"), e.link(laptop, "tablet")
		e.ok(tablet.Sync(e.ctx))
		tablet.Disconnect()
		secrets := e.exportSecretsAndClose(laptop)
		e.submitInnerCommit(secrets, false)
		e.ok(phone.Sync(e.ctx))
		id := e.group(phone, sender, committer)
		e.submitInnerMessages(secrets, messageCount)
		e.ok(phone.Sync(e.ctx))
		phone.Disconnect()
		e.revokeUntilSealed(laptop)

		ctx, cancel := context.WithCancel(e.ctx)
		var updates sync.WaitGroup
		updates.Go(func() {
			for ctx.Err() == nil { // A commit after its refusal lets the group wrap the message.
				time.Sleep(500 * time.Millisecond)
				_, _ = committer.UpdateLeaf(ctx, id)
			}
		})
		e.send(sender, id, "after the seal")
		cancel()
		updates.Wait()
		phone.Connect()
		e.ok2(e.awaitStatus(e.ctx, laptop.User(), laptop.ID(), isDone))
		e.send(sender, id, "after done")
		e.expectTexts(phone, id, "after the seal", "after done")
		e.ok(phone.Close())
		tablet.Connect()
		e.expectTexts(tablet, id, "after the seal", "after done")
	}
	t.Run("fault", func(t *testing.T) { run(t, 4200) })
	t.Run("control", func(t *testing.T) { run(t, 4000) })
}
