//go:build faulttest

package operator

import (
	"bufio"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"korvel.example/korvel/faulttest/internal/harness"
)

// All machines are lost again at the end of a recovery, when only the group shards have archived the new incarnation.
// The archive is complete. In the control all shards have archived it.
func TestFaultLossAtTheEndOfARecoveryNeedsADecision(t *testing.T) {
	runWithControl(t, func(t *testing.T, delaysAccountShard bool) {
		c := startCluster(t, clusterOptions{shardCount: 1})
		s := c.prepareTheft("kofi")
		s.revokeLaptop()
		c.waitForBackup()
		c.startOnNewMachines("second")
		chains, _ := filepath.Glob(c.buildPath("config/archive/objects/*/account-0"))
		command := c.buildCommand(harness.CreateContext(t, 2*callTimeout), "recover", "--config", c.getConfigPath(1))
		output, _ := command.StdoutPipe()
		harness.RequireSuccess(t, "start recover", command.Start())
		for lines := bufio.NewScanner(output); lines.Scan() && !strings.HasPrefix(lines.Text(), "Starting incarnation"); {
		}
		if delaysAccountShard {
			runShell(t, "mount --bind -o ro %[1]s %[1]s && mount --bind -o ro %[2]s %[2]s", chains[0], c.buildPath("config/archive/objects/backup"))
		}
		time.Sleep(8 * time.Second)
		_ = command.Process.Kill()
		_ = command.Wait()
		c.signalNodes(syscall.SIGKILL, c.listNodes()...)
		_ = syscall.Unmount(chains[0], syscall.MNT_DETACH)
		_ = syscall.Unmount(c.buildPath("config/archive/objects/backup"), syscall.MNT_DETACH)
		c.startOnNewMachines("third")
		c.recoverShards()
		s.laptop.expectLockout(s.colleague, s.group)
	})
}
