package accountservice

import (
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

var (
	pendingRevocationsMetric = prometheus.NewDesc("korvel_revocations_pending", "Revocations that are not done.", nil, nil)
	pendingGroupsMetric      = prometheus.NewDesc("korvel_revocation_pending_groups",
		"Pending groups, summed over revocations.", nil, nil)
	unsealedGroupsMetric = prometheus.NewDesc("korvel_revocation_unsealed_groups",
		"Pending groups that are not sealed, summed over revocations.", nil, nil)
	oldestUnsealedMetric = prometheus.NewDesc("korvel_revocation_oldest_unsealed_seconds",
		"Age of the oldest revocation that is not sealed.", nil, nil)
	oldestPendingMetric = prometheus.NewDesc("korvel_revocation_oldest_pending_seconds",
		"Age of the oldest revocation that is not done.", nil, nil)
	oldestUnacknowledgedMetric = prometheus.NewDesc("korvel_revocation_oldest_unacknowledged_seconds",
		"Age of the oldest revocation that is not acknowledged.", nil, nil)
)

// Metrics is a prometheus.Collector for the revocations of the account shards that a node leads.
type Metrics struct {
	mutex       sync.Mutex
	revocations map[*revocationWorker][]*korvelv1.RevocationStatus
}

// NewMetrics returns a Metrics for Config.
func NewMetrics() *Metrics {
	return &Metrics{revocations: map[*revocationWorker][]*korvelv1.RevocationStatus{}}
}

func (m *Metrics) observeWorker(worker *revocationWorker, revocations []*korvelv1.RevocationStatus) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.revocations[worker] = revocations
}

func (m *Metrics) removeWorker(worker *revocationWorker) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	delete(m.revocations, worker)
}

// Describe implements prometheus.Collector.
func (m *Metrics) Describe(descriptions chan<- *prometheus.Desc) {
	prometheus.DescribeByCollect(m, descriptions)
}

// Collect implements prometheus.Collector.
func (m *Metrics) Collect(metrics chan<- prometheus.Metric) {
	for description, value := range m.computeGauges() {
		metrics <- prometheus.MustNewConstMetric(description, prometheus.GaugeValue, value)
	}
}

func (m *Metrics) computeGauges() map[*prometheus.Desc]float64 {
	gauges := map[*prometheus.Desc]float64{
		pendingRevocationsMetric: 0, pendingGroupsMetric: 0, oldestPendingMetric: 0, oldestUnacknowledgedMetric: 0,
		unsealedGroupsMetric: 0, oldestUnsealedMetric: 0,
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for _, revocations := range m.revocations {
		for _, status := range revocations {
			ageSeconds := time.Since(time.UnixMilli(status.ReportedUnixMs)).Seconds()
			if !status.Done {
				gauges[pendingRevocationsMetric]++
				gauges[pendingGroupsMetric] += float64(status.PendingCount)
				gauges[oldestPendingMetric] = max(gauges[oldestPendingMetric], ageSeconds)
			}
			if !status.Sealed && !status.Done {
				gauges[unsealedGroupsMetric] += float64(status.UnsealedCount)
				gauges[oldestUnsealedMetric] = max(gauges[oldestUnsealedMetric], ageSeconds)
			}
			if !status.Acknowledged {
				gauges[oldestUnacknowledgedMetric] = max(gauges[oldestUnacknowledgedMetric], ageSeconds)
			}
		}
	}
	return gauges
}
