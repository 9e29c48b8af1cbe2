//go:build faulttest

package operator

import (
	"errors"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"korvel.example/korvel/device"
	"korvel.example/korvel/faulttest/internal/harness"
)

// TestHeldResumeAfterTheLossOfAChunk checks P9. The volumes are rolled back with their ledgers, and the chunk at a
// distance from the head is deleted. The operator takes the first option with which resume succeeds.
func TestHeldResumeAfterTheLossOfAChunk(t *testing.T) {
	for distance := range 10 {
		t.Run("", func(t *testing.T) {
			t.Parallel()
			c := startCluster(t, clusterOptions{shardCount: 1})
			s := c.prepareTheft("kofi")
			s.colleague.closeDevice()
			s.phone.closeDevice()
			c.snapshotVolumes("snapshot")
			c.requireAdmin("revoke", "kofi", "laptop")
			c.enrolUser("yaw", "phone").closeDevice()
			c.stopAllNodes()
			paths, _ := filepath.Glob(c.buildPath("config/archive/objects/*/account-0/*/*/*")) // The newest sorts first.
			harness.RequireSuccess(t, "delete a chunk", os.Remove(paths[min(distance, len(paths)-1)]))
			c.bootSnapshot("snapshot")
			c.waitUntilHealthyOrFenced()
			for _, option := range []string{"--all-shards=false", "--new-archive", "--revoke-all-devices"} {
				if _, err := c.runOperator("recover", option); err == nil {
					t.Log("resume has succeeded with", option)
					break
				}
			}
			c.waitUntilHealthy()
			s.laptop.openDevice()
			if _, err := s.laptop.Send(s.laptop.createContext(), s.group, []byte("stolen")); !errors.Is(err, device.ErrRevoked) {
				t.Errorf("Send of the revoked device %s returned %v, expected ErrRevoked", s.laptop, err)
			}
			c.enrolUser("esi", "phone")
			c.signalNodes(syscall.SIGKILL, c.listNodes()...)
			c.deleteRuntimeDirectories(c.listNodes()...)
			c.startNodes(c.listNodes()...)
			c.waitUntilHealthy()
		})
	}
}
