//go:build faulttest

package operator

import (
	"bufio"
	"strings"
	"syscall"
	"testing"

	"korvel.example/korvel/faulttest/internal/harness"
)

// P7. A recovery on the standby machines is interrupted after their load, and production keeps serving. It is lost later,
// and the operator recovers on those machines. In the control, they have been emptied.
func TestFaultRecoveryContinuesAnOutdatedLoad(t *testing.T) {
	runWithControl(t, func(t *testing.T, keepsLoad bool) {
		c := startCluster(t, clusterOptions{shardCount: 1})
		ama, bob := c.enrolUser("ama", "phone"), c.enrolUser("bob", "phone")
		group := ama.createGroup("bob")
		bob.expectMessage(group, ama.sendMessages(group, "first")[0])
		bob.closeDevice()
		c.waitForBackup()
		standby := c.createOtherSite()
		standby.startNodes(standby.listNodes()...)
		command := standby.buildCommand(harness.CreateContext(t, 2*callTimeout), "recover", "--config", standby.getConfigPath(1))
		output, _ := command.StdoutPipe()
		harness.RequireSuccess(t, "start recover", command.Start())
		for lines := bufio.NewScanner(output); lines.Scan() && !strings.HasPrefix(lines.Text(), "The nodes have loaded"); {
		}
		_ = command.Process.Kill()
		_ = command.Wait()
		ama.sendMessages(group, "second", "third")
		c.waitForBackup()
		c.signalNodes(syscall.SIGKILL, c.listNodes()...)
		if !keepsLoad {
			standby.startOnNewMachines("emptied")
		}
		result, err := standby.runOperator("recover")
		if t.Log(result); err != nil {
			standby.startOnNewMachines("emptied after a refusal")
			standby.recoverShards()
		}
		bob.transport.Addresses = standby.addresses
		bob.openDevice().expectMessages(group, "first", "second", "third")
	})
}
