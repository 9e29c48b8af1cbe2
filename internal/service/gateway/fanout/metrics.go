package fanout

import (
	"sync/atomic"

	"github.com/prometheus/client_golang/prometheus"

	"korvel.example/korvel/internal/cluster/traffic"
)

const metricPrefix = "korvel_gateway_"

type metrics struct {
	queuedCount, writtenCount                    atomic.Int64
	notifications, deferredPushes, heldCommits   prometheus.Counter
	membershipQueries, recordReads, streamResets prometheus.Counter
	causedBytes                                  *prometheus.CounterVec
	bytesByCause                                 [traffic.CauseCount]prometheus.Counter
}

func newMetrics() *metrics {
	newCounter := func(name, help string) prometheus.Counter {
		return prometheus.NewCounter(prometheus.CounterOpts{Name: metricPrefix + name, Help: help})
	}
	m := &metrics{
		notifications:     newCounter("notifications_total", "Heads pushed instead of records, which devices then fetch."),
		deferredPushes:    newCounter("deferred_pushes_total", "Pushes that moved to the backlog of their connection."),
		heldCommits:       newCounter("held_commits_total", "Commits of quiet groups that were not pushed at once."),
		membershipQueries: newCounter("membership_queries_total", "Memberships that a group shard verified."),
		recordReads:       newCounter("record_reads_total", "Reads of a group's records that the cache lacked."),
		streamResets:      newCounter("stream_resets_total", "Streams of group shards that could not continue at their cursor."),
		causedBytes: prometheus.NewCounterVec(prometheus.CounterOpts{
			Name: metricPrefix + "caused_bytes_total", Help: "Bytes of the pushed records and of the responses, by cause.",
		}, []string{"cause"}),
	}
	for cause := range traffic.CauseCount {
		m.bytesByCause[cause] = m.causedBytes.WithLabelValues(cause.String())
	}
	return m
}

// CountBytes records that a connection is sent byteCount bytes for cause.
func (h *Hub) CountBytes(cause traffic.Cause, byteCount int) {
	h.metrics.bytesByCause[cause].Add(float64(byteCount))
}

// ListCollectors returns the metrics of h.
func (h *Hub) ListCollectors() []prometheus.Collector {
	newGauge := func(name, help string, getValue func() int) prometheus.Collector {
		options := prometheus.GaugeOpts{Name: metricPrefix + name, Help: help}
		return prometheus.NewGaugeFunc(options, func() float64 { return float64(getValue()) })
	}
	m := h.metrics
	deliveries := prometheus.CounterOpts{Name: metricPrefix + "deliveries_total", Help: "Records pushed, counted for each session."}
	return []prometheus.Collector{
		prometheus.NewCounterFunc(deliveries, func() float64 { return float64(m.writtenCount.Load()) }),
		m.notifications, m.deferredPushes, m.heldCommits, m.membershipQueries, m.recordReads, m.streamResets, m.causedBytes,
		newGauge("memberships", "Memberships in the index.", h.countMemberships),
		newGauge("record_cache_bytes", "Size of the record cache.", h.cache.countBytes),
	}
}

func (h *Hub) countMemberships() int {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return h.index.membershipCount
}

// CountPushes returns the totals of the records that were queued, and that were written, for a session.
func (h *Hub) CountPushes() (queuedCount, writtenCount int64) {
	return h.metrics.queuedCount.Load(), h.metrics.writtenCount.Load()
}
