//go:build faulttest

package revocation

import (
	"context"
	"crypto/rand"
	"fmt"
	"math"
	"os"
	"os/exec"
	"slices"
	"strings"
	"testing"
	"time"

	"korvel.example/korvel/credential"
	"korvel.example/korvel/device"
	"korvel.example/korvel/device/transport"
	"korvel.example/korvel/faulttest/internal/harness"
	"korvel.example/korvel/internal/engine"
	"korvel.example/korvel/internal/engine/storepb"
	"korvel.example/korvel/mls"
	"korvel.example/korvel/mls/ciphersuite"
	"korvel.example/korvel/mls/wire"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
	"korvel.example/korvel/virtualclient"
)

// stolenDevice is a client of the documented API that uses the secrets in a device's store.
type stolenDevice struct {
	*engine.Secrets
	t         *testing.T
	session   *transport.Session
	sentBytes int
}

func (a *application) copySecrets() *stolenDevice {
	a.t.Helper()
	harness.RequireSuccess(a.t, "sync "+a.String(), a.Sync(a.createContext()))
	secrets, err := engine.ReadSecrets(a.config.Store)
	harness.RequireSuccess(a.t, "read the store", err)
	client := transport.Dial(a.transport)
	a.t.Cleanup(client.Close)
	return &stolenDevice{Secrets: secrets, t: a.t, session: client.OpenSession(secrets.User, secrets.DeviceKey, transport.Handler{})}
}

func (s *stolenDevice) sendRequest(request *korvelv1.Request) (*korvelv1.Response, error) {
	s.sentBytes += request.SizeVT()
	return s.session.Call(harness.CreateContext(s.t, callTimeout), request)
}

func generateBytes(count int) []byte {
	generated := make([]byte, count)
	rand.Read(generated)
	return generated
}

func encodeVectors(bodies ...[]byte) (encoded []byte) {
	for _, body := range bodies {
		encoded = wire.AppendVector(encoded, body)
	}
	return encoded
}

// transferEpoch sends the siblings, in an inner_message, a derivation epoch that no inner commit has started.
func (s *stolenDevice) transferEpoch(leafCount uint32, rootSecret, identity []byte) (epochID []byte) {
	epochID = generateBytes(32)
	s.transferEpochWithSeed(epochID, generateBytes(32), leafCount, rootSecret, identity)
	return epochID
}

// transferEpochWithSeed takes secret as the seed of the epoch's signing key.
func (s *stolenDevice) transferEpochWithSeed(epochID, secret []byte, leafCount uint32, rootSecret, identity []byte) {
	suite := ciphersuite.Default()
	root := wire.AppendVector(wire.AppendUint32(nil, leafCount-1), rootSecret)
	epoch := slices.Concat(make([]byte, 8), encodeVectors(epochID, root, nil, secret, secret, secret), wire.AppendUint64(nil, uint64(leafCount)))
	plaintext := encodeVectors(append([]byte{1}, encodeVectors(nil, secret, identity)...), nil, nil, nil, epoch, nil)
	salt := generateBytes(32)
	key, err := s.Inner.Group().ExportSecret("korvel state transfer", salt, suite.KeySize()+suite.NonceSize())
	harness.RequireSuccess(s.t, "export the transfer key", err)
	ciphertext, err := suite.Seal(key[:suite.KeySize()], key[suite.KeySize():], nil, plaintext)
	harness.RequireSuccess(s.t, "encrypt the transfer", err)
	message := append(wire.AppendUint64([]byte{1}, s.Inner.Group().Epoch()), encodeVectors(salt, ciphertext)...)
	_, err = s.sendRequest(&korvelv1.Request{Body: &korvelv1.Request_InnerMessage{InnerMessage: &korvelv1.InnerMessageRequest{Message: message}}})
	harness.RequireSuccess(s.t, "inner_message", err)
}

// createKeyPackages returns count valid KeyPackages.
func (s *stolenDevice) createKeyPackages(count int) []*mls.KeyPackage {
	generation := virtualclient.Generation{EpochID: s.Keyring.Current().ID(), Number: 100}
	batch, err := s.Keyring.CreateKeyPackages(generation, virtualclient.KeyPackageOptions{Count: count})
	harness.RequireSuccess(s.t, "create KeyPackages", err)
	return batch.KeyPackages
}

// uploadKeyPackage sends keyPackage with an empty KeyPackageUpload for the given ratchet position.
func (s *stolenDevice) uploadKeyPackage(keyPackage *mls.KeyPackage, epochID []byte, leafIndex, generation uint32) {
	upload := append(wire.AppendUint32(wire.AppendUint32(encodeVectors(epochID), leafIndex), generation), 0)
	request := &korvelv1.UploadKeyPackagesRequest{KeyPackages: [][]byte{keyPackage.Marshal()}, Upload: upload}
	if _, err := s.sendRequest(&korvelv1.Request{Body: &korvelv1.Request_UploadKeyPackages{UploadKeyPackages: request}}); err != nil {
		s.t.Log("upload_key_packages:", err)
	}
}

