//go:build faulttest

package storage

import (
	"fmt"
	"testing"
	"time"

	"korvel.example/korvel/internal/sim/report"
)

// TestHeldLostGateways cuts off one of three zones for 21 s under load, while a cold phone reports a theft in every
// second. Each of the nine gateways has a fifteenth of the load and of the limits of a machine with 6 cores and
// 20,000 open files.
func TestHeldLostGateways(t *testing.T) {
	const (
		dataNodeCount, gatewayCount, scaleDivisor = 3, 9, 15
		cutSecond, healSecond, normalSecond       = 20, 41, 71
		maxNormalLatencyMs                        = 1000
		periodMicroseconds                        = 10_000
		quotaMicroseconds                         = 6 * periodMicroseconds / scaleDivisor
	)
	c := createHostCluster(t, clusterOptions{nodeCount: dataNodeCount, accountShards: 3, groupShards: 3}, gatewayCount, 2)
	for id := dataNodeCount + 1; id <= len(c.nodes); id++ {
		c.editConfig(id, "[storage]\n", fmt.Sprintf("[limits]\nmax_connections = %d\nmax_handshakes_per_second = %d\n[storage]\n",
			17_950/scaleDivisor, 1500/scaleDivisor))
		c.runScript("echo %d | ip netns exec %s tee /proc/sys/net/core/somaxconn", 4096/scaleDivisor, getNamespace(id))
	}
	c.startNodes()
	for id := dataNodeCount + 1; id <= len(c.nodes); id++ {
		t.Cleanup(c.joinControlGroup(id, "cpu",
			map[string]string{"cpu.cfs_period_us": fmt.Sprint(periodMicroseconds), "cpu.cfs_quota_us": fmt.Sprint(quotaMicroseconds)},
			map[string]string{"cpu.max": fmt.Sprint(quotaMicroseconds, periodMicroseconds)}))
	}
	c.setClientAddresses(dataNodeCount + 1)

	result := c.runSimulator("testdata/lost-gateways.toml", []scheduledFault{{cutSecond, healSecond, func() func() {
		return c.cutLinks([]int{3, 6, 9, 12}, []int{clientHost, 1, 2, 4, 5, 7, 8, 10, 11})
	}}})

	c.checkRevocationStage(result, "revocation", time.Minute, func(r report.Revocation) *float64 { return r.DoneMs })
	for second, latencies := range result.Timeline {
		if p99 := max(latencies.AckMs.P99, latencies.DeliveryMs.P99); p99 > maxNormalLatencyMs && second >= normalSecond {
			t.Errorf("second %d has a p99 of %.0f ms, expected at most %d", second, p99, maxNormalLatencyMs)
		} else if p99 > maxNormalLatencyMs {
			t.Logf("second %d has a p99 of %.0f ms", second, p99)
		}
	}
}
