//go:build faulttest

package operator

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"korvel.example/korvel/device"
	"korvel.example/korvel/faulttest/internal/harness"
)

// retireNodes follows docs/operations.md, and lists only the remaining data nodes in each seed_members.
func (c *cluster) retireNodes(retiredIDs, remainingIDs []int) {
	c.t.Helper()
	for _, id := range retiredIDs {
		harness.RequireSuccess(c.t, "drain", retryCall(callTimeout, func() error {
			_, err := c.runOperator("membership", "drain", fmt.Sprint(id))
			return err
		}))
		c.signalNodes(syscall.SIGTERM, id)
		harness.RequireSuccess(c.t, "remove", retryCall(callTimeout, func() error {
			_, err := c.runOperator("membership", "remove", fmt.Sprint(id))
			return err
		}))
	}
	for _, id := range c.listNodes() {
		text, _, _ := strings.Cut(string(harness.ReadFile(c.t, c.getConfigPath(id))), "[[cluster.seed_members]]")
		for _, seed := range remainingIDs {
			text += fmt.Sprintf("\n[[cluster.seed_members]]\nid = %d\naddress = %q\n", seed, c.computePeerAddress(seed))
		}
		harness.WriteFile(c.t, c.getConfigPath(id), text)
	}
	c.waitUntilHealthy()
}

// startTrialRestore restores a new backup on the machine of node id alone, with empty directories and no other seed.
func (c *cluster) startTrialRestore(id int) {
	c.t.Helper()
	c.isClone = true
	c.loadBesideProduction(id)
	c.isClone = false
	c.requireCommand("recover", "--clone", "--config", c.getConfigPath(id))
}

func (c *cluster) loadBesideProduction(id int) {
	c.t.Helper()
	backupDirectory := c.createBackup("trial-backup")
	c.replaceConfigText(id, `(?s)\[\[cluster.initial_members.*`,
		fmt.Sprintf("replication_factor = 1\ninitial_members = [{ id = %d, address = %q }]\n", id, c.computePeerAddress(id)))
	c.site = "trial"
	c.restoreNodes(backupDirectory, id)
	c.site = "primary"
}

// waitForClusterID returns the ID in the stored topology of node id.
func (c *cluster) waitForClusterID(id int) (clusterID uint64) {
	c.t.Helper()
	harness.RequireSuccess(c.t, "read topology.json", retryCall(callTimeout, func() error {
		data, err := os.ReadFile(filepath.Join(c.getDataDirectory(id), "topology.json"))
		if err == nil {
			_, value, _ := strings.Cut(string(data), `"cluster_id":`)
			_, err = fmt.Sscanf(value, "%d", &clusterID)
		}
		return err
	}))
	return clusterID
}

// Node 1 is drained and removed, and its machine hosts a trial restore. The disk of node 2 is then replaced (O4, O1).
// In the control, the trial runs on a machine that was never a member.
func TestFaultEmptyNodeJoinsATrialRestore(t *testing.T) {
	runWithControl(t, func(t *testing.T, usesRetiredMachine bool) {
		c := startCluster(t, clusterOptions{})
		trial := c.addNode()
		c.startNodes(c.addNode())
		if usesRetiredMachine {
			trial = 1
		}
		c.retireNodes([]int{1}, []int{2, 3, 5})
		ama := c.installApplication("ama", "phone")
		ama.transport.Addresses = []string{c.addresses[2], c.addresses[4]}
		harness.RequireSuccess(t, "enrol", ama.startDevice(device.Enrol))
		group := ama.createGroup()
		c.startTrialRestore(trial)
		ama.sendMessages(group, "during the trial")

		c.signalNodes(syscall.SIGTERM, 2)
		harness.RequireSuccess(t, "empty a data directory", os.RemoveAll(c.getDataDirectory(2)))
		c.startNodes(2)
		if actual, expected := c.waitForClusterID(2), c.waitForClusterID(3); actual != expected {
			t.Fatalf("node 2 has joined cluster %x, expected %x", actual, expected)
		}
		c.waitUntilHealthy()
		_, err := ama.Send(ama.createContext(), group, []byte("after the replacement"))
		if files, _ := filepath.Glob(c.buildPath("primary/data-*/superseded.json")); len(files) > 0 || err != nil {
			t.Fatalf("%d production nodes have superseded.json, expected 0; Send returned %v", len(files), err)
		}
		if status := c.requireOperator("membership", "status"); !strings.Contains(status, c.computePeerAddress(3)) {
			t.Errorf("membership status omits node 3:\n%s", status)
		}
	})
}

// Nodes 1 and 2 are retired, and the machine of node 1 hosts a trial restore. A gateway restarts after a revocation (P6, B3).
func TestFaultRestartedGatewayJoinsATrialRestore(t *testing.T) {
	runWithControl(t, func(t *testing.T, usesRetiredMachine bool) {
		c := startCluster(t, clusterOptions{})
		s := c.prepareTheft("kofi")
		trial := c.addNode()
		c.startNodes(c.addNode(), c.addNode())
		gateway := c.addNode("--gateway-only")
		c.startNodes(gateway)
		if usesRetiredMachine {
			trial = 1
		}
		c.retireNodes([]int{1, 2}, []int{3, 5, 6})
		for _, a := range []*application{s.phone, s.laptop, s.colleague} {
			a.closeDevice()
			a.transport.Addresses = c.addresses[gateway-1:]
		}
		c.startTrialRestore(trial)
		s.phone.openDevice()
		s.revokeLaptop()

		c.signalNodes(syscall.SIGTERM, gateway)
		c.startNodes(gateway)
		s.laptop.expectLockout(s.colleague.openDevice(), s.group)

		c.signalNodes(syscall.SIGTERM, trial, gateway)
		c.startNodes(gateway)
		s.phone.openDevice().expectMessage(s.group, "sent after the revocation")
		c.requireOperator("membership", "status")
	})
}

// The commands use the configuration of node 4, which has no seed_members and is not in the restored cluster.
func TestFaultCommandsOfALostNodeIgnoreARestore(t *testing.T) {
	c := startCluster(t, clusterOptions{nodeCount: 4})
	backupDirectory := c.createBackup("backup")
	c.stopAllNodes()
	c.setInitialMembers(1, 2, 3)
	c.restoreNodes(backupDirectory, 1, 2, 3)
	c.requireOperator("recover")
}
