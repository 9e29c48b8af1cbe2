//go:build faulttest

package scenarios

import (
	"testing"
	"time"

	"korvel.example/korvel/device"
	"korvel.example/korvel/faulttest/internal/harness"
	"korvel.example/korvel/mls"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
	"korvel.example/korvel/virtualclient"
)

// deletionDelay exceeds the 6 s after which a deleted secret must have left the store's files.
const deletionDelay = 8 * time.Second

func (s *stolenDevice) fetchRecords(group device.GroupID, afterSequence uint64) []*korvelv1.Record {
	request := &korvelv1.FetchRequest{AfterSequence: afterSequence, MaxBytes: 1 << 20}
	return s.sendRequest(&korvelv1.Request{GroupId: group[:], Body: &korvelv1.Request_Fetch{Fetch: request}}).GetFetch().GetRecords()
}

// rebuildKeyring returns the store's keyring, with the secrets of each transfer in the account's log that the
// store's inner group opens.
func (s *stolenDevice) rebuildKeyring() *virtualclient.Keyring {
	keyring := virtualclient.NewKeyring(s.Config)
	response := s.sendRequest(&korvelv1.Request{Body: &korvelv1.Request_SyncAccount{SyncAccount: &korvelv1.SyncAccountRequest{}}})
	for _, record := range response.GetAccount().GetRecords() {
		if record.Kind == korvelv1.AccountRecord_KEY_PACKAGE_UPLOAD {
			_ = keyring.ProcessKeyPackageUpload(record.Body)
		} else if transfer, err := s.Inner.OpenTransfer(record.Body); err == nil {
			keyring.ApplyTransfer(transfer)
		}
	}
	keyring.ApplyTransfer(s.Keyring.BeginTransfer())
	return keyring
}

// replayGroup joins group again from the user's Welcome or creation and returns the messages that decrypt.
func (s *stolenDevice) replayGroup(keyring *virtualclient.Keyring, group device.GroupID) []string {
	request := &korvelv1.Request{GroupId: group[:], Body: &korvelv1.Request_GetJoin{GetJoin: &korvelv1.GetJoinRequest{}}}
	join := s.sendRequest(request).GetJoin()
	joined, err := s.followJoin(keyring, join)
	if err != nil {
		s.t.Logf("the store does not open the %s: %v", join.GetKind(), err)
		return nil
	}
	return decryptRecords(keyring, joined.Group, s.fetchRecords(group, join.Sequence))
}

func (s *stolenDevice) followJoin(keyring *virtualclient.Keyring, join *korvelv1.GetJoinResponse) (*virtualclient.Joined, error) {
	if join.GetKind() == korvelv1.GetJoinResponse_CREATION {
		info, err := mls.ParseGroupInfo(join.GroupInfo)
		harness.RequireSuccess(s.t, "parse the GroupInfo", err)
		tree, err := mls.ParseTree(s.Config, &info.Context, join.Tree)
		harness.RequireSuccess(s.t, "parse the tree", err)
		public, err := mls.NewPublicGroup(s.Config, info, tree)
		harness.RequireSuccess(s.t, "verify the GroupInfo", err)
		return keyring.JoinCreatedGroup(public)
	}
	message, err := mls.ParseMessage(join.GetMessage())
	harness.RequireSuccess(s.t, "parse the Welcome", err)
	welcome, err := keyring.OpenWelcome(message.Welcome)
	if err != nil {
		return nil, err
	}
	tree, err := mls.ParseTree(s.Config, &welcome.GroupInfo.Context, join.Tree)
	harness.RequireSuccess(s.t, "parse the tree", err)
	return welcome.Join(tree)
}

func decryptRecords(keyring *virtualclient.Keyring, state *mls.Group, records []*korvelv1.Record) (texts []string) {
	for _, record := range records {
		message, err := mls.ParseMessage(record.Body)
		if err != nil {
			continue
		}
		if _, decrypted, err := state.Decrypt(message); err == nil {
			texts = append(texts, string(decrypted.Plaintext))
		} else if processed, err := keyring.ProcessCommit(state, message, nil); err == nil {
			state = processed.Group
		}
	}
	return texts
}

