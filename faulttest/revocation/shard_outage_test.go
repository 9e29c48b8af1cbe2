//go:build faulttest

package revocation

import (
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"korvel.example/korvel/faulttest/internal/harness"
	"korvel.example/korvel/internal/cluster/shard"
	"korvel.example/korvel/internal/service/servicepb"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

// readLeaders returns the index of each shard's leader.
func (c *cluster) readLeaders() map[string]int {
	health, err := c.admin.GetClusterHealth(c.createAdminContext(), &korvelv1.GetClusterHealthRequest{})
	harness.RequireSuccess(c.t, "read the placement", err)
	leaders := map[string]int{}
	for _, entry := range health.Shards {
		leaders[entry.Id] = int(entry.Leader) - 1
	}
	return leaders
}

// W4. The webhook refuses a wake for longer than the replicas remember it. In the control, the leader crashes at once.
func TestFaultLeadersCrashLosesAnOldWake(t *testing.T) {
	runWithControl(t, func(t *testing.T, isOld bool) {
		var isAccepting, isRefused atomic.Bool
		hook := startWebhook(t, func(wakes []wake) int {
			if isAccepting.Load() {
				return http.StatusOK
			} else if slices.ContainsFunc(wakes, func(w wake) bool { return w.User == "kofi" && slices.Contains(w.Reasons, "message") }) {
				isRefused.Store(true)
			}
			return http.StatusServiceUnavailable
		})
		c := startCluster(t, hook.settings+"\nwake_interval = '1s'")
		c.enrolUser("kofi", "phone").closeDevice()
		ama := c.enrolUser("ama", "phone")
		ama.sendMessage(ama.createGroup("kofi"), "text")
		harness.RequireSuccess(t, "wait for a refused post", retryCall(callTimeout, func() error {
			if !isRefused.Load() {
				return fmt.Errorf("no post within %s", callTimeout)
			}
			return nil
		}))
		timeout := callTimeout
		if isOld {
			time.Sleep(22 * time.Second) // Replicas remember a message for wake_interval plus 20 s.
			timeout = 8 * time.Second
		}
		c.killNode(c.readLeaders()[servicepb.LocateAccount(shard.Layout{AccountShardCount: 2}, "kofi").String()])
		isAccepting.Store(true)
		_, err := hook.waitForWake("kofi", "message", timeout)
		harness.ExpectSuccess(t, "wait for the wake", err)
	})
}

// H13. The account shard of an added user is unavailable. In the control, no colleague has removed the owner.
func TestFaultUnavailableAccountShardBlocksTheListOfARemovedOwner(t *testing.T) {
	runWithControl(t, func(t *testing.T, isOwnerRemoved bool) {
		c := startCluster(t, "", "--replication-factor", "1", "--account-shards", "6", "--group-shards", "1")
		leaders, layout, failedIndex := c.readLeaders(), shard.Layout{AccountShardCount: 6}, 1
		for id, index := range leaders {
			if index == 1 && !strings.HasPrefix(id, "account") {
				failedIndex = 2
			}
		}
		t.Logf("the leaders are %v, and the node with index %d will fail", leaders, failedIndex)
		enrolOnNode := func(prefix string, isOnFailedNode bool) *application {
			for index := range 100 {
				if user := fmt.Sprint(prefix, index); (leaders[servicepb.LocateAccount(layout, user).String()] == failedIndex) == isOnFailedNode {
					return c.enrolUser(user, "laptop")
				}
			}
			t.Fatal("no account shard is on the expected node")
			return nil
		}
		ama, kofi, mallory := enrolOnNode("ama", false), enrolOnNode("kofi", false), enrolOnNode("mallory", true)
		group := ama.createGroup(kofi.User())
		harness.RequireSuccess(t, "sync", kofi.SyncGroup(kofi.createContext(), group))
		_, err := kofi.AddMembers(kofi.createContext(), group, mallory.User())
		harness.RequireSuccess(t, "add mallory", err)
		if isOwnerRemoved {
			harness.RequireSuccess(t, "sync", ama.SyncGroup(ama.createContext(), group))
			_, err = ama.RemoveMembers(ama.createContext(), group, kofi.User())
			harness.RequireSuccess(t, "remove the owner", err)
		}
		c.revokeAsAdministrator(kofi)
		c.killNode(failedIndex)
		_, err = c.admin.ListMembershipChanges(c.createAdminContext(), &korvelv1.ListMembershipChangesRequest{User: kofi.User(), DeviceKey: kofi.id[:]})
		harness.ExpectSuccess(t, "list the changes", err)
	})
}
