//go:build faulttest

package operator

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"korvel.example/korvel/faulttest/internal/harness"
)

func (c *cluster) deleteRuntimeDirectories(ids ...int) {
	for _, id := range ids {
		harness.RequireSuccess(c.t, "reboot", os.RemoveAll(c.buildPath("%s/runtime-%d", c.site, id)))
	}
}

// Two machines replace node 3 in turn from one snapshot. The first one's process starts again, without a reboot, and
// its address sorts last (P1, P6, I8). In the control, its address sorts first.
func TestFaultOutdatedSnapshotMachineReversesARevocation(t *testing.T) {
	runWithControl(t, func(t *testing.T, outdatedSortsLast bool) {
		c := startCluster(t, clusterOptions{shardCount: 1})
		s := c.prepareTheft("kofi")
		outdated := c.replaceNodeTwice(outdatedSortsLast)
		s.colleague.closeDevice()
		c.signalNodes(syscall.SIGKILL, 2)
		s.revokeLaptop()
		c.signalNodes(syscall.SIGKILL, 1)
		c.startNodes(outdated)
		time.Sleep(time.Second)
		c.startNodes(2)
		time.Sleep(8 * time.Second)
		t.Log(c.runOperator("membership", "status"))
		s.laptop.expectLockout(s.colleague.openDevice(), s.group)
		c.signalNodes(syscall.SIGKILL, outdated)
		c.startNodes(1)
		c.waitUntilHealthy()
	})
}

// Node 2 has stopped before it stored the second replacement's address, and the first one runs again when it returns (O1).
func TestFaultPeerWithAnOldTopologyPrefersTheOutdatedMachine(t *testing.T) {
	runWithControl(t, func(t *testing.T, hasOldTopology bool) {
		c := startCluster(t, clusterOptions{shardCount: 1})
		ama := c.enrolUser("ama", "phone")
		group := ama.createGroup()
		outdated := c.replaceNodeTwice(false)
		c.signalNodes(syscall.SIGKILL, 1, 2)
		if hasOldTopology {
			harness.WriteFile(t, c.getDataDirectory(2)+"/topology.json", harness.ReadFile(t, c.buildPath("first-topology.json")))
		}
		c.startNodes(outdated)
		time.Sleep(time.Second)
		c.startNodes(2)
		ama.sendWhenMember(group, "after the restart")
	})
}

// replaceNodeTwice returns the index of the first replacement, which is stopped. It saves node 2's topology from the
// time of that replacement as first-topology.json.
func (c *cluster) replaceNodeTwice(outdatedSortsLast bool) int {
	outdated, current := c.addNode(), c.addNode()
	if outdatedSortsLast != (c.addresses[outdated-1] > c.addresses[current-1]) {
		outdated, current = current, outdated
	}
	c.signalNodes(syscall.SIGKILL, 3)
	for _, id := range []int{outdated, current} {
		copyDirectory(c.t, c.getDataDirectory(3), c.getDataDirectory(id))
		c.replaceConfigText(id, `node_id = \d+`, "node_id = 3")
	}
	c.startNodes(outdated)
	c.waitUntilHealthy()
	time.Sleep(2 * time.Second)
	c.signalNodes(syscall.SIGKILL, outdated)
	harness.WriteFile(c.t, c.buildPath("first-topology.json"), harness.ReadFile(c.t, c.getDataDirectory(2)+"/topology.json"))
	startTime := time.Now()
	c.startNodes(current)
	c.waitUntilHealthy()
	c.t.Log("the second replacement was healthy after", time.Since(startTime))
	time.Sleep(2 * time.Second)
	return outdated
}

// The first replacement boots again while node 2 is down (O1). In the control, its address sorts first.
func TestFaultOutdatedSnapshotMachineStopsAQuorum(t *testing.T) {
	runWithControl(t, func(t *testing.T, outdatedSortsLast bool) {
		c := startCluster(t, clusterOptions{shardCount: 1})
		ama := c.enrolUser("ama", "phone")
		group := ama.createGroup()
		outdated := c.replaceNodeTwice(outdatedSortsLast)
		c.signalNodes(syscall.SIGKILL, 2)
		ama.sendMessages(group, "before the boot")
		c.deleteRuntimeDirectories(outdated)
		c.startNodes(outdated)
		time.Sleep(5 * time.Second)
		t.Log(c.runOperator("membership", "status"))
		ama.sendMessages(group, "after the boot")
	})
}

