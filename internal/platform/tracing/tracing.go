// Package tracing records sampled OpenTelemetry traces of requests through gateway, leader, log and push.
//
// The trace of a message or commit is identified by a hash of its last bytes. A gateway that pushes the
// record computes the same identity, so neither the log nor the push stream carries a trace context.
//
// The spans are:
//
//   - gateway.request covers a request from admission to response. Its events end the waits for the shard's window, the
//     lease and the leader.
//   - leader.request covers the request on the shard's leader.
//   - log.propose covers the replication, disk sync and application of one command.
//   - gateway.push covers a record on each gateway, from its arrival until its first push.
package tracing

import (
	"context"
	"crypto/rand"
	"crypto/sha256"
	"encoding/binary"
	"math"
	mathrand "math/rand/v2"
	"slices"
	"sync/atomic"

	"go.opentelemetry.io/otel/attribute"
	"go.opentelemetry.io/otel/codes"
	"go.opentelemetry.io/otel/sdk/resource"
	sdktrace "go.opentelemetry.io/otel/sdk/trace"
	"go.opentelemetry.io/otel/trace"
)

// recordTailBytes covers the authentication tag that ends every record.
const recordTailBytes = 32

// identity is a trace ID followed by a span ID.
type identity [24]byte

func (i identity) split() (trace.TraceID, trace.SpanID) {
	return trace.TraceID(i[:16]), trace.SpanID(i[16:])
}

type exporter struct {
	tracer         trace.Tracer
	sampleFraction float64
}

// current is nil while tracing is off.
var current atomic.Pointer[exporter]

// StartExporter makes the process send sampleFraction of its requests' traces to the OTLP/HTTP endpointURL.
func StartExporter(endpointURL string, sampleFraction float64, instance string) (stop func(context.Context) error, _ error) {
	client, err := newCollectorClient(endpointURL)
	if err != nil {
		return nil, err
	}
	service := resource.NewSchemaless(attribute.String("service.name", "korvel"), attribute.String("service.instance.id", instance))
	provider := sdktrace.NewTracerProvider(sdktrace.WithBatcher(client), sdktrace.WithResource(service),
		sdktrace.WithSampler(sdktrace.AlwaysSample()), sdktrace.WithIDGenerator(idGenerator{}))
	current.Store(&exporter{provider.Tracer("korvel"), sampleFraction})
	return provider.Shutdown, nil
}

// IsEnabled lets a caller skip the work of finding a record's body.
func IsEnabled() bool { return current.Load() != nil }

type identityKey struct{}

type idGenerator struct{}

func (idGenerator) NewIDs(ctx context.Context) (trace.TraceID, trace.SpanID) {
	return ctx.Value(identityKey{}).(identity).split()
}

func (idGenerator) NewSpanID(context.Context, trace.TraceID) (id trace.SpanID) {
	rand.Read(id[:])
	return id
}

func (e *exporter) sampleRecord(body []byte) (_ identity, isSampled bool) {
	if e == nil || len(body) == 0 {
		return identity{}, false
	}
	digest := sha256.Sum256(body[max(0, len(body)-recordTailBytes):])
	position := float64(binary.BigEndian.Uint64(digest[len(identity{}):])) / math.MaxUint64
	return identity(digest[:]), position <= e.sampleFraction
}

// Span is a step of a sampled request. A nil Span, that of any other request, does nothing.
type Span struct{ span trace.Span }

func (e *exporter) startSpan(parent context.Context, name string) *Span {
	_, span := e.tracer.Start(parent, name)
	return &Span{span}
}

// StartTrace samples a request, which submits recordBody unless that is empty.
func StartTrace(name string, recordBody []byte) *Span {
	e := current.Load()
	id, isSampled := e.sampleRecord(recordBody)
	if e != nil && len(recordBody) == 0 && mathrand.Float64() < e.sampleFraction {
		rand.Read(id[:])
		isSampled = true
	}
	if !isSampled {
		return nil
	}
	return e.startSpan(context.WithValue(context.Background(), identityKey{}, id), name)
}

// StartRecordSpan continues the trace of the request that submitted recordBody.
func StartRecordSpan(name string, recordBody []byte) *Span {
	if id, isSampled := current.Load().sampleRecord(recordBody); isSampled {
		return StartRemoteSpan(name, id[:])
	}
	return nil
}

// StartRemoteSpan continues a trace whose parent span another node has passed to EncodeParent.
func StartRemoteSpan(name string, parent []byte) *Span {
	e := current.Load()
	if e == nil || len(parent) != len(identity{}) {
		return nil
	}
	config := trace.SpanContextConfig{TraceFlags: trace.FlagsSampled}
	config.TraceID, config.SpanID = identity(parent).split()
	return e.startSpan(trace.ContextWithRemoteSpanContext(context.Background(), trace.NewSpanContext(config)), name)
}

// StartChildSpan continues the trace of the unfinished span in ctx.
func StartChildSpan(ctx context.Context, name string) *Span {
	if e := current.Load(); e != nil && trace.SpanFromContext(ctx).IsRecording() {
		return e.startSpan(ctx, name)
	}
	return nil
}

// EncodeParent returns the identity of the unfinished span in ctx, or nil.
func EncodeParent(ctx context.Context) []byte {
	if !IsEnabled() || !trace.SpanFromContext(ctx).IsRecording() {
		return nil
	}
	parent := trace.SpanContextFromContext(ctx)
	traceID, spanID := parent.TraceID(), parent.SpanID()
	return slices.Concat(traceID[:], spanID[:])
}

// CopySpan returns destination with the unfinished span of source, if there is one.
func CopySpan(destination, source context.Context) context.Context {
	if !IsEnabled() || !trace.SpanFromContext(source).IsRecording() {
		return destination
	}
	return trace.ContextWithSpan(destination, trace.SpanFromContext(source))
}

// AddToContext returns a context in which s is the parent of further spans.
func (s *Span) AddToContext(ctx context.Context) context.Context {
	if s == nil {
		return ctx
	}
	return trace.ContextWithSpan(ctx, s.span)
}

// SetAttribute must not be given a user, a group or any other value that a device chooses.
func (s *Span) SetAttribute(key, value string) {
	if s != nil {
		s.span.SetAttributes(attribute.String(key, value))
	}
}

// AddEvent records the end of a phase.
func (s *Span) AddEvent(name string) {
	if s != nil {
		s.span.AddEvent(name)
	}
}

// End finishes s. It records no error text, which may name a user.
func (s *Span) End(hasFailed bool) {
	if s == nil {
		return
	}
	if hasFailed {
		s.span.SetStatus(codes.Error, "")
	}
	s.span.End()
}

// EndBeforeCallback returns a function that ends s and calls callback.
func EndBeforeCallback[T any](s *Span, callback func(T, error)) func(T, error) {
	if s == nil {
		return callback
	}
	return func(result T, err error) {
		s.End(err != nil)
		callback(result, err)
	}
}
