package simcluster

import "testing"

func TestNoDeviceMovesWithoutFaultOrReconnect(t *testing.T) {
	t.Parallel()
	w := loadWorkload(t, "testdata/gateways.toml", 0.1, 0.02)
	w.Cluster.GatewayCount, w.Duration = 6, convertSeconds(8)
	w.Revocations, w.Traffic.ReconnectsPerSecond = nil, 0
	result := runScenario(t, Scenario{Workload: w})
	if len(result.Violations)+len(result.Errors) > 0 || result.Traffic.DeliveriesPerSecond == 0 {
		t.Errorf("violations %v, failed steps %q and %v deliveries a second, expected only deliveries",
			result.ViolationCounts, result.Errors, result.Traffic.DeliveriesPerSecond)
	}
	for index, gateway := range result.Nodes[w.Cluster.NodeCount:] {
		if gateway.HandshakeCount > 0 || gateway.SentBytes == 0 {
			t.Errorf("gateway %d made %d handshakes and sent %d bytes, expected traffic and no handshake",
				index, gateway.HandshakeCount, gateway.SentBytes)
		}
	}
}