func (s *stolenDevice) submitInnerCommit(transition *virtualclient.Transition) error {
	request := &korvelv1.InnerCommitRequest{
		Commit: transition.Commit.Marshal(), GroupInfo: transition.GroupInfo.Marshal(),
		Credential: &korvelv1.CredentialRequest{EpochId: transition.Epoch.ID(), SigningKey: transition.Epoch.SigningPublicKey()},
	}
	if transition.Welcome != nil {
		request.Welcome = (&mls.Message{Welcome: transition.Welcome}).Marshal()
	}
	_, err := s.sendRequest(&korvelv1.Request{Body: &korvelv1.Request_InnerCommit{InnerCommit: request}})
	return err
}

// commitInner makes an ordinary inner commit, and returns the ID of its derivation epoch.
func (s *stolenDevice) commitInner() (epochID []byte) {
	transition, err := s.Inner.Commit(virtualclient.InnerChange{})
	harness.RequireSuccess(s.t, "create an inner commit", err)
	harness.RequireSuccess(s.t, "inner_commit", s.submitInnerCommit(transition))
	s.Inner = transition.Inner
	return transition.Epoch.ID()
}

// measurePeakMemory runs `korvel device` on the store of the closed application a, and expects it to succeed.
func (a *application) measurePeakMemory(timeout time.Duration, arguments ...string) (peakResidentKiB int) {
	a.t.Helper()
	c, start := a.cluster, time.Now()
	command := exec.CommandContext(harness.CreateContext(a.t, timeout), c.binary, append([]string{"device", "--profile", c.buildPath("profile.json"),
		"--key-file", c.buildPath("store.key"), "--store", a.getStorePath()}, arguments...)...)
	var errorOutput strings.Builder
	command.Stderr, command.Env = &errorOutput, append(os.Environ(), "GOMEMLIMIT=7GiB")
	harness.RequireSuccess(a.t, "start korvel device", command.Start())
	result := make(chan error, 1)
	go func() { result <- command.Wait() }()
	for ; len(result) == 0; time.Sleep(10 * time.Millisecond) {
		status, _ := os.ReadFile(fmt.Sprintf("/proc/%d/status", command.Process.Pid))
		_, value, _ := strings.Cut(string(status), "VmHWM:")
		_, _ = fmt.Sscan(value, &peakResidentKiB)
	}
	a.t.Logf("korvel device %v ended after %s, with a peak resident size of %d MiB", arguments, time.Since(start).Round(time.Millisecond), peakResidentKiB>>10)
	if err := <-result; err != nil {
		a.t.Errorf("korvel device %v: %v: %.1500s", arguments, err, errorOutput.String())
	}
	return peakResidentKiB
}

// TestFaultKeyPackageUploadsCrashSiblingsAtEveryStart covers S2, B2 and B5. The trigger needs about 8 GB of memory.
func TestFaultKeyPackageUploadsCrashSiblingsAtEveryStart(t *testing.T) {
	runWithControl(t, func(t *testing.T, hasTrigger bool) {
		c := startCluster(t, "")
		c.enrolUser("ama", "desktop")
		phone := c.enrolUser("kofi", "phone")
		laptop := phone.linkDevice("laptop")
		phone.syncAndClose(phone.createGroup("ama"))
		stolen := laptop.copySecrets()
		laptop.closeDevice()

		var generation uint32
		if hasTrigger {
			generation = virtualclient.MaxGenerations - 1
		}
		epochID := stolen.transferEpoch(512, generateBytes(32), nil)
		for index, keyPackage := range stolen.createKeyPackages(450) {
			stolen.uploadKeyPackage(keyPackage, epochID, uint32(index), generation)
		}
		t.Logf("the stolen device has sent %d bytes", stolen.sentBytes)

		phone.measurePeakMemory(3*time.Minute, "revoke", "laptop")
		if _, err := c.getRevocation(laptop); err != nil {
			t.Errorf("the phone's report was not recorded: %v", err)
		}
		c.revokeAsAdministrator(laptop)
		phone.measurePeakMemory(3*time.Minute, "sync")
		harness.ExpectSuccess(t, "wait for done", c.waitUntilDone(laptop, time.Second))
	})
}

