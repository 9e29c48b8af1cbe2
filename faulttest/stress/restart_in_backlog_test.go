//go:build faulttest

package stress

import (
	"testing"
	"time"

	"korvel.example/korvel/internal/sim/localcluster"
)

// A thief's upload repeats the generation of a group's creation. A returning sibling exits after it has read the
// account's log, and must still get the group's messages from before the theft (P7).
func TestFaultRestartAfterARepeatedGenerationCostsEarlierMessages(t *testing.T) {
	const usedGenerationCount = 8
	run := func(t *testing.T, firstGeneration uint32) {
		e := newEnv(t, 3*time.Minute, localcluster.Options{})
		laptop, colleague := e.enrol("laptop"), e.enrol("colleague")
		phone := e.link(laptop, "phone", e.withRoundTrip(300*time.Millisecond, 0))
		e.ok(phone.Sync(e.ctx))
		phone.Disconnect()
		id := e.group(laptop, colleague)
		e.send(colleague, id, "before the theft")
		secrets := e.exportSecretsAndClose(laptop)
		for index := range uint32(usedGenerationCount) {
			e.submitFalseUpload(secrets, firstGeneration+index, nil)
		}
		phone.Connect()
		hasReadUploads := func() bool { // The group's creation is one round trip further.
			held, err := phone.ExportSecrets()
			e.ok(err)
			return held.AccountSequence > secrets.AccountSequence
		}
		if !eventually(30*time.Second, hasReadUploads) {
			t.Fatal("the phone has not read the account's log after 30 s")
		}
		e.ok(e.reopen(phone))
		e.ok(phone.Sync(e.ctx))
		e.expectTexts(phone, id, "before the theft")
	}
	t.Run("fault", func(t *testing.T) { run(t, 0) })
	t.Run("control", func(t *testing.T) { run(t, 40) })
}
