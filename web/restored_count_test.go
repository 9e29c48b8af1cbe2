//go:build browsertest

package web_test

import (
	"testing"

	"korvel.example/korvel/internal/cluster/restore"
)

// DeviceInfo.revocationCount orders the revoked devices, also after a restore. The control has no restore.
func TestRevocationCountsDifferAfterARestore(t *testing.T) {
	for name, isRestored := range map[string]bool{"trigger": true, "control": false} {
		t.Run(name, func(t *testing.T) {
			p := startChromiumPage(t)
			if isRestored {
				directory := t.TempDir()
				requireValue(0, p.cluster.CreateBackup(p.ctx, directory))
				requireValue(0, p.cluster.RestoreBackup(p.ctx, directory))
				requireValue(p.cluster.ResumeShards(p.ctx, restore.Options{}))
			}
			p.runChecks("restored_count_checks.js")
		})
	}
}
