package node

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"go.opentelemetry.io/otel"

	"korvel.example/korvel/internal/platform/tracing"
)

const defaultSampleFraction = 0.001

// TracingConfig enables OpenTelemetry traces. They are off by default because they need a collector.
// Turn them on to see in which queue a slow request waited (journal/overload.md).
type TracingConfig struct {
	EndpointURL    string  `toml:"endpoint_url,omitempty"`
	SampleFraction float64 `toml:"sample_fraction,omitempty"`
}

func (c TracingConfig) findProblems() (problems []error) {
	if c.EndpointURL != "" && !isHTTPURL(c.EndpointURL) {
		problems = append(problems, errors.New("tracing.endpoint_url is not an http or https URL"))
	}
	if isValid := c.SampleFraction >= 0 && c.SampleFraction <= 1; !isValid {
		problems = append(problems, fmt.Errorf("tracing.sample_fraction is %v, expected 0 to 1", c.SampleFraction))
	}
	return problems
}

// startTracing returns a function that exports the remaining spans.
func (n *node) startTracing() (stop func(), _ error) {
	config := n.config.Tracing
	if config.EndpointURL == "" {
		return func() {}, nil
	}
	otel.SetErrorHandler(otel.ErrorHandlerFunc(func(err error) { n.logger.Warn("exporting traces failed", "error", err) }))
	fraction := cmp.Or(config.SampleFraction, defaultSampleFraction)
	stopExporter, err := tracing.StartExporter(config.EndpointURL, fraction, fmt.Sprint(n.config.NodeID))
	return func() {
		ctx, cancel := context.WithTimeout(context.Background(), drainTimeout)
		defer cancel()
		_ = stopExporter(ctx) // A failed export has been logged.
	}, err
}
