//go:build faulttest

package revocation

import (
	"fmt"
	"syscall"
	"testing"
	"time"

	"google.golang.org/grpc/metadata"

	"korvel.example/korvel/faulttest/internal/harness"
	"korvel.example/korvel/internal/cluster/shard"
	"korvel.example/korvel/internal/service/servicepb"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

// S12. A deactivated administrator acts after a leader change of their account's shard has finished.
func TestFaultDeactivatedAdministratorActsAfterElection(t *testing.T) {
	t.Parallel()
	runWithControl(t, func(t *testing.T, isPaused bool) {
		t.Parallel()
		c := startCluster(t, "")
		time.Sleep(4 * time.Second) // The leaders move to their preferred nodes.
		health, err := c.admin.GetClusterHealth(c.createAdminContext(), &korvelv1.GetClusterHealthRequest{})
		harness.RequireSuccess(t, "read the placement", err)
		name, leaderIndex := "", 0
		for index := 0; leaderIndex == 0 && index < 50; index++ {
			name = fmt.Sprint("former", index)
			for _, entry := range health.Shards {
				if entry.Id == servicepb.LocateAccount(shard.Layout{AccountShardCount: 2, GroupShardCount: 2}, name).String() {
					leaderIndex = int(entry.Leader) - 1
				}
			}
		}
		if leaderIndex == 0 {
			t.Skip("node 1 leads every account shard")
		}
		c.enrolUser(name, "laptop")
		c.enrolUser("kofi", "laptop")
		_, err = c.runAdmin("deactivate", name, "--yes")
		harness.RequireSuccess(t, "deactivate", err)
		token := c.provider.SignClaims(map[string]any{"sub": name, "email": name, "groups": []string{harness.AdministratorGroup}})
		ctx := metadata.AppendToOutgoingContext(t.Context(), "authorization", "Bearer "+token)
		if isPaused {
			for _, node := range c.nodes[1:nodeCount] {
				_ = node.Process.Signal(syscall.SIGSTOP)
				time.AfterFunc(1200*time.Millisecond, func() { _ = node.Process.Signal(syscall.SIGCONT) })
			}
		}
		for range 2 { // Another administrator reads the deactivated account, so its shard is available.
			start := time.Now()
			summary, err := c.admin.GetAccount(c.createAdminContext(), &korvelv1.GetAccountRequest{User: name})
			harness.RequireSuccess(t, "read the account", err)
			t.Logf("deactivated=%t, read in %s", summary.Deactivated, time.Since(start))
			c.waitUntilHealthy()
		}
		if summary, err := c.admin.DeactivateAccount(ctx, &korvelv1.DeactivateAccountRequest{User: "kofi"}); err == nil {
			t.Errorf("a deactivated administrator deactivated kofi while every shard was available: deactivated=%t", summary.Deactivated)
		}
	})
}
