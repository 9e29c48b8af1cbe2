//go:build faulttest

package operator

import (
	"fmt"
	"os"
	"strings"
	"syscall"
	"testing"
	"time"

	"korvel.example/korvel/faulttest/internal/harness"
)

// All nodes and the archive are lost, and the operator overrides the refusal with --new-archive (P9). In the control,
// the archive survives.
func TestFaultNewArchiveLacksARevocation(t *testing.T) {
	runWithControl(t, func(t *testing.T, losesArchive bool) {
		c := startCluster(t, clusterOptions{shardCount: 1})
		s := c.prepareTheft("kofi")
		backupDirectory := c.createBackup("backup")
		if s.revokeLaptop(); losesArchive {
			c.loseArchive()
		}
		c.site = "standby"
		c.restoreCluster(backupDirectory, "--new-archive")
		s.laptop.expectLockout(s.colleague, s.group)
	})
}

// A copy by hand that loses only the last second of messages must be fenced, or a sequence is used twice (P7, O14).
func TestFaultRollbackOfTheLastSecondReusesASequence(t *testing.T) {
	rollBackLastSecond(t, rollbackFaults{})
}

// A power loss before that copy discards the unsynced writes of the ledger volumes.
func TestFaultRollbackAfterAPowerLossReusesASequence(t *testing.T) {
	rollBackLastSecond(t, rollbackFaults{losesPower: true})
}

// While all ledger volumes have failed, the archive's head is the commit mark.
func TestFaultRollbackWithFailedLedgersReusesASequence(t *testing.T) {
	rollBackLastSecond(t, rollbackFaults{losesPower: true, failsLedgerVolumes: true})
}

// The same holds while no ledger volume syncs within the timeout of a commit mark.
func TestFaultRollbackWithSlowLedgersReusesASequence(t *testing.T) {
	rollBackLastSecond(t, rollbackFaults{losesPower: true, delaysLedgerSyncs: true})
}

// A shard acknowledges messages while the archive has failed too, so nothing outside the data directories records them.
func TestFaultRollbackWithFailedLedgersAndArchiveReusesASequence(t *testing.T) {
	rollBackLastSecond(t, rollbackFaults{losesPower: true, failsLedgerVolumes: true, failsArchive: true})
}

type rollbackFaults struct{ losesPower, failsLedgerVolumes, delaysLedgerSyncs, failsArchive bool }

func rollBackLastSecond(t *testing.T, faults rollbackFaults) {
	c := startCluster(t, clusterOptions{shardCount: 1})
	if faults.losesPower {
		for _, id := range c.listNodes() {
			c.mountLedgerVolume(id)
		}
	}
	ama, bob := c.enrolUser("ama", "phone"), c.enrolUser("bob", "phone")
	group := ama.createGroup("bob")
	bob.expectMessage(group, ama.sendMessages(group, "first")[0])
	bob.closeDevice()
	time.Sleep(4 * time.Second) // The shards become idle.
	signalAll := func(signal syscall.Signal) {
		for _, process := range c.processes {
			harness.RequireSuccess(t, "signal a node", process.Process.Signal(signal))
		}
	}
	signalAll(syscall.SIGSTOP)
	for _, id := range c.listNodes() {
		copyDirectory(t, c.getDataDirectory(id), c.buildPath("copy-%d", id))
		if faults.failsLedgerVolumes {
			c.shutDownLedgerVolume(id, shutdownAfterJournalCommit)
		}
	}
	signalAll(syscall.SIGCONT)
	if faults.delaysLedgerSyncs {
		for id, process := range c.processes {
			harness.DelaySyncs(t, process.Process.Pid, c.getLedgerDirectory(id), 10*time.Second)
		}
	}
	resumeArchive := func() {}
	if faults.failsArchive {
		resumeArchive = c.interruptArchive()
	}
	lost, err := ama.Send(ama.createContext(), group, []byte("lost"))
	c.signalNodes(syscall.SIGKILL, c.listNodes()...)
	resumeArchive()
	harness.RequireSuccess(t, "send", err)
	ama.closeDevice()
	for _, id := range c.listNodes() {
		copyDirectory(t, c.buildPath("copy-%d", id), c.getDataDirectory(id))
		harness.RequireSuccess(t, "reboot", os.RemoveAll(c.buildPath("primary/runtime-%d", id)))
		if faults.losesPower {
			c.shutDownLedgerVolume(id, shutdownWithoutFlush)
			runShell(t, "umount %[1]s; mount -o loop %[1]s.img %[1]s", c.getLedgerDirectory(id))
		}
	}
	c.startNodes(c.listNodes()...)
	t.Log(c.requireOperator("recover"))
	later, err := bob.openDevice().Send(bob.createContext(), group, []byte("later"))
	harness.RequireSuccess(t, "send after the rollback", err)
	if later.Sequence > lost.Sequence {
		return
	}
	ama.openDevice()
	harness.RequireSuccess(t, "wait until the sender's receipt has fenced the cluster", retryCall(callTimeout, func() error {
		if output, err := c.runOperator("membership", "status"); !strings.Contains(fmt.Sprint(output, err), "receipt") {
			return fmt.Errorf("the status is %s %w", output, err)
		}
		return nil
	}))
	t.Errorf("sequence %d is used twice before a holder of its receipt returns", later.Sequence)
}
