//go:build faulttest

package storage

import (
	"errors"
	"strings"
	"syscall"
	"testing"
	"time"

	"korvel.example/korvel/faulttest/internal/harness"
)

// TestFaultReturningNodeDownloadsRecordsTwice expects a node to be healthy once it has replayed the records of its
// outage from the log. A copy of their segments would be too slow to finish.
func TestFaultReturningNodeDownloadsRecordsTwice(t *testing.T) {
	c := startCluster(t, clusterOptions{storageKeys: `segment_age = "1s"`})
	sender := c.enrolUser("alice")
	group := sender.createGroup()
	c.stopNode(3, syscall.SIGTERM)
	sender.sendMessages(group, "message", 20, 200_000)
	harness.RequireSuccess(t, "wait for a large segment", retryCall(2*time.Minute, func() error {
		for _, path := range c.listSegments() {
			if strings.HasSuffix(path, "-0001") && len(harness.ReadFile(t, path)) > 1<<20 { // The first part has 2 MiB.
				return nil
			}
		}
		sender.sendMessages(group, "message", 20, 200_000)
		time.Sleep(time.Second)
		return errors.New("no segment has over 3 MiB")
	}))
	for id := 1; id <= 2; id++ {
		c.editConfig(id, "[storage]\n", "[storage]\nsnapshot_bytes_per_second = 1024\n")
		c.stopNode(id, syscall.SIGTERM)
		c.startNode(id)
	}
	c.startNode(3)
	if err := c.waitUntilHealthy(30 * time.Second); err != nil {
		t.Errorf("30 s after the node's return: %v", err)
	}
}
