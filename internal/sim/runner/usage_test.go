package runner

import "testing"

func TestNodeUsageSpansRestarts(t *testing.T) {
	var usage nodeUsage
	for _, sample := range []struct{ startTime, cpuSeconds, sentBytes float64 }{{1, 10, 100}, {1, 13, 150}, {9, 2, 20}} {
		usage.addSample(map[string]float64{
			"process_start_time_seconds": sample.startTime, "process_cpu_seconds_total": sample.cpuSeconds,
			"korvel_peer_sent_bytes_total": sample.sentBytes, "korvel_gateway_sent_bytes_total": sample.sentBytes,
		})
	}
	if usage.cpuSeconds != 5 || usage.sentBytes != 140 {
		t.Errorf("usage = %+v, expected 5 CPU seconds and 140 bytes", usage)
	}
}
