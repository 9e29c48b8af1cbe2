//go:build faulttest

package operator

import (
	"errors"
	"os"
	"path/filepath"
	"regexp"
	"syscall"
	"testing"
	"time"

	"korvel.example/korvel/device"
	"korvel.example/korvel/faulttest/internal/harness"
)

// findLastEntryChunk returns the newest chunk of the account shard that is large enough to have an enrolment.
func (c *cluster) findLastEntryChunk() string {
	paths, _ := filepath.Glob(c.buildPath("config/archive/objects/*/account-0/*/*/*")) // The newest sorts first.
	for _, path := range paths {
		if len(harness.ReadFile(c.t, path)) > 600 {
			return path
		}
	}
	c.t.Fatalf("none of %d chunks has entries", len(paths))
	return ""
}

// P9, docs/archive.md#limits. The volumes are rolled back with their ledgers, and a chunk after that of the revocation is
// damaged. resume must refuse, or keep the revocation.
func TestFaultDamagedChunkHidesARevocationFromResume(t *testing.T) {
	runWithControl(t, func(t *testing.T, isDamaged bool) {
		c := startCluster(t, clusterOptions{shardCount: 1})
		s := c.prepareTheft("kofi")
		s.colleague.closeDevice()
		s.phone.closeDevice()
		c.snapshotVolumes("snapshot")
		c.requireAdmin("revoke", "kofi", "laptop")
		c.enrolUser("yaw", "phone").closeDevice()
		c.stopAllNodes()
		c.startNodes(c.listNodes()...) // The new leader's chunk has no entries.
		c.waitUntilHealthy()
		c.stopAllNodes()
		if isDamaged {
			path := c.findLastEntryChunk()
			data := harness.ReadFile(t, path)
			data[len(data)/2] ^= 1
			harness.WriteFile(t, path, data)
		}
		c.bootSnapshot("snapshot")
		c.waitUntilHealthyOrFenced()
		output, err := c.runOperator("recover")
		if t.Log(output); err != nil && isDamaged {
			return
		}
		s.laptop.openDevice()
		if _, err := s.laptop.Send(s.laptop.createContext(), s.group, []byte("stolen")); !errors.Is(err, device.ErrRevoked) {
			t.Errorf("Send of the revoked device %s returned %v, expected ErrRevoked", s.laptop, err)
		}
	})
}

// One node can read the archive but not write it, as without ReadWritePaths= or with read-only credentials. Leaderships
// return to it. The other two nodes could acknowledge the revocation.
func TestFaultReadOnlyArchiveOnOneNodeBlocksAcknowledgements(t *testing.T) {
	runWithControl(t, func(t *testing.T, isReadOnly bool) {
		c := startCluster(t, clusterOptions{shardCount: 1})
		c.prepareTheft("kofi")
		c.stopAllNodes()
		for _, id := range c.listNodes() {
			mountPoint := c.buildPath("archive-%d", id)
			harness.RequireSuccess(t, "create a mount point", os.Mkdir(mountPoint, 0o700))
			harness.RequireSuccess(t, "mount the archive", syscall.Mount(c.buildPath("config/archive"), mountPoint, "", syscall.MS_BIND, ""))
			t.Cleanup(func() { _ = syscall.Unmount(mountPoint, syscall.MNT_DETACH) })
			c.replaceConfigText(id, regexp.QuoteMeta(c.buildPath("config/archive")), mountPoint)
		}
		c.startNodes(c.listNodes()...)
		c.waitUntilHealthy()
		time.Sleep(3 * time.Second)
		for _, status := range c.listShards() {
			if status.Name == "account-0" && isReadOnly {
				harness.RequireSuccess(t, "make the mount read-only", retryCall(callTimeout, func() error {
					return syscall.Mount("", c.buildPath("archive-%d", status.Leader), "", syscall.MS_REMOUNT|syscall.MS_BIND|syscall.MS_RDONLY, "")
				}))
			}
		}
		if _, err := c.runAdmin("revoke", "kofi", "laptop", "--timeout", "40s"); err != nil {
			output, _ := c.runOperator("membership", "status")
			t.Errorf("the revocation is not acknowledged after 40 s: %v\n%s", err, output)
		}
	})
}
