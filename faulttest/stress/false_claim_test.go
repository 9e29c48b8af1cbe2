//go:build faulttest

package stress

import (
	"crypto/rand"
	"testing"
	"time"

	de "korvel.example/korvel/internal/engine"
	"korvel.example/korvel/internal/sim/localcluster"
	"korvel.example/korvel/mls"
	"korvel.example/korvel/mls/ciphersuite"
	"korvel.example/korvel/mls/wire"
	kv "korvel.example/korvel/proto/korvel/v1"
	"korvel.example/korvel/virtualclient"
)

// encodeUpload returns a KeyPackageUpload of epoch's own leaf that lists only ref.
func encodeUpload(epoch *virtualclient.Epoch, generation uint32, ref []byte) []byte {
	info := wire.AppendUint32(wire.AppendUint16(wire.AppendVector(nil, ref), uint16(ciphersuite.Default().ID())), uint32(0))
	upload := wire.AppendUint32(wire.AppendUint32(wire.AppendVector(nil, epoch.ID()), uint32(epoch.OwnIndex())), generation)
	return wire.AppendVector(upload, append(info, mls.Extensions{}.Marshal()...))
}

// fetchWelcomeRef returns the KeyPackageRef by which the user of secrets has joined the group id.
func (e *env) fetchWelcomeRef(secrets *de.Secrets, id de.GroupID) []byte {
	e.t.Helper()
	request := &kv.Request{GroupId: id[:], Body: &kv.Request_GetJoin{GetJoin: &kv.GetJoinRequest{OmitTree: true}}}
	response, err := e.OpenSession(secrets.User, secrets.DeviceKey).Call(e.ctx, request)
	e.ok(err)
	message, err := mls.ParseMessage(response.GetJoin().GetMessage())
	e.ok(err)
	return message.Welcome.Secrets[0].NewMember
}

// submitFalseUpload uploads one valid KeyPackage with a record that names generation and ref.
func (e *env) submitFalseUpload(secrets *de.Secrets, generation uint32, ref []byte) {
	e.t.Helper()
	epoch := secrets.Keyring.Current()
	batch, err := secrets.Keyring.CreateKeyPackages(
		virtualclient.Generation{EpochID: epoch.ID(), Number: 5000 + generation}, virtualclient.KeyPackageOptions{Count: 1})
	e.ok(err)
	if ref == nil {
		ref = batch.KeyPackages[0].Ref()
	}
	upload := &kv.UploadKeyPackagesRequest{Upload: encodeUpload(epoch, generation, ref), KeyPackages: [][]byte{batch.KeyPackages[0].Marshal()}}
	session := e.OpenSession(secrets.User, secrets.DeviceKey)
	defer session.Close()
	_, err = session.Call(e.ctx, &kv.Request{Body: &kv.Request_UploadKeyPackages{UploadKeyPackages: upload}})
	if err != nil {
		e.t.Logf("the upload is refused: %v", err)
	}
}

// submitForeignEpoch has the service certify epoch 0 of another inner group, and transfers it with a KeyPackage for ref.
func (e *env) submitForeignEpoch(secrets *de.Secrets, ref []byte) {
	e.t.Helper()
	foreign, err := virtualclient.CreateInnerGroup([]byte(rand.Text()), secrets.DeviceKey)
	e.ok(err)
	next, err := secrets.Inner.Commit(virtualclient.InnerChange{})
	e.ok(err)
	caller := e.OpenSession(secrets.User, secrets.DeviceKey)
	response, err := caller.Call(e.ctx, &kv.Request{Body: &kv.Request_InnerCommit{InnerCommit: &kv.InnerCommitRequest{
		Commit: next.Commit.Marshal(), GroupInfo: next.GroupInfo.Marshal(),
		Credential: &kv.CredentialRequest{EpochId: foreign.Epoch.ID(), SigningKey: foreign.Epoch.SigningPublicKey()},
	}}})
	e.ok(err)
	keyring := virtualclient.NewKeyring(secrets.Config)
	keyring.AddEpoch(foreign.Epoch)
	e.ok(keyring.SetCredential(foreign.Epoch.ID(), response.GetAccount().Records[0].Credential))
	e.ok(keyring.ProcessKeyPackageUpload(encodeUpload(foreign.Epoch, 0, ref)))
	sealed, err := next.Inner.SealTransfer(keyring.BeginTransfer())
	e.ok(err)
	e.ok2(caller.Call(e.ctx, &kv.Request{Body: &kv.Request_InnerMessage{InnerMessage: &kv.InnerMessageRequest{Message: sealed}}}))
}

