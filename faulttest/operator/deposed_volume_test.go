//go:build faulttest

package operator

import (
	"strings"
	"syscall"
	"testing"
	"time"
)

// Production has returned to its own volumes after a recovery on others. One node later starts on its volume of that
// recovery, or in the control on an empty one.
func TestFaultVolumeOfADeposedRecoveryStopsProduction(t *testing.T) {
	runWithControl(t, func(t *testing.T, hasDeposedVolume bool) {
		c := startCluster(t, clusterOptions{shardCount: 1})
		c.waitForBackup()
		c.startOnNewMachines("deposed")
		c.recoverShards()
		c.startOnNewMachines("primary")
		c.waitForStatusText("fenced")
		c.recoverShards("--keep-disks")
		c.waitUntilHealthy()
		c.signalNodes(syscall.SIGTERM, 3)
		if c.site = "empty"; hasDeposedVolume {
			c.site = "deposed"
		}
		c.startNodes(3)
		time.Sleep(5 * time.Second)
		for _, line := range c.findLogLines(`a restore has replaced.*`) {
			if !strings.HasPrefix(line, "node 3") {
				t.Errorf("a node of production has exited: %s", line)
			}
		}
	})
}
