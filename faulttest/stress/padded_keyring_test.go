//go:build faulttest

package stress

import (
	"context"
	"testing"
	"time"

	"korvel.example/korvel/internal/sim/localcluster"
)

// A refresh that cannot wait for the missed uploads resyncs. The group's earlier messages must still arrive (P7).
func TestFaultResyncDuringMissedUploadsCostsEarlierMessages(t *testing.T) {
	run := func(t *testing.T, uploadCount int) {
		e := newEnv(t, 5*time.Minute, localcluster.Options{})
		laptop, colleague := e.enrol("laptop"), e.enrol("colleague")
		phone := e.link(laptop, "phone", e.withRoundTrip(40*time.Millisecond, 8))
		e.ok(phone.Sync(e.ctx))
		phone.Disconnect()
		secrets, err := laptop.ExportSecrets()
		e.ok(err)
		e.submitPaddedUploads(secrets, uploadCount) // They stand for the earlier uploads of a device in many groups.
		id := inviteLaptop(e, laptop, colleague)
		e.send(colleague, id, "before the report")
		colleague.Disconnect()
		e.ok(laptop.Close())
		e.revokeUntilSealed(laptop)
		phone.Connect()
		e.ok2(phone.WatchRevocation(e.ctx, laptop.ID(), nil))
		eventually(45*time.Second, func() bool { return phone.count(id, "before the report") > 0 })
		e.expectTexts(phone, id, "before the report")
	}
	t.Run("fault", func(t *testing.T) { run(t, 30) })
	t.Run("control", func(t *testing.T) { run(t, 5) })
}

// A thief's padded uploads follow an honest one, and all of them expire. The earlier messages must still arrive (P7).
func TestHeldExpiredUploadBeforeAFlood(t *testing.T) {
	e := newEnv(t, 5*time.Minute, localcluster.Options{})
	laptop, colleague := e.enrol("laptop"), e.enrol("colleague")
	phone := e.link(laptop, "phone", e.withRoundTrip(40*time.Millisecond, 8))
	e.ok(phone.Sync(e.ctx))
	phone.Disconnect()
	id := inviteLaptop(e, laptop, colleague)
	e.send(colleague, id, "before the theft")
	colleague.Disconnect()
	secrets := e.exportSecretsAndClose(laptop)
	e.submitPaddedUploads(secrets, 30)
	e.submitInnerMessages(secrets, 4200)
	phone.Connect()
	e.expectRevocationInTime(phone, laptop)
	eventually(45*time.Second, func() bool { return phone.count(id, "before the theft") > 0 })
	e.expectTexts(phone, id, "before the theft")
}

// A thief's padded uploads stay in a sibling's keyring, and must not keep it from linking the laptop's replacement.
func TestFaultPaddedKeyringBlocksALink(t *testing.T) {
	run := func(t *testing.T, uploadCount int) {
		e := newEnv(t, 5*time.Minute, localcluster.Options{})
		laptop, colleague := e.enrol("laptop"), e.enrol("colleague")
		phone := e.link(laptop, "phone")
		e.group(colleague, laptop, phone)
		e.submitPaddedUploads(e.exportSecretsAndClose(laptop), uploadCount)
		e.ok(phone.Sync(e.ctx))
		e.expectRevocationInTime(phone, laptop)
		ctx, cancel := context.WithTimeout(e.ctx, time.Minute)
		defer cancel()
		if _, err := e.tryStart(ctx, linkFunc(phone), phone.User(), "replacement"); err != nil {
			t.Errorf("the link after the revocation failed: %v", err)
		}
	}
	t.Run("fault", func(t *testing.T) { run(t, 130) })
	t.Run("control", func(t *testing.T) { run(t, 0) })
}
