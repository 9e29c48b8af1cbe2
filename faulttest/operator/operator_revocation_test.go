//go:build faulttest

package operator

import (
	"context"
	"errors"
	"testing"

	"korvel.example/korvel/device"
	"korvel.example/korvel/faulttest/internal/harness"
)

// Two organizations have a user with one name and a laptop. The operator means the second, whose ID has a number. The
// command must refuse the name, as it does in the control, where the first user's ID differs in letter case.
func TestFaultOperatorRevokesANamesakeInAnotherOrganization(t *testing.T) {
	runWithControl(t, func(t *testing.T, isNameAnID bool) {
		c := startCluster(t, clusterOptions{shardCount: 1})
		c.stopAllNodes()
		for _, id := range c.listNodes() {
			c.replaceConfigText(id, `\[sign_in\]`, "[sign_in]\nuser_claim = 'email'\norganization_claim = 'org'")
		}
		c.startNodes(c.listNodes()...)
		c.waitUntilHealthy()
		enrolLaptop := func(organization, name string) *application {
			a := c.installApplication(name, organization)
			a.config.SignIn = func(_ context.Context, nonce string) (string, error) {
				return c.provider.SignClaims(map[string]any{"sub": organization, "email": name, "org": organization, "nonce": nonce}), nil
			}
			harness.RequireSuccess(t, "enrol", a.startDevice(func(ctx context.Context, config device.Config) (*device.Device, error) {
				config.Name = "laptop"
				return device.Enrol(ctx, config)
			}))
			return a
		}
		first, second := enrolLaptop("home", "kofi"), enrolLaptop("acme", "kofi")
		name := map[bool]string{true: "kofi", false: "Kofi"}[isNameAnID]
		output, err := c.runCommand("admin", "revoke", name, "laptop", "--operator-config", c.buildPath("config/operator/operator.toml"))
		t.Logf("the IDs are %q and %q; the command returned %v and printed:\n%s", first.User(), second.User(), err, output)
		if _, err := first.ListDevices(first.createContext()); errors.Is(err, device.ErrRevoked) {
			t.Errorf("an ambiguous name has revoked the laptop of the organization home")
		}
	})
}
