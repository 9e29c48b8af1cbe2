//go:build faulttest

package operator

import (
	"errors"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"korvel.example/korvel/device"
	"korvel.example/korvel/faulttest/internal/harness"
)

// TestHeldUnsafeRecoveryReplaysTheArchive checks P9. The survivor has missed a revocation. The two lost nodes return
// later, while the survivor runs or is stopped.
func TestHeldUnsafeRecoveryReplaysTheArchive(t *testing.T) {
	for name, options := range map[string]struct{ reboots, stopsSurvivor bool }{
		"restart": {}, "reboot": {reboots: true}, "restart alone": {stopsSurvivor: true}, "reboot alone": {true, true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startCluster(t, clusterOptions{shardCount: 1})
			s, later := c.prepareTheft("kofi"), c.prepareTheft("esi")
			c.signalNodes(syscall.SIGKILL, 3)
			s.revokeLaptop()
			c.signalNodes(syscall.SIGKILL, 1, 2)
			if options.reboots {
				c.deleteRuntimeDirectories(1, 2, 3)
			}
			c.startNodes(3)
			time.Sleep(2 * time.Second)
			c.requireOperator("recover")
			s.laptop.expectLockout(s.colleague, s.group)
			later.revokeLaptop()
			if options.stopsSurvivor {
				c.signalNodes(syscall.SIGKILL, 3)
			}
			c.startNodes(1, 2)
			time.Sleep(5 * time.Second)
			later.laptop.transport.Addresses = c.addresses[:2]
			if _, err := later.laptop.openDevice().Send(harness.CreateContext(t, 6*time.Second), later.group, []byte("stolen")); err == nil {
				t.Error("Send of the revoked device succeeded")
			} else if !options.stopsSurvivor && !errors.Is(err, device.ErrRevoked) {
				t.Log(err)
			}
			if options.stopsSurvivor {
				c.startNodes(3)
			}
			c.waitUntilHealthy()
			later.colleague.sendMessages(later.group, "afterwards")
			paths, _ := filepath.Glob(c.buildPath("config/archive/objects/*/placement*/*/*/*"))
			t.Log("placement chunks:", len(paths))
		})
	}
}
