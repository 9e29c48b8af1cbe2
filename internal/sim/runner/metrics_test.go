package runner

import (
	"testing"
	"time"

	"korvel.example/korvel/internal/sim/plan"
	"korvel.example/korvel/internal/sim/workload"
)

func TestFailedOperationCountsAsTimeoutInLatencies(t *testing.T) {
	smoke, err := workload.Load("../../../workloads/smoke.toml")
	if err != nil {
		t.Fatal(err)
	}
	p := plan.New(smoke)
	p.BuildGroups(p.Organizations[0])
	m := newMetrics(p)
	m.addOperation(plan.Operation{Kind: plan.OperationSend}, 0, time.Millisecond, errSkipped)
	if latency := m.buildSummary().Seconds[0].Acknowledgements.ComputeQuantile(0.5); latency != operationTimeout {
		t.Errorf("median latency = %v, expected %v", latency, operationTimeout)
	}
}
