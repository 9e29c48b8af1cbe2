//go:build faulttest

package sdk

import (
	"errors"
	"os"
	"testing"
	"time"

	"korvel.example/korvel/faulttest/internal/harness"
)

// C14: a removal deletes the replaced leaves that a sibling recorded under 0.2.0, so a backup that is two inner commits
// old loses messages. In the control the sibling is upgraded before the first revocation.
func TestFaultRemovalAfterUpgradeDeletesSealedEpochs(t *testing.T) {
	runWithControl(t, func(t *testing.T, hasTrigger bool) {
		c := startCluster(t)
		secondRelease := *c
		secondRelease.binary = os.Getenv("KORVEL_SECOND_RELEASE_BINARY")
		ama, phone := c.enrolDevice("ama", "desktop"), c.enrolDevice("kofi", "phone")
		first, second, group := phone.linkDevice("first"), phone.linkDevice("second"), phone.createGroup("ama")
		first.stopProcess()
		second.stopProcess()
		secondRelease.linkByCommand("kofi", "tablet", func(code string) { phone.requireCall(request{Operation: "approve", Text: code}) })
		backup := phone.backUpStore()
		phone.revokeDevice(first)
		ama.sendMessage(group, "after the first revocation")
		if hasTrigger {
			secondRelease.requireDeviceCommand("kofi-tablet", "sync")
		}
		tablet := c.createDevice("kofi", "tablet")
		tablet.openDevice()
		tablet.syncDevice()
		phone.revokeDevice(second)
		ama.sendMessage(group, "after the second revocation")
		tablet.syncDevice()
		phone.restoreStore(backup)
		phone.openDevice()
		phone.syncDevice()
		phone.expectMessages(group, "after the first revocation", "after the second revocation")
	})
}

// P7, B9: a removal after a rollback of the inner group deletes the offline tablet's leaf from the chain's recipients.
// The control revokes no device.
func TestFaultRemovalAfterRollbackExcludesOfflineSibling(t *testing.T) {
	runWithControl(t, func(t *testing.T, hasTrigger bool) {
		c := startCluster(t)
		runOperator := func(node int, arguments ...string) error {
			_, err := c.runCommand(append(arguments, "--config", c.buildPath("config/node-%d/node.toml", node))...)
			return err
		}
		ama, phone := c.enrolDevice("ama", "desktop"), c.enrolDevice("kofi", "phone")
		tablet, laptop, group := phone.linkDevice("tablet"), phone.linkDevice("laptop"), phone.createGroup("ama")
		ama.callGroup("sync_group", group)
		laptop.stopProcess()
		ama.stopProcess()
		backup := c.buildPath("backup")
		harness.RequireSuccess(t, "create", runOperator(1, "backup", "create", backup))
		phone.linkDevice("watch").stopProcess()
		phone.callGroup("update", group)
		tablet.syncDevice()
		tablet.stopProcess()
		for index := range nodeCount {
			c.killNode(index)
		}
		harness.RequireSuccess(t, "delete", os.RemoveAll(c.buildPath("data")))
		harness.RequireSuccess(t, "delete", os.RemoveAll(c.buildPath("runtime")))
		objects := c.buildPath("config/archive/objects")
		harness.RequireSuccess(t, "empty the archive", errors.Join(os.RemoveAll(objects), os.Mkdir(objects, 0o700)))
		for index := range nodeCount {
			harness.RequireSuccess(t, "restore", runOperator(index+1, "recover", "--backup", backup, "--data-directory", c.buildPath("data/%d", index+1)))
			c.startNode(index)
		}
		waitUntil(t, "resume", time.Minute, func() bool {
			return runOperator(1, "recover", "--new-archive") == nil
		})
		phone.sendMessage(group, "first")
		phone.syncDevice()
		phone.stopProcess()
		phone.openDevice()
		if hasTrigger {
			phone.revokeDevice(laptop)
		}
		phone.callGroup("update", group)
		phone.sendMessage(group, "second")
		tablet.deleteCatchUpSecret()
		tablet.openDevice()
		tablet.syncDevice()
		tablet.expectMessages(group, "first", "second")
	})
}

// C14: the tablet's chain has the phone's leaf but lacks an epoch, and its transfer ends both the phone's wait and the
// laptop's answer. In the control the tablet stays offline.
func TestFaultPartialChainDisplacesCompleteTransfer(t *testing.T) {
	runWithControl(t, func(t *testing.T, hasTrigger bool) {
		c := startCluster(t)
		ama, phone := c.enrolDevice("ama", "desktop"), c.enrolDevice("kofi", "phone")
		tablet, laptop, group := phone.linkDevice("tablet"), phone.linkDevice("laptop"), phone.createGroup("ama")
		first, second := phone.linkDevice("first"), phone.linkDevice("second")
		first.stopProcess()
		second.stopProcess()
		phoneBackup := phone.backUpStore()
		// After a slow store write of the phone, a sibling could commit the removal. The backup would then need no resync.
		tablet.requireCall(request{Operation: "disconnect"})
		laptop.requireCall(request{Operation: "disconnect"})
		phone.revokeDevice(first)
		tablet.requireCall(request{Operation: "connect"})
		laptop.requireCall(request{Operation: "connect"})
		ama.sendMessage(group, "first")
		tablet.syncDevice()
		tabletBackup := tablet.backUpStore()
		tablet.revokeDevice(second)
		ama.sendMessage(group, "second")
		laptop.syncDevice()
		laptop.stopProcess()
		phone.restoreStore(phoneBackup)
		tablet.restoreStore(tabletBackup)
		phone.deleteCatchUpSecret()
		tablet.deleteCatchUpSecret()
		tablet.openDevice()
		tablet.syncDevice()
		tablet.stopProcess()
		phone.resyncAndExit() // The phone's 5 s wait starts again when it is opened, so no answer can be late.
		if hasTrigger {
			tablet.openDevice()
			tablet.syncDevice()
		}
		laptop.openDevice()
		laptop.syncDevice()
		phone.openDevice()
		phone.syncDevice()
		phone.expectMessages(group, "first", "second")
	})
}

// resyncAndExit opens a restored store, and returns when its process has exited after the inner resync.
func (p *deviceProcess) resyncAndExit() {
	p.ExitsAfterInnerCommit = true
	p.startProcess()
	p.ExitsAfterInnerCommit = false
	p.sendRequest(request{Operation: "open"}) // The process may exit before it responds.
	select {
	case <-p.exited:
	case <-time.After(callTimeout):
		p.cluster.t.Fatalf("%s made no inner commit within %v", p, callTimeout)
	}
}
