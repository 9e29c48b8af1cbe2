//go:build faulttest

package scenarios

import (
	"context"
	"math"
	"os"
	"testing"
	"time"

	"korvel.example/korvel/device"
	"korvel.example/korvel/faulttest/internal/harness"
	"korvel.example/korvel/internal/engine/storepb"
	"korvel.example/korvel/mls"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
	"korvel.example/korvel/virtualclient"
)

// S2, B2, B5: a stolen approver forges one field of a group's transferred state. The control forges none.
func TestFaultForgedTransferFieldsOutliveRevocation(t *testing.T) {
	for name, forgeCursor := range map[string]func(*storepb.TransferredGroup){
		"control":                  func(*storepb.TransferredGroup) {},
		"removed":                  func(g *storepb.TransferredGroup) { g.IsRemoved = true },
		"zero_sequence":            func(g *storepb.TransferredGroup) { g.Sequence = 0 },
		"skipped_commit":           func(g *storepb.TransferredGroup) { g.Sequence++ },
		"unconfirmed_epoch":        func(g *storepb.TransferredGroup) { g.UnconfirmedEpoch = math.MaxInt64 },
		"unrepaired_epoch":         func(g *storepb.TransferredGroup) { g.UnrepairedEpoch = math.MaxInt64 },
		"proposals":                func(g *storepb.TransferredGroup) { g.Proposals = [][]byte{[]byte("text")} },
		"seen_removals":            func(g *storepb.TransferredGroup) { g.SeenRemovals = map[string]uint64{"ama": 1 << 30} },
		"removal_before_a_restore": func(g *storepb.TransferredGroup) { g.SeenRemovals = map[string]uint64{"ama": 2} },
	} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, clusterOptions{})
			laptop, ama := c.enrolUser("kofi", "laptop"), c.enrolUser("ama", "desktop")
			group := ama.createGroup("kofi")
			laptop.expectEvent(group, device.EventJoined)
			if name == "removal_before_a_restore" {
				c.backUpData()
				c.restoreData()
				harness.RequireSuccess(t, "delete the backup", os.RemoveAll(c.buildPath("backup")))
				ama.sendMessages(group, "rebuilt")
				laptop.expectMessages(group, "rebuilt")
			}
			s := laptop.stealDevice()
			if name == "skipped_commit" {
				ama.updateLeaf(group)
			}
			ama.sendMessages(group, "hello")
			ama.closeDevice()
			cursor, change := &storepb.TransferredGroup{Sequence: s.Groups[group].Sequence}, virtualclient.InnerChange{Transfer: s.Keyring.BeginTransfer()}
			forgeCursor(cursor)
			if encoded, _ := cursor.MarshalVT(); cursor.IsRemoved {
				change.Transfer.AddGroupID(group[:], encoded)
			} else {
				change.Transfer.AddGroup(s.Groups[group].Group, encoded)
			}
			phone := c.installApplication("kofi", "phone")
			err := phone.startDevice(func(ctx context.Context, config device.Config) (*device.Device, error) {
				link, err := device.BeginLink(ctx, config)
				harness.RequireSuccess(t, "BeginLink", err)
				for _, listed := range s.sendRequest(&korvelv1.Request{Body: &korvelv1.Request_ListDevices{ListDevices: &korvelv1.ListDevicesRequest{}}}).GetDevices().GetDevices() {
					if listed.State == korvelv1.Device_LINKING {
						change.Add, _ = mls.ParseKeyPackage(listed.KeyPackage)
					}
				}
				committed, err := s.Inner.Commit(change)
				harness.RequireSuccess(t, "commit the Add", err)
				s.sendRequest(&korvelv1.Request{Body: &korvelv1.Request_InnerCommit{InnerCommit: &korvelv1.InnerCommitRequest{
					Commit: committed.Commit.Marshal(), GroupInfo: committed.GroupInfo.Marshal(), Welcome: (&mls.Message{Welcome: committed.Welcome}).Marshal(),
					Credential: &korvelv1.CredentialRequest{EpochId: committed.Epoch.ID(), SigningKey: committed.Epoch.SigningPublicKey()},
				}}})
				return link.Wait(ctx)
			})
			if err != nil {
				t.Logf("Link.Wait: %v", err)
			} else {
				phone.closeDevice()
			}
			harness.ExpectSuccess(t, "revoke", c.runDeviceWithin(65*time.Second, "kofi-phone", "revoke", "laptop"))
			c.logRevocationStatus("kofi", "laptop")
			if cursor.SeenRemovals != nil || name == "control" { // Only a restore makes a device repeat its seen removals.
				c.backUpData()
				c.restoreData()
			}
			ama.openDevice()
			harness.ExpectSuccess(t, "send", c.runDeviceWithin(70*time.Second, "kofi-phone", "send", group.String(), "after the revocation"))
			ama.expectMessages(group, "after the revocation")
		})
	}
}