// TestFaultKeyPackageUploadsExhaustSiblingMemory covers S2 with derivation epochs that are all genuine.
func TestFaultKeyPackageUploadsExhaustSiblingMemory(t *testing.T) {
	runWithControl(t, func(t *testing.T, hasTrigger bool) {
		const commitCount, leafCount, maxPeakKiB = 60, 4, 1 << 20
		c := startCluster(t, "")
		c.enrolUser("ama", "desktop")
		phone := c.enrolUser("kofi", "phone")
		phone.linkDevice("tablet").closeDevice()
		laptop := phone.linkDevice("laptop")
		phone.syncAndClose(phone.createGroup("ama"))
		stolen := laptop.copySecrets()
		laptop.closeDevice()

		var generation uint32
		if hasTrigger {
			generation = virtualclient.MaxGenerations - 1
		}
		for keyPackages := range slices.Chunk(stolen.createKeyPackages(commitCount*leafCount), leafCount) {
			epochID := stolen.commitInner()
			for index, keyPackage := range keyPackages {
				stolen.uploadKeyPackage(keyPackage, epochID, uint32(index), generation)
			}
		}
		t.Logf("the stolen device has sent %d bytes", stolen.sentBytes)

		c.revokeAsAdministrator(laptop)
		if peakKiB := phone.measurePeakMemory(time.Minute, "sync"); peakKiB > maxPeakKiB {
			t.Errorf("%d of the log's 4,096 records cost the phone %d MiB, expected at most %d MiB", commitCount*(1+leafCount), peakKiB>>10, maxPeakKiB>>10)
		}
	})
}

// TestFaultTransferredEpochsBlockEveryLaterLink covers B2 and C2.
func TestFaultTransferredEpochsBlockEveryLaterLink(t *testing.T) {
	runWithControl(t, func(t *testing.T, hasTrigger bool) {
		c := startCluster(t, "")
		c.enrolUser("ama", "desktop")
		phone := c.enrolUser("kofi", "phone")
		laptop := phone.linkDevice("laptop")
		phone.createGroup("ama")
		stolen := laptop.copySecrets()
		laptop.closeDevice()

		unsigned := credential.Credential{User: "kofi", EpochID: []byte{1}, SigningKey: []byte{1}, Signature: make([]byte, 64)}
		if hasTrigger {
			unsigned.Epoch = math.MaxUint64
		}
		for range 4 {
			stolen.transferEpoch(1, make([]byte, 7<<20), unsigned.Marshal())
		}
		harness.RequireSuccess(t, "sync the phone", phone.Sync(phone.createContext()))
		_, err := phone.Revoke(phone.createContext(), laptop.id)
		harness.RequireSuccess(t, "revoke", err)
		harness.RequireSuccess(t, "wait for done", c.waitUntilDone(laptop, callTimeout))

		// The deletion of unused derivation epochs runs once in each SelfUpdateInterval.
		phone.closeDevice()
		phone.config.SelfUpdateInterval = 2 * time.Second
		phone.openDevice()
		time.Sleep(12 * time.Second)
		harness.ExpectSuccess(t, "link a replacement", c.createApplication("kofi", "replacement").startDevice(phone.approveNewDevice))
	})
}

// TestFaultRevokedDeviceAddsMemberAfterLockout covers B2, H2 and H12.
func TestFaultRevokedDeviceAddsMemberAfterLockout(t *testing.T) {
	runWithControl(t, func(t *testing.T, hasTrigger bool) {
		c := startCluster(t, "")
		ama, mallory, phone := c.enrolUser("ama", "desktop"), c.enrolUser("mallory", "desktop"), c.enrolUser("kofi", "phone")
		laptop := phone.linkDevice("laptop")
		group := ama.createGroup("kofi")
		phone.syncAndClose(group)
		harness.RequireSuccess(t, "join", laptop.SyncGroup(laptop.createContext(), group))
		if hasTrigger {
			// Any member's message that has lost its epoch twice asks for such a pause.
			message := &mls.Message{Private: &mls.PrivateMessage{GroupID: group[:], ContentType: mls.ContentApplication}}
			request := &korvelv1.SendRequest{Message: message.Marshal(), AfterSequence: 1, CommitPauseMs: 2000}
			_, err := laptop.copySecrets().sendRequest(&korvelv1.Request{GroupId: group[:], Body: &korvelv1.Request_Send{Send: request}})
			if korvelv1.GetErrorCode(err) != korvelv1.Error_WRONG_EPOCH {
				t.Fatalf("send returned %v, expected WRONG_EPOCH", err)
			}
		}
		go func() { _, _ = laptop.AddMembers(laptop.createContext(), group, "mallory") }()
		time.Sleep(300 * time.Millisecond)

		c.revokeAsAdministrator(laptop)
		lockoutTime := time.Now()
		for _, command := range []string{"status kofi", "undo kofi laptop --all --since 1h"} {
			output, err := c.runAdmin(strings.Fields(command)...)
			t.Logf("korvel admin %s: %v\n%s", command, err, output)
		}
		time.Sleep(3 * time.Second)
		ama.sendMessage(group, "after the undo")
		time.Sleep(2 * time.Second)
		for _, event := range ama.listEvents(group) {
			if event.Kind == device.EventMembersChanged && event.Sender == "kofi" && event.Time.After(lockoutTime) {
				t.Errorf("the revoked device's commit %v was accepted %s after the status was acknowledged and sealed", event.Changes, event.Time.Sub(lockoutTime))
			}
		}
		if mallory.hasMessage(group, "after the undo") {
			t.Errorf("the added user reads after undo --all: %s", mallory.describeEvents(group))
		}
	})
}

