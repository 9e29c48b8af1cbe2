//go:build faulttest

package operator

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"korvel.example/korvel/faulttest/internal/harness"
)

// Every replica has lost one segment, which docs/operations.md describes as failing only the reads of it (O11, O6).
func TestFaultLostSegmentBlocksBackups(t *testing.T) {
	runWithControl(t, func(t *testing.T, losesSegment bool) {
		c := startCluster(t, clusterOptions{shardCount: 1, extraConfig: "[storage]\nsegment_age = \"1s\""})
		c.prepareTheft("kofi")
		listSegments := func(id int) []string {
			paths, _ := filepath.Glob(c.getDataDirectory(id) + "/segments/*/*.segment")
			return paths
		}
		for _, id := range c.listNodes() {
			for ctx := harness.CreateContext(t, time.Minute); len(listSegments(id)) == 0; time.Sleep(100 * time.Millisecond) {
				harness.RequireSuccess(t, "wait for a segment", ctx.Err())
			}
		}
		c.stopAllNodes()
		for _, id := range c.listNodes() {
			if losesSegment {
				harness.RequireSuccess(t, "delete a segment", os.Remove(listSegments(id)[0]))
			}
		}
		c.startNodes(c.listNodes()...)
		c.createBackup("backup")
	})
}
