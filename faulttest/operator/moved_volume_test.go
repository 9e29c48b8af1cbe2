//go:build faulttest

package operator

import (
	"errors"
	"fmt"
	"os"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"korvel.example/korvel/faulttest/internal/harness"
)

// The arguments of ext4's shutdown request.
const shutdownAfterJournalCommit, shutdownWithoutFlush = 1, 2

func (c *cluster) shutDownLedgerVolume(id, mode int) {
	directory := c.getLedgerDirectory(id)
	runShell(c.t, "mountpoint -q %s", directory)
	root, err := os.Open(directory)
	harness.RequireSuccess(c.t, "open the volume", err)
	const ioctlShutdown = 0x8004587d
	err = unix.IoctlSetPointerInt(int(root.Fd()), ioctlShutdown, mode)
	harness.RequireSuccess(c.t, "shut the volume down", errors.Join(err, root.Close()))
}

// remountFailedVolume leaves the volume unmounted for 2 s, as for a file system check.
func (c *cluster) remountFailedVolume(id int, causeWrite func()) {
	directory := c.getLedgerDirectory(id)
	c.shutDownLedgerVolume(id, shutdownAfterJournalCommit)
	causeWrite()
	harness.RequireSuccess(c.t, "unmount", retryCall(20*time.Second, func() error { return syscall.Unmount(directory, 0) }))
	time.Sleep(2 * time.Second)
	runShell(c.t, "mount -o loop %[1]s.img %[1]s", directory)
	c.waitUntilHealthy()
}

// Each node's ledger volume fails in turn and is mounted again. A later rollback of the last second
// must still be fenced (P7, O14). In the control, the nodes restart in between.
func TestFaultRemountedLedgerVolumeGetsNoCommitMarks(t *testing.T) {
	runWithControl(t, func(t *testing.T, keepsRunning bool) {
		c := startCluster(t, clusterOptions{shardCount: 1})
		for _, id := range c.listNodes() {
			c.mountLedgerVolume(id)
		}
		for _, id := range c.listNodes() {
			c.remountFailedVolume(id, func() { c.enrolUser(fmt.Sprint("user", id), "phone").closeDevice() })
		}
		if !keepsRunning {
			c.stopAllNodes()
			c.startNodes(1, 2, 3)
			c.waitUntilHealthy()
		}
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

// revokeAfterMove moves nodes 2 and 3 by copies of their volumes, and revokes a laptop. That laptop then has the
// addresses of the former machines, which are stopped.
func (c *cluster) revokeAfterMove(movesTogether bool) theft {
	s := c.prepareTheft("kofi")
	formerAddresses := []string{c.addresses[1], c.addresses[2]}
	replacements := []int{c.addNode(), c.addNode()}
	if movesTogether {
		c.signalNodes(syscall.SIGTERM, 2, 3)
	}
	for index, replacement := range replacements {
		id := index + 2
		if !movesTogether {
			c.signalNodes(syscall.SIGTERM, id)
		}
		copyDirectory(c.t, c.getDataDirectory(id), c.getDataDirectory(replacement))
		copyDirectory(c.t, c.getLedgerDirectory(id), c.getLedgerDirectory(replacement))
		c.replaceConfigText(replacement, `node_id = \d+`, fmt.Sprint("node_id = ", id))
		if c.startNodes(replacement); !movesTogether {
			c.waitUntilHealthy()
		}
	}
	c.waitUntilHealthy()
	time.Sleep(5 * time.Second)
	s.revokeLaptop()
	s.laptop.transport.Addresses = formerAddresses
	return s
}

func (s theft) expectFailedSend() {
	t := s.laptop.t
	if position, err := s.laptop.openDevice().Send(harness.CreateContext(t, 10*time.Second), s.group, []byte("from the thief")); err == nil {
		t.Errorf("Send of the revoked device succeeded at %+v", position)
	}
}

// Nodes 2 and 3 move by copies of their volumes during one stop. The former machines' processes later start again
// beside the healthy cluster, and must not serve (P5, P6, I8). In the control, the nodes move one at a time.
func TestFaultMachinesCopiedTogetherFormASecondQuorum(t *testing.T) {
	runWithControl(t, func(t *testing.T, movesTogether bool) {
		c := startCluster(t, clusterOptions{shardCount: 1})
		s := c.revokeAfterMove(movesTogether)
		c.startNodes(2, 3)
		time.Sleep(5 * time.Second)
		s.expectFailedSend()
	})
}

// The former processes start while node 1 is paused. They must stop serving once it continues (P5, P6, I8).
func TestFaultSecondQuorumOutlastsAPartition(t *testing.T) {
	t.Parallel()
	c := startCluster(t, clusterOptions{shardCount: 1})
	s := c.revokeAfterMove(true)
	harness.RequireSuccess(t, "pause node 1", c.processes[1].Process.Signal(syscall.SIGSTOP))
	c.startNodes(2, 3)
	time.Sleep(6 * time.Second) // The queries at the start time out.
	harness.RequireSuccess(t, "continue node 1", c.processes[1].Process.Signal(syscall.SIGCONT))
	harness.RequireSuccess(t, "wait for an unverified replica", retryCall(20*time.Second, func() error {
		if len(c.findLogLines(`another copy of this replica has been verified later.*account-0`)) == 0 {
			return errors.New("no former replica of account-0 has found a later epoch")
		}
		return nil
	}))
	s.expectFailedSend()
}

// The former processes start while node 1 is down, so no replica that they can reach knows of the move (P5, P6, I8).
func TestFaultIsolatedFormerMachinesFormASecondQuorum(t *testing.T) {
	t.Parallel()
	c := startCluster(t, clusterOptions{shardCount: 1})
	s := c.revokeAfterMove(true)
	c.signalNodes(syscall.SIGKILL, 1)
	c.startNodes(2, 3)
	time.Sleep(5 * time.Second)
	s.expectFailedSend()
}

// Node 1 is drained after the move. It keeps running, but has deleted its replicas and their epochs (P5, P6, I8).
func TestFaultFormerMachinesFormAQuorumBesideADrainedNode(t *testing.T) {
	t.Parallel()
	c := startCluster(t, clusterOptions{shardCount: 1})
	spare := c.addNode()
	s := c.revokeAfterMove(true)
	c.startNodes(spare)
	harness.RequireSuccess(t, "drain node 1", retryCall(callTimeout, func() error {
		_, err := c.runOperator("membership", "drain", "1")
		return err
	}))
	time.Sleep(5 * time.Second) // Node 1 deletes its replicas.
	c.startNodes(2, 3)
	time.Sleep(5 * time.Second)
	s.expectFailedSend()
}
