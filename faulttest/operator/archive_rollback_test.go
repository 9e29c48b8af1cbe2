//go:build faulttest

package operator

import (
	"errors"
	"os"
	"strings"
	"syscall"
	"testing"
	"time"

	"korvel.example/korvel/device"
	"korvel.example/korvel/faulttest/internal/harness"
)

// snapshotVolumes copies the data and ledger directories of running nodes, as a volume snapshot does.
func (c *cluster) snapshotVolumes(name string) {
	for _, process := range c.processes {
		_ = process.Process.Signal(syscall.SIGSTOP)
	}
	time.Sleep(20 * time.Millisecond)
	copyDirectory(c.t, c.buildPath("%s", c.site), c.buildPath("%s", name))
	for _, process := range c.processes {
		_ = process.Process.Signal(syscall.SIGCONT)
	}
}

// loseArchive stops the nodes, and empties the archive.
func (c *cluster) loseArchive() {
	c.stopAllNodes()
	directory := c.buildPath("config/archive/objects")
	harness.RequireSuccess(c.t, "empty the archive", errors.Join(os.RemoveAll(directory), os.Mkdir(directory, 0o700)))
}

// bootSnapshot starts all nodes on the copies of snapshotVolumes, as after a reboot.
func (c *cluster) bootSnapshot(name string) {
	c.signalNodes(syscall.SIGKILL, c.listNodes()...)
	copyDirectory(c.t, c.buildPath("%s", name), c.buildPath("%s", c.site))
	c.deleteRuntimeDirectories(c.listNodes()...)
	c.startNodes(c.listNodes()...)
}

// waitUntilHealthyOrFenced returns the output of membership status.
func (c *cluster) waitUntilHealthyOrFenced() (output string, isFenced bool) {
	c.t.Helper()
	harness.RequireSuccess(c.t, "wait for a healthy or fenced cluster", retryCall(2*callTimeout, func() (err error) {
		output, err = c.runOperator("membership", "status")
		if isFenced = strings.Contains(output, "fenced"); isFenced {
			return nil
		}
		return err
	}))
	return output, isFenced
}

// expectLockoutAfterRollback takes a cluster that has started on volumes from before the laptop's revocation.
func (c *cluster) expectLockoutAfterRollback(s theft, resumeOptions ...string) {
	c.t.Helper()
	if _, isFenced := c.waitUntilHealthyOrFenced(); isFenced {
		output, err := c.runOperator(append([]string{"recover"}, resumeOptions...)...)
		if c.t.Log(output); err != nil {
			c.t.Errorf("recover failed: %v", err)
			return
		}
	}
	s.laptop.openDevice()
	if _, err := s.laptop.Send(s.laptop.createContext(), s.group, []byte("from a revoked device")); !errors.Is(err, device.ErrRevoked) {
		c.t.Errorf("Send of the revoked device %s returned %v, expected ErrRevoked", s.laptop, err)
	}
}

// P9. The volumes, with their ledgers, return to a snapshot from before a restore.
func TestFaultSnapshotFromBeforeARestoreReadmitsADevice(t *testing.T) {
	runWithControl(t, func(t *testing.T, hasRestore bool) {
		c := startCluster(t, clusterOptions{})
		s := c.prepareTheft("kofi")
		s.colleague.closeDevice()
		s.phone.closeDevice()
		backupDirectory := c.createBackup("backup")
		c.stopAllNodes()
		c.snapshotVolumes("snapshot")
		if hasRestore {
			c.restoreCluster(backupDirectory)
			c.waitForBackup() // recover refuses only if the restored cluster has written a backup.
		} else {
			c.startNodes(c.listNodes()...)
		}
		c.waitUntilHealthy()
		c.requireAdmin("revoke", "kofi", "laptop")
		c.bootSnapshot("snapshot")
		if !hasRestore {
			c.expectLockoutAfterRollback(s)
			return
		}
		c.waitUntilHealthyOrFenced()
		if output, err := c.runOperator("recover"); err == nil || !strings.Contains(output, "--keep-disks") {
			t.Fatalf("recover printed %q, expected a refusal that names --keep-disks", output)
		}
		c.expectLockoutAfterRollback(s, "--keep-disks")
	})
}

