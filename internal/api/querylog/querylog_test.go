package querylog

import (
	"context"
	"testing"
	"time"

	sdktrace "go.opentelemetry.io/otel/sdk/trace"
	"go.opentelemetry.io/otel/sdk/trace/tracetest"
	"google.golang.org/grpc/metadata"
)

const traceID = "4bf92f3577b34da6a3ce929d0e0e4736"

func withParent(flags string) context.Context {
	headers := metadata.Pairs("authorization", "x", "user-agent", "x", "dbname", "x")
	if flags != "" {
		headers.Set("traceparent", "00-"+traceID+"-00f067aa0ba902b7-"+flags)
	}
	return metadata.NewIncomingContext(context.Background(), headers)
}

func search() Query {
	return Query{Time: time.Now(), Method: "Search", Ms: 3, Stages: []Stage{{"query nodes", 2}, {"reply", 1}}}
}

func TestWhichQueriesAreKeptAndTraced(t *testing.T) {
	for _, c := range []struct {
		flags       string
		ratio       float64
		took        time.Duration
		kept, spans int
	}{
		{"", 0, 0, 0, 0}, {"", 1, 0, 0, 3}, {"01", 0, 0, 0, 3}, {"00", 1, 0, 0, 0}, {"zz", 0, 0, 0, 0}, {"00", 0, time.Second, 1, 3},
	} {
		sent := tracetest.NewInMemoryExporter()
		l := New(time.Second, newTracer(c.ratio, sdktrace.WithSyncer(sent)), nil)
		l.Observe(withParent(c.flags), c.took, search)
		kept := l.Report().Queries
		if len(kept) != c.kept || len(sent.GetSpans()) != c.spans || c.kept > 0 && kept[0].TraceID != traceID {
			t.Errorf("%+v kept %v, and sent %d spans", c, kept, len(sent.GetSpans()))
		}
	}
}

func TestAnOverloadIsBoundedAndDoesNotHideTheSlowest(t *testing.T) {
	l, now, admitted := New(time.Second, nil, nil), time.Unix(100, 0), 0
	for range 1000 {
		if l.admit(now, time.Second) {
			admitted++
		}
	}
	if admitted != maxPerSecond || !l.admit(now, time.Minute) || !l.admit(now.Add(time.Second), time.Second) {
		t.Errorf("%d were admitted, or a slower or later one was not", admitted)
	}
	for i := range 1000 { // Nothing reads the lines meanwhile.
		l.keep(Query{Limit: i})
	}
	if kept := l.Report().Queries; len(kept) != maxRecent || kept[0].Limit != 999 {
		t.Errorf("%d are kept, and the first is %+v", len(kept), kept[0])
	}
}

func TestAnOrdinaryQueryAllocatesNothing(t *testing.T) {
	l, ctx := New(time.Second, newTracer(0), nil), withParent("")
	if n := testing.AllocsPerRun(100, func() { l.Observe(ctx, time.Millisecond, search) }); n > 0 {
		t.Errorf("it made %v allocations", n)
	}
}

func BenchmarkObserve(b *testing.B) {
	batcher := func() sdktrace.TracerProviderOption { return sdktrace.WithBatcher(tracetest.NewNoopExporter()) }
	run := func(name string, tracer *Tracer, flags string) {
		b.Run(name, func(b *testing.B) {
			l, ctx := New(time.Second, tracer, nil), withParent(flags)
			for b.Loop() {
				l.Observe(ctx, time.Millisecond, search)
			}
		})
	}
	run("no collector", nil, "")
	run("not sampled", newTracer(0, batcher()), "")
	run("not sampled by the caller", newTracer(0, batcher()), "00")
	run("sampled", newTracer(1, batcher()), "")
	b.Run("usual spans, not sampled", func(b *testing.B) {
		tracer := sdktrace.NewTracerProvider(sdktrace.WithSampler(sdktrace.NeverSample()), batcher()).Tracer("")
		for b.Loop() {
			ctx, span := tracer.Start(b.Context(), "Search")
			for range 6 {
				_, child := tracer.Start(ctx, "stage")
				child.End()
			}
			span.End()
		}
	})
}
