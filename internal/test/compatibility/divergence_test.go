package compatibility

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"korvel.example/korvel/device"
	"korvel.example/korvel/internal/sim/localcluster"
	"korvel.example/korvel/internal/test/tier"
)

// restoreLogMarks makes the nodes start as if their machines had not been rebooted, so that two are a quorum.
func (a *archive) restoreLogMarks() {
	bootID, _ := os.ReadFile("/proc/sys/kernel/random/boot_id") // absent on other systems
	for id, mark := range a.LogMarks {
		path := filepath.Join(a.directory, fmt.Sprintf("node-%d/run/node-%[1]d.mark", id))
		a.requireNoError(os.MkdirAll(filepath.Dir(path), 0o700))
		a.requireNoError(os.WriteFile(path, append(mark, bootID...), 0o600))
	}
}

// waitForAccountLog waits until one of nodes has logged text for the account shard.
func (a *archive) waitForAccountLog(nodes []*localcluster.Node, text string) {
	for hasText := false; !hasText; time.Sleep(10 * time.Millisecond) {
		for _, member := range nodes {
			log, _ := os.ReadFile(filepath.Join(member.Directory, "node.log")) // absent before the first start
			if a.ctx.Err() != nil || bytes.Contains(log, []byte("fenced")) {
				a.t.Fatalf("node %d has logged this, expected %q and no fence:\n%s", member.ID, text, log)
			}
			for line := range bytes.Lines(log) {
				hasText = hasText || bytes.Contains(line, []byte(text)) && bytes.Contains(line, []byte("account-0"))
			}
		}
	}
}

// The three nodes of release 0.1.0 have flushed at different entries. The second archive is that cluster after release
// 0.2.0 has made its replicas diverge. Node 1 has served, and the ledger position is higher on node 2 and lower on node 3.
func TestUpgradeMakesReplicasEqualAndRevokesNobody(t *testing.T) {
	tier.SkipIfShort(t)
	t.Parallel()
	revokedStores := map[string][]string{"version1-replicas": {"kofi-laptop"}, "version2-divergent": {"kofi-laptop", "esi-laptop"}}
	for _, test := range []struct {
		archiveName string
		// earlyNodes run until they have selected a state, and are then killed. All nodes start after that.
		earlyNodes []int
	}{
		{"version1-replicas", nil},
		{"version1-replicas", []int{1, 3}},
		{"version2-divergent", nil},
		{"version2-divergent", []int{1, 3}},
		{"version2-divergent", []int{2, 3}},
	} {
		t.Run(fmt.Sprint(test.archiveName, test.earlyNodes), func(t *testing.T) {
			a := extractArchive(t, "testdata/"+test.archiveName+".zip")
			var nodes []*localcluster.Node
			a.startNodes(localcluster.Options{NodeCount: 3, PrepareNode: func(member *localcluster.Node) error {
				nodes = append(nodes, member)
				if len(nodes) == 3 && len(test.earlyNodes) > 0 {
					a.restoreLogMarks()
					for _, id := range test.earlyNodes {
						a.requireNoError(nodes[id-1].Restart())
					}
					a.waitForAccountLog(nodes, "a quorum of the replicas is equal")
				}
				return nil
			}}, 1, 0)
			a.requireNoError(a.cluster.CompareReplicas(a.ctx))
			for _, storeName := range revokedStores[test.archiveName] {
				if err := a.openDevice(storeName).Sync(a.ctx); !errors.Is(err, device.ErrRevoked) {
					t.Fatalf("Sync of %s returned %v, expected ErrRevoked", storeName, err)
				}
			}
			receivers := []*device.Device{a.openDevice("kofi-phone"), a.openDevice("kofi-tablet"), a.openDevice("ama-phone")}
			for _, receiver := range receivers {
				a.requireMessages(receiver, a.Messages)
			}
			yaw := a.openDevice("yaw-desktop")
			for _, member := range a.cluster.Nodes() {
				a.requireNoError(member.Stop())
				a.verifyDelivery(yaw, receivers...)
				a.requireNoError(member.Restart())
				a.requireNoError(a.cluster.WaitHealthy(a.ctx))
			}
			a.requireNoError(a.cluster.CompareReplicas(a.ctx))
		})
	}
}
