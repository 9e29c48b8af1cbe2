//go:build faulttest

package robustness

import (
	"bytes"
	"context"
	"fmt"
	"os"
	"os/exec"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"korvel.example/korvel/credential"
	"korvel.example/korvel/device"
	"korvel.example/korvel/device/store"
	"korvel.example/korvel/faulttest/internal/harness"
	"korvel.example/korvel/mls"
	"korvel.example/korvel/mls/wire"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
	"korvel.example/korvel/virtualclient"
)

// encodeEmptyUpload returns a KeyPackageUpload that lists no KeyPackage.
func encodeEmptyUpload(epochID []byte, leaf, generation uint32) []byte {
	return wire.AppendVector(wire.AppendUint32(wire.AppendUint32(wire.AppendVector(nil, epochID), leaf), generation), nil)
}

// TestFaultUploadGenerationsExhaustSiblingMemory checks S2 and B5. While the phone is offline, the stolen device
// starts 400 derivation epochs, and uploads in the last generation of each. The phone then derives and retains
// 65,535 skipped secrets for each upload. It is the process `korvel device revoke`, with 2 GiB of memory. The
// control uploads in generation 0.
func TestFaultUploadGenerationsExhaustSiblingMemory(t *testing.T) {
	runWithControl(t, func(t *testing.T, hasTrigger bool) {
		const epochCount, leafCount, phoneMemoryBytes = 400, 2, 2 << 30
		c := startCluster(t, clusterOptions{})
		c.enrolUser("bob")
		storeKey := generateRandomBytes(store.KeyBytes)
		harness.RequireSuccess(t, "write the store's key", os.WriteFile(c.buildPath("store.key"), storeKey, 0o600))
		phone := c.installApplication("kofi", "phone")
		phone.config.Store = requireValue(store.OpenSQLite(c.buildPath("phone.db"), storeKey))
		phone.Device = requireValue(device.Enrol(phone.createContext(), phone.config))
		laptop := phone.linkDevice("laptop")
		group := phone.createGroup("bob")
		stolen := laptop.closeAndReadSecrets()
		harness.RequireSuccess(t, "close the phone", phone.Close())
		harness.RequireSuccess(t, "close the phone's store", phone.config.Store.Close())

		s, inner, sentBytes, start := c.openSession(0, stolen.User, stolen.DeviceKey), stolen.Inner, 0, time.Now()
		callService := func(request *korvelv1.Request) {
			_, err := s.call(request)
			harness.RequireSuccess(t, "the stolen device's request", err)
			sentBytes += request.SizeVT()
		}
		keyPackages := requireValue(stolen.Keyring.CreateKeyPackages(virtualclient.Generation{EpochID: stolen.Keyring.Current().ID(), Number: 100},
			virtualclient.KeyPackageOptions{Count: epochCount * leafCount, Lifetime: mls.NewLifetime(time.Now(), time.Hour)})).KeyPackages
		var generation uint32
		if hasTrigger {
			generation = virtualclient.MaxGenerations - 1
		}
		for range epochCount {
			transition := requireValue(inner.Commit(virtualclient.InnerChange{}))
			inner = transition.Inner
			callService(&korvelv1.Request{Body: &korvelv1.Request_InnerCommit{InnerCommit: &korvelv1.InnerCommitRequest{
				Commit: transition.Commit.Marshal(), GroupInfo: transition.GroupInfo.Marshal(),
				Credential: &korvelv1.CredentialRequest{EpochId: transition.Epoch.ID(), SigningKey: transition.Epoch.SigningPublicKey()},
			}}})
			for index := range uint32(leafCount) {
				callService(&korvelv1.Request{Body: &korvelv1.Request_UploadKeyPackages{UploadKeyPackages: &korvelv1.UploadKeyPackagesRequest{
					// The service refuses a sibling's leaf.
					Upload:      encodeEmptyUpload(transition.Epoch.ID(), uint32(transition.Epoch.OwnIndex()), generation^index),
					KeyPackages: [][]byte{keyPackages[0].Marshal()},
				}}})
				keyPackages = keyPackages[1:]
			}
		}
		t.Logf("the stolen device sent %d bytes in %v", sentBytes, time.Since(start).Round(time.Second))

		runPhone := func(ctx context.Context, arguments ...string) error {
			var output bytes.Buffer
			command := exec.CommandContext(ctx, c.binary, append([]string{"device", "--profile", c.buildPath("profile.json"),
				"--key-file", c.buildPath("store.key"), "--store", c.buildPath("phone.db"), "--timeout", "60s"}, arguments...)...)
			command.Stdout, command.Stderr = &output, &output
			harness.RequireSuccess(t, "start the phone", command.Start())
			limit := &unix.Rlimit{Cur: phoneMemoryBytes, Max: phoneMemoryBytes}
			harness.RequireSuccess(t, "set RLIMIT_DATA", unix.Prlimit(command.Process.Pid, unix.RLIMIT_DATA, limit, nil))
			err := command.Wait()
			t.Logf("the phone's peak RSS was %d MiB", command.ProcessState.SysUsage().(*syscall.Rusage).Maxrss>>10)
			if err != nil {
				return fmt.Errorf("%w: %.100q", err, output.String())
			}
			return nil
		}
		for range 2 {
			expectWithin(t, time.Minute, "korvel device revoke", func(ctx context.Context) error { return runPhone(ctx, "revoke", laptop.ID().String()) })
		}
		_, err := s.call(&korvelv1.Request{GroupId: group[:], Body: &korvelv1.Request_Fetch{Fetch: &korvelv1.FetchRequest{}}})
		if korvelv1.GetErrorCode(err) != korvelv1.Error_DEVICE_REVOKED {
			t.Errorf("the stolen device's fetch returned error %v, expected DEVICE_REVOKED", err)
		}
		_, _ = c.runAdmin(3*time.Second, "revoke", "kofi", "laptop") // Ending the wait stops no revocation.
		expectWithin(t, time.Minute, "korvel device sync after the help desk's revocation", func(ctx context.Context) error { return runPhone(ctx, "sync") })
	})
}

