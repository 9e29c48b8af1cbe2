//go:build faulttest

package stress

import (
	"encoding/binary"
	"testing"
	"time"

	de "korvel.example/korvel/internal/engine"
	"korvel.example/korvel/internal/sim/localcluster"
	"korvel.example/korvel/mls"
	kv "korvel.example/korvel/proto/korvel/v1"
	"korvel.example/korvel/virtualclient"
)

// buildSiblingKeyring returns the current epoch of secrets as the device at the inner leaf siblingIndex would use it.
func (e *env) buildSiblingKeyring(secrets *de.Secrets, siblingIndex mls.LeafIndex) *virtualclient.Keyring {
	e.t.Helper()
	copied, keyring, id := secrets.Keyring.Clone(), virtualclient.NewKeyring(secrets.Config), secrets.Keyring.Current().ID()
	copied.DropKeyPackages(id)
	e.ok(copied.SaveChanges(func(records []virtualclient.Record) error {
		for _, record := range records {
			if string(record.Key) == string(id) { // The record ends with the own index and an empty list.
				binary.BigEndian.PutUint32(record.Value[len(record.Value)-5:], uint32(siblingIndex))
				return keyring.Load(record.Value)
			}
		}
		return nil
	}))
	return keyring
}

// A laptop that was offline during the phone's commit still has that commit's operation secret. The thief uses it in
// other groups, and a returning sibling consumes it there. That sibling must still get the messages from before the theft in
// the phone's group, to which the thief has written nothing (P7). In the control, the thief takes an unused generation.
func TestFaultSiblingsGenerationCostsEarlierMessagesInAnotherGroup(t *testing.T) {
	const otherGroupCount = 10
	run := func(t *testing.T, generation uint32) {
		e := newEnv(t, 3*time.Minute, localcluster.Options{})
		laptop, colleague := e.enrol("laptop"), e.enrol("colleague")
		tablet, phone := e.link(laptop, "tablet"), e.link(laptop, "phone")
		id, otherGroups := e.group(colleague, laptop, phone, tablet), make([]de.GroupID, otherGroupCount)
		for index := range otherGroups {
			otherGroups[index] = e.group(colleague, laptop, phone, tablet)
		}
		e.ok(tablet.Sync(e.ctx))
		tablet.Disconnect()
		secrets := e.exportSecretsAndClose(laptop)
		for range 2000 { // The backlog makes the tablet reach the phone's commit last.
			e.send(colleague, id, "backlog")
		}
		e.ok2(phone.UpdateLeaf(e.ctx, id))
		e.send(colleague, id, "before the theft")
		e.expectTexts(phone, id, "before the theft")
		phoneSecrets := e.exportSecretsAndClose(phone)

		keyring, caller := e.buildSiblingKeyring(secrets, phoneSecrets.Keyring.Current().OwnIndex()), e.OpenSession(secrets.User, secrets.DeviceKey)
		for _, other := range otherGroups {
			held := secrets.Groups[other]
			result, err := keyring.Commit(virtualclient.Generation{EpochID: keyring.Current().ID(), Number: generation}, held.Group, mls.CommitOptions{})
			e.ok(err)
			commit := &kv.CommitRequest{Commit: result.Message.Marshal(), GroupInfo: result.GroupInfo.Marshal(), AfterSequence: held.Sequence}
			e.ok2(caller.Call(e.ctx, &kv.Request{GroupId: other[:], Body: &kv.Request_Commit{Commit: commit}}))
		}
		e.revokeUntilSealed(laptop)
		tablet.Connect()
		e.ok(tablet.Sync(e.ctx))
		if !eventually(15*time.Second, func() bool { return tablet.count(id, "before the theft") == 1 }) {
			t.Errorf("the tablet lacks the message from before the theft, and has %d of the backlog", tablet.count(id, "backlog"))
		}
	}
	t.Run("fault", func(t *testing.T) { run(t, 0) })
	t.Run("control", func(t *testing.T) { run(t, 1000) })
}
