package admin

import (
	"context"

	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

// GetNodeMetrics implements korvelv1.AdminServer.
func (s *Server) GetNodeMetrics(
	ctx context.Context, request *korvelv1.GetNodeMetricsRequest,
) (*korvelv1.NodeMetrics, error) {
	if _, err := s.admitCall(ctx, request); err != nil {
		return nil, err
	}
	families, err := s.config.Metrics.Gather()
	if err != nil {
		return nil, convertServiceError(err)
	}
	metrics := &korvelv1.NodeMetrics{NodeId: uint32(s.config.Router.NodeID()), Values: map[string]float64{}}
	for _, family := range families {
		for _, metric := range family.Metric {
			if metric.Counter != nil || metric.Gauge != nil {
				metrics.Values[family.GetName()] += metric.Counter.GetValue() + metric.Gauge.GetValue()
			}
		}
	}
	return metrics, nil
}