// The nodes start once on empty data volumes before the copy by hand (P7, O14). The control omits that start.
func TestFaultStartOnEmptyVolumesErasesCommitMarks(t *testing.T) {
	runWithControl(t, func(t *testing.T, startsEmpty bool) {
		c := startCluster(t, clusterOptions{shardCount: 1})
		ama, bob := c.enrolUser("ama", "phone"), c.enrolUser("bob", "phone")
		group := ama.createGroup("bob")
		bob.expectMessage(group, ama.sendMessages(group, "first")[0])
		bob.closeDevice()
		time.Sleep(4 * time.Second)
		for _, process := range c.processes {
			_ = process.Process.Signal(syscall.SIGSTOP)
		}
		for _, id := range c.listNodes() {
			copyDirectory(t, c.getDataDirectory(id), c.buildPath("copy-%d", id))
		}
		for _, process := range c.processes {
			_ = process.Process.Signal(syscall.SIGCONT)
		}
		lost, err := ama.Send(ama.createContext(), group, []byte("lost"))
		c.signalNodes(syscall.SIGKILL, 1, 2, 3)
		harness.RequireSuccess(t, "send", err)
		ama.closeDevice()
		if startsEmpty {
			for _, id := range c.listNodes() {
				_ = os.RemoveAll(c.getDataDirectory(id))
			}
			c.deleteRuntimeDirectories(1, 2, 3)
			c.startNodes(1, 2, 3)
			t.Log("on empty volumes:", c.findFencedShard())
			c.stopAllNodes()
		}
		for _, id := range c.listNodes() {
			copyDirectory(t, c.buildPath("copy-%d", id), c.getDataDirectory(id))
		}
		c.deleteRuntimeDirectories(1, 2, 3)
		c.startNodes(1, 2, 3)
		t.Log(c.requireOperator("recover"))
		later, err := bob.openDevice().Send(bob.createContext(), group, []byte("later"))
		harness.RequireSuccess(t, "send after the rollback", err)
		if later.Sequence <= lost.Sequence {
			ama.openDevice()
			time.Sleep(4 * time.Second)
			t.Errorf("sequence %d is used twice; ama has %s", later.Sequence, ama.describeEvents(group))
		}
	})
}

func runShell(t *testing.T, format string, values ...any) {
	t.Helper()
	if output, err := exec.Command("sh", "-ec", fmt.Sprintf(format, values...)).CombinedOutput(); err != nil {
		t.Fatalf("%s: %v: %s", format, err, output)
	}
}

func (c *cluster) mountLedgerVolume(id int) string {
	directory := c.getLedgerDirectory(id)
	c.signalNodes(syscall.SIGTERM, id)
	runShell(c.t, "mv %[1]s %[1]s-copy; mkdir %[1]s; mkfs.ext4 -q %[1]s.img 256M; mount -o loop %[1]s.img %[1]s; cp -a %[1]s-copy/. %[1]s", directory)
	c.t.Cleanup(func() { _ = syscall.Unmount(directory, syscall.MNT_DETACH) })
	c.startNodes(id)
	c.waitUntilHealthy()
	return directory
}

// A failed ledger volume is mounted again while its node runs (docs/restore.md#the-ledger).
func TestFaultFailedLedgerVolumeCannotBeUnmounted(t *testing.T) {
	c := startCluster(t, clusterOptions{})
	directory := c.mountLedgerVolume(1)
	runShell(t, "mountpoint -q %s", directory)
	root, err := os.Open(directory)
	harness.RequireSuccess(t, "open the volume", err)
	const ioctlShutdown, flushesLog = 0x8004587d, 1
	err = unix.IoctlSetPointerInt(int(root.Fd()), ioctlShutdown, flushesLog)
	harness.RequireSuccess(t, "shut the volume down", errors.Join(err, root.Close()))
	c.prepareTheft("kofi")
	time.Sleep(3 * time.Second)
	t.Log(c.runOperator("membership", "status"))
	if err := retryCall(10*time.Second, func() error { return syscall.Unmount(directory, 0) }); err != nil {
		output, _ := exec.Command("sh", "-c", fmt.Sprintf("ls -l /proc/%d/fd | grep data-1-ledger", c.processes[1].Process.Pid)).CombinedOutput()
		t.Fatalf("unmount: %v; open files:\n%s", err, output)
	}
	runShell(t, "mount -o loop %[1]s.img %[1]s", directory)
	c.waitUntilHealthy()
}

