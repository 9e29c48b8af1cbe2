//go:build faulttest

package operator

import (
	"encoding/json"
	"syscall"
	"testing"

	"korvel.example/korvel/device"
	"korvel.example/korvel/faulttest/internal/harness"
)

// TestHeldRolesPermitTheDocumentedCommands uses only a gateway for devices and the help desk, and only the operator's
// certificate for the cluster.
func TestHeldRolesPermitTheDocumentedCommands(t *testing.T) {
	c := startCluster(t, clusterOptions{nodeCount: 4, extraConfig: "[storage]\nsegment_age = '1s'"})
	gateway := c.addNode("--gateway-only")
	c.startNodes(gateway)
	c.waitUntilHealthy()
	profile, _ := json.Marshal(map[string]any{
		"addresses": c.addresses[gateway-1:], "ca_file": "config/ca.pem", "issuer_url": c.provider.URL, "client_id": harness.ClientID, "development": true,
	})
	harness.WriteFile(t, c.buildPath("profile.json"), profile)
	devices := commandLine{c, c.binary}
	for _, user := range []string{"ama", "bob", "kofi"} {
		devices.requireDevice(user+"-phone", "enrol", user, "phone")
	}
	harness.RequireSuccess(t, "link", devices.linkDevice("kofi", "laptop", "kofi-phone"))
	group := devices.requireDevice("ama-phone", "create", "kofi")
	since := formatTheftTime()
	devices.requireDevice("kofi-laptop", "add", group, "bob")
	devices.requireDevice("kofi-laptop", "send", group, "first")
	for _, arguments := range [][]string{
		{"users"}, {"devices", "Kofi"}, {"revoke", "kofi", "laptop"}, {"review", "kofi", "laptop"}, {"changes", "kofi", "laptop"},
		{"undo", "kofi", "laptop", "--all", "--since", since}, {"messages", "kofi", "laptop"}, {"audit"}, {"audit", "kofi"}, {"health"}, {"deactivate", "bob", "--yes"},
	} {
		if _, err := c.runAdmin(arguments...); err != nil {
			t.Errorf("korvel admin %v: %.300v", arguments, err)
		}
	}
	tablet := c.installApplication("kofi", "tablet")
	tablet.transport.Addresses = c.addresses[gateway-1:]
	harness.ExpectSuccess(t, "recover", tablet.startDevice(device.Recover))
	runAsOperator := func(arguments ...string) {
		if _, err := c.runCommand(append(arguments, "--config", c.buildPath("config/operator/operator.toml"))...); err != nil {
			t.Errorf("korvel %v: %v", arguments, err)
		}
	}
	runAsOperator("backup", "create", c.buildPath("backup"))
	runAsOperator("quota", "kofi")
	runAsOperator("membership", "drain", "4")
	c.signalNodes(syscall.SIGTERM, 4)
	runAsOperator("membership", "remove", "4")
	c.waitUntilHealthy()
	c.signalNodes(syscall.SIGKILL, 2, 3)
	runAsOperator("recover")
	groupID, _ := device.ParseGroupID(group)
	tablet.sendMessages(groupID, "after the recovery")
	if lines := c.findLogLines(`peer call refused.*`); len(lines) > 0 {
		t.Errorf("the nodes have refused calls: %q", lines)
	}
}
