//go:build faulttest

package operator

import (
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"korvel.example/korvel/device"
	"korvel.example/korvel/faulttest/internal/harness"
)

// waitForBackup returns once the archive has everything that was acknowledged before the call, by the nodes ids or by all.
func (c *cluster) waitForBackup(ids ...int) {
	c.t.Helper()
	start := time.Now()
	if ids == nil {
		ids = slices.Collect(maps.Keys(c.processes))
	}
	for _, id := range ids {
		harness.RequireSuccess(c.t, "wait for the backup", retryCall(callTimeout, func() error {
			elapsed := time.Since(start).Seconds()
			if lag := c.readMetric(id, "korvel_backup_lag_seconds"); lag >= elapsed {
				return fmt.Errorf("node %d has a lag of %v s", id, lag)
			}
			return nil
		}))
	}
}

// startOnNewMachines kills all nodes, and starts empty ones.
func (c *cluster) startOnNewMachines(site string) {
	c.signalNodes(syscall.SIGKILL, c.listNodes()...)
	c.site = site
	c.startNodes(c.listNodes()...)
}

// P7, P9. All machines are lost twice, each time at once after an acknowledged revocation.
func TestFaultRecoveryOnEmptyMachinesKeepsRevocations(t *testing.T) {
	t.Parallel()
	c := startCluster(t, clusterOptions{})
	thefts := []theft{c.prepareTheft("kofi"), c.prepareTheft("esi")}
	ama, bob := c.enrolUser("ama", "phone"), c.enrolUser("bob", "phone")
	group := ama.createGroup("bob")
	bob.expectMessage(group, ama.sendMessages(group, "first")[0])
	bob.closeDevice()
	texts := []string{"first"}
	for index, s := range thefts {
		texts = append(texts, ama.sendMessages(group, fmt.Sprint("before loss ", index))...)
		c.waitForBackup()
		c.requireAdmin("revoke", s.laptop.User(), "laptop")
		c.startOnNewMachines(fmt.Sprint("site-", index))
		if output := c.recoverShards("--dry-run"); !strings.Contains(output, "The archive has their state") {
			t.Fatalf("the dry run printed %q", output)
		}
		t.Log(c.recoverShards())
		c.waitUntilHealthy()
	}
	for _, s := range thefts {
		s.laptop.expectLockout(s.colleague, s.group)
	}
	bob.openDevice().expectMessages(group, texts...)
	bob.expectMessage(group, ama.sendMessages(group, "afterwards")[0])
}

// A clone of the archive runs beside production, which it neither fences nor changes.
func TestFaultCloneOfTheArchiveLeavesProductionServing(t *testing.T) {
	t.Parallel()
	c := startCluster(t, clusterOptions{shardCount: 1})
	s, later := c.prepareTheft("kofi"), c.prepareTheft("esi")
	clone := c.addNode()
	c.addNode() // Its configuration serves the operator's commands.
	c.retireNodes(nil, []int{1, 2, 3})
	c.waitForBackup()
	s.revokeLaptop()
	c.startEmptyNodeAlone(clone)
	t.Log(c.requireCommand("recover", "--clone", "--config", c.getConfigPath(clone)))
	s.laptop.transport.Addresses = c.addresses[clone-1 : clone]
	if err := s.laptop.openDevice().Sync(s.laptop.createContext()); !errors.Is(err, device.ErrRevoked) {
		t.Errorf("Sync of the revoked device with the clone returned %v, expected ErrRevoked", err)
	}
	c.requireCommand("recover", "--all-shards", "--revoke-all-devices", "--config", c.getConfigPath(clone))
	later.revokeLaptop()
	c.waitUntilHealthy()
}

// P9. The head of a chain is damaged, so it may have had an acknowledged revocation.
func TestFaultDamagedHeadNeedsTheOperatorsDecision(t *testing.T) {
	t.Parallel()
	c := startCluster(t, clusterOptions{shardCount: 1})
	s := c.prepareTheft("kofi")
	s.phone.closeDevice()
	s.colleague.closeDevice()
	c.waitForBackup()
	c.requireAdmin("revoke", "kofi", "laptop")
	c.signalNodes(syscall.SIGKILL, c.listNodes()...)
	paths, _ := filepath.Glob(c.buildPath("config/archive/objects/*/account-0/*/*/*")) // The newest sorts first.
	harness.RequireSuccess(t, "truncate the head", os.Truncate(paths[0], 20))
	c.startOnNewMachines("standby")
	for range 2 {
		if output, _ := c.runOperator("recover"); !strings.Contains(output, "account-0: the ledger may be incomplete") {
			t.Fatalf("recover printed %q, expected a refusal", output)
		}
	}
	c.recoverShards("--revoke-all-devices")
	c.waitUntilHealthy()
	colleague := c.installApplication(s.colleague.User(), "recovered")
	harness.RequireSuccess(t, "recover an account", colleague.startDevice(device.Recover))
	s.laptop.expectLockout(colleague, s.group)
}

