//go:build faulttest

package operator

import (
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"korvel.example/korvel/device"
	"korvel.example/korvel/faulttest/internal/harness"
)

// All machines are lost, and so is the ledger of one account shard. The continuous backup is intact. In the control, it is
// another shard than the first.
func TestFaultLostChainOfTheFirstShardPreventsARecovery(t *testing.T) {
	runWithControl(t, func(t *testing.T, isFirstShard bool) {
		c := startCluster(t, clusterOptions{})
		c.prepareTheft("kofi")
		c.waitForBackup()
		c.signalNodes(syscall.SIGKILL, c.listNodes()...)
		name := "account-1"
		if isFirstShard {
			name = "account-0"
		}
		chains, _ := filepath.Glob(c.buildPath("config/archive/objects/*/%s", name))
		harness.RequireSuccess(t, "delete a chain", os.RemoveAll(chains[0]))
		c.startOnNewMachines("standby")
		time.Sleep(3 * time.Second)
		if output, err := c.runOperator("recover", "--revoke-all-devices"); err != nil {
			t.Log(output)
			c.startOnNewMachines("emptied") // The output advises that.
			c.recoverShards("--revoke-all-devices")
		}
		phone := c.installApplication("kofi", "recovered")
		harness.RequireSuccess(t, "recover an account", phone.startDevice(device.Recover))
	})
}
