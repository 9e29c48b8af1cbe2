//go:build faulttest

package stress

import (
	"context"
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

// submitPaddedUploads makes uploadCount uploads of one KeyPackage, each with an extension of 250,000 bytes in its record.
func (e *env) submitPaddedUploads(secrets *de.Secrets, uploadCount int) {
	e.t.Helper()
	const firstGeneration, paddingBytes = 32, 250_000
	caller, epoch := e.OpenSession(secrets.User, secrets.DeviceKey), secrets.Keyring.Current()
	for index := range uploadCount {
		generation := virtualclient.Generation{EpochID: epoch.ID(), Number: uint32(firstGeneration + index)}
		batch, err := secrets.Keyring.CreateKeyPackages(generation, virtualclient.KeyPackageOptions{Count: 1})
		e.ok(err)
		padding := make([]byte, paddingBytes)
		e.ok2(rand.Read(padding))
		info := wire.AppendUint32(wire.AppendUint16(wire.AppendVector(nil, batch.KeyPackages[0].Ref()), uint16(ciphersuite.Default().ID())), uint32(0))
		info = append(info, mls.Extensions{{Type: 0xff00, Data: padding}}.Marshal()...)
		upload := wire.AppendUint32(wire.AppendUint32(wire.AppendVector(nil, epoch.ID()), uint32(epoch.OwnIndex())), generation.Number)
		request := &kv.UploadKeyPackagesRequest{Upload: wire.AppendVector(upload, info), KeyPackages: [][]byte{batch.KeyPackages[0].Marshal()}}
		if _, err := caller.Call(e.ctx, &kv.Request{Body: &kv.Request_UploadKeyPackages{UploadKeyPackages: request}}); err != nil {
			e.t.Logf("upload %d is refused: %v", index, err)
			return
		}
	}
}

// submitUnlistedLastResort replaces the pool by a last-resort KeyPackage that no upload lists.
func (e *env) submitUnlistedLastResort(secrets *de.Secrets) {
	e.t.Helper()
	generation := virtualclient.Generation{EpochID: secrets.Keyring.Current().ID(), Number: 2000}
	batch, err := secrets.Keyring.CreateKeyPackages(generation, virtualclient.KeyPackageOptions{LastResort: true})
	e.ok(err)
	request := &kv.UploadKeyPackagesRequest{KeyPackages: [][]byte{batch.KeyPackages[0].Marshal()}, ReplacesPool: true}
	e.ok2(e.OpenSession(secrets.User, secrets.DeviceKey).Call(e.ctx, &kv.Request{Body: &kv.Request_UploadKeyPackages{UploadKeyPackages: request}}))
}

// submitInnerResync replaces the inner leaf of secrets by an external commit, after which siblings owe a transfer.
func (e *env) submitInnerResync(secrets *de.Secrets) {
	e.t.Helper()
	caller := e.OpenSession(secrets.User, secrets.DeviceKey)
	response, err := caller.Call(e.ctx, &kv.Request{Body: &kv.Request_GetInnerGroup{GetInnerGroup: &kv.GetInnerGroupRequest{}}})
	e.ok(err)
	info, err := mls.ParseGroupInfo(response.GetGroupInfo().GetGroupInfo())
	e.ok(err)
	tree, err := mls.ParseTree(virtualclient.InnerConfig(), &info.Context, response.GetGroupInfo().GetTree())
	e.ok(err)
	transition, err := secrets.Inner.Resync(info, tree, secrets.DeviceKey)
	e.ok(err)
	e.ok2(caller.Call(e.ctx, &kv.Request{Body: &kv.Request_InnerCommit{InnerCommit: &kv.InnerCommitRequest{
		Commit: transition.Commit.Marshal(), GroupInfo: transition.GroupInfo.Marshal(),
		Credential: &kv.CredentialRequest{EpochId: transition.Epoch.ID(), SigningKey: transition.Epoch.SigningPublicKey()},
	}}}))
}

// expectRevocationInTime has phone report the laptop, and requires done within the promised 60 s (P3).
func (e *env) expectRevocationInTime(phone, laptop *dev) {
	e.t.Helper()
	start := time.Now()
	ctx, cancel := context.WithTimeout(e.ctx, time.Duration(envInt("REVOCATION_TIMEOUT_S", 60))*time.Second)
	defer cancel()
	if _, err := phone.Revoke(ctx, laptop.ID()); err != nil {
		e.t.Fatalf("the revocation is not done after 60 s: Revoke: %v", err)
	}
	reportDuration := time.Since(start)
	status, err := phone.WatchRevocation(ctx, laptop.ID(), nil)
	e.t.Logf("Revoke took %v, and WatchRevocation ended after %v", reportDuration, time.Since(start))
	if err != nil || time.Since(start) > time.Minute {
		e.t.Errorf("the revocation is not done after 60 s with a sibling online: pending_count is %d", status.GetPendingCount())
	}
}

// Each group needs an unknown secret, but no refresh may wait for the download of a thief's uploads (P3).
func TestFaultMissedUploadsDelayARevocation(t *testing.T) {
	const groupCount = 100
	run := func(t *testing.T, uploadCount int) {
		e := newEnv(t, 10*time.Minute, localcluster.Options{})
		laptop, colleague := e.enrol("laptop"), e.enrol("colleague")
		phone := e.link(laptop, "phone", e.withRoundTrip(40*time.Millisecond, 8))
		e.ok(phone.Sync(e.ctx))
		phone.Disconnect()
		secrets := e.exportSecretsAndClose(laptop)
		e.submitPaddedUploads(secrets, uploadCount)
		e.submitUnlistedLastResort(secrets)
		for range groupCount {
			id, err := colleague.CreateGroup(e.ctx)
			e.ok(err)
			e.ok2(colleague.AddMembers(e.ctx, id, laptop.User()))
		}
		colleague.Disconnect()
		phone.Connect()
		e.expectRevocationInTime(phone, laptop)
	}
	t.Run("fault", func(t *testing.T) { run(t, 600) })
	t.Run("control", func(t *testing.T) { run(t, 0) })
}

// A sibling keeps a thief's padded uploads in its keyring. The transfer that the thief's inner resync makes due must not
// delay the revocation (P3).
func TestFaultOversizedTransferDelaysARevocation(t *testing.T) {
	run := func(t *testing.T, uploadCount int) {
		e := newEnv(t, 10*time.Minute, localcluster.Options{})
		laptop, colleague := e.enrol("laptop"), e.enrol("colleague")
		phone := e.link(laptop, "phone")
		for range envInt("GROUP_COUNT", 100) {
			e.group(colleague, laptop, phone)
		}
		colleague.Disconnect()
		secrets := e.exportSecretsAndClose(laptop)
		e.submitPaddedUploads(secrets, uploadCount)
		e.ok(phone.Sync(e.ctx))
		e.withRoundTrip(40*time.Millisecond, 8)(&phone.config)
		e.ok(e.reopen(phone))
		e.ok(phone.Sync(e.ctx))
		e.submitInnerResync(secrets)
		time.Sleep(3 * time.Second) // The phone starts its transfer.
		e.expectRevocationInTime(phone, laptop)
		if t.Failed() {
			t.Log(phone.log.String())
		}
	}
	t.Run("fault", func(t *testing.T) { run(t, envInt("UPLOAD_COUNT", 130)) })
	t.Run("control", func(t *testing.T) { run(t, 0) })
}
