//go:build faulttest

package connectors

import (
	"testing"

	"korvel.example/korvel/device"
)

// S13. The provider keeps the level of a browser's session, and renews auth_time for the password alone. In the control,
// it is set up as docs/identity.md says.
func TestFaultEarlierSecondFactorCounts(t *testing.T) {
	runWithControl(t, func(t *testing.T, keepsLevel bool) {
		c := startCluster(t, clusterOptions{signInKeys: "required_acr = ['mfa']"})
		kofi := c.createPerson("1", "kofi")
		kofi.claims["acr"] = "mfa"
		c.enrolPerson(kofi, "laptop")
		if !keepsLevel { // The thief has the laptop's cookie and the password.
			kofi.claims["acr"] = "password"
		}
		if c.installApplication(kofi, "thief").startDevice(device.Recover) == nil {
			t.Error("a cookie and the password have recovered the account")
		}
	})
}