// expectMessageFromBeforeTheTheft lets the phone miss createGroup and one message, and then runs useLaptop. If
// revokesFirst is set, the help desk revokes the laptop before the phone returns.
func expectMessageFromBeforeTheTheft(
	t *testing.T, revokesFirst bool, createGroup func(e *env, laptop, colleague *dev) de.GroupID, useLaptop func(*env, *de.Secrets, de.GroupID),
) {
	e := newEnv(t, 3*time.Minute, localcluster.Options{})
	laptop, colleague := e.enrol("laptop"), e.enrol("colleague")
	phone := e.link(laptop, "phone")
	e.ok(phone.Sync(e.ctx))
	phone.Disconnect()
	id := createGroup(e, laptop, colleague)
	e.send(colleague, id, "before the theft")
	useLaptop(e, e.exportSecretsAndClose(laptop), id)
	if revokesFirst {
		e.revokeUntilSealed(laptop)
	}
	phone.Connect()
	e.ok(phone.Sync(e.ctx))
	e.expectTexts(phone, id, "before the theft")
}

// inviteLaptop uses a KeyPackage that the phone has not seen.
func inviteLaptop(e *env, laptop, colleague *dev) de.GroupID {
	secrets, err := laptop.ExportSecrets()
	e.ok(err)
	e.submitUnlistedLastResort(secrets) // It empties the pool.
	e.ok(laptop.UploadKeyPackages(e.ctx, 8))
	return e.group(colleague, laptop)
}

// A thief's transfer adds a certified epoch with a low number, which claims the reference of a Welcome from before the
// theft. A sibling must still open that Welcome (P7).
func TestFaultTransferredClaimCostsASiblingEarlierMessages(t *testing.T) {
	run := func(t *testing.T, claimsWelcome bool) {
		expectMessageFromBeforeTheTheft(t, true, inviteLaptop, func(e *env, secrets *de.Secrets, id de.GroupID) {
			ref := ciphersuite.Default().RandomSecret()
			if claimsWelcome {
				ref = e.fetchWelcomeRef(secrets, id)
			}
			e.submitForeignEpoch(secrets, ref)
		})
	}
	t.Run("fault", func(t *testing.T) { run(t, true) })
	t.Run("control", func(t *testing.T) { run(t, false) })
}

// The upload of a thief who is not revoked yet must not overtake the expired one whose reference it claims (P7).
func TestFaultUploadedClaimCostsASiblingEarlierMessages(t *testing.T) {
	run := func(t *testing.T, claimsWelcome bool) {
		expectMessageFromBeforeTheTheft(t, false, inviteLaptop, func(e *env, secrets *de.Secrets, id de.GroupID) {
			var ref []byte
			if claimsWelcome {
				ref = e.fetchWelcomeRef(secrets, id)
			}
			e.submitInnerMessages(secrets, 4200)
			e.submitFalseUpload(secrets, 60, ref)
		})
	}
	t.Run("fault", func(t *testing.T) { run(t, true) })
	t.Run("control", func(t *testing.T) { run(t, false) })
}

// A group's creation uses a KeyPackage generation. A thief's upload names that generation again, and a returning sibling
// consumes it before it reads the group (P7). In the control, the upload names an unused generation.
func TestFaultReusedGenerationCostsASiblingEarlierMessages(t *testing.T) {
	const usedGenerationCount = 8
	run := func(t *testing.T, firstGeneration uint32) {
		createGroup := func(e *env, laptop, colleague *dev) de.GroupID { return e.group(laptop, colleague) }
		expectMessageFromBeforeTheTheft(t, true, createGroup, func(e *env, secrets *de.Secrets, _ de.GroupID) {
			for index := range uint32(usedGenerationCount) {
				e.submitFalseUpload(secrets, firstGeneration+index, nil)
			}
		})
	}
	t.Run("fault", func(t *testing.T) { run(t, 0) })
	t.Run("control", func(t *testing.T) { run(t, 40) })
}
