//go:build faulttest

package operator

import (
	"fmt"
	"path/filepath"
	"strings"
	"testing"
	"time"
)

// moveAllNodes starts copies of the three nodes' volumes at new addresses, as nodes 4 to 6 of the test.
func (c *cluster) moveAllNodes() {
	c.stopAllNodes()
	var seeds []string
	for id := 1; id <= 3; id++ {
		seeds = append(seeds, fmt.Sprintf("{ id = %d, address = %q }", id, c.computePeerAddress(c.addNode())))
	}
	for id := 1; id <= 3; id++ {
		copyDirectory(c.t, c.getDataDirectory(id), c.getDataDirectory(id+3))
		copyDirectory(c.t, c.getLedgerDirectory(id), c.getLedgerDirectory(id+3))
		c.replaceConfigText(id+3, `node_id = \d+`, fmt.Sprint("node_id = ", id))
		c.replaceConfigText(id+3, `(?s)\[\[cluster.seed_members\]\]\n\s*id = \d+\n\s*address = '[^']*'\n|seed_members = \[.*?\]\n`, "")
		c.replaceConfigText(id+3, `\[cluster\]\n`, "[cluster]\nseed_members = ["+strings.Join(seeds, ", ")+"]\n")
	}
	c.startNodes(4, 5, 6)
	c.waitUntilHealthy()
}

// All nodes have moved by copies of their volumes, and the former machines boot again. They share only the archive with
// the cluster. Their placement shard has archived no entry that they lack, so it verifies and supersedes the cluster's.
func TestFaultFormerMachinesDeposeThePlacementLeader(t *testing.T) {
	runWithControl(t, func(t *testing.T, bootsFormerMachines bool) {
		c := startCluster(t, clusterOptions{shardCount: 1})
		c.moveAllNodes()
		time.Sleep(3 * time.Second)
		countChunks := func() int {
			paths, _ := filepath.Glob(c.buildPath("config/archive/objects/*/placement*/*/*/*"))
			return len(paths)
		}
		if bootsFormerMachines {
			c.deleteRuntimeDirectories(1, 2, 3)
			c.startNodes(1, 2, 3)
		}
		time.Sleep(10 * time.Second)
		chunkCount, failureCount, lastFailure := countChunks(), 0, ""
		for range 40 {
			if output, err := c.runOperator("membership", "status"); err != nil {
				failureCount, lastFailure = failureCount+1, output
			}
			time.Sleep(500 * time.Millisecond)
		}
		if addedCount := countChunks() - chunkCount; addedCount > 3 {
			t.Errorf("the placement shard has had %d new terms, and %d of 40 status commands have failed:\n%s", addedCount, failureCount, lastFailure)
		}
	})
}
