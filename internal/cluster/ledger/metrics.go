package ledger

import (
	"time"

	"github.com/prometheus/client_golang/prometheus"
)

func newGauge(name, help string, read func() float64) prometheus.Collector {
	return prometheus.NewGaugeFunc(prometheus.GaugeOpts{Name: "korvel_" + name, Help: help}, read)
}

// ListCollectors returns the metrics of a node's guards.
func (g *Guards) ListCollectors() []prometheus.Collector {
	return []prometheus.Collector{
		newGauge("fenced_shards", "Shards that this node leads and that wait for korvel backup resume.",
			func() float64 { return float64(g.fencedCount.Load()) }),
	}
}

// ListCollectors returns the metrics of a node's store.
func (s *Store) ListCollectors() []prometheus.Collector {
	return []prometheus.Collector{
		newGauge("ledger_failed", "1 while the ledger directory refuses calls after a disk error.",
			func() float64 { return map[bool]float64{true: 1}[s.hasFailed.Load()] }),
		newGauge("ledger_copy_lag_seconds", "Time since korvel backup ledger had a current copy, or since the node started.",
			func() float64 { return time.Since(*s.copyTime.Load()).Seconds() }),
	}
}
