package node

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/pprof"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promhttp"
	healthpb "google.golang.org/grpc/health/grpc_health_v1"

	"korvel.example/korvel/internal/cluster"
	"korvel.example/korvel/internal/cluster/shard"
	"korvel.example/korvel/internal/protocol/release"
)

// Status is the body of the operations endpoint /status.
type Status struct {
	cluster.Status
	Layout shard.Layout `json:"layout"`
}

func (n *node) buildOperationsHandler() http.Handler {
	mux, registry := http.NewServeMux(), n.buildRegistry()
	registry.MustRegister(n.signIn.Collector())
	mux.Handle("GET /metrics", promhttp.HandlerFor(registry, promhttp.HandlerOpts{}))
	mux.HandleFunc("GET /healthz", func(w http.ResponseWriter, _ *http.Request) { fmt.Fprintln(w, "ok") })
	mux.HandleFunc("GET /readyz", func(w http.ResponseWriter, r *http.Request) {
		if err := n.checkReadiness(r.Context()); err != nil {
			http.Error(w, err.Error(), http.StatusServiceUnavailable)
			return
		}
		fmt.Fprintln(w, "ready")
	})
	mux.HandleFunc("GET /status", func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Content-Type", "application/json")
		_ = json.NewEncoder(w).Encode(Status{n.member.GetStatus(r.Context()), n.member.Router().Layout()})
	})
	mux.HandleFunc("GET /debug/pprof/", pprof.Index)
	mux.HandleFunc("GET /debug/pprof/profile", pprof.Profile)
	mux.HandleFunc("GET /debug/pprof/trace", pprof.Trace)
	return mux
}

func (n *node) checkReadiness(ctx context.Context) error {
	if expiry := n.secrets.Load().getExpiry(); time.Now().After(expiry) {
		return fmt.Errorf("a certificate of this node expired at %s", expiry.UTC().Format(time.RFC3339))
	}
	return n.gateway.CheckReadiness(ctx)
}

func (n *node) buildRegistry() *prometheus.Registry {
	registry := prometheus.NewRegistry()
	registry.MustRegister(n.gateway.ListCollectors()...)
	registry.MustRegister(n.guards.ListCollectors()...)
	if logOutput, hasMetrics := n.environment.LogOutput.(prometheus.Collector); hasMetrics {
		registry.MustRegister(logOutput)
	}
	registry.MustRegister(
		collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}),
		n.member.Collector(), n.accountMetrics, n.webhook,
		prometheus.NewGaugeFunc(prometheus.GaugeOpts{
			Name: "korvel_certificate_expiry_timestamp_seconds", Help: "Earliest expiry of the node's loaded certificates.",
		}, func() float64 { return float64(n.secrets.Load().getExpiry().Unix()) }),
		prometheus.NewGaugeFunc(prometheus.GaugeOpts{
			Name: "korvel_build_info", Help: "Always 1.", ConstLabels: prometheus.Labels{"version": release.Version},
		}, func() float64 { return 1 }),
		prometheus.NewGaugeFunc(prometheus.GaugeOpts{
			Name: "korvel_issuer_key_rotations", Help: "Rotations of the credential issuer key that the node has loaded.",
		}, func() float64 { return float64(n.secrets.Load().countRotations()) }),
	)
	return registry
}

// healthServer reports readiness through the standard gRPC health service.
type healthServer struct {
	healthpb.UnimplementedHealthServer
	node *node
}

func (s healthServer) Check(ctx context.Context, _ *healthpb.HealthCheckRequest) (*healthpb.HealthCheckResponse, error) {
	if s.node.checkReadiness(ctx) != nil {
		return &healthpb.HealthCheckResponse{Status: healthpb.HealthCheckResponse_NOT_SERVING}, nil
	}
	return &healthpb.HealthCheckResponse{Status: healthpb.HealthCheckResponse_SERVING}, nil
}
