package gateway

import (
	"github.com/prometheus/client_golang/prometheus"
	"korvel.example/korvel/internal/cluster/traffic"
)

type metrics struct {
	sentBytes        prometheus.Counter
	handshakes       prometheus.Counter
	isolations       prometheus.Counter
	leaseFailures    prometheus.Counter
	shedRequests     *prometheus.CounterVec
	failedRequests   *prometheus.CounterVec
	durations        *prometheus.HistogramVec
	requestDurations map[*requestKind]prometheus.Observer
	responseSizes    *prometheus.CounterVec
	responseBytes    map[*requestKind]prometheus.Counter
}

const metricPrefix = "korvel_gateway_"

func newMetrics() *metrics {
	describe := func(name, help string) prometheus.CounterOpts {
		return prometheus.CounterOpts{Name: metricPrefix + name, Help: help}
	}
	m := &metrics{
		sentBytes:      prometheus.NewCounter(describe("sent_bytes_total", "Bytes of the frames written to clients.")),
		handshakes:     prometheus.NewCounter(describe("handshakes_total", "TLS handshakes that were admitted.")),
		isolations:     prometheus.NewCounter(describe("isolations_total", "Times that the node told its clients to move because it did not hear most of its peers.")),
		leaseFailures:  prometheus.NewCounter(describe("lease_failures_total", "Lease renewals that failed or timed out.")),
		shedRequests:   prometheus.NewCounterVec(describe("shed_requests_total", "Requests refused as overload, by the limit reached."), []string{"limit"}),
		failedRequests: prometheus.NewCounterVec(describe("failed_requests_total", "Admitted requests that got no response from a shard, by error code."), []string{"code"}),
		durations: prometheus.NewHistogramVec(prometheus.HistogramOpts{
			Name: metricPrefix + "request_duration_seconds", Help: "Time from admission to response.",
			Buckets: prometheus.ExponentialBuckets(0.001, 2, 14),
		}, []string{"request"}),
		requestDurations: map[*requestKind]prometheus.Observer{},
		responseSizes:    prometheus.NewCounterVec(describe("response_bytes_total", "Bytes of the responses from shards."), []string{"request"}),
		responseBytes:    map[*requestKind]prometheus.Counter{},
	}
	m.shedRequests.WithLabelValues("node") // exports the metric before the first refusal
	for _, kind := range requestKinds {
		if kind != nil && kind.destination != destinationGateway {
			m.requestDurations[kind] = m.durations.WithLabelValues(string(kind.name))
			m.responseBytes[kind] = m.responseSizes.WithLabelValues(string(kind.name))
		}
	}
	return m
}

// ListCollectors returns the gateway's metrics.
func (g *Gateway) ListCollectors() []prometheus.Collector {
	newGauge := func(name, help string, getValue func() int64) prometheus.Collector {
		return prometheus.NewGaugeFunc(prometheus.GaugeOpts{Name: metricPrefix + name, Help: help}, func() float64 { return float64(getValue()) })
	}
	newPoolGauge := func(name, help string, kind traffic.Kind) prometheus.Collector {
		options := prometheus.GaugeOpts{Name: metricPrefix + name, Help: help}
		return prometheus.NewGaugeFunc(options, func() float64 { return float64(g.flow.GetPoolBytes(kind)) })
	}
	m := g.metrics
	return append(g.hub.ListCollectors(),
		m.sentBytes, m.handshakes, m.isolations, m.leaseFailures, m.shedRequests, m.failedRequests, m.durations, m.responseSizes,
		newGauge("connections", "Open client connections.", g.socketCount.Load),
		newGauge("input_bytes", "Partly received large frames.", g.inputBytes.Load),
		newGauge("sessions", "Open device sessions.", g.sessions.CountSessions),
		newPoolGauge("request_bytes", "Cost of the ordinary requests in flight.", traffic.KindMessage),
		newPoolGauge("subscription_bytes", "Cost of the subscriptions that wait for verification.", traffic.KindSubscription),
		newGauge("output_bytes", "Queued output of all connections.", g.outputBytes.Load),
	)
}
