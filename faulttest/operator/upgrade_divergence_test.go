//go:build faulttest

package operator

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"korvel.example/korvel/device"
	"korvel.example/korvel/faulttest/internal/harness"
)

func (c *cluster) waitForStatusText(text string) {
	c.t.Helper()
	harness.RequireSuccess(c.t, "wait for "+text, retryCall(2*callTimeout, func() error {
		if output, _ := c.runOperator("membership", "status"); !strings.Contains(output, text) {
			return errors.New(output)
		}
		return nil
	}))
}

// startDivergentCluster upgrades a cluster from release 0.1.0 to 0.2.0. The preferred leader of the account shard gets a
// lower ledger position than the other nodes, or else a higher one.
func startDivergentCluster(t *testing.T, isLeaderLower bool) (c *cluster, leader int, group string) {
	c, _, group = startPreviousRelease(t, clusterOptions{shardCount: 1})
	shards := c.listShards()
	leader = shards[slices.IndexFunc(shards, func(s shardStatus) bool { return s.Name == "account-0" })].Targets[0]
	for _, id := range c.listNodes() {
		if (id == leader) == isLeaderLower {
			c.signalNodes(syscall.SIGTERM, id)
			harness.RequireSuccess(t, "empty a data directory", os.RemoveAll(c.getDataDirectory(id)))
			c.startNodes(id)
			c.waitUntilHealthy()
		}
	}
	c.stopAllNodes()
	c.binary = os.Getenv("KORVEL_SECOND_RELEASE_BINARY")
	c.startNodes(excludeElement(c.listNodes(), leader)...)
	harness.RequireSuccess(t, "serve without the preferred leader", retryCall(2*callTimeout, func() error {
		_, err := c.runAdmin("devices", "kofi")
		return err
	}))
	c.startNodes(leader)
	harness.RequireSuccess(t, "wait for the preferred leader", retryCall(2*callTimeout, func() error {
		if !slices.ContainsFunc(c.listShards(), func(s shardStatus) bool { return s.Name == "account-0" && s.Leader == leader }) {
			return fmt.Errorf("node %d does not lead", leader)
		}
		return nil
	}))
	return c, leader, group
}

func (c *cluster) expectIntactAccounts(group string) {
	c.t.Helper()
	c.waitUntilHealthy()
	harness.CompareReplicas(c.t, c.getConfigPath(1))
	if devices := c.requireAdmin("devices", "kofi"); strings.Contains(devices, "revoked") {
		c.t.Errorf("no device was reported, but korvel admin devices prints:\n%s", devices)
	}
	c.expectConversation(group)
}

// TestHeldUpgradeOfDivergentReplicas checks O21 and B2.
func TestHeldUpgradeOfDivergentReplicas(t *testing.T) {
	t.Run("the last leader starts late", func(t *testing.T) {
		t.Parallel()
		c, leader, group := startDivergentCluster(t, false)
		commandLine{c, c.binary}.requireDevice("esi-phone", "enrol", "esi", "phone")
		others := excludeElement(c.listNodes(), leader)
		c.signalNodes(syscall.SIGKILL, others...)
		c.signalNodes(syscall.SIGKILL, leader)
		c.prepareUpgrade()
		c.startNodes(others...)
		c.waitForStatusText(fmt.Sprintf("after an upgrade; waiting for nodes [%d]", leader))
		c.startNodes(leader)
		c.expectIntactAccounts(group)
	})
	t.Run("a shard is already fenced", func(t *testing.T) {
		t.Parallel()
		c, _, group := startDivergentCluster(t, true)
		c.waitForStatusText("fenced")
		c.startUpgradedNodes()
		c.waitForStatusText("fenced")
		t.Log(c.recoverShards("--new-archive"))
		c.expectIntactAccounts(group)
	})
	t.Run("a user has recovered after a resume", func(t *testing.T) {
		t.Parallel()
		c, leader, group := startDivergentCluster(t, true)
		c.waitForStatusText("fenced")
		c.recoverShards()
		commandLine{c, c.binary}.requireDevice("kofi-tablet", "recover", "kofi", "tablet")
		time.Sleep(2 * time.Second) // The followers apply it.
		c.signalNodes(syscall.SIGKILL, excludeElement(c.listNodes(), leader)...)
		c.startUpgradedNodes()
		c.waitUntilHealthy()
		harness.CompareReplicas(t, c.getConfigPath(1))
		c.signalNodes(syscall.SIGTERM, leader)
		line := commandLine{c, c.binary}
		line.requireDevice("kofi-tablet", "send", group, "from the new device")
		laptop := c.installApplication("kofi", "laptop").openDevice()
		if _, err := laptop.ListDevices(laptop.createContext()); !errors.Is(err, device.ErrRevoked) {
			t.Errorf("ListDevices of the revoked laptop returned %v, expected ErrRevoked", err)
		}
	})
}
