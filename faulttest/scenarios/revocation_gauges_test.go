//go:build faulttest

package scenarios

import (
	"fmt"
	"io"
	"net/http"
	"regexp"
	"strings"
	"testing"

	"korvel.example/korvel/faulttest/internal/harness"
)

// waitForMetrics waits until one scrape of the node id matches all patterns.
func (c *cluster) waitForMetrics(id int, patterns ...string) {
	c.t.Helper()
	harness.RequireSuccess(c.t, "wait for the metrics", retryCall(callTimeout, func() error {
		response, err := http.Get("http://" + c.getAddress(id, 3) + "/metrics")
		if err != nil {
			return err
		}
		defer response.Body.Close()
		metrics, err := io.ReadAll(response.Body)
		for _, pattern := range patterns {
			if !regexp.MustCompile(`(?m)^` + pattern + `$`).Match(metrics) {
				return fmt.Errorf("no line matches %s", pattern)
			}
		}
		return err
	}))
}

func TestFaultRevocationGaugesReadZeroWithoutALeader(t *testing.T) {
	c := startCluster(t, clusterOptions{})
	s := c.prepareTheft()
	s.phone.closeDevice()
	s.laptop.closeDevice()
	s.host.closeDevice()
	c.requireAdmin("revoke", "tavi", "laptop")
	c.stopNode(2)
	c.waitForMetrics(1, `korvel_shard_leaderless_replicas 0`)
	harness.RequireSuccess(t, "wait for the status", retryCall(callTimeout, func() error {
		output, _ := c.runOperator("membership", "status")
		if !strings.Contains(output, "nodes [2]: unreachable") || strings.Contains(output, "cannot be written") {
			return fmt.Errorf("the status is %q, expected an unreachable node and no failed directory", output)
		}
		return nil
	}))
	c.stopNode(3)
	c.waitForMetrics(1, `korvel_shard_leaders 0`, `korvel_revocations_pending 1`, `korvel_revocation_oldest_pending_seconds [1-9].*`)
}
