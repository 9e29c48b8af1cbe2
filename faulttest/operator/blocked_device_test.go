//go:build faulttest

package operator

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"korvel.example/korvel/device"
	"korvel.example/korvel/faulttest/internal/harness"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

// O1. The approver reads the log of each of its groups.
func TestFaultUnavailableGroupShardBlocksALink(t *testing.T) {
	runWithControl(t, func(t *testing.T, isUnavailable bool) {
		c := startCluster(t, clusterOptions{nodeCount: 5, shardCount: 2, replicationFactor: 1})
		phone := c.enrolUser("kofi", "phone")
		for range 12 {
			phone.sendMessages(phone.createGroup(), "first")
		}
		harness.RequireSuccess(t, "sync", phone.Sync(phone.createContext()))
		shards := c.listShards()
		index := slices.IndexFunc(shards, func(shard shardStatus) bool {
			return !slices.ContainsFunc(shards, func(other shardStatus) bool {
				return other.Leader == shard.Leader && !strings.HasPrefix(other.Name, "group")
			})
		})
		if isUnavailable && index >= 0 { // Without a node that has only group shards, the bug is not reproduced.
			c.signalNodes(syscall.SIGKILL, shards[index].Leader)
		}
		phone.linkDevice("tablet")
	})
}

// C3. The account shard loses the creation of kofi#2, with its name. A surviving group lists only the ID.
func TestFaultLostAccountOfANumberedUserIsUnrecoverable(t *testing.T) {
	runWithControl(t, func(t *testing.T, isNumbered bool) {
		c := startCluster(t, clusterOptions{shardCount: 1, replicationFactor: 1})
		c.stopAllNodes()
		for _, id := range c.listNodes() {
			c.replaceConfigText(id, `\[sign_in\]`, "[sign_in]\nuser_claim = 'email'")
		}
		c.startNodes(c.listNodes()...)
		c.waitUntilHealthy()
		installDevice := func(subject, name string) *application {
			a := c.installApplication("kofi", name)
			a.config.SignIn = func(_ context.Context, nonce string) (string, error) {
				return c.provider.SignNamedToken(subject, "kofi", nonce), nil
			}
			return a
		}
		if isNumbered {
			former := installDevice("former", "former")
			harness.RequireSuccess(t, "enrol", former.startDevice(device.Enrol))
			former.closeDevice()
		}
		c.enrolAndLoseAccount(installDevice("current", "phone"))
		id := "kofi"
		if isNumbered {
			id = "kofi#2"
			former := installDevice("former", "former-tablet")
			former.config.User = id
			if err := former.startDevice(device.Recover); korvelv1.GetErrorCode(err) != korvelv1.Error_PERMISSION_DENIED {
				t.Errorf("Recover of %s by the name's former holder returned %v, expected PERMISSION_DENIED", id, err)
			}
		}
		tablet := installDevice("current", "tablet")
		tablet.config.ShowRecoveryCode = nil
		if err := tablet.startDevice(device.Recover); !errors.Is(err, device.ErrApprovalRequired) {
			t.Fatalf("Recover without an approval returned %v, expected ErrApprovalRequired", err)
		}
		tablet.config.ShowRecoveryCode = func(code string) { _, _ = c.runAdmin("approve-recovery", id, code) }
		harness.RequireSuccess(t, "recover the account", tablet.startDevice(device.Recover))
		if groups := tablet.ListGroups(); tablet.User() != id || len(groups) != 1 {
			t.Errorf("the tablet has user %q and %d groups, expected %q and 1", tablet.User(), len(groups), id)
		}
	})
}

// enrolAndLoseAccount rolls the only account shard back to before the enrolment of phone, whose group survives.
func (c *cluster) enrolAndLoseAccount(phone *application) {
	c.loseAccountChanges(func() {
		harness.RequireSuccess(c.t, "enrol", phone.startDevice(device.Enrol))
		phone.createGroup()
		phone.closeDevice()
	})
}

// loseAccountChanges runs changeAccounts, and rolls the only replica of account-0 back to the state before it.
func (c *cluster) loseAccountChanges(changeAccounts func()) {
	t := c.t
	shards := c.listShards()
	nodeID := shards[slices.IndexFunc(shards, func(shard shardStatus) bool { return shard.Name == "account-0" })].Leader
	c.signalNodes(syscall.SIGTERM, nodeID)
	copyDirectory(t, c.getDataDirectory(nodeID), c.buildPath("snapshot"))
	c.startNodes(nodeID)
	c.waitUntilHealthy()
	changeAccounts()
	c.signalNodes(syscall.SIGTERM, nodeID)
	harness.RequireSuccess(t, "delete the ledger", os.RemoveAll(c.getLedgerDirectory(nodeID)))
	chains, _ := filepath.Glob(c.buildPath("config/archive/objects/*/account-0"))
	for _, chain := range chains { // Release 0.3.0 has no archive.
		harness.RequireSuccess(t, "delete the shard's archive", os.RemoveAll(chain))
	}
	harness.RequireSuccess(t, "delete the data", os.RemoveAll(c.getDataDirectory(nodeID)))
	harness.RequireSuccess(t, "roll back the data", os.Rename(c.buildPath("snapshot"), c.getDataDirectory(nodeID)))
	c.startNodes(nodeID)
	commands := []string{"recover --new-archive"}
	if c.binary != os.Getenv("KORVEL_BINARY") {
		commands = []string{"membership recover-unsafely account-0 --accept-data-loss", "backup resume --trust-ledger"}
	}
	for _, command := range commands {
		harness.RequireSuccess(t, command, retryCall(callTimeout, func() error {
			output, err := c.runOperator(strings.Fields(command)...)
			t.Log(output)
			return err
		}))
	}
	c.waitUntilHealthy()
}
