package tracing

import (
	"context"
	"errors"
	"net/http"
	"net/url"
	"strings"

	"go.opentelemetry.io/otel/exporters/otlp/otlptrace/otlptracehttp"
	sdktrace "go.opentelemetry.io/otel/sdk/trace"
)

// collectorClient replaces its OTLP exporter after a failure, because that one never closes an HTTP/2 connection
// that has gone silent. The batcher calls it from one goroutine at a time.
type collectorClient struct {
	sdktrace.SpanExporter
	endpointURL string
}

func newCollectorClient(endpointURL string) (*collectorClient, error) {
	c := &collectorClient{endpointURL: endpointURL}
	return c, c.replaceExporter()
}

func (c *collectorClient) replaceExporter() error {
	// With a proxy option, the exporter has its own connection pool.
	exporter, err := otlptracehttp.New(context.Background(),
		otlptracehttp.WithEndpointURL(c.endpointURL), otlptracehttp.WithProxy(http.ProxyFromEnvironment))
	if err == nil {
		c.SpanExporter = exporter
	}
	return err
}

// ExportSpans implements sdktrace.SpanExporter.
func (c *collectorClient) ExportSpans(ctx context.Context, spans []sdktrace.ReadOnlySpan) error {
	err := c.SpanExporter.ExportSpans(ctx, spans)
	if err == nil {
		return nil
	}
	if endpoint, _ := url.Parse(c.endpointURL); endpoint != nil && len(endpoint.Path) > 1 {
		// The exporter's errors quote the path, which may hold a token.
		err = errors.New(strings.ReplaceAll(err.Error(), endpoint.EscapedPath(), "/REDACTED"))
	}
	return errors.Join(err, c.replaceExporter())
}
