package e2e

import (
	"bytes"
	"io"
	"net/http"
	"net/http/httptest"
	"sync"
	"testing"

	collectorpb "go.opentelemetry.io/proto/otlp/collector/trace/v1"
	"google.golang.org/protobuf/proto"

	"korvel.example/korvel/internal/service/node"
	"korvel.example/korvel/internal/sim/localcluster"
)

// traceCollector is an OTLP/HTTP endpoint.
type traceCollector struct {
	mutex    sync.Mutex
	received []byte
	// spanNames is indexed by trace ID.
	spanNames map[string]map[string]bool
}

func (c *traceCollector) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	var export collectorpb.ExportTraceServiceRequest
	body, err := io.ReadAll(request.Body)
	if err != nil || proto.Unmarshal(body, &export) != nil {
		writer.WriteHeader(http.StatusBadRequest)
		return
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.received = append(c.received, body...)
	for _, span := range export.ResourceSpans[0].ScopeSpans[0].Spans {
		if c.spanNames[string(span.TraceId)] == nil {
			c.spanNames[string(span.TraceId)] = map[string]bool{}
		}
		c.spanNames[string(span.TraceId)][span.Name] = true
	}
}

func TestOneTraceFollowsAMessageFromGatewayToPush(t *testing.T) {
	collector := &traceCollector{spanNames: map[string]map[string]bool{}}
	server := httptest.NewServer(collector)
	t.Cleanup(server.Close)
	s := newScenario(t, &localcluster.Options{
		Environment: []string{"OTEL_BSP_SCHEDULE_DELAY=50"},
		Configure: func(config *node.Config) {
			config.Tracing = node.TracingConfig{EndpointURL: server.URL + "/v1/traces", SampleFraction: 1}
		},
	})
	s.createGroups(1)
	s.waitUntil("one trace has every span", func() bool {
		s.verifyDelivery(s.colleague, s.laptop)
		collector.mutex.Lock()
		defer collector.mutex.Unlock()
		if bytes.Contains(collector.received, []byte(s.user)) {
			t.Fatal("a span names the user")
		}
		for _, names := range collector.spanNames {
			if names["gateway.request"] && names["leader.request"] && names["log.propose"] && names["gateway.push"] {
				return true
			}
		}
		return false
	})
}
