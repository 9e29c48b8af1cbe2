//go:build faulttest

package storage

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"korvel.example/korvel/faulttest/internal/harness"
)

const scrubPassesMetric = "korvel_store_scrub_passes_total"

// readAfterSegmentDamage archives 20 messages for an offline reader, passes the segment files of the shard's
// leader to damage, and expects every message to arrive and the files to be repaired. The followers keep intact copies.
func readAfterSegmentDamage(t *testing.T, damage func(c *cluster, id int, paths []string)) {
	t.Parallel()
	c := startCluster(t, clusterOptions{storageKeys: `segment_age = "2s"`})
	sender, reader := c.enrolUser("alice"), c.enrolUser("bob")
	group := sender.createGroup(reader)
	reader.closeDevice()
	texts := sender.sendMessages(group, "message", 20, 100)
	sender.closeDevice()
	harness.RequireSuccess(t, "wait for a segment", retryCall(callTimeout, func() error {
		if len(c.listSegments(1)) == 0 {
			return errors.New("node 1 has no segment")
		}
		return nil
	}))
	time.Sleep(7 * time.Second) // Every record is archived by then.
	// The restart empties the gateways' caches of recent records.
	for id := range c.nodes {
		c.stopNode(id, syscall.SIGTERM)
	}
	c.startNodes()
	leader := c.waitForPreferredLeader("group-0")
	originals := map[string][]byte{}
	for _, path := range c.listSegments(leader) {
		originals[path] = harness.ReadFile(t, path)
	}
	damage(c, leader, c.listSegments(leader))
	time.Sleep(8 * time.Second) // The scrubber makes three passes.
	start := time.Now()
	reader.openDevice()
	reader.expectMessages(40*time.Second, group, texts)
	t.Logf("the read took %v; status: %v", time.Since(start).Round(100*time.Millisecond), c.getStatus())
	for path, original := range originals {
		harness.RequireSuccess(t, "wait for the repair", retryCall(callTimeout, func() error {
			if content, _ := os.ReadFile(path); !bytes.Equal(content, original) {
				return fmt.Errorf("%s is still damaged after %v scrub passes; status: %v", filepath.Base(path), c.readMetric(leader, scrubPassesMetric), c.getStatus())
			}
			return nil
		}))
	}
}

// TestFaultSegmentWithTrailingBytesIsNeverRepaired checks O8.
func TestFaultSegmentWithTrailingBytesIsNeverRepaired(t *testing.T) {
	resizeFile := func(computeSize func(int64) int64) func(*cluster, int, []string) {
		return func(c *cluster, _ int, paths []string) {
			for _, path := range paths {
				harness.RequireSuccess(c.t, "resize a segment", os.Truncate(path, computeSize(int64(len(harness.ReadFile(c.t, path))))))
			}
		}
	}
	t.Run("size rounded up to a block", func(t *testing.T) {
		readAfterSegmentDamage(t, resizeFile(func(size int64) int64 { return size&^4095 + 4096 }))
	})
	t.Run("control", func(t *testing.T) {
		readAfterSegmentDamage(t, resizeFile(func(size int64) int64 { return (size - 1) &^ 4095 }))
	})
}

// TestFaultSegmentThatCannotBeOpenedStopsReads checks O8. Opening the leader's files returns EIO, as with an unreadable
// inode. In the control, reading them does.
func TestFaultSegmentThatCannotBeOpenedStopsReads(t *testing.T) {
	for name, calls := range map[string]string{"open fails": "openat", "control": "read,pread64"} {
		t.Run(name, func(t *testing.T) {
			readAfterSegmentDamage(t, func(c *cluster, id int, paths []string) {
				var filters []string
				for _, path := range paths {
					filters = append(filters, "-P", path)
				}
				c.injectSystemCallFault(id, calls, "error=EIO", filters...)
			})
		})
	}
}
