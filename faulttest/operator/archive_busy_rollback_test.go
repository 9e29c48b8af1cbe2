//go:build faulttest

package operator

import (
	"context"
	"fmt"
	"sync"
	"testing"
	"time"

	"korvel.example/korvel/faulttest/internal/harness"
)

// TestHeldRollbackOfABusyCluster checks O14 and O17. Devices commit until the nodes are killed, and stay online with
// their gateway. One plain resume must suffice.
func TestHeldRollbackOfABusyCluster(t *testing.T) {
	for _, hasOutage := range []bool{false, false, true} {
		t.Run(fmt.Sprint("outage=", hasOutage), func(t *testing.T) {
			t.Parallel()
			c := startCluster(t, clusterOptions{})
			thefts := []theft{c.prepareTheft("kofi"), c.prepareTheft("esi"), c.prepareTheft("yaw")}
			c.snapshotVolumes("snapshot")
			thefts[0].revokeLaptop()
			thefts[0].phone.openDevice()
			ctx, cancel := context.WithCancel(t.Context())
			var workers sync.WaitGroup
			for _, s := range thefts {
				workers.Go(func() {
					for ctx.Err() == nil {
						_, _ = s.colleague.UpdateLeaf(ctx, s.group)
						_, _ = s.phone.Send(ctx, s.group, []byte("lost"))
						time.Sleep(20 * time.Millisecond)
					}
				})
			}
			time.Sleep(2 * time.Second)
			if hasOutage {
				resumeArchive := c.interruptArchive()
				time.Sleep(3 * time.Second)
				c.stopAllNodes()
				resumeArchive()
			}
			c.bootSnapshot("snapshot")
			cancel()
			workers.Wait()
			c.waitUntilHealthyOrFenced()
			c.requireOperator("recover")
			if fence := c.findFencedShard(); fence != "" {
				t.Fatalf("the cluster is fenced again: %s", fence)
			}
			c.waitUntilHealthy()
			for _, s := range thefts {
				s.phone.expectMessage(s.group, s.colleague.sendMessages(s.group, "afterwards")[0])
			}
			thefts[0].laptop.expectLockout(thefts[0].colleague, thefts[0].group)
			_, err := c.runOperator("membership", "status")
			harness.ExpectSuccess(t, "read the status", err)
		})
	}
}
