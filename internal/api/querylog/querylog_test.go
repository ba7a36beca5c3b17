package querylog

import (
	"context"
	"net/http/httptest"
	"reflect"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promhttp"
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
	return Query{Time: time.Now(), Method: "Search"}
}

func taking(total time.Duration) *Times {
	return &Times{Total: total, Stages: [stageIDs]time.Duration{QueryNodes: 2 * time.Millisecond, Reply: time.Millisecond}}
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
		l.Observe(withParent(c.flags), taking(c.took), search)
		kept := l.Report().Queries
		if len(kept) != c.kept || len(sent.GetSpans()) != c.spans || c.kept > 0 && kept[0].TraceID != traceID {
			t.Errorf("%+v kept %v, and sent %d spans", c, kept, len(sent.GetSpans()))
		}
	}
}

func TestAnOverloadIsBoundedAndDoesNotHideTheSlowest(t *testing.T) {
	l, now, admitted := New(time.Second, nil, nil), time.Unix(100, 0), 0
	admits := func(now time.Time, took time.Duration) bool {
		_, ok := l.admit(now, Strong, took)
		return ok
	}
	for range 1000 {
		if admits(now, time.Second) {
			admitted++
		}
	}
	if admitted != maxPerSecond || !admits(now, time.Minute) || !admits(now.Add(time.Second), time.Second) {
		t.Errorf("%d were admitted, or a slower or later one was not", admitted)
	}
	for i := range 1000 { // Nothing reads the lines meanwhile.
		l.keep(Query{Limit: i})
	}
	if kept := l.Report().Queries; len(kept) != maxRecent || kept[0].Limit != 999 {
		t.Errorf("%d are kept, and the first is %+v", len(kept), kept[0])
	}
}

func TestAnEntryCountsThoseLeftOutAndReadsCrowdOutNoWrite(t *testing.T) {
	l, now := New(time.Second, nil, nil), time.Unix(100, 0)
	for range maxPerSecond + 7 {
		l.admit(now, Bounded, time.Second)
	}
	if skipped, ok := l.admit(now, Delete, time.Second); !ok || skipped != 0 {
		t.Errorf("a delete was admitted: %v, after %d were skipped", ok, skipped)
	}
	for _, want := range []int{7, 0} {
		if skipped, _ := l.admit(now.Add(time.Second), Strong, time.Second); skipped != want {
			t.Errorf("%d were skipped, want %d", skipped, want)
		}
	}
}

func TestEachBucketIsDividedByStage(t *testing.T) {
	const ms = time.Millisecond
	registry := prometheus.NewPedanticRegistry()
	l := New(80*ms, nil, registry)
	quick := &Times{Total: 4 * ms, Stages: [stageIDs]time.Duration{QueryNodes: 4 * ms, Grant: 2 * ms}, QueryNode: "q1"}
	slow := &Times{
		Total: 100 * ms, Stages: [stageIDs]time.Duration{QueryNodes: 10 * ms, NodeWork: 3 * ms, Snapshot: 90 * ms, Replication: 95 * ms},
		QueryNode: "q2", Leader: "s1", Shard: "c/0",
	}
	for _, times := range []*Times{quick, quick, slow} {
		l.Observe(t.Context(), times, search)
	}
	want := []Stage{
		{Name: "query nodes", Ms: 10, Node: "q2", Parts: []Stage{{Name: "work", Ms: 3}}},
		{Name: "snapshot", Ms: 90, Node: "s1", Shard: "c/0", Parts: []Stage{{Name: "replication", Ms: 95}}},
	}
	if kept := l.Report().Queries; len(kept) != 1 || !reflect.DeepEqual(kept[0].Stages, want) {
		t.Errorf("it kept %+v", kept)
	}
	page := httptest.NewRecorder()
	promhttp.HandlerFor(registry, promhttp.HandlerOpts{}).ServeHTTP(page, httptest.NewRequest("GET", "/", nil))
	for _, line := range []string{
		`tidewater_call_seconds_bucket{kind="strong",le="0.08"} 2`,
		`tidewater_call_seconds_bucket{kind="strong",le="0.12"} 3`,
		`tidewater_call_stage_seconds_total{bucket="0.005",kind="strong",part="",stage="query nodes"} 0.008`,
		`tidewater_call_stage_seconds_total{bucket="0.12",kind="strong",part="replication",stage="snapshot"} 0.095`,
		`tidewater_slow_calls_total{kind="strong",node="s1",stage="snapshot"} 1`,
	} {
		if !strings.Contains(page.Body.String(), line+"\n") {
			t.Errorf("%s is not in\n%s", line, page.Body)
		}
	}
}

func TestAnOrdinaryQueryAllocatesNothing(t *testing.T) {
	l, ctx := New(time.Second, newTracer(0), nil), withParent("")
	if n := testing.AllocsPerRun(100, func() { l.Observe(ctx, taking(time.Millisecond), search) }); n > 0 {
		t.Errorf("it made %v allocations", n)
	}
}

func BenchmarkObserve(b *testing.B) {
	batcher := func() sdktrace.TracerProviderOption { return sdktrace.WithBatcher(tracetest.NewNoopExporter()) }
	run := func(name string, tracer *Tracer, flags string) {
		b.Run(name, func(b *testing.B) {
			l, ctx := New(time.Second, tracer, nil), withParent(flags)
			for b.Loop() {
				l.Observe(ctx, taking(time.Millisecond), search)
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