// S10: once a sibling has resynced, each sibling's store opens a transfer in the account's log, which holds the
// KeyPackage seeds and operation secrets that the store has deleted since.
func TestFaultResyncTransferRecoversDeletedMessageKeys(t *testing.T) {
	for name, restoresBackup := range map[string]bool{"fault": true, "control": false} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, clusterOptions{})
			laptop, ama := c.enrolUser("kofi", "laptop"), c.enrolUser("ama", "desktop")
			laptop.linkDevice("old").closeDevice()
			laptop.linkDevice("phone").closeDevice()
			backup := harness.ReadFile(t, c.buildPath("kofi-phone.db"))
			c.requireDevice(c.korvel, "kofi-phone", "revoke", "old")
			if restoresBackup {
				harness.WriteFile(t, c.buildPath("kofi-phone.db"), backup)
			}
			c.requireDevice(c.korvel, "kofi-phone", "create")
			time.Sleep(2 * time.Second)

			groups := []device.GroupID{ama.createGroup("kofi"), laptop.createGroup("ama")}
			for _, group := range groups {
				ama.expectEvent(group, device.EventJoined)
				texts := generateTexts("secret", 5, 0)
				for _, text := range texts {
					ama.sendMessages(group, text)
					laptop.updateLeaf(group)
					ama.updateLeaf(group)
				}
				laptop.expectMessages(group, texts...)
			}
			time.Sleep(deletionDelay)

			stolen := laptop.stealDevice()
			keyring := stolen.rebuildKeyring()
			for _, group := range groups {
				if texts := stolen.replayGroup(keyring, group); len(texts) > 0 {
					t.Errorf("the laptop's store, at epoch %d, decrypts messages that it has read and acknowledged: %q",
						stolen.Groups[group].Group.Epoch(), texts)
				}
			}
		})
	}
}

// S10: korvel device send exits with the key of its acknowledged message in the store.
func TestFaultSendLeavesMessageKeyInStore(t *testing.T) {
	for name, syncsAfterSend := range map[string]bool{"fault": false, "control": true} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, clusterOptions{})
			laptop := c.enrolUser("kofi", "laptop")
			c.enrolUser("ama", "desktop")
			var groups []device.GroupID
			for range 40 {
				groups = append(groups, laptop.createGroup("ama"))
			}
			laptop.closeDevice()
			exposedCount := 0
			for _, group := range groups {
				c.requireDevice(c.korvel, "kofi-laptop", "send", group.String(), "secret")
				if syncsAfterSend {
					c.requireDevice(c.korvel, "kofi-laptop", "sync")
				}
				stolen := laptop.readStoredDevice()
				exposedCount += len(decryptRecords(stolen.Keyring, stolen.Groups[group].Group, stolen.fetchRecords(group, 0)))
				stolen.session.Close()
			}
			if exposedCount > 0 {
				t.Errorf("the closed store decrypts its own sent message after %d of %d sends", exposedCount, len(groups))
			}
		})
	}
}

// S10: a device whose connections each last under 30 s never deletes a derivation epoch or its last-resort seed.
func TestFaultShortConnectionsNeverDeleteDerivationEpochs(t *testing.T) {
	for name, staysConnected := range map[string]bool{"fault": false, "control": true} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, clusterOptions{})
			phone, ama := c.installApplication("kofi", "phone"), c.enrolUser("ama", "desktop")
			phone.config.KeyPackageCount = -1
			harness.RequireSuccess(t, "enrol", phone.startDevice(device.Enrol))
			group := ama.createGroup("kofi")
			phone.expectMessages(group, ama.sendMessages(group, "secret")...)
			phone.linkDevice("old").closeDevice()
			phone.closeDevice()
			// Once this is done, no leaf, KeyPackage or unread record refers to an earlier derivation epoch.
			c.requireDevice(c.korvel, "kofi-phone", "revoke", "old")

			if staysConnected {
				phone.openDevice()
				time.Sleep(70 * time.Second)
				phone.closeDevice()
			}
			for index := 0; !staysConnected && index < 4; index++ {
				phone.openDevice()
				time.Sleep(20 * time.Second)
				phone.closeDevice()
				c.requireDevice(c.korvel, "kofi-phone", "sync")
			}

			stolen := phone.readStoredDevice()
			if texts := stolen.replayGroup(stolen.Keyring, group); len(texts) > 0 {
				t.Errorf("the store has %d derivation epochs, expected 1, and decrypts %q", len(stolen.Keyring.Epochs()), texts)
			}
		})
	}
}
