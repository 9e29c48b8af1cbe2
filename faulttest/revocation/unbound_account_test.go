//go:build faulttest

package revocation

import (
	"testing"

	"korvel.example/korvel/device"
)

// After binding_version is raised, a token with the account's name must not be enough to recover it (S11).
func TestFaultNewHolderOfANameRecoversAnUnboundAccount(t *testing.T) {
	runWithControl(t, func(t *testing.T, isVersionRaised bool) {
		c := startCluster(t, "")
		c.addSignInSetting("user_claim = 'email'")
		c.enrolUser("ama@example.com", "phone").closeDevice()
		if isVersionRaised {
			c.addSignInSetting("binding_version = 2")
		}
		newHolder := c.createApplication("ama@example.com", "desktop")
		newHolder.setSubject("ama@example.com/new-holder")
		if newHolder.startDevice(device.Recover) == nil && newHolder.User() == "ama@example.com" {
			t.Error("the new holder of the name has recovered the account")
		}
	})
}
