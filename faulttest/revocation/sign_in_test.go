//go:build faulttest

package revocation

import (
	"bytes"
	"context"
	"testing"

	"korvel.example/korvel/device"
	"korvel.example/korvel/faulttest/internal/harness"
)

// addSignInSetting restarts the cluster with line in the table [sign_in].
func (c *cluster) addSignInSetting(line string) {
	for index := range nodeCount {
		path := c.buildPath("config/node-%d/node.toml", index+1)
		harness.WriteFile(c.t, path, bytes.Replace(harness.ReadFile(c.t, path), []byte("[sign_in]\n"), []byte("[sign_in]\n"+line+"\n"), 1))
		c.killNode(index)
		c.startNode(index)
	}
	c.waitUntilHealthy()
}

func (a *application) setSubject(subject string) {
	a.config.SignIn = func(_ context.Context, nonce string) (string, error) {
		return a.cluster.provider.SignToken(subject, nonce), nil
	}
}

// TestFaultReturnedNameCannotRevokeAfterProviderChange covers S11 and docs/identity.md, "Changing the provider".
func TestFaultReturnedNameCannotRevokeAfterProviderChange(t *testing.T) {
	runWithControl(t, func(t *testing.T, wasNameReassigned bool) {
		c := startCluster(t, "")
		c.addSignInSetting("user_claim = 'email'")
		phone := c.enrolUser("ama@example.com", "phone")
		if wasNameReassigned {
			contractor := c.createApplication("ama@example.com", "desktop")
			contractor.setSubject("ama@example.com/contractor")
			harness.RequireSuccess(t, "enrol the name's second holder", contractor.startDevice(device.Enrol))
		}
		laptop := phone.linkDevice("laptop") // This sign-in shows that the name has returned.
		phone.closeDevice()
		c.addSignInSetting("binding_version = 2")
		phone.setSubject("ama@example.com/new-provider")
		phone.openDevice()
		_, err := phone.Revoke(phone.createContext(), laptop.id)
		harness.ExpectSuccess(t, "revoke", err)
	})
}
