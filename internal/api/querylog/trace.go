package querylog

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"os"
	"strconv"
	"time"

	"go.opentelemetry.io/otel"
	"go.opentelemetry.io/otel/attribute"
	"go.opentelemetry.io/otel/codes"
	"go.opentelemetry.io/otel/exporters/otlp/otlptrace/otlptracegrpc"
	"go.opentelemetry.io/otel/propagation"
	"go.opentelemetry.io/otel/sdk/resource"
	sdktrace "go.opentelemetry.io/otel/sdk/trace"
	"go.opentelemetry.io/otel/trace"
	"google.golang.org/grpc/metadata"
)

const (
	defaultRatio = "0.001"
	// flushTimeout keeps a collector that is down from holding up a restart.
	flushTimeout = time.Second
)

// Tracer sends traces to a collector, and drops them if that is slow. A nil *Tracer sends none.
type Tracer struct {
	provider *sdktrace.TracerProvider
	ratio    float64 // of the calls that come without a trace
}

// TracerFromEnv returns a Tracer that speaks OTLP over gRPC, or nil unless OpenTelemetry's variables name a collector.
//
// Tracing shows a search within its caller's trace. It is off by default because it needs a collector. Turn it on if you have one.
// See journal/api/slow-queries-and-traces.md.
func TracerFromEnv(ctx context.Context, node string, log *slog.Logger) (*Tracer, error) {
	if os.Getenv("OTEL_EXPORTER_OTLP_TRACES_ENDPOINT")+os.Getenv("OTEL_EXPORTER_OTLP_ENDPOINT") == "" {
		return nil, nil
	}
	if protocol := cmp.Or(os.Getenv("OTEL_EXPORTER_OTLP_TRACES_PROTOCOL"), os.Getenv("OTEL_EXPORTER_OTLP_PROTOCOL"), "grpc"); protocol != "grpc" {
		return nil, fmt.Errorf("the only OTLP protocol that is supported is grpc, not %q", protocol)
	}
	text := cmp.Or(os.Getenv("OTEL_TRACES_SAMPLER_ARG"), defaultRatio)
	ratio, err := strconv.ParseFloat(text, 64)
	if err != nil || ratio < 0 || ratio > 1 {
		return nil, fmt.Errorf("OTEL_TRACES_SAMPLER_ARG must be from 0 to 1, not %q", text)
	}
	about, err := resource.New(ctx,
		resource.WithAttributes(attribute.String("service.name", "tidewater"), attribute.String("service.instance.id", node)), resource.WithFromEnv())
	if err != nil {
		return nil, err
	}
	exporter, err := otlptracegrpc.New(ctx)
	if err != nil {
		return nil, err
	}
	otel.SetErrorHandler(otel.ErrorHandlerFunc(func(err error) { log.Warn("cannot send traces", "error", err) }))
	return newTracer(ratio, sdktrace.WithBatcher(exporter), sdktrace.WithResource(about)), nil
}

func newTracer(ratio float64, options ...sdktrace.TracerProviderOption) *Tracer {
	return &Tracer{sdktrace.NewTracerProvider(append(options, sdktrace.WithSampler(sdktrace.AlwaysSample()))...), ratio}
}

// parentOf returns the span that a call's W3C traceparent header names, which is invalid if there is none.
func parentOf(ctx context.Context) trace.SpanContext {
	values := metadata.ValueFromIncomingContext(ctx, "traceparent")
	if len(values) == 0 {
		return trace.SpanContext{}
	}
	return trace.SpanContextFromContext(propagation.TraceContext{}.Extract(context.Background(), propagation.MapCarrier{"traceparent": values[0]}))
}

// samples follows the caller's decision, if it has made one.
func (t *Tracer) samples(ctx context.Context) bool {
	if t == nil {
		return false
	}
	if parent := parentOf(ctx); parent.IsValid() {
		return parent.IsSampled()
	}
	return rand.Float64() < t.ratio
}

// export sends a query's spans, and returns their trace's ID. A stage may have had several turns, which its span shows as one.
func (t *Tracer) export(ctx context.Context, q *Query) string {
	if t == nil {
		return ""
	}
	tracer, at := t.provider.Tracer("tidewater"), q.Time
	ctx, span := tracer.Start(trace.ContextWithRemoteSpanContext(context.Background(), parentOf(ctx)), q.Method+" "+q.Collection,
		trace.WithTimestamp(at), trace.WithSpanKind(trace.SpanKindServer), trace.WithAttributes(
			attribute.String("db.system.name", "tidewater"),
			attribute.String("db.operation.name", q.Method),
			attribute.String("db.collection.name", q.Collection),
			attribute.String("tidewater.caller", q.Caller),
			attribute.String("tidewater.level", q.Level),
			attribute.String("tidewater.filter", q.Filter),
			attribute.Int("tidewater.vectors", q.Vectors),
			attribute.Bool("tidewater.exact", q.Exact),
			attribute.Int("tidewater.limit", q.Limit),
			attribute.Int("tidewater.rounds", q.Rounds),
			attribute.Int("tidewater.calls", q.Calls),
		))
	for _, stage := range q.Stages {
		_, child := tracer.Start(ctx, stage.Name, trace.WithTimestamp(at))
		if stage.Node != "" {
			child.SetAttributes(attribute.String("tidewater.node", stage.Node))
		}
		at = at.Add(time.Duration(stage.Ms * float64(time.Millisecond)))
		child.End(trace.WithTimestamp(at))
	}
	if q.Error != "" {
		span.SetStatus(codes.Error, q.Error)
	}
	span.End(trace.WithTimestamp(at))
	return span.SpanContext().TraceID().String()
}

func (t *Tracer) close() {
	if t == nil {
		return
	}
	ctx, cancel := context.WithTimeout(context.Background(), flushTimeout)
	defer cancel()
	_ = t.provider.Shutdown(ctx) // Traces may be lost.
}
