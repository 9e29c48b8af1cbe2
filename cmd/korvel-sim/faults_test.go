package main

import (
	"fmt"
	"testing"

	"korvel.example/korvel/internal/sim/report"
	"korvel.example/korvel/internal/test/tier"
)

func formatFault(at, kind, target, otherKeys string) string {
	return fmt.Sprintf("[[faults]]\nat = %q\nkind = %q\ntarget = %q\nduration = \"500ms\"\n%s\n", at, kind, target, otherKeys)
}

func TestGatewayFaultsAndARestartOfAllNodes(t *testing.T) {
	tier.SkipIfShort(t)
	t.Parallel()
	r := readReport(t, "run", "--derive-population", writeTinyVariant(t,
		`duration = "2s"`, "duration = \"4s\"\n[cluster]\nnodes = 3\nzones = 3\ngateways = 2",
		`"400ms"`, `"2s"`, `"account_leader"`, `"all"`,
		"[[faults]]", formatFault("0s", "jitter", "gateway", `max_delay = "40ms"`)+formatFault("0s", "pause", "gateway", "")+
			formatFault("700ms", "partition", "gateway", "")+formatFault("1s", "limit_bandwidth", "gateway", "factor = 2")+"[[faults]]"))
	for _, fault := range r.Faults {
		if fault.Target == "all" && len(fault.Nodes) != 5 ||
			fault.Target == "gateway" && (len(fault.Nodes) != 1 || fault.Nodes[0] <= 3) {
			t.Errorf("fault = %+v, expected all 5 nodes, or one of the gateways 4 and 5", fault)
		}
	}
	if row := r.Revocations[0]; len(r.Faults) != 5 || row.VerifiedGroupCount != row.GroupCount {
		t.Errorf("faults = %+v, revocation = %+v; expected 5 faults and all groups verified", r.Faults, row)
	}
	checkServerRoles(t, r.Server, 3, 2)
}

func checkServerRoles(t *testing.T, s report.Server, dataNodeCount, gatewayCount int) {
	t.Helper()
	if s.DataNodes.NodeCount != dataNodeCount || s.Gateways.NodeCount != gatewayCount ||
		min(s.DataNodes.PeakRSSBytes, s.Gateways.PeakRSSBytes) == 0 ||
		s.PeakRSSBytes != s.DataNodes.PeakRSSBytes+s.Gateways.PeakRSSBytes {
		t.Errorf("server = %+v, expected the usage of %d data nodes and %d gateways", s, dataNodeCount, gatewayCount)
	}
}

func TestReconnectsInterruptCallsAndNoneFails(t *testing.T) {
	tier.SkipIfShort(t)
	t.Parallel()
	r := readReport(t, "run", writeTinyVariant(t, "min = 1,", "min = 16,",
		`"kill"`, "\"jitter\"\nmax_delay = \"10ms\"", `"account_leader"`, `"all"`,
		"reconnects_per_second = 2", "reconnects_per_second = 150", "messages_per_second = 20", "messages_per_second = 300"))
	if r.Traffic.InterruptedCount == 0 || r.Traffic.FailedRequestCount > 0 {
		t.Errorf("traffic = %+v, expected interrupted calls and no failure", r.Traffic)
	}
}
