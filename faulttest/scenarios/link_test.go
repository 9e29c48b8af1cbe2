//go:build faulttest

package scenarios

import (
	"context"
	"strings"
	"testing"
	"time"

	"korvel.example/korvel/device"
	"korvel.example/korvel/faulttest/internal/harness"
	"korvel.example/korvel/mls"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
	"korvel.example/korvel/virtualclient"
)

// addLinkingDevice adds the account's linking device to the inner group, which needs neither a sign-in nor the
// link code. With isForked, the Welcome and the credential are those of another inner group.
func (s *stolenDevice) addLinkingDevice(isForked bool) {
	s.t.Helper()
	change := virtualclient.InnerChange{Transfer: s.Keyring.BeginTransfer()}
	response := s.sendRequest(&korvelv1.Request{Body: &korvelv1.Request_ListDevices{ListDevices: &korvelv1.ListDevicesRequest{}}})
	for _, listed := range response.GetDevices().GetDevices() {
		if listed.State == korvelv1.Device_LINKING {
			change.Add, _ = mls.ParseKeyPackage(listed.KeyPackage)
		}
	}
	committed, err := s.Inner.Commit(change)
	harness.RequireSuccess(s.t, "commit the Add", err)
	welcomed := committed
	if isForked {
		creation, err := virtualclient.CreateInnerGroup(generateSecret()[:korvelv1.GroupIDBytes], s.DeviceKey)
		harness.RequireSuccess(s.t, "create another inner group", err)
		welcomed, err = creation.Inner.Commit(change)
		harness.RequireSuccess(s.t, "commit the Add in the other inner group", err)
	}
	s.sendRequest(&korvelv1.Request{Body: &korvelv1.Request_InnerCommit{InnerCommit: &korvelv1.InnerCommitRequest{
		Commit: committed.Commit.Marshal(), GroupInfo: committed.GroupInfo.Marshal(), Welcome: (&mls.Message{Welcome: welcomed.Welcome}).Marshal(),
		Credential: &korvelv1.CredentialRequest{EpochId: welcomed.Epoch.ID(), SigningKey: welcomed.Epoch.SigningPublicKey()},
	}}})
}

// S2, B5, B2: a device that the stolen one welcomes into another inner group can never refresh or resync.
func TestFaultForkedLinkWelcomeBlocksRefresh(t *testing.T) {
	for name, isForked := range map[string]bool{"fault": true, "control": false} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, clusterOptions{})
			laptop, ama := c.enrolUser("kofi", "laptop"), c.enrolUser("ama", "desktop")
			group := laptop.createGroup("ama")
			stolen := laptop.stealDevice()
			phone := c.installApplication("kofi", "phone")
			err := phone.startDevice(func(ctx context.Context, config device.Config) (*device.Device, error) {
				link, err := device.BeginLink(ctx, config)
				harness.RequireSuccess(t, "BeginLink", err)
				stolen.addLinkingDevice(isForked)
				return link.Wait(ctx)
			})
			if err != nil && isForked {
				t.Logf("Link.Wait refused the Welcome: %v", err)
				return
			}
			harness.RequireSuccess(t, "Link.Wait", err)
			phone.sendMessages(group, "the phone works")
			phone.closeDevice()

			harness.ExpectSuccess(t, "revoke", c.runDeviceWithin(65*time.Second, "kofi-phone", "revoke", "laptop"))
			c.logRevocationStatus("kofi", "laptop")
			harness.ExpectSuccess(t, "send", c.runDeviceWithin(10*time.Second, "kofi-phone", "send", group.String(), "after the revocation"))
			output, _ := c.runAdmin("devices", "kofi")
			t.Logf("devices: %s; ama received %q", strings.Join(strings.Fields(output), " "), ama.listMessages(group))
		})
	}
}