// TestFaultForgedTransferBlocksLinking checks B2 and C2. The stolen device sends four inner messages with invented
// derivation epochs, whose unsigned credentials have a high credential epoch. The phone never deletes them, so
// its transfer exceeds the limit after the revocation too. The control's epochs have no credential.
func TestFaultForgedTransferBlocksLinking(t *testing.T) {
	runWithControl(t, func(t *testing.T, hasTrigger bool) {
		const messageCount, epochsPerMessage = 4, 3
		c := startCluster(t, clusterOptions{})
		phone := c.enrolUser("kofi")
		c.enrolUser("bob")
		laptop := phone.linkDevice("laptop")
		phone.createGroup("bob")
		stolen := laptop.closeAndReadSecrets()
		s := c.openSession(0, stolen.User, stolen.DeviceKey)
		forged := requireValue(credential.Parse(stolen.Keyring.Current().Credential()))
		forged.Epoch = 1 << 60
		for range messageCount {
			keyring := virtualclient.NewKeyring(nil)
			for range epochsPerMessage {
				epoch := requireValue(virtualclient.CreateInnerGroup(generateRandomBytes(16), stolen.DeviceKey)).Epoch
				keyring.AddEpoch(epoch)
				harness.RequireSuccess(t, "enlarge the epoch", keyring.ProcessKeyPackageUpload(encodeEmptyUpload(epoch.ID(), 0, virtualclient.MaxGenerations-1)))
				if hasTrigger {
					harness.RequireSuccess(t, "set the credential", keyring.SetCredential(epoch.ID(), forged.Marshal()))
				}
			}
			message := &korvelv1.InnerMessageRequest{Message: requireValue(stolen.Inner.SealTransfer(keyring.BeginTransfer()))}
			_, err := s.call(&korvelv1.Request{Body: &korvelv1.Request_InnerMessage{InnerMessage: message}})
			harness.RequireSuccess(t, "send an inner message", err)
		}
		harness.RequireSuccess(t, "sync the phone", phone.Sync(phone.createContext()))
		harness.RequireSuccess(t, "revoke the laptop", phone.revokeDevice(phone.createContext(), laptop.ID()))
		harness.RequireSuccess(t, "close the phone", phone.Close())
		phone.Device = requireValue(device.Open(phone.config))
		time.Sleep(65 * time.Second) // The device deletes unused epochs at least once a minute.
		expectWithin(t, time.Minute, "link a replacement laptop", func(ctx context.Context) error {
			_, err := phone.tryLinkDevice(ctx, "replacement")
			return err
		})
	})
}
