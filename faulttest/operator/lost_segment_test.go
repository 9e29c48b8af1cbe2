//go:build faulttest

package operator

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"korvel.example/korvel/faulttest/internal/harness"
)

// The archive has lost one segment, which docs/backup.md describes as failing only the reads of it (O11, O6).
func TestFaultLostSegmentBlocksBackups(t *testing.T) {
	runWithControl(t, func(t *testing.T, losesSegment bool) {
		c := startCluster(t, clusterOptions{shardCount: 1, extraConfig: "[storage]\nsegment_age = \"1s\""})
		c.prepareTheft("kofi")
		var paths []string
		for ctx := harness.CreateContext(t, time.Minute); len(paths) == 0; time.Sleep(100 * time.Millisecond) {
			harness.RequireSuccess(t, "wait for a segment", ctx.Err())
			paths, _ = filepath.Glob(c.buildPath("config/archive/objects/segments/*/*/*/[^.]*"))
		}
		c.stopAllNodes()
		if losesSegment {
			harness.RequireSuccess(t, "delete a segment", os.Remove(paths[0]))
		}
		c.startNodes(c.listNodes()...)
		c.createBackup("backup")
	})
}
