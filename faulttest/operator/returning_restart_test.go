//go:build faulttest

package operator

import (
	"bufio"
	"strings"
	"syscall"
	"testing"
	"time"

	"korvel.example/korvel/faulttest/internal/harness"
)

// P1. Two nodes are paused, and the third crashes during the recovery that has restarted their shards on it. The two
// resume, and a second recovery continues from them. The third node then returns, in the control with an empty disk.
func TestFaultNodeOfAnAbandonedRecoveryDeletesTheMajority(t *testing.T) {
	runWithControl(t, func(t *testing.T, keepsDisk bool) {
		c := startCluster(t, clusterOptions{shardCount: 1})
		s := c.prepareTheft("kofi")
		s.phone.closeDevice()
		c.waitForBackup()
		signalMajority := func(signal syscall.Signal) {
			for id := 1; id <= 2; id++ {
				harness.RequireSuccess(t, "signal a node", c.processes[id].Process.Signal(signal))
			}
		}
		signalMajority(syscall.SIGSTOP)
		command := c.buildCommand(harness.CreateContext(t, 3*callTimeout), "recover", "--config", c.getConfigPath(3))
		output, _ := command.StdoutPipe()
		harness.RequireSuccess(t, "start recover", command.Start())
		for lines := bufio.NewScanner(output); lines.Scan() && !strings.HasPrefix(lines.Text(), "The archive has"); {
		}
		c.signalNodes(syscall.SIGKILL, 3)
		_ = command.Process.Kill()
		_ = command.Wait()
		signalMajority(syscall.SIGCONT)
		c.waitForStatusText("fenced")
		c.recoverShards()
		s.colleague.sendMessages(s.group, "second")
		if !keepsDisk {
			c.site = "replacement"
		}
		c.startNodes(3)
		time.Sleep(5 * time.Second)
		if status, isFenced := c.waitUntilHealthyOrFenced(); isFenced {
			t.Fatalf("the return of node 3 has fenced the cluster:\n%s", status)
		}
		s.phone.openDevice().expectMessages(s.group, "first", "second")
	})
}
