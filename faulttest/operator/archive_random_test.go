//go:build faulttest

package operator

import (
	"fmt"
	"math/rand/v2"
	"os"
	"strings"
	"syscall"
	"testing"
	"time"

	"korvel.example/korvel/faulttest/internal/harness"
)

// TestHeldRebootsDuringArchiveOutages loses no acknowledged write, so no shard may be fenced or stay unavailable.
func TestHeldRebootsDuringArchiveOutages(t *testing.T) {
	for seed, nodeCount := range []int{3, 3, 4, 5} {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			random := rand.New(rand.NewPCG(uint64(seed), 1))
			c := startCluster(t, clusterOptions{nodeCount: nodeCount})
			load := startUpgradeLoad(c)
			for range 14 {
				resumeArchive := func() {}
				if random.IntN(2) == 0 {
					resumeArchive = c.interruptArchive()
					t.Log("interrupt the archive")
				}
				lostID := 1 + random.IntN(4*nodeCount)
				if lostID <= nodeCount {
					t.Log("empty node", lostID)
					c.signalNodes(syscall.SIGKILL, lostID)
					harness.RequireSuccess(t, "empty a data directory", os.RemoveAll(c.getDataDirectory(lostID)))
					c.startNodes(lostID)
				}
				for count := 0; lostID > nodeCount && count < 3; count++ {
					ids := random.Perm(nodeCount)[:1+random.IntN(nodeCount)]
					for index := range ids {
						ids[index]++
					}
					c.signalNodes([]syscall.Signal{syscall.SIGKILL, syscall.SIGTERM}[random.IntN(2)], ids...)
					rebooted := ids[:random.IntN(len(ids)+1)]
					c.deleteRuntimeDirectories(rebooted...)
					t.Log("restart", ids, "reboot", rebooted)
					c.startNodes(ids...)
					time.Sleep(time.Duration(random.IntN(1500)) * time.Millisecond)
				}
				resumeArchive()
				if output, isFenced := c.waitUntilHealthyOrFenced(); isFenced {
					t.Fatal(output)
				}
			}
			load.waitForProgress()
			load.stopWorkers()
			load.verifyCycles(c)
			if lines := c.findLogLines(`panic.*`); len(lines) > 0 {
				t.Error(strings.Join(lines, "\n"))
			}
		})
	}
}
