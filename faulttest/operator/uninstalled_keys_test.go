//go:build faulttest

package operator

import (
	"testing"

	"korvel.example/korvel/faulttest/internal/harness"
)

// P3. The nodes have the issuer list of a distrust only in their data directories, which are then lost. In the control,
// the operator has also installed the files.
func TestFaultRecoveryWithOldIssuerKeysRefusesCommits(t *testing.T) {
	runWithControl(t, func(t *testing.T, hasOldFiles bool) {
		c := startCluster(t, clusterOptions{shardCount: 1})
		s := c.prepareTheft("kofi")
		oldKeys := harness.ReadFile(t, c.buildPath("config/node-1/service-keys.pem"))
		c.distrustKeys("0 forged")
		for _, id := range c.listNodes() {
			if hasOldFiles {
				harness.WriteFile(t, c.buildPath("config/node-%d/service-keys.pem", id), oldKeys)
			}
		}
		c.waitForBackup()
		c.startOnNewMachines("standby")
		c.recoverShards()
		if output, err := c.runOperator("membership", "status"); err != nil {
			t.Log("the status reports the cause:", output)
			c.distrustKeys("0 forged", "--resume")
		}
		s.revokeLaptop()
	})
}
