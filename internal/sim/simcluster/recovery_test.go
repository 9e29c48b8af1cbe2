package simcluster

import (
	"fmt"
	"testing"

	"korvel.example/korvel/internal/sim/workload"
)

// TestDeliveriesRecoverUnderLoad has 1,000 connections, on nodes whose processors are about 70% busy.
func TestDeliveriesRecoverUnderLoad(t *testing.T) {
	const sizeFraction, maxDeliveryMs = 0.5, 1000
	if *seedCount == 0 {
		t.Skip("needs -seeds")
	}
	for name, c := range map[string]struct {
		build              func(*testing.T, float64) Scenario
		maxRecoverySeconds float64
	}{
		"lost_zone": {withFault(workload.Fault{Kind: workload.FaultPartition, Target: workload.TargetZone}, 20), 10},
		"restart":   {withFault(workload.Fault{Kind: workload.FaultKill, Target: workload.TargetAll}, 2), 20},
	} {
		for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
			t.Run(fmt.Sprint(name, "-", seed), func(t *testing.T) {
				t.Parallel()
				scenario := c.build(t, sizeFraction)
				scenario.DataNodeCores, scenario.GatewayCores = 1.2*scenario.DataNodeCores, 0.7*scenario.GatewayCores
				w := scenario.Workload
				w.Seed, w.Duration = int64(seed), convertSeconds(45)
				w.Revocations[0].UserCount, w.Revocations[0].Interval = 3, convertSeconds(8)
				result := runScenario(t, scenario)
				var recoverySeconds float64
				for second, latencies := range result.Timeline {
					if latencies.DeliveryMs.P99 >= maxDeliveryMs {
						recoverySeconds = float64(second+1) - result.Faults[0].StartSeconds
					}
				}
				t.Logf("recovery in %.0f s; nodes: %+v", recoverySeconds, result.Nodes)
				if len(result.Violations)+len(result.Errors) > 0 || result.Traffic.FailedRequestCount > 0 || recoverySeconds > c.maxRecoverySeconds {
					t.Errorf("violations %v, failed steps %q and failed calls %v, expected none and a delivery p99 under %d ms after %v s",
						result.ViolationCounts, result.Errors, result.Traffic.Failures, maxDeliveryMs, c.maxRecoverySeconds)
				}
			})
		}
	}
}