// P9. The archive's volume is not mounted on the leader's machine, so archive.directory is an empty local directory.
func TestFaultLeaderAcknowledgesInAnUnmountedArchive(t *testing.T) {
	runWithControl(t, func(t *testing.T, isUnmounted bool) {
		c := startCluster(t, clusterOptions{shardCount: 1})
		s := c.prepareTheft("kofi")
		s.colleague.closeDevice()
		s.phone.closeDevice()
		time.Sleep(3 * time.Second)
		c.snapshotVolumes("snapshot")
		archive := c.buildPath("config/archive")
		if isUnmounted { // The nodes run on one machine, so the volume is absent on all of them.
			harness.RequireSuccess(t, "unmount the archive", errors.Join(os.Rename(archive, archive+"-volume"), os.Mkdir(archive, 0o700)))
			time.Sleep(3 * time.Second)
		}
		output, err := c.runAdmin("revoke", "kofi", "laptop", "--timeout", "10s")
		if t.Log(output); err != nil {
			return
		}
		output, err = c.runOperator("membership", "status")
		t.Log(output, err)
		c.signalNodes(syscall.SIGKILL, c.listNodes()...)
		if isUnmounted {
			harness.RequireSuccess(t, "mount the archive", errors.Join(os.RemoveAll(archive), os.Rename(archive+"-volume", archive)))
		}
		c.bootSnapshot("snapshot")
		c.expectLockoutAfterRollback(s)
	})
}

// The old volumes are snapshots of running nodes, and a shard has been idle since. No device connects during the mistake.
func TestFaultStartOnAnOnlineSnapshotFencesTheRightVolumes(t *testing.T) {
	runWithControl(t, func(t *testing.T, startsOnSnapshot bool) {
		c := startCluster(t, clusterOptions{shardCount: 1})
		time.Sleep(3 * time.Second)
		c.snapshotVolumes("old")
		c.enrolUser("ama", "phone").closeDevice()
		c.signalNodes(syscall.SIGKILL, c.listNodes()...)
		c.snapshotVolumes("right")
		if startsOnSnapshot {
			c.bootSnapshot("old")
			t.Log("old volumes:", c.findFencedShard())
		}
		c.bootSnapshot("right")
		if output, isFenced := c.waitUntilHealthyOrFenced(); isFenced {
			t.Errorf("the right volumes are fenced:\n%s", output)
		}
	})
}

// P9. The operator has copied the volumes before the upgrade, and returns to that copy after a revocation.
func TestHeldRollbackToTheVolumesOfTheThirdRelease(t *testing.T) {
	for _, method := range []string{"volumes", "backup", "data"} {
		t.Run(method, func(t *testing.T) {
			t.Parallel()
			c, previous, group := startRelease(t, "KORVEL_THIRD_RELEASE_BINARY", clusterOptions{})
			gateway := c.addNode("--gateway-only")
			c.startNodes(gateway)
			c.waitUntilHealthy()
			backupDirectory := c.createBackup("backup")
			c.stopAllNodes()
			c.snapshotVolumes("snapshot")
			c.upgradeNodes()
			c.requireCommand("cluster", "rotate-issuer-key", c.buildPath("config"))
			for _, process := range c.processes {
				_ = process.Process.Signal(syscall.SIGHUP)
			}
			previous.requireDevice("kofi-phone", "revoke", "laptop")
			previous.requireDevice("ama-phone", "send", group, "lost")
			c.stopAllNodes()
			switch method {
			case "volumes":
				c.bootSnapshot("snapshot")
			case "data":
				for id := 1; id < gateway; id++ {
					copyDirectory(t, c.buildPath("snapshot/data-%d", id), c.getDataDirectory(id))
				}
				c.deleteRuntimeDirectories(1, 2, 3)
				c.startNodes(c.listNodes()...)
			case "backup":
				c.restoreNodes(backupDirectory, 1, 2, 3)
				c.startNodes(gateway)
			}
			if output, isFenced := c.waitUntilHealthyOrFenced(); !isFenced {
				t.Errorf("no shard is fenced:\n%s", output)
			}
			t.Log(c.requireCommand("recover", "--config", c.buildPath("config/operator/operator.toml")))
			c.waitUntilHealthy()
			if output, err := previous.runDevice("kofi-laptop", "send", group, "stolen"); err == nil || !strings.Contains(output, "revoked") {
				t.Errorf("send of the revoked laptop printed %q and returned %v", output, err)
			}
			previous.requireDevice("ama-phone", "--timeout", "30s", "send", group, "after the rollback")
			c.expectConversation(group)
		})
	}
}
