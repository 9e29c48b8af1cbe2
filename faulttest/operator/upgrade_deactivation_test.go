//go:build faulttest

package operator

import (
	"strings"
	"testing"
	"time"
)

// Release 0.2.0 never finished the deactivation of all members of a group.
func TestFaultDeactivationStaysPendingAfterTheUpgrade(t *testing.T) {
	t.Parallel()
	c, _, _ := startPreviousRelease(t, clusterOptions{shardCount: 1})
	users := []string{"ama", "bob", "kofi"}
	for _, user := range users {
		c.requireAdmin("deactivate", user, "--yes")
		for deadline := time.Now().Add(time.Minute); !strings.Contains(c.requireAdmin("audit", user, "--json"), "EVICTION_PROPOSED"); {
			if time.Now().After(deadline) {
				t.Fatalf("the audit log of %s has no EVICTION_PROPOSED", user)
			}
		}
	}
	c.upgradeNodes()
	for _, user := range users {
		c.requireAdmin("revoke", user, "phone", "--watch", "--timeout", "30s")
	}
}
