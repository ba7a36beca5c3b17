// Package querylog keeps a gateway's slow reads and writes, measures every call by stage, and exports OpenTelemetry traces of those and of a sample of the other reads.
//
// Invariant: nothing here holds a key, a vector, a filter's values or an error's text, so none outlives its erasure.
//
// A call only notes durations while it runs. Its entry and its spans are made once it has ended, if they are wanted.
package querylog

import (
	"context"
	"log/slog"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

const (
	// DefaultThreshold is about three times the latency that 99% of searches should meet.
	DefaultThreshold = 250 * time.Millisecond
	// maxRecent is how many slow queries a gateway remembers.
	maxRecent = 256
	// maxPerSecond bounds the work in an overload, when every query is slow. Reads and writes each have so many.
	maxPerSecond = 10
)

// Stage is a part of a query's time.
type Stage struct {
	Name string  `json:"name"`
	Ms   float64 `json:"ms"`
	// Node and Shard are what the stage waited for longest, where that is known.
	Node  string  `json:"node,omitempty"`
	Shard string  `json:"shard,omitempty"`
	Parts []Stage `json:"parts,omitempty"`
}

// Milliseconds returns a duration as a Query shows it.
func Milliseconds(d time.Duration) float64 { return float64(d.Microseconds()) / 1000 }

// Query describes a call that has ended.
type Query struct {
	Time       time.Time `json:"time"` // of its start
	Method     string    `json:"method"`
	Collection string    `json:"collection"`
	Caller     string    `json:"caller"`
	Ms         float64   `json:"ms"`
	Level      string    `json:"level"`
	Vectors    int       `json:"vectors"`
	Exact      bool      `json:"exact,omitempty"` // any of its searches was
	Limit      int       `json:"limit"`
	Filter     string    `json:"filter"` // without its values
	// Rounds counts the times that query nodes were asked, and Calls the nodes that those questions went to.
	Rounds int `json:"rounds"`
	Calls  int `json:"calls"`
	// Hedged says that the backups of the query node that it waited for longest were asked too.
	Hedged bool `json:"hedged,omitempty"`
	// Attempts counts the times that the slowest part of a write was sent.
	Attempts int `json:"attempts,omitempty"`
	// Skipped counts the slow reads, or writes, that were left out since the last entry for one.
	Skipped int     `json:"skipped,omitempty"`
	Error   string  `json:"error,omitempty"` // its kind, and never its text
	TraceID string  `json:"traceId,omitempty"`
	Stages  []Stage `json:"stages"` // which add up to Ms
}

// Log is safe for concurrent use. A nil *Log keeps nothing.
type Log struct {
	threshold time.Duration
	tracer    *Tracer
	slow      prometheus.Counter
	held      *prometheus.CounterVec
	breakdown breakdown
	unlogged  chan Query // for Run; when it is full, a query gets no line

	mu            sync.Mutex // guards the rest
	recent        []Query    // oldest first
	reads, writes quota
}

// quota bounds the entries of each second.
type quota struct {
	second  int64 // the Unix time that kept and slowest are of
	kept    int
	slowest time.Duration
	skipped int // since one was last kept
}

// New returns a log of the queries that take at least threshold, or of none if that is zero. The tracer may be nil.
func New(threshold time.Duration, tracer *Tracer, metrics prometheus.Registerer) *Log {
	l := &Log{
		threshold: threshold, tracer: tracer, unlogged: make(chan Query, maxRecent),
		slow: promauto.With(metrics).NewCounter(prometheus.CounterOpts{Name: "tidewater_slow_queries_total", Help: "Reads that took longer than --slow-query."}),
		held: promauto.With(metrics).NewCounterVec(prometheus.CounterOpts{
			Name: "tidewater_slow_calls_total", Help: "Reads and writes that took longer than --slow-query, by their longest stage and the node that it waited for.",
		}, []string{"kind", "stage", "node"}),
	}
	if metrics != nil {
		metrics.MustRegister(&l.breakdown)
	}
	return l
}

// Observe takes a call that has just ended, and calls describe only if it is to be kept or traced. It does not block.
// The context has the call's gRPC metadata.
func (l *Log) Observe(ctx context.Context, times *Times, describe func() Query) {
	if l == nil {
		return
	}
	l.breakdown.add(times)
	skipped, slow := 0, false
	if l.threshold > 0 && times.Total >= l.threshold {
		l.count(times)
		skipped, slow = l.admit(time.Now(), times.Kind, times.Total)
	}
	if !slow && !(times.Kind.IsRead() && l.tracer.samples(ctx)) {
		return
	}
	q := describe()
	q.Ms, q.Stages, q.Skipped = Milliseconds(times.Total), times.list(), skipped
	q.TraceID = l.tracer.export(ctx, &q)
	if slow {
		l.keep(q)
	}
}

func (l *Log) count(slow *Times) {
	if slow.Kind.IsRead() {
		l.slow.Inc()
	}
	stage := slow.longest()
	node, _ := slow.waitedFor(stage)
	l.held.WithLabelValues(kindNames[slow.Kind], stageTable[stage].name, node).Inc()
}

// admit reports whether a slow call may be kept, and if so how many were not since the last that was.
// One that is twice as slow as any other of its second always may.
func (l *Log) admit(now time.Time, kind Kind, took time.Duration) (skipped int, ok bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	q := &l.writes
	if kind.IsRead() {
		q = &l.reads
	}
	if now.Unix() != q.second {
		q.second, q.kept, q.slowest = now.Unix(), 0, 0
	}
	if q.kept >= maxPerSecond && took < 2*q.slowest {
		q.skipped++
		return 0, false
	}
	skipped = q.skipped
	q.kept, q.slowest, q.skipped = q.kept+1, max(q.slowest, took), 0
	return skipped, true
}

func (l *Log) keep(q Query) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.recent = append(l.recent[max(0, len(l.recent)+1-maxRecent):], q)
	select {
	case l.unlogged <- q:
	default:
	}
}

// Report is what a gateway remembers.
type Report struct {
	ThresholdMs float64 `json:"thresholdMs"`
	Queries     []Query `json:"queries"` // newest first
}

// Report returns the latest slow queries.
func (l *Log) Report() Report {
	l.mu.Lock()
	defer l.mu.Unlock()
	queries := append([]Query{}, l.recent...)
	slices.Reverse(queries)
	return Report{Milliseconds(l.threshold), queries}
}

// Run writes a line for each slow query until ctx ends, and then sends the last traces.
func (l *Log) Run(ctx context.Context, logger *slog.Logger) {
	defer l.tracer.close()
	for {
		select {
		case q := <-l.unlogged:
			logger.Info("slow query", "query", q)
		case <-ctx.Done():
			return
		}
	}
}