// P6. A recovery replaces nodes that keep running. In the control they reach the archive, and are fenced.
func TestFaultReplacedClusterWithoutTheArchiveServesARevokedDevice(t *testing.T) {
	runWithControl(t, func(t *testing.T, isCutOff bool) {
		c := startCluster(t, clusterOptions{shardCount: 1})
		s := c.prepareTheft("kofi")
		s.colleague.closeDevice()
		s.phone.closeDevice()
		successor, archive := c.addNode(), c.buildPath("config/archive")
		c.addNode() // Its configuration serves the operator's commands.
		c.retireNodes(nil, []int{1, 2, 3})
		c.waitForBackup()
		if isCutOff {
			harness.RequireSuccess(t, "move the archive", os.Rename(archive, archive+"-moved"))
			c.replaceConfigText(successor, regexp.QuoteMeta(archive), archive+"-moved")
		}
		c.recoverBesideProduction(successor)
		s.phone.transport.Addresses = c.addresses[successor-1 : successor]
		s.phone.openDevice()
		s.revokeLaptop()
		if !isCutOff {
			c.waitForStatusText("fenced (the archive belongs to another cluster")
		}
		s.laptop.transport.Addresses = c.addresses[:3]
		if _, err := s.laptop.openDevice().Send(harness.CreateContext(t, callTimeout/4), s.group, []byte("stolen")); err == nil {
			t.Error("the replaced nodes serve the revoked device")
		}
	})
}

// recoverBesideProduction recovers the cluster on node id alone, while its other nodes may still run. If their background
// work extends the backup after the load, recover must refuse, and the operator keeps the loaded state.
func (c *cluster) recoverBesideProduction(id int) {
	c.t.Helper()
	logPattern := c.buildPath("config/archive/objects/backup/%016x/*/log/*/*/[^.]*", c.waitForClusterID(1))
	earlierObjects, _ := filepath.Glob(logPattern) // The pattern is valid.
	c.startEmptyNodeAlone(id)
	output, err := c.runCommand("recover", "--config", c.getConfigPath(id))
	if objects, _ := filepath.Glob(logPattern); len(objects) > len(earlierObjects) && strings.Contains(output, "another cluster has served") {
		c.t.Log(output)
		_, err = c.runCommand("recover", "--keep-disks", "--config", c.getConfigPath(id))
	}
	harness.RequireSuccess(c.t, "recover", err)
}

// startEmptyNodeAlone makes node id the only initial member of its configuration.
func (c *cluster) startEmptyNodeAlone(id int) {
	c.replaceConfigText(id, `(?s)\[\[cluster.initial_members.*`,
		fmt.Sprintf("replication_factor = 1\ninitial_members = [{ id = %d, address = %q }]\n", id, c.computePeerAddress(id)))
	c.startNodes(id)
}

// P1, P7. The archive has messages that no remaining disk has. A member who has not read them must get them.
func TestFaultRecoveryContinuesTheArchiveBeyondTheDisks(t *testing.T) {
	for name, loseDisks := range map[string]func(*cluster){
		"old volumes": func(c *cluster) { c.bootSnapshot("snapshot") },
		"one old volume": func(c *cluster) {
			c.signalNodes(syscall.SIGKILL, c.listNodes()...)
			copyDirectory(c.t, c.buildPath("snapshot"), c.buildPath("primary"))
			c.startNodes(3)
		},
		"no replica": func(c *cluster) {
			shards := c.listShards()
			lost := shards[slices.IndexFunc(shards, func(s shardStatus) bool { return s.Name == "group-0" })].Replicas
			c.signalNodes(syscall.SIGKILL, lost...)
			for _, id := range lost {
				harness.RequireSuccess(c.t, "empty a data directory", os.RemoveAll(c.getDataDirectory(id)))
			}
			c.startNodes(lost...)
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startCluster(t, clusterOptions{shardCount: 1, nodeCount: map[bool]int{true: 4}[name == "no replica"]})
			s := c.prepareTheft("kofi")
			s.phone.closeDevice()
			c.snapshotVolumes("snapshot")
			texts := append([]string{"first"}, s.colleague.sendMessages(s.group, "second", "third")...)
			c.waitForBackup()
			s.colleague.closeDevice()
			c.requireAdmin("revoke", "kofi", "laptop")
			loseDisks(c)
			t.Log(c.recoverShards())
			s.phone.openDevice().expectMessages(s.group, texts...)
			s.laptop.expectLockout(s.colleague.openDevice(), s.group)
		})
	}
}

// P7, P9. Standby machines have replaced the primary ones, and the operator returns to those. They must be emptied.
func TestFaultReturnToReplacedMachinesContinuesTheArchive(t *testing.T) {
	for name, keepsRunning := range map[string]bool{"restarted": false, "still running": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startCluster(t, clusterOptions{shardCount: 1})
			s := c.prepareTheft("kofi")
			s.phone.closeDevice()
			s.colleague.closeDevice()
			standby := c.addNode()
			c.addNode() // Its configuration serves the operator's commands.
			c.retireNodes(nil, []int{1, 2, 3})
			c.waitForBackup()
			if !keepsRunning {
				c.stopAllNodes()
			}
			c.recoverBesideProduction(standby)
			s.colleague.transport.Addresses = c.addresses[standby-1 : standby]
			texts := append([]string{"first"}, s.colleague.openDevice().sendMessages(s.group, "on standby")...)
			s.colleague.closeDevice()
			c.waitForBackup(standby)
			c.signalNodes(syscall.SIGKILL, standby)
			if !keepsRunning {
				c.startNodes(1, 2, 3)
			}
			c.waitForStatusText("fenced (the archive belongs to another cluster")
			if output, _ := c.runOperator("recover"); !strings.Contains(output, "another cluster has served") {
				t.Fatalf("recover printed %q, expected a refusal", output)
			}
			c.signalNodes(syscall.SIGKILL, 1, 2, 3)
			c.site = "emptied"
			c.startNodes(1, 2, 3)
			c.recoverShards()
			c.waitUntilHealthy()
			s.phone.openDevice().expectMessages(s.group, texts...)
		})
	}
}
