//go:build faulttest

package scenarios

import (
	"context"
	"crypto/rand"
	"fmt"
	"strings"
	"syscall"
	"testing"
	"time"

	"korvel.example/korvel/credential"
	"korvel.example/korvel/device"
	"korvel.example/korvel/faulttest/internal/harness"
	"korvel.example/korvel/mls"
	"korvel.example/korvel/mls/wire"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
	"korvel.example/korvel/virtualclient"
)

func generateSecret() []byte {
	secret := make([]byte, 32)
	rand.Read(secret)
	return secret
}

// sendInventedEpoch sends the siblings an unsolicited state transfer with one derivation epoch that no inner
// commit has started. Its credential has credentialEpoch and an invalid signature.
func (s *stolenDevice) sendInventedEpoch(leafCount uint32, credentialEpoch uint64) (epochID []byte) {
	s.t.Helper()
	epochID = generateSecret()
	unsigned := credential.Credential{User: s.User, Epoch: credentialEpoch, EpochID: epochID, SigningKey: generateSecret(), Signature: make([]byte, 64)}
	rootNode := wire.AppendVector(wire.AppendUint32(nil, leafCount-1), generateSecret())
	record := wire.AppendUint64([]byte{1}, 0)
	for _, field := range [][]byte{epochID, rootNode, nil, generateSecret(), generateSecret(), generateSecret()} {
		record = wire.AppendVector(record, field)
	}
	record = wire.AppendVector(wire.AppendVector(wire.AppendUint64(record, uint64(leafCount)), generateSecret()), unsigned.Marshal())
	record = wire.AppendVector(wire.AppendUint32(record, mls.NoLeaf), nil)
	keyring := virtualclient.NewKeyring(nil)
	harness.RequireSuccess(s.t, "load the invented epoch", keyring.Load(record))
	sealed, err := s.Inner.SealTransfer(keyring.BeginTransfer())
	harness.RequireSuccess(s.t, "seal the transfer", err)
	s.sendRequest(&korvelv1.Request{Body: &korvelv1.Request_InnerMessage{InnerMessage: &korvelv1.InnerMessageRequest{Message: sealed}}})
	return epochID
}

// sendUploads publishes each KeyPackageUpload together with one valid KeyPackage.
func (s *stolenDevice) sendUploads(uploads ...[]byte) {
	s.t.Helper()
	epochID := s.Keyring.Current().ID()
	reservation := &korvelv1.ReserveGenerationsRequest{EpochId: epochID, OperationType: uint32(virtualclient.OperationKeyPackage), Count: 1}
	reserved := s.sendRequest(&korvelv1.Request{Body: &korvelv1.Request_ReserveGenerations{ReserveGenerations: reservation}})
	generation := virtualclient.Generation{EpochID: epochID, Number: reserved.GetGenerationRange().GetFirst()}
	batch, err := s.Keyring.CreateKeyPackages(generation, virtualclient.KeyPackageOptions{Count: len(uploads)})
	harness.RequireSuccess(s.t, "create KeyPackages", err)
	for index, upload := range uploads {
		request := &korvelv1.UploadKeyPackagesRequest{Upload: upload, KeyPackages: [][]byte{batch.KeyPackages[index].Marshal()}}
		s.sendRequest(&korvelv1.Request{Body: &korvelv1.Request_UploadKeyPackages{UploadKeyPackages: request}})
	}
}

// advanceInventedRatchets makes the siblings advance ratchetCount ratchets of an invented epoch to generation.
func (s *stolenDevice) advanceInventedRatchets(ratchetCount int, generation uint32, credentialEpoch uint64) {
	s.t.Helper()
	epochID := s.sendInventedEpoch(1024, credentialEpoch)
	var uploads [][]byte
	for innerLeaf := range uint32(ratchetCount) {
		uploads = append(uploads, encodeEmptyUpload(epochID, innerLeaf, generation))
	}
	s.sendUploads(uploads...)
}

// runDeviceWithin runs korvel device, kills it after timeout, and logs its duration and peak memory.
func (c *cluster) runDeviceWithin(timeout time.Duration, storeName string, arguments ...string) error {
	ctx, cancel := context.WithTimeout(context.Background(), timeout+2*time.Second)
	defer cancel()
	korvel, start := c.korvel, time.Now()
	korvel.environment = []string{"GOMEMLIMIT=4GiB"}
	command := korvel.buildCommand(ctx, c.buildDeviceArguments(storeName, append([]string{"--timeout", timeout.String()}, arguments...)...)...)
	output, err := command.CombinedOutput()
	c.t.Logf("%s: korvel device %v: %.1f s, peak RSS %d MiB, %v", storeName, arguments, time.Since(start).Seconds(),
		command.ProcessState.SysUsage().(*syscall.Rusage).Maxrss>>10, command.ProcessState)
	if err != nil {
		return fmt.Errorf("%w: %.200s", err, output)
	}
	return nil
}

