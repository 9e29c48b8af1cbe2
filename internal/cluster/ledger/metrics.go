package ledger

import "github.com/prometheus/client_golang/prometheus"

// ListCollectors returns the metrics of a node's guards.
func (g *Guards) ListCollectors() []prometheus.Collector {
	return []prometheus.Collector{prometheus.NewGaugeFunc(
		prometheus.GaugeOpts{Name: "korvel_fenced_shards", Help: "Shards that this node leads and that wait for korvel recover."},
		func() float64 { return float64(g.fencedCount.Load()) },
	)}
}
