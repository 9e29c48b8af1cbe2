//go:build faulttest

package stress

import (
	"testing"
	"time"

	de "korvel.example/korvel/internal/engine"
	"korvel.example/korvel/internal/sim/localcluster"
	"korvel.example/korvel/mls"
	kv "korvel.example/korvel/proto/korvel/v1"
	"korvel.example/korvel/virtualclient"
)

// The laptop was offline during the phone's upload, so it still has that generation. The thief creates a group with it,
// and expires the account's log. A returning sibling consumes the generation before it fetches the upload, and must
// still derive its KeyPackages (P7). In the control, the thief takes unused generations.
func TestFaultCreationConsumesTheGenerationOfAMissedUpload(t *testing.T) {
	const usedGenerationCount = 8
	run := func(t *testing.T, firstGeneration uint32) {
		e := newEnv(t, 3*time.Minute, localcluster.Options{})
		laptop, colleague := e.enrol("laptop"), e.enrol("colleague")
		tablet, phone := e.link(laptop, "tablet"), e.link(laptop, "phone")
		earlierGroup := e.group(colleague, laptop, phone, tablet)
		e.ok(tablet.Sync(e.ctx))
		tablet.Disconnect()
		secrets := e.exportSecretsAndClose(laptop)
		phoneSecrets, err := phone.ExportSecrets()
		e.ok(err)
		e.submitUnlistedLastResort(phoneSecrets) // It empties the pool.
		e.ok(phone.UploadKeyPackages(e.ctx, 8))
		id := e.group(colleague, phone)
		e.send(colleague, id, "before the theft")
		e.ok(phone.Close())

		keyring, caller := e.buildSiblingKeyring(secrets, phoneSecrets.Keyring.Current().OwnIndex()), e.OpenSession(secrets.User, secrets.DeviceKey)
		for index := range uint32(usedGenerationCount) {
			other, generation := de.NewGroupID(), virtualclient.Generation{EpochID: keyring.Current().ID(), Number: firstGeneration + index}
			created, err := keyring.CreateGroup(generation, other[:], secrets.Groups[earlierGroup].Group.Context().Extensions)
			e.ok(err)
			info, err := created.Group.SignGroupInfo(mls.GroupInfoOptions{})
			e.ok(err)
			tree, err := created.Group.Tree().Marshal()
			e.ok(err)
			request := &kv.CreateGroupRequest{GroupInfo: info.Marshal(), Tree: tree}
			e.ok2(caller.Call(e.ctx, &kv.Request{GroupId: other[:], Body: &kv.Request_CreateGroup{CreateGroup: request}}))
		}
		e.submitInnerMessages(secrets, 4200)
		e.revokeUntilSealed(laptop)
		tablet.Connect()
		e.ok(tablet.Sync(e.ctx))
		e.expectTexts(tablet, id, "before the theft")
	}
	t.Run("fault", func(t *testing.T) { run(t, 0) })
	t.Run("control", func(t *testing.T) { run(t, 40) })
}
