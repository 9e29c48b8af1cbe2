//go:build faulttest

package operator

import (
	"context"
	"fmt"
	"path/filepath"
	"strings"
	"testing"

	"korvel.example/korvel/device"
	"korvel.example/korvel/faulttest/internal/harness"
)

// The name has passed to another person, whose quota the operator raises (S12).
func TestFaultQuotaSelectsTheFormerHolderOfAName(t *testing.T) {
	runWithControl(t, func(t *testing.T, hasFormerHolder bool) {
		c := startCluster(t, clusterOptions{})
		c.stopAllNodes()
		for _, id := range c.listNodes() {
			c.replaceConfigText(id, `\[sign_in\]`, "[sign_in]\nuser_claim = 'email'")
		}
		c.startNodes(c.listNodes()...)
		c.waitUntilHealthy()
		enrolSubject := func(subject string) string {
			a := c.installApplication("kofi", filepath.Base(subject))
			a.config.SignIn = func(_ context.Context, nonce string) (string, error) {
				return c.provider.SignToken(subject, nonce), nil
			}
			harness.RequireSuccess(t, "enrol", a.startDevice(device.Enrol))
			return a.User()
		}
		if hasFormerHolder {
			enrolSubject("kofi/former")
		}
		current := enrolSubject("kofi/current")
		output, err := c.runOperator("quota", "kofi", "--memberships-per-day", "5000000")
		if hasFormerHolder && (err == nil || !strings.Contains(fmt.Sprint(output, err), current)) {
			t.Fatalf("quota returned %q and %v, expected a refusal that names %s", output, err, current)
		}
		c.requireOperator("quota", current, "--memberships-per-day", "5000000")
		if first := c.requireOperator("quota", "kofi#1"); strings.Contains(first, "5000000") == hasFormerHolder {
			t.Errorf("the first holder has the quotas %q after those of %s were raised", first, current)
		}
	})
}