func (c *cluster) logRevocationStatus(user, name string) {
	output, err := c.runAdmin("status", user, name)
	c.t.Logf("korvel admin status: %s (error: %v)", strings.Join(strings.Fields(output), " "), err)
}

// S2, B5: 450 small uploads by the stolen device make every sibling panic on each start. The fault subtest
// needs about 6 GiB of memory.
func TestFaultUploadsCrashSiblingsBeforeRevocation(t *testing.T) {
	for name, generation := range map[string]uint32{"fault": virtualclient.MaxGenerations - 1, "control": 0} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, clusterOptions{})
			phone := c.enrolUser("kofi", "phone")
			c.enrolUser("ama", "desktop").closeDevice()
			laptop := phone.linkDevice("laptop")
			phone.createGroup("ama")
			phone.closeDevice()
			start := time.Now()
			laptop.stealDevice().advanceInventedRatchets(450, generation, 1)
			t.Logf("the stolen device needed %s", time.Since(start))

			// The administrator's command records the revocation and then times out, since no sibling is online.
			_, _ = c.runAdmin("revoke", "--timeout", "3s", "kofi", "laptop")
			for attempt := range 2 {
				harness.ExpectSuccess(t, fmt.Sprint("start ", attempt+1, " of the phone"), c.runDeviceWithin(90*time.Second, "kofi-phone", "sync"))
			}
			c.logRevocationStatus("kofi", "laptop")
		})
	}
}

// B2, C2: after the revocation is done, the stolen device's invented epoch stays and no device can be linked.
func TestFaultInventedEpochBlocksLinkingAfterRevocation(t *testing.T) {
	for name, credentialEpoch := range map[string]uint64{"fault": 1 << 62, "control": 1} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, clusterOptions{})
			phone := c.enrolUser("kofi", "phone")
			laptop := phone.linkDevice("laptop")
			phone.createGroup()
			phone.closeDevice()
			laptop.stealDevice().advanceInventedRatchets(12, virtualclient.MaxGenerations-1, credentialEpoch)
			harness.RequireSuccess(t, "revoke", c.runDeviceWithin(time.Minute, "kofi-phone", "revoke", "laptop"))
			c.logRevocationStatus("kofi", "laptop")

			// The deletion of unused derivation epochs runs every 30 to 60 s.
			phone.openDevice()
			time.Sleep(65 * time.Second)
			harness.ExpectSuccess(t, "link a replacement", c.installApplication("kofi", "replacement").startDevice(phone.approveNewDevice))
		})
	}
}

// S3, B9: an upload that names the phone's generation makes the phone's messages unreadable for the tablet.
func TestFaultUploadConsumesGenerationOfSibling(t *testing.T) {
	for name, namesPhoneLeaf := range map[string]bool{"fault": true, "control": false} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, clusterOptions{})
			phone, ama := c.enrolUser("kofi", "phone"), c.enrolUser("ama", "desktop")
			tablet, laptop := phone.linkDevice("tablet"), phone.linkDevice("laptop")
			harness.RequireSuccess(t, "sync", tablet.Sync(tablet.createContext()))
			tablet.closeDevice()
			group := phone.createGroup("ama")
			phone.sendMessages(group, "from the phone")
			ama.expectEvent(group, device.EventJoined)
			ama.sendMessages(group, "from ama")

			stolen := laptop.stealDevice()
			epoch := stolen.Keyring.Current()
			innerLeaf, firstGeneration := uint32(epoch.OwnIndex()), uint32(100)
			if namesPhoneLeaf {
				innerLeaf, firstGeneration = 0, 0
			}
			var uploads [][]byte
			for offset := range uint32(4) {
				uploads = append(uploads, encodeEmptyUpload(epoch.ID(), innerLeaf, firstGeneration+offset))
			}
			stolen.sendUploads(uploads...)
			harness.RequireSuccess(t, "revoke", phone.revokeDevice(laptop.ID()))
			phone.sendMessages(group, "after the revocation")

			output := c.requireDevice(c.korvel, "kofi-tablet", "receive")
			for _, text := range []string{"from the phone", "from ama", "after the revocation"} {
				if !strings.Contains(output, text) {
					t.Errorf("the tablet did not receive %q", text)
				}
			}
			t.Log(output)
		})
	}
}