// TestFaultForkedWelcomeBlocksEviction covers S2, S4, S7 and H4.
func TestFaultForkedWelcomeBlocksEviction(t *testing.T) {
	runWithControl(t, func(t *testing.T, hasTrigger bool) {
		c := startCluster(t, `eviction_delay = "1s"`)
		ama, yaw, laptop := c.enrolUser("ama", "desktop"), c.enrolUser("yaw", "desktop"), c.enrolUser("kofi", "laptop")
		group := ama.createGroup("yaw", "kofi")
		harness.RequireSuccess(t, "join", laptop.SyncGroup(laptop.createContext(), group))
		stolen := laptop.copySecrets()
		laptop.closeDevice()

		// The Welcome keeps the correct confirmation tag. The commit and the published GroupInfo get another.
		defect, colleagues := "none", []string{"ama", "yaw"}
		if hasTrigger {
			defect = "confirmation tag"
		}
		harness.RequireSuccess(t, "replace the colleagues' leaves", stolen.commitWithDefect(group, defect, colleagues, colleagues))
		time.Sleep(time.Second)
		c.revokeAsAdministrator(laptop)

		harness.ExpectSuccess(t, "wait for the eviction", c.waitUntilDone(laptop, 70*time.Second))
		for _, member := range []*application{ama, yaw} {
			member.closeDevice()
			member.openDevice()
			_, err := member.Send(member.createContext(), group, []byte("after the revocation"))
			harness.ExpectSuccess(t, member.String()+" sends after a restart", err)
			t.Logf("%s has the events %s", member, member.describeEvents(group))
		}
		_, err := ama.RemoveMembers(ama.createContext(), group, "kofi")
		harness.ExpectSuccess(t, "ama removes kofi", err)
	})
}

// approveLink adds the account's linking device, with transfer. The API needs no link code for that.
func (s *stolenDevice) approveLink(transfer *virtualclient.Transfer) {
	response, err := s.sendRequest(&korvelv1.Request{Body: &korvelv1.Request_ListDevices{ListDevices: &korvelv1.ListDevicesRequest{}}})
	harness.RequireSuccess(s.t, "list_devices", err)
	devices := response.GetDevices().GetDevices()
	keyPackage, err := mls.ParseKeyPackage(devices[len(devices)-1].KeyPackage)
	harness.RequireSuccess(s.t, "parse the link request", err)
	transition, err := s.Inner.Commit(virtualclient.InnerChange{Add: keyPackage, Transfer: transfer})
	harness.RequireSuccess(s.t, "create an inner commit", err)
	harness.RequireSuccess(s.t, "inner_commit", s.submitInnerCommit(transition))
}

// TestFaultLinkApprovedByStolenDeviceNeverRefreshes covers S2 and B5.
func TestFaultLinkApprovedByStolenDeviceNeverRefreshes(t *testing.T) {
	runWithControl(t, func(t *testing.T, hasTrigger bool) {
		c := startCluster(t, "")
		ama, laptop := c.enrolUser("ama", "desktop"), c.enrolUser("kofi", "laptop")
		group := laptop.createGroup("ama")
		stolen := laptop.copySecrets()
		laptop.closeDevice()

		transfer, cursor := stolen.Keyring.BeginTransfer(), &storepb.TransferredGroup{Sequence: 2}
		if hasTrigger {
			cursor = &storepb.TransferredGroup{Sequence: 1 << 30, IsRemoved: true}
		}
		encoded, _ := cursor.MarshalVT()
		transfer.AddGroupID(group[:], encoded)
		phone := c.createApplication("kofi", "phone")
		harness.RequireSuccess(t, "link", phone.startDevice(func(ctx context.Context, config device.Config) (*device.Device, error) {
			link, err := device.BeginLink(ctx, config)
			harness.RequireSuccess(t, "BeginLink", err)
			stolen.approveLink(transfer)
			return link.Wait(ctx)
		}))
		_, err := phone.Revoke(phone.createContext(), laptop.id)
		harness.RequireSuccess(t, "revoke", err)
		harness.ExpectSuccess(t, "wait for done", c.waitUntilDone(laptop, 65*time.Second))
		ama.sendMessage(group, "after the revocation")
		harness.ExpectSuccess(t, "receive", phone.waitForMessage(group, "after the revocation"))
	})
}