// Node 3 is replaced by a copy of its volume. A revocation reaches node 1 and the replacement, which then stop. Node 2
// and the replaced machine must not serve (P5, P6, I8). In the control, the replacement starts empty.
func TestFaultReplacedMachineFormsAQuorumWithoutARevocation(t *testing.T) {
	runWithControl(t, func(t *testing.T, copiesVolume bool) {
		c := startCluster(t, clusterOptions{shardCount: 1})
		s := c.prepareTheft("kofi")
		replacement := c.addNode()
		c.signalNodes(syscall.SIGTERM, 3)
		if copiesVolume {
			copyDirectory(t, c.getDataDirectory(3), c.getDataDirectory(replacement))
			copyDirectory(t, c.getLedgerDirectory(3), c.getLedgerDirectory(replacement))
		}
		c.replaceConfigText(replacement, `node_id = \d+`, "node_id = 3")
		c.startNodes(replacement)
		c.waitUntilHealthy()
		time.Sleep(5 * time.Second)
		s.colleague.closeDevice()
		c.signalNodes(syscall.SIGKILL, 2)
		s.revokeLaptop()
		c.signalNodes(syscall.SIGKILL, 1, replacement)
		c.startNodes(2, 3)
		time.Sleep(5 * time.Second)
		if _, err := s.laptop.openDevice().Send(harness.CreateContext(t, 10*time.Second), s.group, []byte("from the thief")); err == nil {
			t.Errorf("Send of the revoked device succeeded:\n%s", c.requireAdmin("devices", "kofi"))
		}
	})
}

// Node 3 boots on a disk from before a restore while its peers are paused (O4). In the control they run.
func TestFaultDiskFromBeforeARestoreBesidePausedPeers(t *testing.T) {
	runWithControl(t, func(t *testing.T, pausesPeers bool) {
		c := startCluster(t, clusterOptions{shardCount: 1})
		s := c.prepareTheft("kofi")
		backupDirectory := c.createBackup("backup")
		c.stopAllNodes()
		copyDirectory(t, c.getDataDirectory(3), c.buildPath("old"))
		c.restoreCluster(backupDirectory)
		s.revokeLaptop()
		c.signalNodes(syscall.SIGKILL, 3)
		copyDirectory(t, c.buildPath("old"), c.getDataDirectory(3))
		c.deleteRuntimeDirectories(3)
		if pausesPeers {
			_, _ = c.processes[1].Process.Signal(syscall.SIGSTOP), c.processes[2].Process.Signal(syscall.SIGSTOP)
		}
		c.startNodes(3)
		time.Sleep(12 * time.Second)
		_, _ = c.processes[1].Process.Signal(syscall.SIGCONT), c.processes[2].Process.Signal(syscall.SIGCONT)
		time.Sleep(8 * time.Second)
		if lines := c.findLogLines("a restore has replaced"); len(lines) > 0 {
			t.Errorf("node 3 needs a second start: %v", lines)
			c.signalNodes(syscall.SIGKILL, 3)
			c.startNodes(3)
		}
		c.waitUntilHealthy()
		s.laptop.expectLockout(s.colleague, s.group)
	})
}

// After a mistaken start on old data volumes with no device connected, the right ones serve (docs/restore.md#receipts).
func TestFaultRightVolumesAreFencedAfterAStartOnOldOnes(t *testing.T) {
	runWithControl(t, func(t *testing.T, startsOnOldVolumes bool) {
		c := startCluster(t, clusterOptions{shardCount: 1})
		saveVolumes := func(name string) {
			c.stopAllNodes()
			for _, id := range c.listNodes() {
				copyDirectory(t, c.getDataDirectory(id), c.buildPath("%s-%d", name, id))
			}
		}
		bootVolumes := func(name string) {
			c.stopAllNodes()
			for _, id := range c.listNodes() {
				copyDirectory(t, c.buildPath("%s-%d", name, id), c.getDataDirectory(id))
			}
			c.deleteRuntimeDirectories(1, 2, 3)
			c.startNodes(1, 2, 3)
		}
		saveVolumes("old")
		c.startNodes(1, 2, 3)
		c.enrolUser("ama", "phone").closeDevice()
		saveVolumes("right")
		if startsOnOldVolumes {
			bootVolumes("old")
			t.Log("old volumes:", c.findFencedShard())
		}
		bootVolumes("right")
		if fence := c.findFencedShard(); fence != "" {
			t.Errorf("the right volumes are fenced: %s\n%s", fence, c.requireOperator("recover"))
		}
	})
}
