//go:build faulttest

package operator

import (
	"errors"
	"syscall"
	"testing"

	"korvel.example/korvel/faulttest/internal/harness"
)

// P7. New machines cannot reach the archive at their first start, and must form no empty cluster. The operator
// repairs that. With the trigger, the repair includes a reboot.
func TestFaultRebootedEmptyClusterReplacesTheBackup(t *testing.T) {
	runWithControl(t, func(t *testing.T, reboots bool) {
		c := startCluster(t, clusterOptions{shardCount: 1})
		s := c.prepareTheft("kofi")
		c.waitForBackup()
		resume := c.interruptArchive()
		c.startOnNewMachines("standby")
		harness.RequireSuccess(t, "wait for the refusal", retryCall(callTimeout, func() error {
			if len(c.findLogLines("they form no cluster")) == 0 {
				return errors.New("no node reports the archive's failure")
			}
			return nil
		}))
		if reboots {
			c.signalNodes(syscall.SIGKILL, c.listNodes()...)
			c.deleteRuntimeDirectories(c.listNodes()...)
			c.startNodes(c.listNodes()...)
		}
		resume()
		c.recoverShards()
		s.phone.expectMessage(s.group, s.colleague.sendMessages(s.group, "second")[0])
	})
}
