package admin

import (
	"cmp"
	"context"

	"korvel.example/korvel/internal/cluster/shard"
	"korvel.example/korvel/internal/service/servicepb"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

var getNodeMetrics = servicepb.NewStub[korvelv1.GetNodeMetricsRequest, korvelv1.NodeMetrics](servicepb.NodeMethodGetMetrics)

// GetNodeMetrics implements korvelv1.AdminServer.
func (s *Server) GetNodeMetrics(
	ctx context.Context, request *korvelv1.GetNodeMetricsRequest,
) (*korvelv1.NodeMetrics, error) {
	if _, err := s.admitCall(ctx, request); err != nil {
		return nil, err
	}
	nodeID := cmp.Or(shard.NodeID(request.NodeId), s.config.Router.NodeID())
	metrics, err := getNodeMetrics.CallNode(ctx, s.config.Router, nodeID, request)
	return metrics, convertServiceError(err)
}

// serveMetrics lets every node's Server read the metrics of this node.
func (s *Server) serveMetrics() {
	s.config.Router.RegisterNodeHandler(getNodeMetrics.Method, func(request shard.Request) {
		getNodeMetrics.ServeInGoroutine(request, s.gatherMetrics)
	})
}

func (s *Server) gatherMetrics(context.Context, *korvelv1.GetNodeMetricsRequest) (*korvelv1.NodeMetrics, error) {
	families, err := s.config.Metrics.Gather()
	if err != nil {
		return nil, err
	}
	metrics := &korvelv1.NodeMetrics{NodeId: uint32(s.config.Router.NodeID()), Values: map[string]float64{}}
	for _, family := range families {
		for _, metric := range family.Metric {
			if metric.Counter != nil || metric.Gauge != nil {
				metrics.Values[family.GetName()] += metric.Counter.GetValue() + metric.Gauge.GetValue()
			}
			if len(metric.Label) == 1 && metric.Label[0].GetName() == "cause" && metric.Counter != nil {
				metrics.Values[family.GetName()+":"+metric.Label[0].GetValue()] = metric.Counter.GetValue()
			}
		}
	}
	return metrics, nil
}
