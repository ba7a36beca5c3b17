package operations

import (
	"context"
	"encoding/hex"
	"fmt"
	"math"
	"net"
	"net/http"
	"slices"
	"strings"
	"sync"
	"testing"

	collector "go.opentelemetry.io/proto/otlp/collector/trace/v1"
	traces "go.opentelemetry.io/proto/otlp/trace/v1"
	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"

	"github.com/parcelbright/tidewater/client"
	"github.com/parcelbright/tidewater/internal/api/admin"
	"github.com/parcelbright/tidewater/internal/api/querylog"
	"github.com/parcelbright/tidewater/internal/lab/local"
)

// traceCollector keeps the spans that it is sent over OTLP.
type traceCollector struct {
	collector.UnimplementedTraceServiceServer
	mu    sync.Mutex // guards spans
	spans []*traces.Span
}

func (c *traceCollector) Export(_ context.Context, r *collector.ExportTraceServiceRequest) (*collector.ExportTraceServiceResponse, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, resource := range r.ResourceSpans {
		for _, scope := range resource.ScopeSpans {
			c.spans = append(c.spans, scope.Spans...)
		}
	}
	return &collector.ExportTraceServiceResponse{}, nil
}

func (c *traceCollector) trace(id string) map[string]*traces.Span {
	c.mu.Lock()
	defer c.mu.Unlock()
	byName := map[string]*traces.Span{}
	for _, span := range c.spans {
		if hex.EncodeToString(span.TraceId) == id {
			byName[span.Name] = span
		}
	}
	return byName
}

func TestASlowQuerySaysWhereItsTimeWent(t *testing.T) {
	t.Parallel()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	server, collected := grpc.NewServer(), &traceCollector{}
	collector.RegisterTraceServiceServer(server, collected)
	go server.Serve(listener)
	t.Cleanup(server.Stop)
	s := start(t, local.Options{Stream: 1, Query: 1, Index: 1, Env: []string{
		"TIDEWATER_FAILPOINTS=1", "OTEL_EXPORTER_OTLP_TRACES_ENDPOINT=http://" + listener.Addr().String(), "OTEL_BSP_SCHEDULE_DELAY=100",
	}})
	c := s.create("listings")
	s.fill(c, 2000)
	awaitTrace := func(id string) (spans map[string]*traces.Span) {
		s.eventually("trace "+id, func() bool { spans = collected.trace(id); return spans["Search listings"] != nil })
		if text := fmt.Sprint(spans); strings.Contains(text, "secret") || spans["query nodes"] == nil {
			t.Fatalf("the trace has a filter's value, or lacks a stage: %s", text)
		}
		return spans
	}

	const traceID, parentID = "4bf92f3577b34da6a3ce929d0e0e4736", "00f067aa0ba902b7"
	vector, options := []float32{0, 1, 0, 1}, client.Options{Level: client.Strong, Filter: `id > 5 or seller == "secret"`}
	s.check(second(c.Search(metadata.AppendToOutgoingContext(t.Context(), "traceparent", "00-"+traceID+"-"+parentID+"-01"), vector, 10, options)))
	if got := hex.EncodeToString(awaitTrace(traceID)["Search listings"].ParentSpanId); got != parentID {
		t.Errorf("the search's parent is %q", got)
	}

	s.setFailpoint(s.WithRole("query")[0], "query/read", "sleep 300ms")
	s.check(second(c.Search(t.Context(), vector, 7, options)))
	s.check(second(c.Search(t.Context(), vector, 8, client.Options{Level: client.Bounded})))
	s.post("entities/search", `"data": [[0, 1, 0, 1]], "limit": 9, "filter": "id > 5 or seller == \"secret\""`, `"code":0`)
	gateway := s.WithRole("gateway")[0]
	var report querylog.Report
	s.check(admin.NewClient(gateway.StatusURL, s.caller).Ask(t.Context(), http.MethodGet, "/slow-queries", &report))
	for limit, filtered := range map[int]bool{7: true, 8: false, 9: true} {
		i := slices.IndexFunc(report.Queries, func(q querylog.Query) bool { return q.Limit == limit })
		if i < 0 {
			t.Fatalf("the search for %d rows is not among %+v", limit, report)
		}
		q, total, sealed := report.Queries[i], 0.0, 0.0
		for _, stage := range q.Stages {
			total += stage.Ms
			if stage.Name == "query nodes" {
				sealed = stage.Ms
				working := slices.ContainsFunc(stage.Parts, func(part querylog.Stage) bool { return part.Name == "work" && part.Ms >= 300 })
				if stage.Node != s.WithRole("query")[0].Addr || !working {
					t.Errorf("the stage does not say which node was slow, and at what: %+v", stage)
				}
			}
		}
		if sealed < 300 || math.Abs(total-q.Ms) > 0.1 || q.Caller != "token 3 at 127.0.0.1" || strings.Contains(q.Filter, "seller") != filtered {
			t.Errorf("a search that waited 300 ms for its query node was logged as %+v", q)
		}
		if span := awaitTrace(q.TraceID)["query nodes"]; span.EndTimeUnixNano-span.StartTimeUnixNano < 299e6 {
			t.Errorf("its span is %v", span)
		}
	}
	s.eventually("a line in the gateway's log", func() bool { return strings.Contains(gateway.LogTail(), `"slow query"`) })
	if files := s.holding([]byte("secret")); len(files) > 0 {
		t.Errorf("a filter's value is in %v", files)
	}
}
