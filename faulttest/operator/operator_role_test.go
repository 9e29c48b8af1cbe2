//go:build faulttest

package operator

import "testing"

// O16. Each documented operator command works with the operator's certificate, as it does with a data node's in the control.
func TestHeldOperatorCertificatePermitsEachCommand(t *testing.T) {
	runWithControl(t, func(t *testing.T, usesOperatorCertificate bool) {
		c := startCluster(t, clusterOptions{shardCount: 1})
		configPath := c.getConfigPath(1)
		if usesOperatorCertificate {
			configPath = c.buildPath("config/operator/operator.toml")
		}
		runAsOperator := func(arguments ...string) {
			if _, err := c.runCommand(append(arguments, "--config", configPath)...); err != nil {
				t.Errorf("korvel %v: %v", arguments, err)
			}
		}
		s := c.prepareTheft("kofi")
		s.revokeLaptop()
		backupDirectory := c.createBackup("backup")
		c.stopAllNodes()
		c.restoreNodes(backupDirectory, c.listNodes()...)
		runAsOperator("recover")
		runAsOperator("membership", "finalize")
		runAsOperator("quota", "kofi")
		if lines := c.findLogLines(`peer call refused.*`); len(lines) > 0 {
			t.Errorf("the nodes have refused calls: %q", lines)
		}
	})
}
